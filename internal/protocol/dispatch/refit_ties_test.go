package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// A spur is branch 200 in one version of the case. Region 2 has the buses 2, 6, 10 and 14, and it is a tie if it ends at region 3's bus 3.
type spur struct {
	name     string
	from, to int
	closed   bool
	mwPerRad float64
}

func (s spur) files() []*grid.Region {
	regions := pooltest.Regions(4, 4)
	b := grid.Branch{ID: 200, From: s.from, To: s.to, InService: s.closed, MWPerRad: s.mwPerRad, LimitMW: 900}
	if own, far := regions[1], regions[2]; s.to == 3 {
		own.Ties, far.Ties = append(own.Ties, grid.Tie{Branch: b, Neighbour: 3}), append(far.Ties, grid.Tie{Branch: b, Neighbour: 2})
	} else {
		own.Lines = append(own.Lines, b)
	}
	called(200, s.name)(regions[1])
	return regions
}

// A respurring has region 2 sign under its first file, and be away while the later ones come into force together.
type respurring struct {
	first        spur
	signedClosed bool
	later        []spur
	upgraded     bool // it had enrolled no stand-in when it signed
}

func (c respurring) heldClosed(t *testing.T) (bool, error) {
	t.Helper()
	p, basis := pooltest.NewOn(c.first.files(), grid.Market{Penalties: grid.DefaultMarket().Penalties}), new(dispatch.Basis)
	if !c.upgraded {
		basis.EarlierKey = p.EnrolStandIn(2)
	}
	signed := c.first
	signed.closed = c.signedClosed
	copy(p.Regions, signed.files())
	last := p.Open().Save()
	basis.Signed = p.StandIns(last)[1]
	before := c.first.files()
	for _, next := range c.later {
		copy(p.Regions, next.files())
		basis.Key = p.EnrolStandInsAfter(map[int]*grid.Region{2: before[1], 3: before[2]})[2]
		before = next.files()
	}
	g, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{2})
	_, f, err := g.Refit(last.Parts[1], basis)
	if err == nil {
		_, err = dispatch.OpenStandIn(p.Pool.Current(), 2, f)
	}
	if err != nil {
		return false, err
	}
	x, _ := interior.Thaw(f)
	b := x.Equipment.Branch(200)
	return b != nil && b.InService, nil
}

func TestAHeldBranchThatGetsOtherEndsHasTheSameStatusAfterTwoFilesAsAfterOne(t *testing.T) {
	line, openLine := spur{"A", 2, 10, true, 800}, spur{"A", 2, 10, false, 800}
	for name, c := range map[string]respurring{
		"a tie that an input closed becomes a line": {first: spur{"A", 2, 3, false, 800}, signedClosed: true, later: []spur{openLine}},
		"a new tie has an open line's number":       {first: line, later: []spur{{"B", 6, 3, true, 800}}},
		"an open line becomes a closed tie":         {first: openLine, later: []spur{{"A", 2, 3, true, 800}}, upgraded: true},
	} {
		t.Run(name, func(t *testing.T) {
			if openbug.Expect(t, "after 2 files it is held open") {
				return
			}
			for range 2 {
				if closed, err := c.heldClosed(t); err != nil {
					t.Fatal(err)
				} else if !closed {
					t.Errorf("after %d files it is held open", len(c.later))
				}
				c.later = append(c.later, c.later[0])
			}
		})
	}
}

func TestARegionCanBeHeldThoughATieThatItClosedCanNoLongerBeClosed(t *testing.T) {
	if openbug.Expect(t, "its reactance is too large") {
		return
	}
	c := respurring{first: spur{"A", 2, 3, false, 800}, signedClosed: true, later: []spur{{"A", 2, 3, false, 1e-10}}}
	if _, err := c.heldClosed(t); err != nil {
		t.Error(err)
	}
}
