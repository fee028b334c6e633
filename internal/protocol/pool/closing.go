package pool

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"tieline.dev/tieline/internal/wire"
)

// A Closing is what the switch to format 3 says of the ledger before it. The earlier formats let retired keys
// set a refusal beside any outcome. The switch lists the true ones, so its consents vouch for the whole ledger.
//
// The consents cover it through the amendment's reason, which ends with its [Closing.Tag]. So a switch is signed
// alike in every format, and an old reader can check it and learn that it needs a newer program.
type Closing struct {
	Closes  uint64    `json:"closes,omitempty"`  // the ledger's last interval
	Refused []Refused `json:"refused,omitempty"` // all its refusals, in order
	// Convicted are the keys that a majority of the replicas held a proof against. They stay barred, though
	// no program of format 3 can check the arithmetic of such a proof.
	Convicted []Key `json:"convicted,omitempty"`
}

// A Refused names one refusal.
type Refused struct {
	First  uint64 `json:"first_interval"`
	Last   uint64 `json:"interval"`
	Digest Hash   `json:"digest"`
}

// ClosesLedger reports whether the amendment is the switch from a past format.
func (a *Amendment) ClosesLedger() bool { return a.Format == 3 }

// Closing returns that of the pool's switch from a past format, or nil if it has made none.
func (p *Pool) Closing() *Closing {
	if i := slices.IndexFunc(p.Amendments, (*Amendment).ClosesLedger); i >= 0 {
		return &p.Amendments[i].Closing
	}
	return nil
}

// ConvictedInPast returns the keys that the pool's switch from a past format lists as convicted.
func (p *Pool) ConvictedInPast() []Key {
	if closing := p.Closing(); closing != nil {
		return closing.Convicted
	}
	return nil
}

// Tag is a space and the closing's digest.
func (cl *Closing) Tag() string { return " " + Digest("closing", Fields(cl.code)).String() }

// Admits reports whether the closed ledger has room for an outcome. A refusal must be listed,
// and a dispatch must be of an interval that none of those covers.
func (cl *Closing) Admits(saved bool, last uint64, digest Hash) bool {
	i := sort.Search(len(cl.Refused), func(i int) bool { return cl.Refused[i].Last >= last })
	if i < len(cl.Refused) && cl.Refused[i].First <= last {
		return cl.Refused[i].Digest == digest
	}
	return saved && last <= cl.Closes
}

func (a *Amendment) checkClosing(now *Roster) error {
	switch {
	case now.IsPast() && a.Format > OldestLiveFormat:
		return fmt.Errorf("a pool of format %d must be switched to format %d first", now.Format, OldestLiveFormat)
	case !a.ClosesLedger() && (a.Closes > 0 || len(a.Refused)+len(a.Convicted) > 0):
		return fmt.Errorf("only the switch to format %d closes a ledger", OldestLiveFormat)
	case a.ClosesLedger() && !strings.HasSuffix(a.Reason, a.Tag()):
		return errors.New("its reason does not end with the digest of what it says of the old ledger")
	}
	var before uint64
	for _, f := range a.Refused {
		if f.First <= before || f.Last < f.First || f.Last > a.Closes {
			return errors.New("its refusals are out of order, or beyond its last interval")
		}
		before = f.Last
	}
	return nil
}

func (cl *Closing) code(c *wire.Coder) {
	wire.Uint(c, &cl.Closes)
	wire.Each(c, &cl.Refused, math.MaxInt32, func(c *wire.Coder, f *Refused) {
		wire.Uint(c, &f.First)
		wire.Uint(c, &f.Last)
		f.Digest.Code(c)
	})
	wire.Each(c, &cl.Convicted, math.MaxInt32, func(c *wire.Coder, key *Key) { c.Fixed(key[:]) })
}
