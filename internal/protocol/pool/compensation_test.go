package pool

import (
	"crypto/rand"
	"math"
	mrand "math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// compensatedRing has two regions of two buses each. Its branches are line 1, tie 2, line 3 and tie 4.
func compensatedRing(reactancesPU ...float64) []*grid.Region {
	c := grid.Case{BaseMVA: 100}
	for i, pu := range reactancesPU {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 1 + i}})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + i, From: 1 + i, To: 1 + (1+i)%4, InService: true, ReactancePU: pu})
	}
	return c.Split(map[int]int{1: 1, 2: 1, 3: 2, 4: 2})
}

// pledging has only what the checks of compensation need.
func pledging(regions []*grid.Region) *Roster {
	r := &Roster{Format: NewestFormat, index: map[int]int{}}
	for i, region := range regions {
		m := &Member{Party: Agent(region.ID), Pledge: PledgeOf(region)}
		m.Describe(region)
		r.Agents, r.index[region.ID] = append(r.Agents, m), i
	}
	return r
}

func TestEveryCapacitorIsUnderAPledgeOrNamedAsUnbounded(t *testing.T) {
	for _, c := range []struct {
		pu   []float64
		want string
	}{
		{[]float64{0.1, 0.1, 0.1, 0.1}, ""},
		{[]float64{-0.074, 0.1, 0.1, 0.1}, ""},
		{[]float64{-0.076, 0.1, 0.1, 0.1}, "region 1"},
		{[]float64{0.1, -0.2, 0.3, 0.1}, ""},
		{[]float64{0.3, -0.2, 0.1, 0.1}, ""},
		{[]float64{0.1, -0.2, 0.1, 0.1}, "tie 2"},
	} {
		if got := strings.Join(pledging(compensatedRing(c.pu...)).Unbounded(), ", "); got != c.want {
			t.Errorf("with %v, %q is unbounded", c.pu, got)
		}
	}
}

func TestARegionCannotTuneALoopPastItsPledge(t *testing.T) {
	for name, c := range map[string]struct{ enrolled, kept, broken []float64 }{
		"its capacitor":         {[]float64{-0.05, 0.1, 0.1, 0.1}, []float64{-0.07, 0.1, 0.1, 0.1}, []float64{-0.08, 0.1, 0.1, 0.1}},
		"a hidden capacitor":    {[]float64{0.1, 0.1, 0.1, 0.1}, []float64{0.001, 0.1, 0.1, 0.1}, []float64{-0.29, 0.1, 0.1, 0.1}},
		"the line behind a tie": {[]float64{0.3, -0.2, 0.1, 0.1}, []float64{3, -0.2, 0.1, 0.1}, []float64{0.15, -0.2, 0.1, 0.1}},
	} {
		r := pledging(compensatedRing(c.enrolled...))
		for want, pu := range map[error][]float64{nil: c.kept, ErrOvercompensated: c.broken} {
			region := compensatedRing(pu...)[0]
			n, _ := interior.New(region)
			byLines, byLinks := r.CheckCompensation(1, region.Lines), r.CheckCompensatedLinks(n.Equivalent)
			if byLines != want || r.Agents[0].Pledge != nil && byLinks != want {
				t.Errorf("with %s at %v: %v by its lines, and %v by its links", name, pu[0], byLines, byLinks)
			}
		}
	}
}

func TestNoBoundHoldsOfARegionThatEnrolledBeyondItOrUnderFormat3(t *testing.T) {
	tuned := compensatedRing(-0.29, 0.1, 0.1, 0.1)
	old := pledging(compensatedRing(0.1, 0.1, 0.1, 0.1))
	old.Format = 3
	n, _ := interior.New(tuned[0])
	for _, r := range []*Roster{pledging(tuned), old} {
		if r.CheckCompensation(1, tuned[0].Lines) != nil || r.CheckCompensatedLinks(n.Equivalent) != nil {
			t.Errorf("it is held to one under format %d", r.Format)
		}
	}
}

func TestAPledgeIsSignedAndNamesOnlyCompensatedTiesUnderFormat4(t *testing.T) {
	r := pledging(compensatedRing(0.3, -0.2, 0.1, 0.1))
	secret, _ := NewSecret(rand.Reader)
	var m Member
	if err := wire.Decode(wire.Encode(Enrol("pool", *r.Agents[0], secret)), &m); err != nil || r.checkPledges() != nil || m.Verify("pool") != nil {
		t.Fatal("a true pledge fails:", err)
	}
	if m.Pledge = nil; m.Verify("pool") == nil {
		t.Error("a pledge can be taken out of an enrolment")
	}
	for _, ties := range [][]int{{4}, {1}, {2, 2}} {
		if r.Agents[0].Pledge.Ties = ties; r.checkPledges() == nil {
			t.Errorf("%v may be pledged", ties)
		}
	}
	if r.Format, r.Agents[0].Pledge.Ties = 3, nil; r.checkPledges() == nil {
		t.Error("format 3 has a pledge")
	}
}

// randomlyCompensated has nine buses in three regions. Two of its corridors are a line in series with a capacitor.
func randomlyCompensated(random *mrand.Rand) []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	join := func(from, to int, pu float64) {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + len(c.Branches), From: from, To: to, InService: true, ReactancePU: pu})
	}
	for bus := 1; bus <= 9; bus++ {
		c.Buses, regionOf[bus] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus}}), 1+bus%3
	}
	for i := range 12 {
		from, pu := random.IntN(7), math.Pow(10, -2*random.Float64())
		to := 1 + (from+1+random.IntN(6))%7
		if i < 2 {
			join(8+i, to, -pu*random.Float64())
			to = 8 + i
		}
		join(1+from, to, pu)
	}
	return c.Split(regionOf)
}

func TestPledgesBoundTheWholePoolAndOutlastAnySwitchingOrRiseOfAReactance(t *testing.T) {
	bounded := 0
	for seed := range uint64(2000) {
		random := mrand.New(mrand.NewPCG(seed, 1))
		regions := randomlyCompensated(random)
		r := pledging(regions)
		if len(r.Unbounded()) > 0 {
			continue
		}
		bounded++
		var whole []sparse.Edge
		for _, region := range regions {
			for i := range region.Lines {
				l, rise := &region.Lines[i], 1+float64(random.IntN(2))
				l.InService, l.MWPerRad = random.IntN(4) > 0, min(l.MWPerRad/rise, l.MWPerRad*rise)
			}
			n, _ := interior.New(region)
			if r.CheckCompensation(region.ID, region.Lines) != nil || r.CheckCompensatedLinks(n.Equivalent) != nil {
				t.Fatalf("seed %d: region %d has broken its pledge", seed, region.ID)
			}
			branches := slices.Clone(n.InService)
			for _, tie := range region.Ties {
				if tie.Neighbour > region.ID {
					branches = append(branches, tie.Branch)
				}
			}
			for _, b := range branches {
				whole = append(whole, sparse.Edge{From: b.From - 1, To: b.To - 1, Weight: atTheBound(b.MWPerRad)})
			}
		}
		if count, _ := sparse.NegativePivots(whole, 9, sparse.MaxWork); count != negatives(whole) {
			t.Fatalf("seed %d: a loop of the pool is beyond the bound", seed)
		}
	}
	if bounded < 500 {
		t.Errorf("only %d pools were bounded", bounded)
	}
}

func TestAnEnrolledStandInMustKeepThePledge(t *testing.T) {
	r := pledging(compensatedRing(-0.05, 0.1, 0.1, 0.1))
	secret, _ := NewSecret(rand.Reader)
	for pu, want := range map[float64]error{-0.05: nil, -0.2: ErrOvercompensated} {
		e, key, _ := EnrolStandIn(r.Agents[0], compensatedRing(pu, 0.1, 0.1, 0.1)[0], secret)
		r.enrolled = map[int]*EnrolledStandIn{1: e}
		if _, err := r.OpenEnrolled(1, key); err != want {
			t.Errorf("with a capacitor of %v: %v", pu, err)
		}
	}
}

func TestNoRegionPledgesWhatRoundingCouldBreak(t *testing.T) {
	const hair = 1e-10
	for _, pu := range [][]float64{{hair - 0.075, 0.1, 0.1, 0.1}, {0.15, hair - 0.15, 0.1, 0.1}} {
		if p := PledgeOf(compensatedRing(pu...)[0]); p != nil {
			t.Errorf("with %v, it pledges %v", pu, *p)
		}
	}
}
