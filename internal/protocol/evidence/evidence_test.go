package evidence_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func reload(t *testing.T, out *machine.Output, p *pooltest.Pool) *evidence.Store {
	d, err := evidence.Load(out.Store, p.Pool)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestALiarCannotFillTheEvidenceStore(t *testing.T) {
	p, out := pooltest.New(4, 2), new(machine.Output)
	d := reload(t, out, p)
	if !d.File(p.Pool, evidence.Incident{Proof: p.Equivocation()}, out) || d.File(p.Pool, evidence.Incident{Proof: p.Miscomputation()}, out) || len(evidence.Stored(out.Store)) != 1 {
		t.Error("one key must have one proof")
	}
}

func TestARestartPardonsNobodyAndKeepsTheOrder(t *testing.T) {
	p, out := pooltest.New(4, 2), new(machine.Output)
	d := reload(t, out, p)
	d.File(p.Pool, evidence.Incident{Proof: p.DoubleReport(), DetectedMs: 1}, out)
	d.File(p.Pool, evidence.Incident{Proof: p.Equivocation(), DetectedMs: 2}, out)
	if d = reload(t, out, p); !d.Bars(pool.Agent(2)) || !d.Bars(pool.Replica(1)) || len(d.Barred()) != 2 || d.Incidents()[0].DetectedMs != 1 {
		t.Errorf("it bars %v", d.Barred())
	}
}

func TestOnlyTheLiarsOwnNewKeyReadmitsIt(t *testing.T) {
	p, out := pooltest.New(4, 2), new(machine.Output)
	d, liar := reload(t, out, p), pool.Replica(1)
	d.File(p.Pool, evidence.Incident{Proof: p.Equivocation()}, out)
	p.Rotate(pool.Replica(2))
	if d.Review(p.Pool.Current()); !d.Bars(liar) {
		t.Error("another's new key readmitted the liar")
	}
	p.Rotate(liar)
	if d.Review(p.Pool.Current()); d.Bars(liar) || len(d.Incidents()) != 1 {
		t.Error("the liar must be readmitted, and its proof kept")
	}
	if !d.File(p.Pool, evidence.Incident{Proof: p.Equivocation()}, out) || !d.Bars(liar) {
		t.Error("the old proof shields the new key")
	}
}

func TestAProofAgainstOneThatHasLeftBarsNobody(t *testing.T) {
	p, out := pooltest.New(4, 2), new(machine.Output)
	reload(t, out, p).File(p.Pool, evidence.Incident{Proof: p.DoubleReport()}, out)
	d := reload(t, out, p)
	if d.Review(new(pool.Roster)); len(d.Barred()) != 0 {
		t.Error(d.Barred())
	}
}

func TestEachProofGoesIntoOneRecordAndNotBeforeItsInterval(t *testing.T) {
	p, out := pooltest.New(4, 2), new(machine.Output)
	p.Save()
	reload(t, out, p).File(p.Pool, evidence.Incident{Proof: p.Equivocation()}, out)
	var counts []int
	for interval := uint64(1); interval <= 3; interval++ {
		counts = append(counts, len(reload(t, out, p).Record(interval, true, out)))
	}
	if !slices.Equal(counts, []int{0, 1, 0}) {
		t.Errorf("a lie in interval 2 is in the first three records %v times", counts)
	}
}

func TestAReplicaThatIsLevelRecordsAProofAtOnce(t *testing.T) {
	p, out := pooltest.New(4, 2), new(machine.Output)
	p.Save()
	proof := p.Equivocation()
	reload(t, out, p).File(p.Pool, evidence.NewIncident(proof), out)
	want := []pool.Hash{proof.Digest()}
	if got := reload(t, out, p).Record(1, false, out); !slices.Equal(got, want) || !slices.Equal(reload(t, out, p).RecordedIn(1), want) {
		t.Errorf("the record names %v", got)
	}
}

func TestAProofThatCannotBeReadLosesNoOther(t *testing.T) {
	p := pooltest.New(4, 2)
	framed := p.Equivocation()
	framed.Headers[0].Signature[0]++
	for name, spoilt := range map[string][]byte{"garbage": []byte("garbage"), "a forgery": wire.Encode(framed), "a byte too many": append(wire.Encode(p.Equivocation()), 0)} {
		out := new(machine.Output)
		d := reload(t, out, p)
		d.File(p.Pool, evidence.NewIncident(p.Equivocation()), out)
		for key := range out.Store {
			out.Store[key] = spoilt
		}
		d.File(p.Pool, evidence.NewIncident(p.DoubleReport()), out)
		d, unreadable := evidence.Load(out.Store, p.Pool)
		if len(unreadable) != 1 || !slices.Equal(d.Barred(), []pool.Party{pool.Agent(2)}) {
			t.Errorf("with %s in the store it bars %v: %v", name, d.Barred(), unreadable)
		}
		if !d.File(p.Pool, evidence.NewIncident(p.Equivocation()), out) || len(reload(t, out, p).Barred()) != 2 {
			t.Errorf("a peer's proof does not replace %s", name)
		}
	}
}
