package pool

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/wire"
)

// An enrolling is a founding of one replica and one region, with the region's stand-in.
type enrolling struct {
	Founding
	site, operator *Secret
	key            Hash
}

func enrolStandIn(alter func(*interior.Enrolled)) *enrolling {
	data := &grid.Region{
		ID: 1, Buses: []grid.Bus{{ID: 1}, {ID: 2, LoadMW: 30}, {ID: 3}},
		Gens:  []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 100}},
		Lines: []grid.Branch{{ID: 1, From: 1, To: 2, InService: true, MWPerRad: 100}, {ID: 2, From: 2, To: 3, MWPerRad: 100}},
		Ties:  []grid.Tie{{Branch: grid.Branch{ID: 3, From: 2, To: 9, InService: true, MWPerRad: 100}, Neighbour: 2}},
	}
	e, described := &enrolling{site: SecretFromSeed(Hash{1}), operator: SecretFromSeed(Hash{2})}, Member{Party: Agent(1)}
	described.Describe(data)
	e.Name, e.Settings = testName, testSettings
	e.Members = []*Member{Enrol(testName, Member{Party: Replica(1), Address: "one:1"}, e.site), Enrol(testName, described, e.operator)}
	plain, _ := interior.Enrol(data)
	alter(plain)
	standIn, key := encryptStandIn(e.Members[1], wire.Encode(plain), e.operator)
	e.StandIns, e.key = []EnrolledStandIn{standIn.WrappedFor(e.Members, key)}, key
	return e
}

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("got %v, and want %q", err, want)
	}
}

func TestAnEnrolledStandInHasJustItsRegionsEquipment(t *testing.T) {
	type E = *interior.Enrolled
	for _, c := range []struct {
		want  string
		alter func(E)
	}{
		{"", func(E) {}},
		{"buses and ties", func(e E) { e.Frozen.Wiring = nil }},
		{"buses and ties", func(e E) { e.Frozen.Equivalent.Region = 3 }},
		{"buses and ties", func(e E) { e.Frozen.Wiring.Buses[2] = 4 }},
		{"buses and ties", func(e E) { e.Frozen.Equivalent.Ties[0].MWPerRad++ }},
		{"region's lines", func(e E) { e.Frozen.Wiring.Lines[0].ID = 7 }},
		{"region's lines", func(e E) { e.Frozen.Wiring.Lines[0].InService = false }},
		{"region's lines", func(e E) { e.Frozen.Wiring.Open = []model.Ends{{From: 2, To: 3}} }},
		{"region's lines", func(e E) { e.Out = nil }},
		{"region's lines", func(e E) { e.Out[0].ID = 1 }},
		{"region's lines", func(e E) { e.Out[0].ID = 7 }},
		{"branch 2", func(e E) { e.Out[0].From = 9 }},
		{"branch 2", func(e E) { e.Out[0].To = 9 }},
		{"branch 2", func(e E) { e.Out[0].LimitMW = -1 }},
		{"branch 2", func(e E) { e.Out[0].EmergencyMW = 1e30 }},
		{"", func(e E) { e.Notes = []interior.BranchNote{{Branch: 2, AngleLimitMW: 5}, {Branch: 3, InputsFrom: 9}} }},
		{"the angle limit", func(e E) { e.Notes = []interior.BranchNote{{Branch: 3, AngleLimitMW: -5}} }},
		{"that it lacks", func(e E) { e.Notes = []interior.BranchNote{{Branch: 7}} }},
		{"ascending order", func(e E) { e.Notes = []interior.BranchNote{{Branch: 2}, {Branch: 2}} }},
		{"no inputs", func(e E) { e.Frozen.Given.Rest.Outages = []grid.Outage{{Branch: 1}} }},
		{"no costs", func(e E) { e.Frozen.AwardsPerH = []float64{1} }},
		{"does not declare", func(e E) { e.Frozen.Wiring.Lines[0].MWPerRad = -100 }},
		{"does not declare", func(e E) { e.Frozen.Wiring.Lines[0].ShiftMW = 1 }},
		{"no links, reserves or losses", func(e E) { e.Frozen.Awards = model.Awards{{Gen: 1, Product: 1, MW: 5}} }},
		{"enrolled no gateway", func(e E) { e.Frozen.Trade.Networks = []grid.Outside{{ID: 9}} }},
		{"each generator", func(e E) { e.Units = nil }},
		{"each generator", func(e E) { e.Units[0].MW = -1 }},
		{"each generator", func(e E) { e.Units[0].MW = 101 }},
		{"each generator", func(e E) { e.Units[0].CapacityMW = 1e30 }},
		{"no known kind", func(e E) { e.Frozen.Ratings.Supplies = model.Supplies{7} }},
		{"sane injection", func(e E) { e.Frozen.BusMW = nil }},
		{"two ratings", func(e E) { e.Frozen.Ratings.Ties = nil }},
		{"each boundary bus", func(e E) { e.Frozen.InjectionsMW = nil }},
		{"branch 1", func(e E) { e.Frozen.Wiring.Lines[0].To = 9 }},
		{"misstates", func(e E) { e.Frozen.Equivalent.Buses = []int{1, 2} }},
		{"misstates", func(e E) { e.Frozen.Idle = contingency.Bitmap{7} }},
		{"misstates", func(e E) { e.Frozen.Ratings.Supplies = model.Supplies{model.Idle} }},
	} {
		e := enrolStandIn(c.alter)
		p, err := Found(e.Founding)
		if err == nil {
			_, err = p.Current().OpenEnrolled(1, e.key)
		}
		expectError(t, err, c.want)
	}
}

func TestAClerkCannotForgeAnEnrolledStandIn(t *testing.T) {
	for _, c := range []struct {
		want  string
		alter func(*Founding)
	}{
		{"no room", func(f *Founding) { f.Format = 3 }},
		{"not one that it signed", func(f *Founding) { f.StandIns[0].Cipher[0]++ }},
		{"not one that it signed", func(f *Founding) { f.StandIns[0].KeyDigest[0]++ }},
		{"without its enrolment", func(f *Founding) { f.StandIns[0].Region = 2 }},
		{"repeated", func(f *Founding) { f.StandIns = slices.Repeat(f.StandIns, 2) }},
		{"each replica", func(f *Founding) { f.StandIns[0].Keys = nil }},
	} {
		e := enrolStandIn(func(*interior.Enrolled) {})
		c.alter(&e.Founding)
		_, err := Found(e.Founding)
		expectError(t, err, c.want)
	}
}

func TestOnlyAReplicaReadsAnEnrolledStandInFromThePoolsFile(t *testing.T) {
	e := enrolStandIn(func(*interior.Enrolled) {})
	founded, _ := Found(e.Founding)
	p, err := Parse(founded.Marshal())
	if err != nil || strings.Contains(string(founded.Marshal()), e.key.String()) {
		t.Fatal("the file has the key, or:", err)
	}
	standIn := p.Current().Enrolled(1)
	if key, _ := standIn.Key(Replica(1), Keyring{SecretFromSeed(Hash{3}), e.site}); key != e.key {
		t.Error("the replica does not get the key")
	}
	if key, _ := standIn.Key(Replica(1), Keyring{SecretFromSeed(Hash{3})}, e.site.Link); key != e.key {
		t.Error("a replica that has retired those keys cannot open it")
	}
	if _, got := standIn.Key(Replica(1), Keyring{SecretFromSeed(Hash{3})}); got {
		t.Error("another party gets a key")
	}
	_, err = p.Current().OpenEnrolled(1, Hash{1})
	expectError(t, err, "not the key")
	standIn.Cipher[0]++
	_, err = p.Current().OpenEnrolled(1, e.key)
	expectError(t, err, "authentication failed")
}

func TestAnEnrolledStandInOutlastsNewKeysButNotNewEquipment(t *testing.T) {
	e := enrolStandIn(func(*interior.Enrolled) {})
	p, _ := Found(e.Founding)
	for _, sameEquipment := range []bool{true, false} {
		m := *e.Members[1]
		if !sameEquipment {
			m.Territory.Lines = nil
		}
		a := &Amendment{Version: 2, Parent: p.Fingerprint(), Enrol: []*Member{Enrol(testName, m, SecretFromSeed(Hash{3}))}}
		next, err := p.Preview(a)
		if err != nil || (next.Enrolled(1) != nil) != sameEquipment || next.DeclaresTiesOpen(1) == sameEquipment {
			t.Errorf("with the same equipment %v, the stand-in is misjudged, or: %v", sameEquipment, err)
		}
	}
}
