package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// stepOver converts an old store of inputs, twice, and starts an agent on it whose region was last saved as given.
func stepOver(t *testing.T, old map[string]string, saved inputs.Saved) (a *inputstest.Agent, notes string) {
	a = inputstest.New(t)
	a.LoseUnwritten()
	party := &folder.Party{Dir: t.TempDir(), Region: inputstest.TwoBuses(), Config: folder.Config{Party: pool.Agent(7)}}
	a.Folder = party.InputsDir()
	use := func(do func(*disk.Store)) {
		dir := must(disk.Open(filepath.Join(a.Folder, spool.KeptDir)))
		defer dir.Close()
		do(must(disk.OpenStore(dir)))
	}
	start := func() error {
		a.Kept = disktest.New()
		use(func(s *disk.Store) { a.Expect(must(disk.OpenStore(a.Kept)).Write(disk.Changes(s.All())), nil) })
		return a.StartOn(party.Region, a.Rules)
	}
	for key, value := range old {
		use(func(s *disk.Store) { a.Expect(s.Write([]disk.Change{{Key: key, Value: []byte(value)}}), nil) })
		if name, ok := strings.CutPrefix(key, filePrefix); ok {
			a.PlaceFile(name, value)
		}
	}
	if err := start(); err == nil || !strings.Contains(err.Error(), "tieline upgrade") {
		t.Fatal("a start on the old store gives", err)
	}
	notes = strings.Join(stepInputs(party, saved.Covered), " ")
	if again := stepInputs(party, saved.Covered); again != nil {
		t.Error("a second step says", again)
	}
	a.Expect(start(), nil)
	a.Store.Passed(saved.Covered, saved)
	return a, notes
}

func format2Inputs() map[string]string {
	return map[string]string{
		"progress": `{"sealed":9,"dated":9,"pruned":5,"lost":false}`,
		"heard":    `{"loads":9}`,
		"given/9":  `{"loads":[{"bus":1,"mw":19}]}`,
		"bid/9":    `{"loads":[{"bus":1,"mw":19},{"bus":2,"mw":28}]}`,
		"given/12": `{"outages":[{"branch":1,"status":false}],"offers":[{"gen":1,"pmin":0,"pmax":0}],"aside":true}`,

		"file/loads.csv": "interval,bus,mw\n10,2,30\nend\n",
	}
}

func expectPlans(a *inputstest.Agent, wantDated uint64) {
	a.Helper()
	a.ExpectProblem("")
	a.ExpectLoads(11, false, 19, 30)
	if data, dated := a.Open(12, false); data.Lines[0].InService || data.Gens[0].MaxMW != 0 || dated != wantDated {
		a.Errorf("the plans are bid as %+v, with loads of interval %d", data, dated)
	}
}

func TestInputsOfFormat2StepOverWithAllTheirPlans(t *testing.T) {
	a, notes := stepOver(t, format2Inputs(), inputs.Saved{Covered: 9, Dated: 9})
	if read := must(a.Read(9)); notes != "" || read.InForce.Loads[1].MW != 28 || read.Opening != nil {
		t.Errorf("the last bid reads %+v, and the notes are %q", read, notes)
	}
	if read := must(a.Read(8)); !read.BidLost || read.Opening != nil {
		t.Errorf("a bid that format 2 did not keep reads %+v", read)
	}
	_, err := a.Read(5)
	a.Expect(err, inputs.ErrGone)
	expectPlans(a, 10)

	a.Expect(a.Poll(), nil)
	a.LoseUnwritten()
	a.Vault = new(inputstest.Vault)
	a.Restart()
	if a.KeptIntervals() > 0 {
		t.Error("the old plans came back in a vault that was begun anew")
	}
}

// In format 1 any list dated the inputs, and so the outage of interval 9 did.
func TestInputsOfFormat1StepOverWithAllTheirPlans(t *testing.T) {
	a, _ := stepOver(t, map[string]string{
		"progress": `{"bid":9,"lost":false}`,
		"given/2":  `{"loads":[{"bus":1,"mw":19},{"bus":2,"mw":30}]}`,
		"given/9":  `{"outages":[{"branch":1,"status":true}]}`,
		"given/12": `{"outages":[{"branch":1,"status":false}],"offers":[{"gen":1,"pmin":0,"pmax":0}]}`,
	}, inputs.Saved{Covered: 9, Dated: 9})
	expectPlans(a, 9)
}

func TestOldInputsThatWereLostDoNotPassForWholeAfterTheStep(t *testing.T) {
	lost := format2Inputs()
	lost["progress"] = `{"sealed":9,"dated":9,"pruned":5,"lost":true}`
	for name, c := range map[string]struct {
		old   map[string]string
		saved inputs.Saved
	}{
		"format 2 had found that":   {lost, inputs.Saved{Covered: 9, Dated: 9}},
		"an old folder of format 2": {format2Inputs(), inputs.Saved{Covered: 10, Dated: 10}},
		"an old folder of format 1": {map[string]string{"progress": `{"bid":2}`}, inputs.Saved{Covered: 9, Dated: 9}},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := stepOver(t, c.old, c.saved)
			a.ExpectProblem("inputs have been lost")
			a.ExpectLoads(11, false)
		})
	}
}

func TestAFeedThatHadNoEndLineBeforeTheUpgradeIsToldToWriteOne(t *testing.T) {
	old := format2Inputs()
	old["file/loads.csv"] = "interval,bus,mw\n10,2,30\n"
	a, notes := stepOver(t, old, inputs.Saved{Covered: 9, Dated: 9})
	a.Expect(a.WriteLoads("10,2,30\n11,2,31\n"), nil)
	if !strings.Contains(notes, `the line "end"`) {
		t.Errorf("the operator is told %q", notes)
	}
}

func TestAnOldCopyThatIsUpgradedLaterDoesNotBidItsFiles(t *testing.T) {
	old, saved := format2Inputs(), inputs.Saved{Covered: 9, Dated: 9}
	live, _ := stepOver(t, old, saved)
	live.Flush()
	old["file/loads.csv"] = "interval,bus,mw\n10,2,77\nend\n"
	restored, _ := stepOver(t, old, saved)
	restored.LoseUnwritten()
	restored.Vault = live.Vault
	restored.Restart()
	restored.ExpectLoads(11, false, 19, 30)
}

// stepInputs converts the inputs of an agent whose newest outcome is of some interval, and returns the notes.
func stepInputs(party *folder.Party, committed uint64) []string {
	p := &Plan{party: party, pool: oldPool().Pool, stored: oldStore(&signed.Outcome{Refusal: &signed.Refusal{Last: committed}}, nil)}
	must(0, p.convertInputs())
	for _, write := range p.writes {
		must(0, write())
	}
	return p.Notes
}
