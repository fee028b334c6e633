package dispatch_test

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// heldWithAnIsland has region 4 sign while link 1 from the outside feeds a bus that is cut off. Link 2 brings 8 MW to its main piece.
func heldWithAnIsland() *endOfALink {
	regions := pooltest.Regions(4, 2)
	r := regions[3]
	line := r.Lines[0]
	line.ID, line.To, line.InService = 200, 12, false
	r.Buses, r.Lines = append(r.Buses, grid.Bus{ID: 12, LoadMW: 10}), append(r.Lines, line)
	p := &endOfALink{Pool: pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties})}
	r = p.Regions[3]
	p.setLink(2, 10)
	toIsland := r.OutsideLinks[0]
	p.setLink(0, 8)
	r.OutsideLinks[0].ID = 2
	r.OutsideLinks, r.Buses[2].ShuntMW = []grid.OutsideLink{toIsland, r.OutsideLinks[0]}, -10
	p.sign()
	return p
}

// ruledOn returns the region's stand-in, once the two links are ruled to carry so much.
func (p *endOfALink) ruledOn(t *testing.T, islandMW, mainMW float64) *model.StandIn {
	t.Helper()
	s, err := dispatch.OpenStandIn(p.Pool.Pool.Current(), 4, p.standIn)
	pooltest.Expect(t, "opening it", err, "")
	figures := []grid.Interchange{{Network: grid.LinkFigures + 1, ExportMW: islandMW}, {Network: grid.LinkFigures + 2, ExportMW: mainMW}}
	return interior.Rescheduled(s, grid.Ruling{Terms: grid.Terms{Interchange: figures}})
}

func TestAHeldRegionFollowsALinkFromTheOutsideThoughItsIslandCannot(t *testing.T) {
	p := heldWithAnIsland()
	s := p.ruledOn(t, 0, 0)
	if lostMW := p.standIn.BusMW[0] - s.BusMW[0]; math.Abs(lostMW-8) > 1e-6 {
		t.Errorf("both links have tripped, and the main piece has lost %g MW of its 8", lostMW)
	}
}

func TestAHeldIslandIsShortOnceItsLinkFromTheOutsideTrips(t *testing.T) {
	if short := heldWithAnIsland().ruledOn(t, 0, 8).Curtailments(nil, nil); !slices.Equal(short, model.Curtailments{{Bus: 12, MW: 10}}) {
		t.Errorf("its link has tripped, and the island is short of %v of its 10 MW", short)
	}
}

func TestAHeldIslandIsNotMovedByMoreThanADispatchCanList(t *testing.T) {
	p := heldWithAnIsland()
	p.standIn.Trade.Links[0].Ends[1].Shares[0].Share = 10
	if short := p.ruledOn(t, grid.MaxMW, 8).Curtailments(nil, nil); len(short) > 0 {
		t.Errorf("it lists %v", short)
	}
}

func TestWhatAScheduleLeavesInAHeldIslandIsListedAndPassesItsAudit(t *testing.T) {
	secure := grid.DefaultMarket()
	secure.Contingencies.All = true
	for _, market := range []grid.Market{{}, grid.DefaultMarket(), secure} {
		p := pooltest.NewOn(pooltest.WithAnIslandedGateway(30), market)
		last := p.Open().Save()
		for _, step := range []struct {
			exportMW float64
			want     model.Curtailments
		}{{0, model.Curtailments{{Bus: 111, MW: 3}}}, {40, model.Curtailments{{Bus: 111, MW: -1}}}, {30, nil}} {
			p.Regions = pooltest.WithAnIslandedGateway(step.exportMW)
			r, run := p.Pool.Current(), p.Open(1).Finish()
			final, q := run.Final(), &dispatch.AuditRequest{Region: 1, Show: dispatch.Surroundings(r, 1)}
			head, reply, near := &final.Draft.Head, run.AuditReply(final, q), dispatch.Neighbourhood{}
			holding, _ := dispatch.NewHolding(p.Pool, r, last.Head, []int{1})
			pooltest.Expect(t, "the reply", near.Take(r, head, holding, reply, nil), "")
			pooltest.Expect(t, "the audit", near.CheckHeld(r, head, holding, 1, reply.Held), "")
			last = run.Save()
			pooltest.Expect(t, "the sums", last.Head.CheckSums(r, last.Parts), "")
			if got := last.Parts[0].Curtailed; !slices.Equal(got, step.want) {
				t.Errorf("on an export of %g MW it lists %v, want %v", step.exportMW, got, step.want)
			}
		}
	}
}

// An explanation adds a dispatch's list to those injections, and works out the flows from the sums.
func TestAHeldIslandsShortageIsCountedOnceInWhatItInjects(t *testing.T) {
	s := heldWithAnIsland().ruledOn(t, 2, 8)
	at, listed := slices.Index(s.Wiring.Buses, 12), s.Curtailments(nil, nil)
	if mw := s.BeforeCurtailments().BusMW[at] + listed[0].MW; math.Abs(mw) > 1e-6 || math.Abs(s.BusMW[at]) > 1e-6 {
		t.Errorf("an island of one bus injects %g MW, and is held at %g", mw, s.BusMW[at])
	}
}
