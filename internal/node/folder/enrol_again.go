package folder

import (
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// EnrolAgain is Restate with a new stand-in, for the switch from a past format. It writes nothing in the folder,
// which the old program may be running on.
func (p *Party) EnrolAgain(pl *pool.Pool, region *grid.Region) (*Enrolment, error) {
	now := pl.Newest()
	secret := p.Keys.For(now, p.Config.Party)
	if secret == nil {
		return nil, fmt.Errorf("the pool lists no key of %s", p.Dir)
	}
	m := *now.Member(p.Config.Party)
	if now.Format < 4 { // it has yet to be asked for one
		m.Pledge = pool.PledgeOf(region)
	}
	if err := describe(&m, region); err != nil {
		return nil, err
	}
	e := &Enrolment{Pool: pl.Founding.Name, Member: pool.Enrol(pl.Founding.Name, m, secret)}
	var err error
	e.StandIn, err = newStandIn(e.Member, region, secret)
	return e, err
}

// Write writes an enrolment to a file outside its folder.
func (e *Enrolment) Write(path string) error { return writeJSON(path, e, private) }
