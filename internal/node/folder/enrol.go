package folder

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// EnrolmentFile is the one file of a party's folder that is meant for the clerk.
const EnrolmentFile = "enrolment.json"

// An Enrolment is a party's signed request to be in the pool of a given name.
// Its Member is for everyone. Its StandIn shows the region's network and injections, and is only for the clerk.
type Enrolment struct {
	Pool    string       `json:"pool"`
	Member  *pool.Member `json:"member"`
	StandIn *StandIn     `json:"stand_in,omitempty"` // nil for a replica, and if the pool has the one that it needs
}

// ReadEnrolment reads an enrolment, and checks its keys and its signature.
func ReadEnrolment(path string) (*Enrolment, error) {
	e := new(Enrolment)
	if err := readJSON(path, e); err != nil {
		return nil, err
	}
	if e.Member == nil {
		return nil, fmt.Errorf("%s is not an enrolment: 'tieline pool enrol' makes one", path)
	}
	if err := cmp.Or(e.Member.Verify(e.Pool), checkPrintable(e.Member)); err != nil {
		return nil, fmt.Errorf("%s: %w; ask its owner to send it again", path, err)
	}
	return e, nil
}

// Enrol makes a party's folder, with new keys and an enrolment for m. The
// region is nil for a replica.
func Enrol(dir, poolName string, m pool.Member, config Config, region *grid.Region) (*Enrolment, error) {
	if err := describe(&m, region); err != nil {
		return nil, err
	}
	secret, err := pool.NewSecret(rand.Reader)
	if err != nil {
		return nil, err
	}
	e := &Enrolment{Pool: poolName, Member: pool.Enrol(poolName, m, secret)}
	if region != nil {
		e.StandIn, err = newStandIn(e.Member, region, secret)
	}
	if err != nil {
		return nil, err
	}
	config.Party, config.Pool = m.Party, PoolFile
	p := &Party{Dir: dir, Config: config, Keys: pool.Keyring{secret}, Region: region}
	if err := p.create(nil); err != nil {
		return nil, err
	}
	return e, p.saveEnrolment(e)
}

// Rotate makes new keys, and an enrolment for m that an amendment can put in
// place of the party's present one. Until then the old keys stay in use.
func (p *Party) Rotate(poolName string, m pool.Member) (*Enrolment, error) {
	if err := describe(&m, p.Region); err != nil {
		return nil, err
	}
	secret, err := p.NewKeys()
	if err != nil {
		return nil, err
	}
	return p.enrol(poolName, m, secret)
}

// Restate is Rotate with the keys that the pool lists, in place of new ones.
func (p *Party) Restate(pl *pool.Pool, m pool.Member) (*Enrolment, error) {
	secret := p.Keys.For(pl.Newest(), m.Party)
	if secret == nil {
		return nil, fmt.Errorf("the pool lists no key of %s, so there is none to keep", p.Dir)
	}
	if err := describe(&m, p.Region); err != nil {
		return nil, err
	}
	return p.enrol(pl.Founding.Name, m, secret)
}

// describe fills in what an enrolment says of a region, which is nil for a replica.
func describe(m *pool.Member, region *grid.Region) error {
	if region != nil {
		m.Describe(region)
		m.Names = region.PublicNames()
	}
	return checkPrintable(m)
}

// checkPrintable keeps out of the roster any text that would give orders to another member's terminal, or reorder what it shows.
func checkPrintable(members ...*pool.Member) error {
	unprintable := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) }
	for _, m := range members {
		texts := []string{m.Name, m.Address, m.API, m.OutsideModel}
		for _, n := range slices.Concat(m.Names.Buses, m.Names.Gens, m.Names.Branches) {
			texts = append(texts, n.Name)
		}
		for _, text := range texts {
			if strings.ContainsFunc(text, unprintable) {
				return fmt.Errorf("%s: %+q has a character that cannot be printed", m.Party, text)
			}
		}
	}
	return nil
}

func (p *Party) enrol(poolName string, m pool.Member, secret *pool.Secret) (*Enrolment, error) {
	e := &Enrolment{Pool: poolName, Member: pool.Enrol(poolName, m, secret)}
	return e, p.saveEnrolment(e)
}

func (p *Party) saveEnrolment(e *Enrolment) error { return writeJSON(p.Path(EnrolmentFile), e, public) }

// WriteRegion writes a region's own data, which only its owner may read.
func WriteRegion(path string, r *grid.Region) error {
	return writeJSON(path, regionFile{r, r.GatewayChecksum()}, private)
}

// History says what a replica's first confirmation does about its data folder.
type History int

const (
	// Unstated is right for all but a founding replica that confirms for the first time.
	Unstated History = iota
	// Found starts the pool's history.
	Found
	// Rejoin leaves the data folder empty, to be filled from the other replicas.
	Rejoin
)

// Confirm makes the party a member of a pool that has been checked in full,
// provided that it lists the party's own enrolment. A party that has joined
// takes only newer versions of the same pool.
func (p *Party) Confirm(pl *pool.Pool, history History) error {
	self, joined := p.Config.Party, p.Config.Fingerprint
	if !joined.IsZero() && joined != pl.Fingerprint() {
		return fmt.Errorf("%s has joined pool %s, and this is another: enrol in a new folder to join it", p.Dir, joined)
	}
	// Every enrolment is signed by its key, so one with our key is one we made.
	if p.Keys.For(pl.Current(), self) == nil {
		return fmt.Errorf("version %d of the pool does not hold this folder's enrolment of %s: get a pool file that includes %s",
			pl.Current().Version, self, p.Path(EnrolmentFile))
	}
	if err := cmp.Or(p.checkHistory(pl, history), p.checkOwnStandIn(pl.Current())); err != nil {
		return err
	}
	if err := p.saveConfirmed(pl); err != nil {
		return err
	}
	if history == Found {
		if err := p.found(); err != nil {
			return err
		}
	}
	p.Config.Fingerprint = pl.Fingerprint()
	return p.SaveConfig()
}

// checkHistory lets only a founding replica found, and only once. A replica
// that founded after losing its disk would vote as if nothing had been saved.
func (p *Party) checkHistory(pl *pool.Pool, history History) error {
	self := p.Config.Party
	founding, err := pl.Roster(pl.Fingerprint())
	if err != nil {
		return err
	}
	founder, first := p.Keys.For(founding, self) != nil, p.Config.Fingerprint.IsZero()
	switch {
	case !self.IsReplica() && history != Unstated:
		return errors.New("--found and --rejoin are for replicas: leave them out")
	case history == Found && !founder:
		return errors.New("a replacement replica learns the history from the others, and must not found one: leave out --found")
	case history == Found && !first:
		return errors.New("this replica has joined before, and a history can be founded only once: leave out --found")
	case history == Unstated && self.IsReplica() && founder && first:
		return errors.New("add --found if this replica has never run, or --rejoin if it has and its folder was restored")
	}
	return nil
}
