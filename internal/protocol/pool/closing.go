package pool

import (
	"errors"
	"fmt"
	"math"
	"sort"
	"strings"

	"tieline.dev/tieline/internal/wire"
)

// A Closing is what a switch that retires old rules says of the time before it. Its consents vouch for that, through the
// amendment's reason, which ends with its [Closing.Tag].
//
// Formats 1 and 2 let retired keys set a refusal beside any outcome. So the switch from them also closes their ledger:
// it lists the true refusals.
type Closing struct {
	Closes  uint64    `json:"closes,omitempty"`  // the ledger's last interval
	Refused []Refused `json:"refused,omitempty"` // all its refusals, in order
	// Convicted are the keys that a majority of the replicas held a proof against. They stay barred, though
	// no later program can check the arithmetic of such a proof.
	Convicted []Key `json:"convicted,omitempty"`
}

// A Refused names one refusal.
type Refused struct {
	First  uint64 `json:"first_interval"`
	Last   uint64 `json:"interval"`
	Digest Hash   `json:"digest"`
}

// RetiresRules reports whether the amendment is a switch that has a Closing. The programs that brought
// in formats 3 and 5 ran no earlier one.
func (a *Amendment) RetiresRules() bool { return a.Format == 3 || a.Format == 5 }

// ClosesLedger reports whether the amendment is the switch from format 1 or 2. now is the roster that it amends.
func (a *Amendment) ClosesLedger(now *Roster) bool { return now.IsFormat1or2() && a.RetiresRules() }

// LedgerClosedBy returns the pool's switch from format 1 or 2, or nil if it has made none.
func (p *Pool) LedgerClosedBy() *Amendment {
	for i, a := range p.Amendments {
		if !p.rosters[i].IsFormat1or2() {
			break
		}
		if a.RetiresRules() {
			return a
		}
	}
	return nil
}

// Closing returns that of the pool's switch from format 1 or 2, or nil if it has made none.
func (p *Pool) Closing() *Closing {
	if a := p.LedgerClosedBy(); a != nil {
		return &a.Closing
	}
	return nil
}

// ConvictedInPast returns the keys that the pool's switches list as convicted.
func (p *Pool) ConvictedInPast() (keys []Key) {
	for _, a := range p.Amendments {
		keys = append(keys, a.Convicted...)
	}
	return keys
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
	case now.IsFormat1or2() && a.Format == 4:
		return fmt.Errorf("a pool of format %d cannot be switched to format 4, which closes no ledger", now.Format)
	case !a.ClosesLedger(now) && (a.Closes > 0 || len(a.Refused) > 0):
		return errors.New("only the switch from format 1 or 2 closes a ledger")
	case !a.RetiresRules() && len(a.Convicted) > 0:
		return errors.New("only a switch that retires old rules lists convicted keys")
	case a.RetiresRules() && !strings.HasSuffix(a.Reason, a.Tag()):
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
