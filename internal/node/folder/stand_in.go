package folder

import (
	"errors"
	"runtime"
	"slices"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A StandIn is a region's first, as its enrolment file has it. Whoever reads that file can decrypt it.
type StandIn struct {
	pool.EnrolledStandIn
	Key pool.Hash `json:"key"`
}

func newStandIn(m *pool.Member, region *grid.Region, secret *pool.Secret) (*StandIn, error) {
	e, key, err := pool.EnrolStandIn(m, region, secret)
	if err != nil {
		return nil, err
	}
	return &StandIn{*e, key}, nil
}

// AddStandIn completes an enrolment that an agent's Rotate or Restate has just made.
func (p *Party) AddStandIn(e *Enrolment) (err error) {
	i := slices.Index(p.Keys.Public(), e.Member.Keys.Message)
	e.StandIn, err = newStandIn(e.Member, p.Region, p.Keys[i])
	if err != nil {
		return err
	}
	return p.saveEnrolment(e)
}

// WrapStandIns returns some stand-ins as a roster with these members has them, where only its replicas can read them.
func WrapStandIns(standIns []*StandIn, members []*pool.Member) (list []pool.EnrolledStandIn) {
	for _, s := range standIns {
		list = append(list, s.WrappedFor(members, s.Key))
	}
	slices.SortFunc(list, func(a, b pool.EnrolledStandIn) int { return a.Region - b.Region })
	return list
}

// CheckStandIns sees that a roster could hold some members at the stand-ins that it has for them, alone and together.
func CheckStandIns(r *pool.Roster, standIns []*StandIn) error {
	equivalents := make([]*model.Equivalent, len(standIns))
	err := parallel.Each(len(standIns), runtime.GOMAXPROCS(0), func(i int) (err error) {
		equivalents[i], err = dispatch.CheckEnrolled(r, standIns[i].Region, standIns[i].Key)
		return err
	})
	if err != nil || len(standIns) == 0 {
		return err
	}
	slices.SortFunc(equivalents, func(a, b *model.Equivalent) int { return a.Region - b.Region })
	return coordinator.CheckEquivalents(equivalents)
}

// checkOwnStandIn sees that whoever drafted a roster did not leave out the stand-in that the party enrolled.
func (p *Party) checkOwnStandIn(r *pool.Roster) error {
	e, err := ReadEnrolment(p.Path(EnrolmentFile))
	if err == nil && e.StandIn != nil && r.DeclaresTiesOpen(e.StandIn.Region) {
		return errors.New("the pool file lacks the stand-in of this folder's enrolment: ask for one that is made from all of that file")
	}
	return nil
}
