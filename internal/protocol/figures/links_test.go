package figures_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// linked is a pool with a link between regions 1 and 3, which have no tie. It has saved one dispatch.
func linked() *pooltest.Pool {
	l := grid.CaseLink{ID: 1, From: 1, To: 3, InService: true, MinMW: -5, MaxMW: 5}.Between(1, 3)
	p := pooltest.New(4, 3, func(m *pool.Member) {
		if m.Party == pool.Agent(1) || m.Party == pool.Agent(3) {
			m.Territory.Links = []grid.LinkOutline{l.LinkOutline}
		}
	})
	p.Regions[0].Links, p.Regions[2].Links = []grid.Link{l}, []grid.Link{l}
	p.Open().Save()
	return p
}

func TestWitnessesAndAuditorsCheckTheLinksOfAnAbsentRegion(t *testing.T) {
	p := linked()
	r, last, run := p.Pool.Current(), p.Latest().Head, p.Open(3).Finish()
	final, request := run.Final(), &dispatch.AuditRequest{Region: 3, Show: dispatch.Surroundings(r, 3)}
	holding, _ := dispatch.NewHolding(p.Pool, r, last, []int{3})
	_, answers := run.Inputs()
	for price, want := range map[float64]string{0: "", 1: "link 1"} {
		reply, opened := pooltest.Copy(run.AuditReply(final, request)), dispatch.Neighbourhood{}
		pooltest.Expect(t, "the audit reply", opened.Take(r, &final.Draft.Head, holding, reply, nil), "")
		opened[3].Boundary.HVDC[0].Reliefs[1].Price = price
		pooltest.Expect(t, "the audit", opened.CheckHeld(r, &final.Draft.Head, holding, 3, reply.Held), want)

		d := pooltest.Copy(final.Draft)
		d.Boundaries[2].HVDC[0].Reliefs[1].Price = price
		pooltest.Expect(t, "the draft", figures.CheckDraft(d, p.Pool, r, last, []dispatch.Held{*reply.Held}, answers), want)
	}
	standIn := pooltest.Copy(run.AuditReply(final, request)).Held.StandIn
	standIn.Ratings.HVDC[0].C1++
	_, err := dispatch.OpenStandIn(r, 3, &standIn)
	pooltest.WantError(t, err, "a link that is not its own")
}

func TestARegionStatesOnlyTheLinksThatItEnrolled(t *testing.T) {
	p := linked()
	run := p.Open()
	rep := run.Alter(0, func(rep *signed.Report) { rep.Values.Ratings.HVDC[0].Loss0MW++ })
	pooltest.WantError(t, rep.Fits(p.Pool.Current(), run.Equivalents[0]), "not those of the roster")
}

// With a later date, an end that then stays away would decide where the link is held once the other leaves too.
func TestARegionDatesItsLinksByTheirInterval(t *testing.T) {
	p := linked()
	run := p.Open()
	pooltest.Expect(t, "the true date", run.Alter(0, func(*signed.Report) {}).Fits(p.Pool.Current(), run.Equivalents[0]), "")
	for _, date := range []uint64{1, 1 << 60} {
		rep := run.Alter(0, func(rep *signed.Report) { rep.Values.Ratings.HVDC[0].Interval = date })
		pooltest.WantError(t, rep.Fits(p.Pool.Current(), run.Equivalents[0]), "another interval")
	}
}
