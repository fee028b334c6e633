package past

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// The offences, by the byte that begins a proof of format 1 or 2. Equivocation is 1, and its proof is the same in every format.
const (
	Miscomputation = 2
	DoubleReport   = 3
	Contradiction  = 4

	// from3 is what formats 3 and 4 add to those.
	from3 = 3
	// ofExcerpts begins a miscomputation of format 4 that has only what some agents were sent.
	ofExcerpts = 8
)

// BeginsProof reports whether an encoding is that of a [Proof].
func BeginsProof(data []byte) bool {
	return len(data) > 0 && Miscomputation <= data[0] && data[0] <= ofExcerpts
}

// A Proof keeps its bytes whole, and shows only what the accused party signed.
type Proof struct {
	Offence uint8
	Header  Header   // of a miscomputation
	Reports []Report // two of a double report, and one of a contradiction

	encoding          []byte
	equivalent, lines []byte // of a contradiction
}

const nonceBytes = len(musig.PublicNonce{})

// A Header is what a leader signed for one round.
type Header struct {
	Roster    pool.Hash         `json:"roster"`
	Interval  uint64            `json:"interval"`
	Turn      uint64            `json:"turn"`
	Round     uint64            `json:"round"`
	Leader    int               `json:"leader"`
	Final     bool              `json:"final"`
	Refuses   bool              `json:"refuses"`
	Previous  pool.Hash         `json:"previous"`
	Parent    pool.Hash         `json:"parent"`
	Inputs    pool.Hash         `json:"inputs"`
	Update    pool.Hash         `json:"update"`
	Nonces    musig.PublicNonce `json:"nonces,omitzero"`
	Signature pool.Signature    `json:"signature"`
}

// A Report is what an agent signed for one round.
type Report struct {
	Roster      pool.Hash      `json:"-"`
	Interval    uint64         `json:"interval"`
	Region      int            `json:"region"`
	Round       uint64         `json:"round"`
	Incarnation uint64         `json:"incarnation,string"`
	Answers     pool.Hash      `json:"answers"`
	BaseMW      []float64      `json:"base_mw"` // the first maxShown of its boundary values
	Digest      pool.Hash      `json:"digest"`
	Signature   pool.Signature `json:"signature"`
	Encoding    []byte         `json:"encoding"`
}

const maxShown = 256

// An UncheckedError says that the accused party did sign what a proof holds, and that this program cannot tell
// whether those figures are wrong. Anyone can dress an honest round or report as such a proof. So it convicts
// nobody.
type UncheckedError struct{ Format int }

func (e *UncheckedError) Error() string {
	return fmt.Sprintf("it is of format %d, so only its signature is checked; release %s of tieline can redo its "+
		"arithmetic",
		e.Format, Release(e.Format))
}

// UnlessUnchecked passes on any error but an [*UncheckedError].
func UnlessUnchecked(err error) error {
	if _, is := errors.AsType[*UncheckedError](err); is {
		return nil
	}
	return err
}

// Accused is the party that the proof names.
func (p *Proof) Accused() pool.Party {
	if p.Offence == Miscomputation {
		return pool.Replica(p.Header.Leader)
	}
	return pool.Agent(p.Reports[0].Region)
}

// When says under which roster, and in which interval and round, the party is said to have lied.
func (p *Proof) When() (roster pool.Hash, interval, round uint64) {
	if p.Offence == Miscomputation {
		return p.Header.Roster, p.Header.Interval, p.Header.Round
	}
	return p.Reports[0].Roster, p.Reports[0].Interval, p.Reports[0].Round
}

// Verify checks a double report in full. Of any other proof it checks the signature, and then
// returns an [*UncheckedError] unless a switch of format lists that key as convicted already.
func (p *Proof) Verify(of *pool.Pool) error {
	hash, _, _ := p.When()
	r, err := of.Roster(hash)
	if err != nil {
		return err
	}
	accused := r.Member(p.Accused())
	switch {
	case !r.IsPast():
		return errors.New("the proof is in an older format than its roster")
	case r.IsFormat1or2() != (p.encoding[0] <= Contradiction):
		return errors.New("the proof is in another format than its roster")
	case accused == nil || !p.signedBy(accused.Keys.Message):
		return fmt.Errorf("a signature in the proof is not %s's", p.Accused())
	case p.Offence != DoubleReport && !slices.Contains(of.ConvictedInPast(), accused.Keys.Message):
		return &UncheckedError{r.Format}
	case p.Offence == DoubleReport && !p.Reports[0].contradicts(&p.Reports[1]):
		return errors.New("these are not two different reports, in order, by one agent for one round")
	}
	return nil
}

func (p *Proof) signedBy(key pool.Key) bool {
	if h := &p.Header; p.Offence == Miscomputation {
		return key.Verify(pool.Digest("header", pool.Fields(h.codeSigned)), h.Signature)
	}
	for _, rep := range p.Reports {
		if !key.Verify(rep.Digest, rep.Signature) {
			return false
		}
	}
	return true
}

// contradicts reports whether no honest agent would sign both reports, and the other's digest is the greater.
// An agent that restarts may use a round's number again, but in a new incarnation and for another header.
func (rep *Report) contradicts(other *Report) bool {
	sameAgent := rep.Roster == other.Roster && rep.Region == other.Region
	sameRound := rep.Interval == other.Interval && rep.Round == other.Round
	sameHeader := rep.Round > 0 && rep.Answers == other.Answers
	if !sameAgent || !sameRound || bytes.Compare(rep.Digest[:], other.Digest[:]) >= 0 {
		return false
	}
	return rep.Incarnation == other.Incarnation || sameHeader
}

// Code takes all the data that is left, since nothing ever follows a proof.
func (p *Proof) Code(c *wire.Coder) {
	if !c.Decoding() {
		c.Fixed(p.encoding)
		return
	}
	p.encoding = make([]byte, c.Unread())
	c.Fixed(p.encoding)
	if err := wire.Decode(p.encoding, pool.Fields(p.read)); err != nil {
		c.Fail("%w", err)
	}
}

func (p *Proof) read(c *wire.Coder) {
	afterBase := all(valuesAfterBase, optional(result))
	wire.Uint(c, &p.Offence)
	switch {
	case p.Offence == ofExcerpts:
		p.Offence = Miscomputation
		integer(c) // how many there are; the first begins with its header
	case p.Offence > Contradiction:
		p.Offence, afterBase = p.Offence-from3, afterBase3
	}
	switch p.Offence {
	case Miscomputation:
		p.Header.Code(c)
		captureRest(c) // the round, and the reports that it names
	case DoubleReport:
		p.Reports = []Report{readReport(c, afterBase), readReport(c, afterBase)}
	case Contradiction:
		p.Reports = []Report{readReport(c, afterBase)}
		p.equivalent = capture(c, equivalent)
		var hasLines bool
		c.Bool(&hasLines)
		if hasLines {
			p.lines = captureRest(c)
		}
		if hasLines && len(p.lines) == 0 {
			c.Fail("the data ends early")
		}
	default:
		c.Fail("unknown offence")
	}
}

func readReport(c *wire.Coder, afterBase shape) (rep Report) {
	rep.Encoding = capture(c, func(c *wire.Coder) {
		signed := capture(c, all(rep.readToBase, afterBase))
		rep.Digest = pool.Digest("report", pool.Fields(func(c *wire.Coder) { c.Fixed(signed) }))
		rep.Signature.Code(c)
	})
	rep.BaseMW = append([]float64{}, rep.BaseMW[:min(len(rep.BaseMW), maxShown)]...)
	return rep
}

func (rep *Report) readToBase(c *wire.Coder) {
	rep.Roster.Code(c)
	wire.Uint(c, &rep.Interval)
	wire.Uint(c, &rep.Region)
	wire.Uint(c, &rep.Incarnation)
	wire.Uint(c, &rep.Round)
	rep.Answers.Code(c)
	all(integer, integer, hash, optional(hash))(c) // when the incarnation began, and the networks that it held
	c.Floats(&rep.BaseMW)
}

func (h *Header) codeSigned(c *wire.Coder) {
	h.Roster.Code(c)
	wire.Uint(c, &h.Interval)
	wire.Uint(c, &h.Turn)
	wire.Uint(c, &h.Round)
	wire.Uint(c, &h.Leader)
	c.Bool(&h.Final)
	h.Previous.Code(c)
	h.Parent.Code(c)
	h.Inputs.Code(c)
	h.Update.Code(c)
	if h.Final {
		c.Bool(&h.Refuses)
		c.Fixed(h.Nonces[:])
	}
}

func (h *Header) Code(c *wire.Coder) {
	h.codeSigned(c)
	h.Signature.Code(c)
}
