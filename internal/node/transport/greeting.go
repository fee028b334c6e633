package transport

import (
	"encoding/binary"
	"io"
	"math"
	"net"
	"strings"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/release"
	"tieline.dev/tieline/internal/protocol/pool"
)

// maxVersionBytes has room for the longest version that the Go tool makes up for a commit.
const maxVersionBytes = 64

// A Program is what one end of a link runs, by its own word.
type Program struct {
	Version string // safe to print, whatever the peer sent
	Format  int    // the newest that it knows
}

// ThisProgram is what this end runs.
var ThisProgram = sync.OnceValue(func() Program { return Program{printable(release.Version()), pool.NewestFormat} })

// A greeting is the first thing that each end sends inside TLS, the client
// first. In TLS 1.3 a client finishes before the server has seen its key, and
// without an answer could not tell a refusal from a link that broke.
//
// No format may change this layout, since it is how programs find out that they differ.
// Integers are big-endian.
//
//	0 if unwelcome, 1 if welcome, 2 for a visit (1 byte), IdleTimeout in milliseconds (4),
//	the format in force (2), the newest format known (2), the version's length (1), the version
type greeting struct {
	welcome, visit bool
	idleTimeout    time.Duration
	inForce        int
	program        Program
}

const greetingBytes = 1 + 4 + 2 + 2 + 1

// greetingOf is this end's greeting to a peer that is welcome.
func greetingOf(lim Limits) greeting {
	g := greeting{welcome: true, idleTimeout: lim.IdleTimeout, program: ThisProgram()}
	if lim.Format != nil {
		g.inForce = lim.Format()
	}
	return g
}

// understands reports whether each end knows the format in which the other speaks.
func (g greeting) understands(other greeting) bool {
	return other.inForce <= g.program.Format && g.inForce <= other.program.Format
}

func (g greeting) encode() []byte {
	b := []byte{0}
	if g.visit {
		b[0] = 2
	} else if g.welcome {
		b[0] = 1
	}
	b = binary.BigEndian.AppendUint32(b, uint32(min(max(g.idleTimeout.Milliseconds(), 0), math.MaxUint32)))
	b = binary.BigEndian.AppendUint16(b, uint16(g.inForce))
	b = binary.BigEndian.AppendUint16(b, uint16(g.program.Format))
	return append(append(b, byte(len(g.program.Version))), g.program.Version...)
}

func readGreeting(r io.Reader) (greeting, error) {
	var b [greetingBytes]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return greeting{}, err
	}
	if b[0] > 2 || b[9] > maxVersionBytes {
		return greeting{}, ErrNotPeer
	}
	version := make([]byte, b[9])
	if _, err := io.ReadFull(r, version); err != nil {
		return greeting{}, err
	}
	return greeting{
		welcome: b[0] > 0, visit: b[0] == 2,
		idleTimeout: time.Duration(binary.BigEndian.Uint32(b[1:])) * time.Millisecond,
		inForce:     int(binary.BigEndian.Uint16(b[5:])),
		program:     Program{printable(string(version)), int(binary.BigEndian.Uint16(b[7:]))},
	}, nil
}

// printable leaves in a version only what a real one has. It goes into logs, terminals and labels.
func printable(version string) string {
	return strings.Map(func(r rune) rune {
		if '0' <= r && r <= '9' || 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || strings.ContainsRune(".+-()", r) {
			return r
		}
		return '?'
	}, version[:min(len(version), maxVersionBytes)])
}

// newGreetedLink makes the link that two greetings have agreed on. Two ends that do not understand
// each other get only a visit, on which nothing travels that depends on the format.
func newGreetedLink(raw, conn net.Conn, peer Key, lim Limits, ours, theirs greeting) *Link {
	link := newLink(raw, conn, peer, lim, theirs.idleTimeout)
	link.visit = ours.visit || theirs.visit || !ours.understands(theirs)
	link.greeting = theirs
	return link
}

// Program is what the other end says that it runs.
func (l *Link) Program() Program { return l.greeting.program }

// FormatInForce is the pool's format, as the other end had it when the link was made.
func (l *Link) FormatInForce() int { return l.greeting.inForce }
