package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// checkAs makes a region's checks of what it shares in a final round, which the leader has signed as it is.
func checkAs(p *pooltest.Pool, run *pooltest.Run, region int) func(*signed.Round) error {
	return func(rd *signed.Round) error {
		r := p.Pool.Current()
		index, _ := r.Index(region)
		rd.Draft.Head.Parts = dispatch.PartsTree(rd.Draft.Parts).Root()
		v, err := pooltest.Copy(message.FinalsOf(run.Sign(rd), r)(index)).Open(r, region)
		if err != nil {
			return err
		}
		return v.CheckSums(r, region)
	}
}

// Region 1 lists the overload of its first line, and that of its tie to region 2.
func TestTheFarEndOfATieSeesThatItsOverloadIsListed(t *testing.T) {
	p, run := strained()
	type round = *signed.Round
	pooltest.EachSpoiled(t, run.Final(), checkAs(p, run, 2), []pooltest.Spoiler[round]{
		{"does not list the overload of tie", func(rd round) { rd.Draft.Parts[0].Overloads = rd.Draft.Parts[0].Overloads[:1] }},
		{"does not list the overload of tie", func(rd round) { rd.Draft.Parts[0].Overloads[1].MW = 2.4 }},
		{"does not list the overload of tie", func(rd round) { rd.Draft.Parts[0].Overloads[1].MW = 2.6 }},
		{"", func(rd round) { rd.Draft.Parts[0].Overloads = rd.Draft.Parts[0].Overloads[1:] }}, // a line is its own region's word
	}...)
}

// Region 1 lists a pair on its tie to region 2, and an interface that it shares with region 3.
func TestRegionsSeeThatTheirSharedPairsAndInterfacesAreListed(t *testing.T) {
	const unlisted = "does not list the pairs and interfaces"
	type round = *signed.Round
	p := pooltest.NewSecure()
	for i, tie := range p.Regions[0].Ties {
		if tie.Neighbour == 2 {
			p.Regions[0].Ties[i].EmergencyMW = 21
		}
	}
	run := p.Open().Finish()
	pooltest.EachSpoiled(t, run.Final(), checkAs(p, run, 2), []pooltest.Spoiler[round]{
		{unlisted, func(rd round) { rd.Draft.Parts[0].Listing.Sums = nil }},
		{unlisted, func(rd round) { rd.Draft.Parts[0].Listing.Sums[0].OverMW = 1 }},
	}...)
	pooltest.EachSpoiled(t, run.Final(), checkAs(p, run, 3), []pooltest.Spoiler[round]{
		{"", func(rd round) { rd.Draft.Parts[0].Listing.Sums = nil }},
		{unlisted, func(rd round) { rd.Draft.Parts[0].Listing.Sums = []model.BindingSum{{Interface: 1, Shadow: 5}} }},
	}...)
}

func TestListsThatAreNotTheDispatchsAreNotTaken(t *testing.T) {
	p, run := strained(3)
	r, final := p.Pool.Current(), run.Final()
	f := message.FinalsOf(final, r)(1)
	pooltest.EachSpoiled(t, f, func(f *message.Final) error { _, err := f.Open(r, 2); return err },
		pooltest.Spoiler[*message.Final]{"overloads are not those of the dispatch", func(f *message.Final) { f.Inclusions[0].Overloads = nil }})

	holding, _ := dispatch.NewHolding(p.Pool, r, p.Latest().Head, final.Draft.Head.Absent)
	pooltest.EachSpoiled(t, run.AuditReply(final, about3), func(e *dispatch.AuditReply) error {
		return dispatch.Neighbourhood{}.Take(r, &final.Draft.Head, holding, e, nil)
	}, pooltest.Spoiler[*dispatch.AuditReply]{"overloads are not those of the dispatch", func(e *dispatch.AuditReply) { e.Inclusions[0].Overloads = nil }})
}

// Agents of format 1 stored their pieces without them.
func TestAPieceIsStoredWithoutTheOtherRegionsLists(t *testing.T) {
	p, run := strained()
	r := p.Pool.Current()
	piece := message.NewPiece(message.FinalsOf(run.Final(), r)(1), run.Reports[1].Result.StandIn.Frozen)
	var stored message.Piece
	pooltest.Expect(t, "its encoding", wire.Decode(wire.Encode(piece), &stored), "")
	if _, _, err := stored.Open(r, 2); err != nil || stored.Final.Inclusions[0].Overloads != nil {
		t.Errorf("it holds %v: %v", stored.Final.Inclusions[0].Overloads, err)
	}
}

// The pool has a price for a shortage, and none for a surplus.
func TestNoHeldExchangeGivesWayWithoutAPrice(t *testing.T) {
	r := new(*pooltest.NewStrained().Pool.Current())
	r.Settings.Market.SurplusPrice = 0
	for mw, want := range map[float64]string{1: "", -1: "gives way by a surplus, but the pool has no price"} {
		b := model.Boundary{LineCap: r.Settings.Market.LinePriceCap, Curtailed: model.Curtailments{{Bus: 3, MW: mw}}}
		part := dispatch.Part{}.Hold(&b)
		shown := dispatch.Inclusion{Leaf: part.Leaf(), Boundary: b}
		pooltest.Expect(t, "the curtailment", shown.CheckOverloads(r), want)
	}
}
