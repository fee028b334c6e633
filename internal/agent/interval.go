package agent

import (
	"fmt"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// An interval is what the agent holds, in memory only, while one is open.
type interval struct {
	number uint64
	data   *grid.Region
	dated  uint64 // the interval that data dates from
	opened time.Time

	// The agent's present life in this interval: see protocol.Report.
	roster       *pool.Roster
	life         uint64
	lives        int
	report       *protocol.Report // the newest
	reportDigest protocol.Hash
	sent         []sentReport // those that an update may be based on
	closing      uint64       // the newest round for which it showed a result

	headers     protocol.Archive
	deliveries  [pool.MaxReplicas + 1]*delivery // the newest that each replica signed
	certificate *protocol.Certificate           // the newest
	acted       uint64

	shown        [pool.MaxReplicas + 1]int // unsigned headers, by leader: see mayShow
	showingSince time.Time

	signed      map[uint64]protocol.Hash // by round
	signedTerm  uint64
	signedRound uint64
	uncertified int // headers signed in signedTerm since the last certificate

	attested  map[protocol.Hash]bool // dispatches whose final round is certified
	nonce     *musig.SecretNonce
	requests  [pool.MaxReplicas + 1]*protocol.SealRequest // by sender
	sealShare *protocol.SealShare
}

type sentReport struct {
	digest protocol.Hash
	round  uint64
}

// open starts the next interval when it is due and its inputs are there.
func (a *Agent) open() {
	settings := a.pool.Current().Settings
	number, opened := a.latest().Last()+1, a.now
	if !settings.OnDemand() {
		due := settings.IntervalAt(a.now)
		if due < number || !a.now.Before(settings.Opening(due).Add(settings.Deadline())) {
			return
		}
		number, opened = due, settings.Opening(due)
	}
	if a.interval != nil && a.interval.number == number {
		return // a later one was opened by a clock that has been put right since
	}
	data, dated := a.cfg.Inputs(number)
	if data == nil {
		return
	}
	a.close()
	a.interval = &interval{
		number: number, data: data, dated: min(dated, number), opened: opened,
		signed: map[uint64]protocol.Hash{}, attested: map[protocol.Hash]bool{},
	}
	if a.begin() {
		a.event(protocol.Event{Kind: protocol.Opened})
	}
}

// begin starts a life in the open interval, with an opening report. If the
// agent cannot, it leaves the interval, and its region will be absent.
func (a *Agent) begin() bool {
	it := a.interval
	equivalent, values, err := a.openOptimiser()
	if err != nil {
		if a.complained != it.number {
			a.complained = it.number
			a.event(protocol.Event{Kind: protocol.Trouble, Detail: "cannot take part: " + err.Error()})
		}
		a.interval = nil
		return false
	}
	if e := (&protocol.Equivalent{Network: *equivalent}); a.equivalent == nil || e.Digest() != a.equivalent.Digest() {
		a.equivalent = e
		if e.Verify() == nil { // which also remembers the digest
			a.broadcast(e)
		}
	}
	const randomBits = 16
	it.life = max(it.life+1, uint64(a.now.UnixMilli())<<randomBits|protocol.RandomNumber(a.cfg.Random)%(1<<randomBits))
	it.roster, it.sent, it.closing = a.pool.Current(), nil, 0
	it.lives++
	a.sendReport(0, protocol.RandomHash(a.cfg.Random), values, nil)
	return true
}

func (a *Agent) openOptimiser() (*admm.Equivalent, *admm.Report, error) {
	roster := a.pool.Current()
	if a.cfg.Keys.For(roster, a.self) == nil {
		return nil, nil, fmt.Errorf("version %d of the pool lists none of this agent's keys", roster.Version)
	}
	if territory := pool.TerritoryOf(a.interval.data); !territory.Equal(&roster.Member(a.self).Territory) {
		return nil, nil, fmt.Errorf("the region's buses, generators or branches differ from its enrolment in version %d of the pool", roster.Version)
	}
	a.optimiser.ClaimFrom(roster.Settings.MinRounds)
	return a.optimiser.Open(a.interval.data)
}

func (a *Agent) sendReport(round uint64, answers protocol.Hash, values *admm.Report, result *protocol.Result) {
	it := a.interval
	it.report = &protocol.Report{
		Roster: it.roster.Hash, Interval: it.number, Region: a.self.ID, Life: it.life,
		Round: round, Answers: answers, Equivalent: a.equivalent.Digest(), Values: *values, Result: result,
	}
	it.report.Sign(a.cfg.Keys.For(it.roster, a.self))
	it.reportDigest = it.report.Digest()
	it.sent = append(it.sent, sentReport{it.reportDigest, round})
	if len(it.sent) > protocol.MaxRounds {
		it.sent = it.sent[1:]
	}
	a.broadcast(it.report)
}

// close leaves the open interval. A header that the agent never saw certified
// may be a lie told while it was cut off, so it shows those once more.
func (a *Agent) close() {
	it := a.interval
	if it == nil {
		return
	}
	for _, d := range it.deliveries {
		if d != nil && (it.certificate == nil || d.digest != it.certificate.Header.Digest()) {
			a.broadcast(&protocol.Share{Header: d.header})
		}
	}
	a.interval = nil
}

// inTime reports whether the open interval's deadline is still ahead.
func (a *Agent) inTime() bool {
	return a.now.Before(a.interval.opened.Add(a.interval.roster.Settings.Deadline()))
}
