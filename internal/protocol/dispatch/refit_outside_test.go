package dispatch_test

import (
	"fmt"
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// endOfALink is a pool whose region 4, which holds no gateway, can be the end of a link from the outside.
type endOfALink struct {
	*pooltest.Pool
	key     pool.Hash
	part    dispatch.Part
	standIn *model.Frozen
}

// setLink has the link bring some MW to one of the region's two buses, or be gone if that is 0.
func (p *endOfALink) setLink(at int, mw float64) {
	r := p.Regions[3]
	r.OutsideLinks, r.Buses[0].ShuntMW, r.Buses[1].ShuntMW = nil, 0, 0
	if mw != 0 {
		link := grid.CaseLink{ID: 1, From: 901, To: r.Buses[at].ID, InService: true, MaxMW: 100}
		l := grid.OutsideLink{Link: link.Between(11, 4), ScheduledMW: mw}
		l.Ends[0].Network, l.Ends[1].Shares = 11, []grid.Gateway{{Bus: link.To, Share: 1}}
		r.OutsideLinks, r.Buses[at].ShuntMW = []grid.OutsideLink{l}, -mw
	}
}

// enrol sets the link, and also builds a line.
func (p *endOfALink) enrol(at int, mw float64) {
	p.setLink(at, mw)
	r := p.Regions[3]
	line := r.Lines[0]
	line.ID = 200 + len(r.Lines)
	r.Lines = append(r.Lines, line)
	p.loadModel()
}

// loadModel enrols the region's data as another model of its network.
func (p *endOfALink) loadModel() {
	p.Regions[3].Register.Edition = fmt.Sprint(p.Pool.Pool.Current().Version)
	p.key = p.EnrolStandIn(4)
}

// refit returns the region's stand-in as a dispatch after the newest enrolment uses it, and keeps what that dispatch would.
func (p *endOfALink) refit(t *testing.T) *model.StandIn {
	t.Helper()
	r := p.Pool.Pool.Current()
	g, _ := dispatch.NewHolding(p.Pool.Pool, r, p.Latest().Head, []int{4})
	part, f, err := g.Refit(p.part, &dispatch.Basis{Signed: p.standIn, Key: p.key})
	pooltest.Expect(t, "the refit", err, "")
	s, err := dispatch.OpenStandIn(r, 4, f)
	pooltest.Expect(t, "opening it", err, "")
	s = interior.Rescheduled(s, grid.Ruling{})
	part.Outputs = part.Outputs.Rescheduled(f, &s.Frozen)
	p.part, p.standIn = part, f
	p.Save(4)
	return s
}

func heldAtTheEndOfALink(mw float64) *endOfALink {
	p := &endOfALink{Pool: pooltest.NewOn(pooltest.Regions(4, 2), grid.Market{Penalties: grid.DefaultMarket().Penalties})}
	p.enrol(0, mw)
	p.sign()
	return p
}

func (p *endOfALink) sign() {
	saved := p.Open().Save()
	p.part, p.standIn = saved.Parts[3], p.StandIns(saved)[3]
}

func TestAHeldRegionKeepsTheFigureThatItSignedForALinkThatItHadNotEnrolled(t *testing.T) {
	for _, inService := range []bool{true, false} {
		p := heldAtTheEndOfALink(0)
		if p.setLink(0, 8); !inService {
			p.Regions[3].OutsideLinks[0].InService, p.Regions[3].Buses[0].ShuntMW = false, 0
		}
		p.sign()
		signedMW := p.part.Outputs.LoadMW
		for range 2 {
			p.enrol(0, 5)
			if p.refit(t); p.part.Outputs.LoadMW != signedMW {
				t.Errorf("it signed a load of %g MW, and is held at %g", signedMW, p.part.Outputs.LoadMW)
			}
		}
	}
}

func TestAHeldRegionFollowsALinkFromTheOutsideThatIsRetiredOrBuilt(t *testing.T) {
	for _, figuresMW := range [][]float64{{8, 8, 0, 0, 5}, {0, 8, 8, 0, 5}} {
		p := heldAtTheEndOfALink(figuresMW[0])
		madeMW := p.part.Outputs.Gens[0].MW
		for _, mw := range figuresMW[1:] {
			p.enrol(0, mw)
			s, loadMW := p.refit(t), 20-mw
			if exportMW := s.BusMW[0] + s.BusMW[1]; math.Abs(exportMW+loadMW-madeMW) > 0.001 || math.Abs(p.part.Outputs.LoadMW-loadMW) > 0.001 {
				t.Errorf("it makes %g MW and the link brings %g, yet it exports %g and lists a load of %g", madeMW, mw, exportMW, p.part.Outputs.LoadMW)
			}
		}
	}
}

func TestAHeldRegionFollowsALinkFromTheOutsideToAnotherBus(t *testing.T) {
	p := heldAtTheEndOfALink(8)
	was, loadMW := p.standIn.BusMW, p.part.Outputs.LoadMW
	p.enrol(1, 5)
	s := p.refit(t)
	if bus := s.Trade.Links[0].To; bus != p.Regions[3].Buses[1].ID {
		t.Errorf("the link still ends at bus %d", bus)
	}
	if math.Abs(s.BusMW[0]-was[0]+8) > 0.001 || math.Abs(s.BusMW[1]-was[1]-8) > 0.001 || p.part.Outputs.LoadMW != loadMW {
		t.Errorf("its injections go from %v to %v, and its load from %g to %g", was, s.BusMW, loadMW, p.part.Outputs.LoadMW)
	}
}

func TestAHeldRegionGainsALinkFromTheOutsideThoughNothingElseChanges(t *testing.T) {
	p := heldAtTheEndOfALink(0)
	p.setLink(0, 8)
	p.loadModel()
	if p.refit(t); p.part.Outputs.LoadMW != 12 {
		t.Errorf("it is held at a load of %g MW", p.part.Outputs.LoadMW)
	}
}

func TestAnExportIsNotBlamedForALinkFromTheOutsideThatWasRetired(t *testing.T) {
	p := heldAtTheEndOfALink(8)
	covering, bid := p.Latest(), &document.Bid{Region: 4, Interval: 1, Data: p.Regions[3].Clone(), Commitment: p.part.Commitment}
	p.enrol(0, 0)
	p.refit(t)
	held := *p.Latest()
	held.Parts[3] = p.part
	pooltest.Expect(t, "the true export", bid.Check(p.Pool.Pool, &held), "")
	bid.Data.Buses[0].LoadMW++
	pooltest.WantError(t, bid.Check(p.Pool.Pool, covering), "but signed for")
}

func TestAHeldRegionsExportIsBlamedForAnotherLoadIfItsLinksAreTheSame(t *testing.T) {
	p := heldAtTheEndOfALink(0)
	bid := &document.Bid{Region: 4, Interval: 1, Data: p.Regions[3].Clone(), Commitment: p.part.Commitment}
	held := p.Open(4).Save()
	pooltest.Expect(t, "the true export", bid.Check(p.Pool.Pool, held), "")
	bid.Data.Buses[0].LoadMW++
	pooltest.WantError(t, bid.Check(p.Pool.Pool, held), "but signed for")
}

// checkOtherLoad checks an export against a dispatch in which its region is held after a new enrolment, at some MW more than it bid.
func (p *endOfALink) checkOtherLoad(enrol func(), moreMW float64) error {
	bid := &document.Bid{Region: 4, Interval: 1, Data: p.Regions[3].Clone(), Commitment: p.part.Commitment}
	enrol()
	p.Save(4)
	held := *p.Latest()
	held.Parts[3] = p.part
	held.Parts[3].Outputs.LoadMW += moreMW
	return bid.Check(p.Pool.Pool, &held)
}

func TestAHeldLoadDiffersFromItsExportByNoMoreThanTheLinksThatItMayHaveRetired(t *testing.T) {
	for moreMW, want := range map[float64]string{-1: "but signed for", 0: "", 8: "", 9: "but signed for"} {
		p := heldAtTheEndOfALink(8)
		pooltest.Expect(t, "the export", p.checkOtherLoad(func() { p.setLink(0, 0); p.loadModel() }, moreMW), want)
	}
}

func TestAnExportIsNotBlamedForALinkFromTheOutsideThatWasBuilt(t *testing.T) {
	for moreMW, want := range map[float64]string{-9: "but signed for", -8: "", 1: "but signed for"} {
		p := heldAtTheEndOfALink(0)
		pooltest.Expect(t, "the export", p.checkOtherLoad(func() { p.enrol(0, 8) }, moreMW), want)
	}
}

func TestAnExportsLoadIsComparedThoughItsHeldRegionHasBuiltALine(t *testing.T) {
	p := heldAtTheEndOfALink(0)
	if p.checkOtherLoad(func() { p.enrol(0, 0) }, -8) == nil {
		t.Error("another load passes")
	}
}
