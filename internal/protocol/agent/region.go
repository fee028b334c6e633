package agent

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/storage"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An ownRegion is the agent's optimiser, with what that keeps from one interval to the next. It opens an
// interval only on inputs that fit the region's enrolment, and tells the operator once of each figure
// that looks wrong.
type ownRegion struct {
	self        pool.Party
	uplinkMbitS float64
	event       func(machine.Event)

	optimiser *region.Region
	network   *model.Equivalent  // the optimiser's, which is the same until a branch changes
	under     grid.Contingencies // that the topology was described under
	topology  signed.Topology
	survey    survey
	reader    contingency.Reader
	outlier   string // the figure that the operator was last warned of
	unkept    string // likewise, the limits on interfaces
	store     string // likewise, what is wrong with a store

	unmeasured   bool          // the topology: see measure
	pledged      []grid.Branch // see checkCompensation
	pledgedUnder *pool.Roster
}

// open starts the optimiser on an interval's inputs. decision has the dispatch in force, and may be nil.
// startsMW has its set points, and stores its stores, by generator.
func (r *ownRegion) open(roster *pool.Roster, it *interval, decision *message.Decision, startsMW map[int]float64,
	stores map[int]storage.Signed) (*model.Equivalent, *model.Report, error) {
	if territory := pool.TerritoryOf(it.inputs); !territory.Equal(&roster.Member(r.self).Territory) {
		return nil, nil, fmt.Errorf("the region's buses, generators or branches differ from its enrolment in version %d of the pool", roster.Version)
	}
	if it.inputs.OutsideModel() != roster.Member(r.self).OutsideModel {
		return nil, nil, fmt.Errorf("the region's model of the networks outside the pool differs from its enrolment in version %d of the pool", roster.Version)
	}
	if err := r.checkCompensation(roster, it.inputs.Lines); err != nil {
		return nil, nil, fmt.Errorf("%w: mend the reactances, or enrol again", err)
	}
	var storeFault error
	it.offered, storeFault = storage.Offer(it.inputs, roster.Settings.StoreRules(), it.number, stores)
	r.warnOfStore(storeFault)
	if err := it.inputs.CheckPickup(roster.Settings.Market.Contingencies); err != nil {
		return nil, nil, err
	}
	if decision != nil && decision.Part != nil {
		r.optimiser.Resume(&decision.Part.Outputs)
		r.optimiser.ResumePairs(decision.Part.Listing.Sums)
		r.optimiser.ResumeReserves(decision.Dispatch().Head.Requirements)
	}
	market := roster.Settings.Market
	market.Interfaces = roster.LimitableBy(r.self.ID) // the replicas would turn down a report that listed another
	it.data = it.offered.Under(market, startsMW)
	it.data.Date(it.number)
	// The store of inputs keeps the limits. If it ever failed to, a report would convict the agent.
	if err := check.RegionOffers(it.data, roster.Settings.Offers); err != nil {
		return nil, nil, err
	}
	method := roster.Settings.Optimiser()
	it.answerBytes = limits.AnswerBytes(roster, r.self.ID, r.uplinkMbitS)
	method.AnswerBytes = it.answerBytes
	method.ReportMemory = limits.ReportMemory(roster, r.self.ID)
	r.optimiser.Use(method)
	r.warnOfUnkept(roster.UnkeptLimits(it.inputs))
	r.optimiser.ClaimFrom(roster.Settings.MinRounds)
	return r.optimiser.Open(it.data)
}

// checkCompensation factors the whole region if that has a capacitor, so it remembers the last lines that passed.
func (r *ownRegion) checkCompensation(roster *pool.Roster, lines []grid.Branch) error {
	sameNetwork := func(a, b grid.Branch) bool { return model.Unrated(a) == model.Unrated(b) }
	if roster == r.pledgedUnder && slices.EqualFunc(lines, r.pledged, sameNetwork) {
		return nil
	}
	err := roster.CheckCompensation(r.self.ID, lines)
	if err == nil {
		r.pledgedUnder, r.pledged = roster, slices.Clone(lines)
	}
	return err
}

// adopt takes the equivalent that the optimiser has opened with, and reports whether the replicas need it.
// The lines that it names depend on the pool's contingencies too, which an amendment may have changed.
func (r *ownRegion) adopt(network *model.Equivalent, under grid.Contingencies) (changed bool) {
	if network == r.network && under.Equal(r.under) {
		return false
	}
	r.under, r.unmeasured = under, false
	old := r.topology.Equivalent
	r.network, r.topology = network, signed.NewTopology(network, r.optimiser)
	e := r.topology.Equivalent
	if e.Verify() != nil {
		return false
	}
	r.unmeasured = true
	return old == nil || old.Digest() != e.Digest()
}

// measure makes the checks of a new topology that its opening report need not wait for. A result would otherwise have to.
func (r *ownRegion) measure() {
	if !r.unmeasured {
		return
	}
	r.unmeasured = false
	if err := r.topology.Gains().CheckStandIn(&model.StandIn{}); err != nil {
		r.event(machine.Event{Kind: machine.Trouble, Detail: "the region will be left out until its branches change, because " + err.Error()})
	}
	if study, err := interior.Study(r.topology.Lines.Wiring, r.self.ID, r.network.Ties); err == nil {
		study.SoundSheet()
	}
}

// warnOfOutlier tells the operator of a figure that may cost the region its place in an
// interval. It speaks once for as long as that figure stays the worst.
func (r *ownRegion) warnOfOutlier() {
	figure := r.optimiser.Outlier()
	if figure != "" && figure != r.outlier {
		r.event(machine.Event{Kind: machine.Trouble, Detail: "the region's " + figure +
			" is far beyond any real grid's; it is taken at its word, but the region will be left out if a solve fails on it"})
	}
	r.outlier = figure
}

// warnOfStore tells the operator, once, why a store is not bid as one.
func (r *ownRegion) warnOfStore(fault error) {
	if fault != nil && fault.Error() != r.store {
		r.event(machine.Event{Kind: machine.Trouble, Detail: fault.Error()})
	}
	r.store = fmt.Sprint(fault)
}

// warnOfUnkept tells the operator, once, of limits that bind nothing under the pool's map of interfaces.
func (r *ownRegion) warnOfUnkept(unkept string) {
	if unkept != "" && unkept != r.unkept {
		r.event(machine.Event{Kind: machine.Trouble, Detail: unkept})
	}
	r.unkept = unkept
}
