package vault

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Config is what the vault needs to know of the pool, and of the party that it serves.
type Config struct {
	Pool     pool.Hash // its fingerprint
	Version  int       // of the newest roster
	Replicas []int
	Regions  []int          // in rising order
	Standbys map[int]bool   // the regions that have one
	Former   []int          // the regions that have left
	Tenures  map[int]Tenure // zero for a founder whose vault has never been given a new start
	// Quorums has one for each roster, from that version to the newest. Those that have since left are neither listed nor needed.
	Quorums func(since int) []pool.Voters

	// Beat is how long the last replica is waited for. Every other wait is counted in beats.
	Beat       time.Duration
	Period     time.Duration // see pool.VaultSettings
	QuotaBytes int64

	// Sign signs as this party, with the key of this Era: see pool.EraShift.
	Sign   func(Signed) pool.Signature
	Era    uint64
	Verify func(p pool.Party, era uint64, digest pool.Hash, s pool.Signature) bool
}

// Signed is a [Note] or an [Inventory]. The vault can have nothing else signed.
type Signed interface {
	digest(pool pool.Hash) pool.Hash
}

// Digest is what the signature covers, in the pool with this fingerprint.
func Digest(fingerprint pool.Hash, v Signed) pool.Hash { return v.digest(fingerprint) }

// A Tenure is what the amendments say of one region's vault.
type Tenure struct {
	Since int    // the version of the roster in which the region last joined
	Era   uint64 // notes by keys of earlier eras count for nothing
	Entry Ref    // the entry that the vault goes on from, in place of those notes, or zero
}

// NewConfig returns a party's view of a pool.
func NewConfig(p *pool.Pool, self pool.Party, beat time.Duration, sign func(Signed) pool.Signature) Config {
	newest, settings := p.Newest(), p.Current().Settings.Vault
	cfg := Config{
		Pool: p.Fingerprint(), Version: newest.Version, Replicas: ids(newest.Replicas), Regions: ids(newest.Agents),
		Tenures: tenures(p), Beat: beat, Period: settings.Period(), QuotaBytes: settings.QuotaBytes(),
		Sign: sign, Era: uint64(max(len(p.Eras(self)), 1) - 1),
	}
	cfg.Standbys = map[int]bool{}
	for _, m := range newest.Standbys {
		cfg.Standbys[m.Party.ID] = true
	}
	hasLeft := func(party pool.Party) bool { return newest.Member(party) == nil }
	for _, a := range p.Amendments {
		for _, region := range a.Remove {
			if hasLeft(pool.Agent(region)) && !slices.Contains(cfg.Former, region) {
				cfg.Former = append(cfg.Former, region)
			}
		}
	}
	cfg.Quorums = func(since int) (all []pool.Voters) {
		for version := since; version <= newest.Version; version++ {
			r, _ := p.Version(version)
			all = append(all, r.Voters().Without(hasLeft))
		}
		return all
	}
	cfg.Verify = verifier(p)
	return cfg
}

func verifier(p *pool.Pool) func(pool.Party, uint64, pool.Hash, pool.Signature) bool {
	return func(party pool.Party, era uint64, digest pool.Hash, s pool.Signature) bool {
		eras := p.Eras(party)
		return era < uint64(len(eras)) && eras[era].Keys.Message.Verify(digest, s)
	}
}

func ids(members []*pool.Member) (list []int) {
	for _, m := range members {
		list = append(list, m.Party.ID)
	}
	return list
}

// tenures gives a region that joins an empty vault unless it names an entry, since its number may have been another's.
func tenures(p *pool.Pool) map[int]Tenure {
	all := map[int]Tenure{}
	for _, a := range p.Amendments {
		before, _ := p.Version(a.Version - 1)
		for _, m := range a.Enrol {
			joins := before.Member(m.Party) == nil
			if !joins && m.Vault == nil {
				continue
			}
			era := slices.IndexFunc(p.Eras(m.Party), func(e *pool.Member) bool { return e.Keys.Message == m.Keys.Message })
			t := Tenure{Since: all[m.Party.ID].Since, Era: uint64(era)}
			if joins {
				t.Since = a.Version
			}
			if m.Vault != nil {
				t.Entry = Ref{Stamp{m.Vault.Run, m.Vault.Seq}, m.Vault.Digest}
			}
			all[m.Party.ID] = t
		}
	}
	return all
}

func (c *Config) hasRegion(region int) bool {
	_, found := slices.BinarySearch(c.Regions, region)
	return found
}

func (c *Config) majority() int { return len(c.Replicas)/2 + 1 }

// reached returns the most that a majority of the replicas have reached, and the most that all have.
func reached[T any](c *Config, of func(replica int) T, compare func(T, T) int) (majority, all T) {
	var room [pool.MaxReplicas]T
	values := room[:0]
	for _, id := range c.Replicas {
		values = append(values, of(id))
	}
	slices.SortFunc(values, compare)
	return values[len(values)-c.majority()], values[0]
}

// A pace is when something was last done. A clock that has been put back counts as time that has passed.
type pace struct{ last time.Time }

func (p *pace) over(now time.Time, wait time.Duration) bool { return now.Sub(p.last).Abs() >= wait }

// due reports whether the wait is over, and if so begins the next.
func (p *pace) due(now time.Time, wait time.Duration) bool {
	if !p.over(now, wait) {
		return false
	}
	p.last = now
	return true
}

// What goes unanswered is said again after retryBeats, and then ever less often, so that lateness makes little work.
const (
	retryBeats = 4
	// These are the longest waits, for what holds up a write and for what does not.
	urgentBeats    = 16
	leisurelyBeats = 256
)

// A backoff is a pace whose wait doubles.
type backoff struct {
	pace
	beats time.Duration
}

// reset begins the shortest wait.
func (b *backoff) reset(now time.Time) { b.last, b.beats = now, retryBeats }

func (b *backoff) due(now time.Time, beat, mostBeats time.Duration) bool {
	if !b.pace.due(now, min(b.beats, mostBeats)*beat) {
		return false
	}
	b.beats = min(max(2*b.beats, retryBeats), mostBeats)
	return true
}

// Output is as machine.Output: Store must be durable before anything in Send leaves.
type Output struct {
	Store   map[string][]byte
	Send    []Envelope
	Trouble []string // for the party's operator
}

// An Envelope is a message and its receiver.
type Envelope struct {
	To      pool.Party
	Message wire.Value
}

func (o *Output) put(key string, v wire.Value) {
	if o.Store == nil {
		o.Store = map[string][]byte{}
	}
	o.Store[key] = wire.Encode(v)
}

func (o *Output) post(to pool.Party, m wire.Value) { o.Send = append(o.Send, Envelope{to, m}) }

func (o *Output) take() (all Output) {
	all, *o = *o, Output{}
	return all
}
