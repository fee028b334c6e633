package live

import (
	"encoding/json"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

// status is that of replica 1, or zero if that does not say.
func (p *trial) status() replica.Snapshot {
	var status struct{ Snapshot replica.Snapshot }
	body, _ := p.Get(p.t.Context(), pool.Replica(1), "/v1/status")
	_ = json.Unmarshal(body, &status)
	return status.Snapshot
}

// savesAfter waits for a dispatch of a later interval, and returns that interval.
func (p *trial) savesAfter(interval uint64) (saved uint64) {
	p.t.Helper()
	p.until("a later dispatch is saved", func() bool {
		saved = p.inForce()
		return saved > interval
	})
	return saved
}

// refuses takes the quorum away until the replicas have given notice of an interval, and returns the last that was saved.
func (p *trial) refuses() (saved uint64) {
	for _, r := range p.Regions[len(p.Regions)-3:] {
		p.away = append(p.away, pool.Agent(r.ID))
	}
	for range 5 {
		saved = p.savesAfter(saved)
		for _, party := range p.away {
			p.Kill(party)
		}
		for end := time.Now().Add(4 * brisk); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if s := p.status(); s.Notice != nil {
				return s.InForce
			}
		}
		p.start(p.away...) // they went while a dispatch was being sealed, which only they can end
	}
	p.t.Fatal("the replicas give no notice")
	return 0
}

func TestAPoolThatIsRestoredWhileIntervalsPassLosesNoWriteAndSavesAgain(t *testing.T) {
	longtest.Only(t)
	binary := childtest.Build(t)
	for name, harm := range disasters {
		t.Run(name, func(t *testing.T) {
			p := newTrial(t, binary, 5, brisk)
			saved := p.refuses()
			p.outlasts(harm)
			p.savesAfter(saved)
		})
	}
}

func TestAPoolGoesOnFromBackupsThatLackItsLastDispatch(t *testing.T) {
	longtest.Only(t)
	if openbug.Expect(t, `it is not yet so that region 1 answers|agent-1.log <==`) { // the second is the tail of the logs
		return
	}
	p := newTrial(t, childtest.Build(t), 3, brisk)
	for _, r := range p.replicas() {
		p.tieline("backup", p.path(r, ""), p.path(r, "backup"))
	}
	saved := p.savesAfter(p.inForce() + 1)
	p.restores(append(p.replicas(), victim), victim)
	p.savesAfter(saved)
}
