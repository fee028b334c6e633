package evidence

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/pooltest"
	"tieline.dev/tieline/internal/protocol"
)

func reload(t *testing.T, out *protocol.Output, p *pooltest.Pool) *Docket {
	d, err := Load(out.Store, p.Pool.Current())
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestALiarCannotFillTheDocket(t *testing.T) {
	p, out := pooltest.New(4, 2), new(protocol.Output)
	d := reload(t, out, p)
	if !d.File(p.Pool, protocol.Incident{Proof: p.Equivocation()}, out) || d.File(p.Pool, protocol.Incident{Proof: p.Miscomputation()}, out) || len(out.Store) != 1 {
		t.Error("one key must have one proof")
	}
}

func TestARestartPardonsNobodyAndKeepsTheOrder(t *testing.T) {
	p, out := pooltest.New(4, 2), new(protocol.Output)
	d := reload(t, out, p)
	d.File(p.Pool, protocol.Incident{Proof: p.DoubleReport(), DetectedMs: 1}, out)
	d.File(p.Pool, protocol.Incident{Proof: p.Equivocation(), DetectedMs: 2}, out)
	if d = reload(t, out, p); !d.Bars(pool.Agent(2)) || !d.Bars(pool.Replica(1)) || len(d.Barred()) != 2 || d.Incidents()[0].DetectedMs != 1 {
		t.Errorf("it bars %v", d.Barred())
	}
}

func TestOnlyTheLiarsOwnNewKeyReadmitsIt(t *testing.T) {
	p, out := pooltest.New(4, 2), new(protocol.Output)
	d, liar := reload(t, out, p), pool.Replica(1)
	d.File(p.Pool, protocol.Incident{Proof: p.Equivocation()}, out)
	p.Rotate(pool.Replica(2))
	if d.Review(p.Pool.Current()); !d.Bars(liar) {
		t.Error("another's new key readmitted the liar")
	}
	p.Rotate(liar)
	if d.Review(p.Pool.Current()); d.Bars(liar) || len(d.Incidents()) != 1 {
		t.Error("the liar must be readmitted, and its proof kept")
	}
	if !d.File(p.Pool, protocol.Incident{Proof: p.Equivocation()}, out) || !d.Bars(liar) {
		t.Error("the old proof shields the new key")
	}
}

func TestAProofAgainstOneThatHasLeftBarsNobody(t *testing.T) {
	p, out := pooltest.New(4, 2), new(protocol.Output)
	reload(t, out, p).File(p.Pool, protocol.Incident{Proof: p.DoubleReport()}, out)
	if d, err := Load(out.Store, new(pool.Roster)); err != nil || len(d.Barred()) != 0 {
		t.Error(d.Barred(), err)
	}
}

func TestEachProofGoesIntoOneRecordAndNotBeforeItsInterval(t *testing.T) {
	p, out := pooltest.New(4, 2), new(protocol.Output)
	p.Save()
	reload(t, out, p).File(p.Pool, protocol.Incident{Proof: p.Equivocation()}, out)
	var counts []int
	for interval := uint64(1); interval <= 3; interval++ {
		counts = append(counts, len(reload(t, out, p).Record(interval, out)))
	}
	if !slices.Equal(counts, []int{0, 1, 0}) {
		t.Errorf("a lie in interval 2 is in the first three records %v times", counts)
	}
}
