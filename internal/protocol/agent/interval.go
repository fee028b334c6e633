package agent

import (
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/timer"
)

// An interval is the agent's work on the one that it has open, which is always the
// oldest unsettled one.
type interval struct {
	number uint64
	inputs *grid.Region // as the operator gave them
	dated  uint64       // the interval that they date from
	data   *grid.Region // the inputs under the market's rules: see grid.Region.Under
	opened time.Time
	begun  time.Duration // when the agent took it up, by its running time

	// The agent's present life in this interval: see protocol.Report.
	lives        int
	report       *protocol.Report // the newest
	abridged     *protocol.Report // the same, as it travels
	reportDigest protocol.Hash
	reportBytes  int
	reportedAt   time.Duration
	answered     *protocol.Certificate               // of the round that it answers
	sent         []sentReport                        // those that an update may be based on
	sentWhole    [pool.MaxReplicas + 1]timer.Backoff // to a replica that could not restore an abridged one
	offers       []*offer
	draws        int // how many audits it has begun
}

type sentReport struct {
	digest   protocol.Hash
	round    uint64
	skeleton *protocol.Skeleton // that it said it held
}

// findSent returns the report of the present life with this digest, or nil. it may be nil.
func (it *interval) findSent(digest protocol.Hash) *sentReport {
	for i := 0; it != nil && i < len(it.sent); i++ {
		if it.sent[i].digest == digest {
			return &it.sent[i]
		}
	}
	return nil
}

// open starts the next interval when it is due and its inputs are there.
//
// Generators ramp from the dispatch in force, and the agent knows which one that is only
// once it holds the outcome of the interval before. So it opens no interval until then,
// whatever the clock says. It could act on none of that interval's rounds anyway. That
// outcome cannot change, and the next one closes the interval. Hence every report and
// every seal starts from the dispatch that the new one will follow.
//
// It leaves the interval again if its clock says that this is not due after all. Past the
// deadline it would decline every dispatch, which costs the pool more than its silence. And if
// the clock was ahead and has been put back, it must bid the inputs of the true opening. But once
// it has acted on a certified round, that shows the interval to be open, and it stays.
func (a *Agent) open() {
	settings, now := a.pool.Current().Settings, a.clock.Wall
	number, opened := a.inbox.number, now
	if !settings.OnDemand() {
		opened = settings.Opening(number)
		early, over := now.Before(opened), !now.Before(opened.Add(settings.Deadline()))
		switch {
		case a.interval == nil:
		case over:
			a.withdraw("the interval's deadline has passed, by this machine's clock")
		case early && a.interval.answered == nil:
			a.withdraw("this machine's clock has been put back to before the opening")
		}
		if early || over {
			return
		}
	}
	if a.interval != nil {
		return
	}
	if inputs, dated := a.cfg.Inputs(number); inputs != nil {
		a.interval = &interval{number: number, inputs: inputs, dated: min(dated, number), opened: opened, begun: a.clock.Running}
		a.begin()
		if a.interval != nil {
			a.event(protocol.Event{Kind: protocol.Opened})
		}
	}
}

func (a *Agent) withdraw(why string) {
	a.event(protocol.Event{Kind: protocol.Withdrew, Detail: why})
	a.interval = nil
}

// begin starts a life in the open interval, with an opening report. If the
// agent cannot, it leaves the interval, and its region will be absent.
func (a *Agent) begin() {
	it := a.interval
	equivalent, values, err := a.openOptimiser()
	if err != nil {
		if a.complained != it.number {
			a.complained = it.number
			a.event(protocol.Event{Kind: protocol.Trouble, Detail: "cannot take part: " + err.Error()})
		}
		a.interval = nil
		return
	}
	a.describe(equivalent)
	a.warnOfOutlier()
	a.bornMs = max(a.bornMs+1, uint64(max(a.clock.Wall.UnixMilli(), 0)))
	it.lives, it.answered, it.sent, it.offers = it.lives+1, nil, nil, nil
	report := a.newReport(values)
	if err := a.signer.Open(report, &a.out); err != nil {
		a.interval = nil
		return
	}
	a.sendReport(report, values)
}

// warnOfOutlier tells the operator of a figure that may cost the region its place in an
// interval. It speaks once for as long as that figure stays the worst.
func (a *Agent) warnOfOutlier() {
	figure := a.optimiser.Outlier()
	if figure != "" && figure != a.outlier {
		a.event(protocol.Event{Kind: protocol.Trouble, Detail: "the region's " + figure +
			" is far beyond any real grid's; it is taken at its word, but the region will be left out if the pool cannot solve with it in time"})
	}
	a.outlier = figure
}

// warnOfUnmapped tells the operator, once, of limits that bind nothing because the pool's map lacks their interface.
func (a *Agent) warnOfUnmapped(mapped []grid.Interface) {
	var unmapped []int
	for _, f := range a.interval.inputs.Interfaces {
		if !slices.ContainsFunc(mapped, func(known grid.Interface) bool { return known.ID == f.ID }) {
			unmapped = append(unmapped, f.ID)
		}
	}
	if len(unmapped) > 0 && !slices.Equal(unmapped, a.unmapped) {
		a.event(protocol.Event{Kind: protocol.Trouble, Detail: fmt.Sprintf("interfaces %v are not on the pool's map, so their limits are not kept", unmapped)})
	}
	a.unmapped = unmapped
}

// describe sends the replicas the region's equivalent, if that has changed.
func (a *Agent) describe(network *admm.Equivalent) {
	if network == a.network {
		return
	}
	old := a.topology.Equivalent
	a.network, a.topology = network, protocol.NewTopology(network, a.optimiser)
	if e := a.topology.Equivalent; e.Verify() == nil && (old == nil || old.Digest() != e.Digest()) {
		a.broadcast(e)
		a.linesBytes, a.linesSentBy = protocol.Size(a.topology.Lines), 0
		for i := range a.replicas {
			a.replicas[i].lend = [2]timer.Backoff{}
		}
	}
}

func (a *Agent) openOptimiser() (*admm.Equivalent, *admm.Report, error) {
	roster := a.pool.Current()
	if a.signer.Ready() == signer.ErrNoKey {
		return nil, nil, fmt.Errorf("version %d of the pool lists none of this agent's keys", roster.Version)
	}
	if territory := pool.TerritoryOf(a.interval.inputs); !territory.Equal(&roster.Member(a.self).Territory) {
		return nil, nil, fmt.Errorf("the region's buses, generators or branches differ from its enrolment in version %d of the pool", roster.Version)
	}
	var inForce *admm.Outputs
	if a.notice != nil && a.notice.Part != nil {
		inForce = &a.notice.Part.Outputs
		a.optimiser.Resume(inForce)
		a.optimiser.ResumePairs(a.notice.Part.Listing.Sums)
	}
	a.interval.data = a.interval.inputs.Under(roster.Settings.Market, inForce.SetPointsMW())
	method := roster.Settings.Optimiser()
	method.AnswerBytes = protocol.AnswerBytes(roster, a.cfg.UplinkMbitS)
	a.optimiser.Use(method)
	a.warnOfUnmapped(roster.Settings.Market.Interfaces)
	a.optimiser.ClaimFrom(roster.Settings.MinRounds)
	return a.optimiser.Open(a.interval.data)
}

// newReport has all that the signer does not fill in, but for a result.
func (a *Agent) newReport(values *admm.Report) *protocol.Report {
	return &protocol.Report{BornMs: a.bornMs, Equivalent: a.topology.Equivalent.Digest(), Skeleton: a.survey.skeleton.Digest(), Values: *values}
}

// sendReport sends a signed report. If that is large it sends the abridged values, which leave out
// what the replicas hold already.
func (a *Agent) sendReport(report *protocol.Report, abridged *admm.Report) {
	it := a.interval
	it.report = report
	it.reportDigest, it.reportBytes = it.report.Digest(), protocol.Size(it.report)
	it.abridged = it.report
	if a.reportIsLarge() {
		it.abridged = it.report.WithValues(abridged)
	}
	it.reportedAt = a.clock.Running
	it.sent = append(it.sent[max(0, len(it.sent)+1-protocol.MaxRounds):], sentReport{it.reportDigest, report.Round, a.survey.skeleton})
	for _, replica := range a.pool.Current().Replicas {
		if a.reportIsLarge() {
			a.sendStanding(replica.Party.ID)
		}
		a.postReport(replica.Party)
	}
	a.pause()
}

// reportIsLarge reports whether the newest report should cross the agent's line only
// once: see protocol.Large.
func (a *Agent) reportIsLarge() bool {
	return protocol.LargeReport(a.pool.Current(), a.self.ID, a.interval.reportBytes)
}

// postReport sends a replica the newest report, unless the leader is to pass it on.
func (a *Agent) postReport(to pool.Party) {
	if !a.reportIsLarge() || to.ID == protocol.LeaderOf(a.pool.Current(), a.turns.Turn()) {
		a.sendCopy(to)
	}
}

func (a *Agent) sendCopy(to pool.Party) {
	a.replicas[to.ID].posted = a.interval.reportDigest
	a.out.Post(to, a.interval.abridged)
}

// answerable finds the newest certified update that the agent can answer, and the
// round of the report that it is based on. The certificate is nil if there is none.
func (a *Agent) answerable() (c *protocol.Certificate, d *delivery, base uint64) {
	it := a.interval
	for _, next := range a.inbox.updates {
		if it == nil || next == nil || c != nil && next.Header.Round <= c.Header.Round {
			continue
		}
		if h := &next.Header; !a.signer.Fresh(h) || a.signer.Follows(h) != nil {
			continue
		}
		held := a.inbox.find(next.Header.Digest())
		if held == nil {
			continue
		}
		// An update may be based on an earlier life, which may have answered it
		// already, or on a report so old that the optimiser has forgotten it.
		if basedOn := it.findSent(held.update.BasedOn); basedOn != nil && a.optimiser.Holds(basedOn.round) {
			c, d, base = next, held, basedOn.round
		}
	}
	return c, d, base
}

// act is the only place where an update reaches the optimiser, and the signer must allow it: the
// update must be certified, and its round later than any acted on before.
func (a *Agent) act() {
	c, d, base := a.answerable()
	if c == nil {
		return
	}
	it, h := a.interval, &c.Header
	if err := a.signer.Act(c, d.update, &a.out); err != nil {
		return
	}
	a.optimiser.Survey(a.survey.use(d.skeleton))
	values, err := a.optimiser.Step(h.Round, base, &d.update.Slice)
	if err != nil {
		a.event(protocol.Event{Kind: protocol.Trouble, Round: h.Round, Detail: "cannot use the update: " + err.Error()})
		if it.lives < protocol.MaxLives {
			a.begin()
		}
		return
	}
	it.answered = c
	if a.reportIsLarge() && d.update.BasedOn == it.reportDigest {
		a.withdrawCopies()
	}
	a.event(protocol.Event{Kind: protocol.Acted, Round: h.Round, Digest: d.digest})
	report := a.newReport(values)
	report.Result = a.offer(h)
	if err := a.signer.Answer(report); err == nil {
		a.sendReport(report, values.Abridged(a.optimiser.Reported(base), base))
	}
}
