package launch

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Ports are drawn from below the range that the kernel uses for outgoing
// connections, which could otherwise take a port while its server restarts.
const (
	firstPort = 12000
	portCount = 20000
)

// Ports are free TCP ports on loopback, kept from other users of this package,
// in any process, until Release or the end of this process.
type Ports struct {
	Addresses []string // each is 127.0.0.1:port

	claims []io.Closer
}

// FreePorts reserves n ports. The claim on each is the UDP port of the same
// number, which leaves the TCP port for a child to bind as often as it starts.
func FreePorts(n int) (*Ports, error) {
	p, offset := new(Ports), rand.IntN(portCount)
	for i := 0; i < portCount && len(p.Addresses) < n; i++ {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+(offset+i)%portCount)
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if inUse(address) {
			claim.Close()
			continue
		}
		p.Addresses, p.claims = append(p.Addresses, address), append(p.claims, claim)
	}
	if len(p.Addresses) < n {
		p.Release()
		return nil, fmt.Errorf("found %d free ports of the %d needed: run fewer processes, or raise 'ulimit -n'", len(p.Addresses), n)
	}
	return p, nil
}

func inUse(address string) bool {
	l, err := net.Listen("tcp", address)
	return err != nil || l.Close() != nil
}

// Release gives the ports up. Until it is called, p must stay reachable.
func (p *Ports) Release() {
	for _, claim := range p.claims {
		claim.Close()
	}
	p.claims = nil
}
