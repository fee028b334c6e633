package replica

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// A forecaster gets a replica ready for a large network before an interval opens on it: after a start, and under each new roster.
// It expects of every region the stand-in at which that would be held if it were absent. That is the one last certified, or
// the one enrolled, or the first refitted to the second. So it asks nobody for anything, and knows of no outage that is only planned.
//
// The replica then holds the regions' topologies, its solver has studied them, and the surveyor sends the agents their skeleton.
// All of those are found by digest, or are only caches. A wrong forecast therefore costs work, and changes no result.
type forecaster struct {
	out        *Output
	worker     *worker
	absence    *absence
	library    *library
	topologies *rounds.Topologies

	roster  *pool.Roster // that of the last forecast
	again   timer.Timer  // until it looks again for what it lacked
	making  bool
	made    *forecast     // until the surveyor has taken it
	toStudy []model.Input // until the solver is free
	studies bool          // the solver is at work on those

	readers  []int                      // the indices of the agents whose first briefs this replica previews
	previews map[int]*contingency.Brief // by index, until each is sent
}

// A forecast is the network that an interval is expected to open on.
type forecast struct {
	interval   uint64
	roster     *pool.Roster
	inputs     []model.Input
	topologies []signed.Topology
	skeleton   *message.Skeleton
}

// An expectation is how a region's stand-in is come by: it is at hand, or else is refitted from a basis.
type expectation struct {
	standIn *model.StandIn
	kept    dispatch.Part
	basis   *dispatch.Basis
}

// busy reports whether a forecast is being made or studied.
func (f *forecaster) busy() bool { return f.making || f.made != nil || f.toStudy != nil || f.studies }

// step does nothing in an open interval, whose reports show the true network.
func (f *forecaster) step(it *interval) {
	f.studies = f.studies && f.worker.busy
	switch {
	case !it.roster.Settings.Market.Contingencies.On() || it.opening.open || it.register.Opened():
		f.made, f.toStudy = nil, nil
	case f.roster != it.roster && !f.making && f.again.Due(f.worker.clock.Running, limits.Retry):
		f.begin(it)
	case f.toStudy != nil && !f.worker.busy:
		f.study()
	}
}

// begin waits while the replica lacks some stand-in or its key, since its peers are being asked for those.
func (f *forecaster) begin(it *interval) {
	regions := make([]int, len(it.roster.Agents))
	for index := range regions {
		regions[index] = it.roster.Region(index)
	}
	g, expected := f.absence.holding(regions), make([]expectation, len(regions))
	for index, region := range regions {
		expected[index] = f.expect(g, region)
		if expected[index].standIn == nil && expected[index].basis == nil {
			return
		}
	}
	f.roster, f.making, f.previews = it.roster, true, nil
	made := &forecast{interval: it.number, roster: it.roster}
	f.out.start(Surveying, func() (func(), time.Duration) {
		ok := false
		fault := survive(func() { ok = made.make(g, expected) })
		return func() {
			if fault != nil {
				f.out.event(machine.Event{Kind: machine.Trouble, Detail: fault.Error()})
			}
			f.making = false
			if ok {
				f.made = made
			}
		}, machine.SignatureWork(len(regions))
	})
}

// expect has neither a stand-in nor a basis if the replica lacks them, or if the region has never given a network.
func (f *forecaster) expect(g *dispatch.Holding, region int) expectation {
	e := expectation{kept: dispatch.Part{Region: region}}
	if g.Keeps(region) {
		e.kept = f.absence.chain.Part(region).Today()
	}
	if g.Needs(region, e.kept.Covered) != (dispatch.Needs{}) {
		e.basis, _ = f.absence.basis(g, e.kept)
	} else if g.Keeps(region) {
		e.standIn = f.library.savedStandIn(region)
	}
	return e
}

// make reports whether every region has a network, and their skeleton is large enough to be worth the trouble.
func (c *forecast) make(g *dispatch.Holding, expected []expectation) bool {
	c.inputs, c.topologies = make([]model.Input, len(expected)), make([]signed.Topology, len(expected))
	failures := parallel.Map(len(expected), func(i int) error {
		standIn, err := expected[i].open(g)
		if err != nil {
			return err
		}
		standIn = interior.Under(standIn, c.roster.Settings.Market.Contingencies)
		c.inputs[i] = model.Input{Region: c.roster.Region(i), Interval: c.interval, StandIn: standIn, Present: true}
		c.topologies[i], err = signed.TopologyOf(&standIn.Frozen)
		return err
	})
	if slices.ContainsFunc(failures, func(err error) bool { return err != nil }) {
		return false
	}
	c.skeleton = message.SkeletonOf(c.roster, c.inputs)
	return limits.LargeSurvey(c.roster, c.skeleton.BytesBeyond(nil))
}

func (e expectation) open(g *dispatch.Holding) (*model.StandIn, error) {
	if e.standIn != nil {
		return e.standIn, nil
	}
	_, frozen, err := g.Refit(e.kept, e.basis)
	if err != nil {
		return nil, err
	}
	return interior.Open(frozen)
}

// take returns the skeleton of a forecast that has just been made for an interval, or nil.
func (f *forecaster) take(it *interval) *message.Skeleton {
	c := f.made
	f.made = nil
	if c == nil || c.roster != it.roster {
		return nil
	}
	f.topologies.Expect(c.topologies)
	f.library.skeletons.Add(c.skeleton)
	f.toStudy = c.inputs
	return c.skeleton
}

func (f *forecaster) study() {
	inputs, readers, roster := f.toStudy, f.readers, f.roster
	f.toStudy, f.studies = nil, true
	f.worker.runAside(Surveying, func(solver *coordinator.Solver) func() {
		made := solver.StudyHeld(inputs, readers)
		return func() {
			f.previews = map[int]*contingency.Brief{}
			for i, preview := range made {
				if preview != nil && f.roster == roster {
					f.previews[readers[i]] = preview
				}
			}
		}
	}, func() {})
}
