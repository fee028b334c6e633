package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

// revised is a pool that has saved the proposer's correction of its first interval.
func revised(t *testing.T) (*testPool, *signed.Correction) {
	p := rerunPool(t, 1)
	p.await(1)
	c := p.correction(1, 1, 2, 3)
	check(p.replicas[1].Correct(c))
	v := &signed.Revision{Rerun: *p.draft(1)}
	for region := 1; region <= 3; region++ {
		v.Add(must(signer.AgreeTo(v, p.replicas[1].Pool(), region, p.party(pool.Agent(region)).Keys)))
	}
	check(p.replicas[1].Revisions().Add(v))
	return p, c
}

// This is W39.
func TestASecondRegionsCorrectionKeepsTheFirst(t *testing.T) {
	longtest.Medium(t)
	if openbug.Expect(t, `region 1 is solved on its wrong inputs again`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		p, first := revised(t)
		export := p.trueExport(2, 1, p.plans(2, 1).Loads)
		second := &signed.Correction{
			Roster: first.Roster, First: first.First, Region: 2,
			Commitment: must(corrections.Open(export)).Commitment, Reason: "another error", ProposedMs: first.ProposedMs + 1,
		}
		file := corrections.InputsFile(p.party(pool.Agent(2)).Dir, second.Commitment)
		check(os.MkdirAll(filepath.Dir(file), 0o700))
		writeNow(file, must(json.Marshal(export)))
		for region := 1; region <= 3; region++ {
			check(signer.GiveLeave(second, p.replicas[1].Pool(), region, p.party(pool.Agent(region)).Keys))
		}
		check(p.replicas[1].Correct(second))
		draft := soon(p, func() *signed.Rerun {
			for _, c := range p.replicas[1].Corrections() {
				if c.Draft != nil && c.Draft.Correction.Region == 2 {
					return c.Draft
				}
			}
			return nil
		})
		if draft.Outcome.Parts[0].Commitment != first.Commitment {
			t.Error("region 1 is solved on its wrong inputs again")
		}
	})
}

// This is L8.
func TestTheTrueInputsOfARevisionOutlastTheProposersDisk(t *testing.T) {
	longtest.Medium(t)
	if openbug.Expect(t, `the true inputs are not in this folder`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		p, c := revised(t)
		self := pool.Agent(proposer)
		p.stop(self)
		p.wipe(self)
		check(os.RemoveAll(p.party(self).Path(corrections.InputsDir)))
		p.start(self)
		p.await(4)
		if _, err := corrections.ReadInputs(p.party(self).Dir, c.Commitment); err != nil {
			t.Error(err)
		}
	})
}
