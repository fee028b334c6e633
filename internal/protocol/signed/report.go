package signed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Report is an agent's signed boundary values: its answer to one certified
// round or, as round 0, its opening of the interval.
//
// An agent that restarts has forgotten what it signed, so it opens again, in a
// new Incarnation. Two opening reports therefore prove nothing unless they are of one
// incarnation: see Contradicts.
type Report struct {
	Roster      pool.Hash
	Interval    uint64
	Region      int
	Incarnation uint64 // drawn at random, so that no fault of a clock or a disk can repeat it
	Round       uint64
	Answers     pool.Hash // the round's header; random in an opening report
	// After says that in this incarnation the agent acts only on later rounds than this,
	// because it may have acted on this one in an earlier incarnation.
	After uint64
	// BornMs is the agent's clock when this incarnation began. It only puts incarnations in order, so it is
	// later than that of any earlier incarnation, whatever the clock shows: see message.StatusToAgent.BornMs.
	BornMs uint64

	Equivalent pool.Hash // the region's network, which is sent apart
	Skeleton   pool.Hash // the pool's, as far as the agent holds it; zero if it holds none
	Values     model.Report
	Result     *Result // only if this round may be the last
	// Uncertified are earlier headers that the agent was sent, and has not seen certified. No witness signs a dispatch
	// without its reports. So it has seen any lie to a region that the dispatch covers, however slow their own link is.
	Uncertified []Header

	Signature pool.Signature

	// Verify remembers its success, so that the work can be done before the
	// report reaches a state machine.
	verified pool.Hash
	cost     wire.Cost    // of what was verified
	bounded  *pool.Roster // the one under which it passed CheckBounds
	restored restoration  // see PrepareAbridged
	prepared preparation  // see Prepare
	// Whole sets these.
	topology      Topology
	contradiction error // in the result
}

// A Result is what a region would put into the dispatch. It travels without what
// the region's Topology says, so one that has been decoded needs Report.Whole.
type Result struct {
	model.Result
	StandIn model.StandIn
	// Sign sets these, from the whole boundary values and the whole stand-in.
	BoundaryDigest, StandInDigest pool.Hash
	Overloads                     model.Overloads
	Listing                       model.Listing
	Leftover                      *contingency.Note // see flows.go; nil without a note
	Remainder                     []byte            // of the stand-in's lists by bus: see interior.Remainder

	Inputs, HeadroomMW uint64    // see dispatch.Part
	Commitment         pool.Hash // likewise
	// Known is what the agent's brief need not repeat.
	Known []contingency.Known
	// Endorsement signs the region's leaf of the dispatch by itself, so that
	// the leaf can be checked without the report, even by a restarted agent.
	Endorsement pool.Signature
	// Nonce is for the agent's share of the seal. It signs once.
	Nonce musig.PublicNonce
}

// Part is the report's result as it would stand in the dispatch, but for its exchanges.
func (rep *Report) Part() dispatch.Part {
	res := rep.Result
	return dispatch.Part{
		Region: rep.Region, Covered: rep.Interval, Inputs: res.Inputs, HeadroomMW: res.HeadroomMW,
		Commitment: res.Commitment, Outputs: res.Outputs,
		Overloads: res.Overloads, Listing: res.Listing, Boundary: res.BoundaryDigest, StandIn: res.StandInDigest,
	}
}

const reportLabel = "report"

// Digest is what the agent signs.
func (rep *Report) Digest() pool.Hash {
	if !rep.verified.IsZero() {
		return rep.verified
	}
	if mark := rep.Values.Abridgement(); mark != nil {
		return mark.Whole // its sender's word, which never verifies
	}
	return pool.Digest(reportLabel, pool.Fields(rep.codeSigned))
}

// Cost is the length of the report's encoding, and the memory that it takes without its topology.
func (rep *Report) Cost() wire.Cost {
	if !rep.verified.IsZero() {
		return rep.cost
	}
	return wire.Measure(rep)
}

// passNs is at least how long it takes to read the whole report.
func (rep *Report) passNs() int {
	const entryNs = 50
	entries := rep.Values.Bids.Count() + len(rep.Values.Monitored)
	if rep.Result != nil {
		entries += len(rep.Result.Outputs.Prices)
	}
	return entryNs * entries
}

// CheckBounds is bounds.Check. A report that has passed it on its link under this very roster
// need not be read again by the state machine, which the whole pool is waiting for.
func (rep *Report) CheckBounds(p *pool.Pool) error {
	if rep.bounded == p.Current() && !rep.verified.IsZero() {
		return nil
	}
	return bounds.Check(p, rep)
}

// Contradicts reports whether no honest agent would sign both reports. One incarnation
// opens once and answers a round number once, and a header is based on a report of one incarnation,
// which alone can answer it. The round number by itself is not enough: if all
// parties restart at once, nobody remembers which numbers were used.
func (rep *Report) Contradicts(other *Report) bool {
	return rep.Region == other.Region && rep.Interval == other.Interval && rep.Round == other.Round &&
		(rep.Incarnation == other.Incarnation || rep.Round > 0 && rep.Answers == other.Answers) && rep.Digest() != other.Digest()
}

// Sign signs the report, and endorses its result, which must be whole. It returns the report's digest.
func (rep *Report) Sign(secret *pool.Secret) pool.Hash {
	rep.verified, rep.bounded, rep.topology, rep.prepared = pool.Hash{}, nil, Topology{}, preparation{}
	if res := rep.Result; res != nil {
		res.BoundaryDigest, res.StandInDigest = dispatch.BoundaryDigest(&res.Boundary), dispatch.StandInDigest(&res.StandIn.Frozen)
		res.Overloads, res.Listing = res.Boundary.Overloads(), res.Boundary.Listing()
		rep.stateLeftover()
		res.stateRemainder()
		part := rep.Part()
		res.Endorsement = part.Leaf().Endorse(rep.Roster, secret)
	}
	digest := rep.Digest()
	rep.Signature = secret.Sign(digest)
	return digest
}

// VerifySignature checks only that the region's agent signed the report.
func (rep *Report) VerifySignature(r *pool.Roster) (pool.Hash, error) {
	digest := rep.Digest()
	return digest, rep.verifySignature(r, digest)
}

func (rep *Report) verifySignature(r *pool.Roster, digest pool.Hash) error {
	m := r.Member(pool.Agent(rep.Region))
	if rep.Abridged() || rep.Roster != r.Hash || m == nil || !m.Keys.Message.Verify(digest, rep.Signature) {
		return fmt.Errorf("the report's signature is not agent-%d's", rep.Region)
	}
	return nil
}

// Verify checks the signatures, and that a result speaks for exactly the
// region's own territory. The report must not change afterwards.
func (rep *Report) Verify(r *pool.Roster) error {
	if !rep.verified.IsZero() && rep.Roster == r.Hash {
		return nil
	}
	return rep.verifyAndMeasure(r, rep.Digest)
}

// VerifyEncoded is CheckBounds and Verify for a report that has just been decoded from these bytes.
func (rep *Report) VerifyEncoded(p *pool.Pool, encoded []byte) error {
	r, err := p.Roster(rep.Roster)
	if err != nil {
		return err
	}
	if err := bounds.Check(p, rep); err != nil {
		return err
	}
	rep.bounded = p.Current()
	covered := encoded[:len(encoded)-len(rep.Signature)]
	return rep.verifyAndMeasure(r, func() pool.Hash {
		return pool.Digest(reportLabel, pool.Fields(func(c *wire.Coder) { c.Fixed(covered) }))
	})
}

func (rep *Report) verifyAndMeasure(r *pool.Roster, hash func() pool.Hash) (err error) {
	var digest pool.Hash
	var cost wire.Cost
	dense.Together(rep.passNs(),
		func() {
			digest = hash()
			err = rep.verify(r, digest)
		},
		func() { cost = wire.Measure(rep) })
	if err == nil {
		rep.verified, rep.cost = digest, cost
	}
	return err
}

func (rep *Report) verify(r *pool.Roster, digest pool.Hash) error {
	if err := rep.verifySignature(r, digest); err != nil {
		return err
	}
	for i := range rep.Uncertified {
		if err := rep.Uncertified[i].Verify(r); err != nil {
			return err
		}
	}
	if res := rep.Result; res != nil {
		part := rep.Part()
		if err := errors.Join(part.CheckTerritory(r), res.Outputs.Validate(), musig.CheckNonce(res.Nonce), part.Leaf().Endorsed(r, res.Endorsement)); err != nil {
			return err
		}
	}
	return nil
}

// Fits checks the shape of the report's values against the equivalent that it
// names, and that against the roster. What fails is garbage. What passes is safe to
// hand to the optimiser, and no larger than an honest report of that territory could
// be. Whole does the same for its result.
func (rep *Report) Fits(r *pool.Roster, e *Equivalent) error {
	if err := e.Verify(); err != nil {
		return err
	}
	territory := r.Modelled(rep.Region)
	if e.Digest() != rep.Equivalent || e.Network.Region != rep.Region || !territory.HasTies(e.Network.Ties) ||
		slices.ContainsFunc(e.Network.Buses, func(bus int) bool { return !territory.HasBus(bus) }) {
		return errors.New("the region's ties or buses are not those of the roster")
	}
	if err := r.CheckStated(rep.Region, rep.Values.Ratings.Outside); err != nil {
		return err
	}
	if f := rep.Values.Ratings.Outside; !f.IsZero() && f.Interval != rep.Interval {
		return errors.New("the region states the outside's schedules for another interval")
	}
	if !territory.HasLinks(rep.Values.Ratings.HVDC) {
		return errors.New("the region's HVDC links are not those of the roster")
	}
	if slices.ContainsFunc(rep.Values.Ratings.HVDC, func(l grid.Link) bool { return l.Interval != rep.Interval }) {
		return errors.New("the region states an HVDC link for another interval")
	}
	for _, entry := range rep.Values.Entries { // a room goes by its generator's number alone
		if entry.Kind == model.RoomSum && !dispatch.Subset([]int{entry.ID}, territory.Gens) {
			return errors.New("the report has a room of a generator that is not the region's")
		}
	}
	if (rep.Round == 0) != (rep.Values.Residuals == nil) {
		return errors.New("an opening report has no residuals, and every other has")
	}
	if !dispatch.OwnLines(territory, rep.Values.Monitored) {
		return errors.New("the report monitors lines that are not the region's")
	}
	if !r.FitsInterfaces(rep.Region, rep.Values.Ratings.Interfaces) {
		return errors.New("the region's interfaces are not its part of the pool's map")
	}
	if note := rep.Values.Note; (note != nil) != (r.Settings.Market.Contingencies.On() && rep.Values.Disclosure == nil) ||
		note != nil && !ownPairs(territory, note.Pairs) {
		return errors.New("a report needs a note just if the pool has contingencies, with pairs of its own lines only")
	}
	if d := rep.Values.Disclosure; d != nil {
		if outline := pool.TerritoryOf(&d.Region); !territory.Equal(&outline) {
			return errors.New("the disclosed data is not for the region's territory")
		}
		if err := r.CheckCompensation(rep.Region, d.Lines); err != nil {
			return err
		}
	}
	if err := e.linksKeep.once(r, func() error { return r.CheckCompensatedLinks(&e.Network) }); err != nil {
		return err
	}
	if err := rep.Values.CheckFlows(); err != nil && rep.Result == nil { // a result's flows are for Whole to restore
		return err
	}
	return region.ValidateReport(&rep.Values, &e.Network)
}

func ownPairs(t *pool.Territory, pairs []contingency.OwnPair) bool {
	return !slices.ContainsFunc(pairs, func(p contingency.OwnPair) bool {
		return !dispatch.Subset([]int{p.Line, cmp.Or(p.Outage, p.Line)}, t.Lines)
	})
}

// NeedsLines reports whether the report can be read only with its region's Lines.
func (rep *Report) NeedsLines() bool { return rep.Result != nil || rep.Values.Note != nil }

func (rep *Report) codeSigned(c *wire.Coder) {
	rep.Roster.Code(c)
	wire.Uint(c, &rep.Interval)
	wire.Uint(c, &rep.Region)
	wire.Uint(c, &rep.Incarnation)
	wire.Uint(c, &rep.Round)
	rep.Answers.Code(c)
	wire.Uint(c, &rep.After)
	wire.Uint(c, &rep.BornMs)
	rep.Equivalent.Code(c)
	dispatch.CodeRare(c, &rep.Skeleton)
	rep.codeValues(c)
	hasResult := rep.Result != nil
	if c.BoolAndMore(&hasResult, len(rep.Uncertified) > 0) {
		wire.List(c, &rep.Uncertified, limits.UncertifiedReported)
		if len(rep.Uncertified) == 0 {
			c.Fail("a report announces headers, and has none")
		}
	}
	if hasResult {
		wire.Ref(c, &rep.Result)
		rep.codeLeftover(c)
	}
}

func (rep *Report) Code(c *wire.Coder) {
	rep.codeSigned(c)
	rep.Signature.Code(c)
}

func (res *Result) Code(c *wire.Coder) {
	res.Result.CodeAbridged(c)
	res.StandIn.CodeInReport(c)
	res.codeRemainder(c)
	res.BoundaryDigest.Code(c)
	res.StandInDigest.Code(c)
	res.Overloads.Code(c)
	res.Listing.Code(c)
	wire.Uint(c, &res.Inputs)
	wire.Uint(c, &res.HeadroomMW)
	res.Commitment.Code(c)
	wire.List(c, &res.Known, contingency.MaxKnownRegions)
	res.Endorsement.Code(c)
	c.Fixed(res.Nonce[:])
}
