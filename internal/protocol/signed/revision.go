package signed

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Revision is a rerun whose figures the operators have agreed to settle on. Until it has their consents it is a draft.
// It changes no dispatch, and is not in the chain.
type Revision struct {
	Rerun
	// Consents sign its digest, with the keys of the correction's roster. They are sorted by region.
	Consents []pool.Consent
}

// Digest names the first dispatch and the figures. Through their roster it also covers the correction, and the try.
func (v *Revision) Digest() pool.Hash {
	return pool.Digest("revision", pool.Fields(func(c *wire.Coder) {
		v.Correction.First.Code(c)
		new(v.Outcome.Digest()).Code(c)
	}))
}

// Verify checks all that can be checked without the first dispatch. BoundTo checks the rest.
func (v *Revision) Verify(p *pool.Pool) error {
	if err := v.Rerun.Verify(p); err != nil {
		return err
	}
	if v.After.Interval >= 1<<keyBits {
		return errors.New("no pool reaches the interval after which it claims to be solved")
	}
	now, _ := p.Roster(v.Correction.Roster) // the rerun has been verified under both
	then, _ := p.Roster(v.Correction.First.Roster)
	digest, involved := v.Digest(), 0
	for i, c := range v.Consents {
		m := now.Member(pool.Agent(c.Region))
		if m == nil || i > 0 && c.Region <= v.Consents[i-1].Region || !m.Keys.Message.Verify(digest, c.Signature) {
			return fmt.Errorf("the consent of region %d is repeated or not genuine", c.Region)
		}
		if then.Member(m.Party) != nil {
			involved++
		}
	}
	if len(v.Consents) < now.ConsentsNeeded() {
		return fmt.Errorf("it has the consent of %d operators and needs %d", len(v.Consents), now.ConsentsNeeded())
	}
	// Members that have joined since must not outvote those whose money it moves.
	if involved < then.ConsentsNeeded() {
		return fmt.Errorf("it has the consent of %d of the operators of interval %d, and needs %d", involved, v.Interval(), then.ConsentsNeeded())
	}
	return nil
}

// Add records a consent, in place of any earlier one by the same region. It checks nothing.
func (v *Revision) Add(consent pool.Consent) { v.Consents = withConsent(v.Consents, consent) }

func withConsent(list []pool.Consent, consent pool.Consent) []pool.Consent {
	list = slices.DeleteFunc(slices.Clone(list), func(c pool.Consent) bool { return c.Region == consent.Region })
	at, _ := slices.BinarySearchFunc(list, consent.Region, func(c pool.Consent, region int) int { return c.Region - region })
	return slices.Insert(list, at, consent)
}

// InPlaceOf returns a verified rerun's figures under the roster of the dispatch with this digest, which it must correct.
// That roster has the same equipment and market. The result is only to be read: it verifies nowhere.
func (d *Rerun) InPlaceOf(first pool.Hash) (*Outcome, error) {
	if first != d.Correction.First.Dispatch {
		return nil, fmt.Errorf("the revision of interval %d is of another dispatch than the ledger's: there are two histories", d.Interval())
	}
	head := *d.Outcome.Head
	head.Roster = d.Correction.First.Roster
	return &Outcome{Head: &head, Parts: d.Outcome.Parts}, nil
}

// ReadRevision verifies the binary form of the revision that has a key.
func ReadRevision(p *pool.Pool, k RevisionKey, encoding []byte) (*Revision, error) {
	v := new(Revision)
	if err := wire.DecodeWithin(encoding, v, limits.ProofLimit(p.Current()).Memory); err != nil {
		return nil, err
	}
	if err := v.Verify(p); err != nil {
		return nil, err
	}
	if v.Key(p) != k {
		return nil, errors.New("it is another revision than the one that was asked for")
	}
	return v, nil
}

func (v *Revision) Code(c *wire.Coder) {
	v.Rerun.Code(c)
	codeConsents(c, &v.Consents)
}

func codeConsents(c *wire.Coder, list *[]pool.Consent) {
	wire.Each(c, list, pool.MaxAgents, func(c *wire.Coder, consent *pool.Consent) {
		wire.Uint(c, &consent.Region)
		consent.Signature.Code(c)
	})
}

// A RevisionKey names a revision, and ranks it. Of an interval's revisions the one with the highest key is final.
// That is the one that was solved last, which every covered agent has signed for, so nobody's clock or order of arrival decides.
// The version comes first, so that today's keys can always outrank whatever a thief has signed with retired ones.
type RevisionKey struct {
	Interval uint64
	Version  uint64 // of the roster whose keys signed it
	After    uint64 // the binding interval in whose idle time it was solved
	Digest   pool.Hash
}

// keyBits keeps each number of a key exact in JSON.
const keyBits = 53

// Key is that of a revision whose rerun has been verified in this pool.
func (v *Revision) Key(p *pool.Pool) RevisionKey {
	r, _ := p.Roster(v.Correction.Roster)
	return RevisionKey{v.Interval(), uint64(r.Version), v.After.Interval, v.Digest()}
}

// Compare gives the order of keys.
func (k RevisionKey) Compare(other RevisionKey) int {
	return cmp.Or(cmp.Compare(k.Interval, other.Interval), cmp.Compare(k.Version, other.Version),
		cmp.Compare(k.After, other.After), bytes.Compare(k.Digest[:], other.Digest[:]))
}

// FinalKey finds an interval's highest key in a rising list.
func FinalKey(keys []RevisionKey, interval uint64) (k RevisionKey, found bool) {
	end, _ := slices.BinarySearchFunc(keys, interval+1, func(k RevisionKey, n uint64) int { return cmp.Compare(k.Interval, n) })
	if end == 0 || keys[end-1].Interval != interval {
		return k, false
	}
	return keys[end-1], true
}

func (k RevisionKey) String() string {
	return fmt.Sprintf("%d-%d-%d-%s", k.Interval, k.Version, k.After, k.Digest)
}

func (k RevisionKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func (k *RevisionKey) UnmarshalText(text []byte) error {
	rest := string(text)
	for _, number := range []*uint64{&k.Interval, &k.Version, &k.After} {
		var digits string
		digits, rest, _ = strings.Cut(rest, "-")
		*number, _ = strconv.ParseUint(digits, 10, keyBits) // whatever fails to parse is not written back as it came
	}
	if k.Digest.UnmarshalText([]byte(rest)) != nil || k.String() != string(text) {
		return errors.New("a revision's key is INTERVAL-VERSION-AFTER-DIGEST")
	}
	return nil
}

func (k *RevisionKey) Code(c *wire.Coder) {
	wire.Uint(c, &k.Interval)
	wire.Uint(c, &k.Version)
	wire.Uint(c, &k.After)
	k.Digest.Code(c)
}
