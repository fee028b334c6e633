package rerun

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/wire"
)

func TestARerunHoldsALateFounderAsItEnrolled(t *testing.T) {
	p := pooltest.New(4, 3)
	p.Regions[1].Gens[0].MaxMW = 12
	key := p.EnrolStandIn(2)
	r := p.Pool.Current()
	c := &Case{pool: p.Pool, roster: r, saved: p.Save(2), data: []*grid.Region{p.Regions[0], {ID: 2}, p.Regions[2], p.Regions[3]}}
	pooltest.WantError(t, pooltest.ErrorOf(c.Solve(t.Context(), nil)), "give that enrolment's file")

	file := filepath.Join(t.TempDir(), folder.EnrolmentFile)
	standIn := &folder.StandIn{EnrolledStandIn: *r.Enrolled(2), Key: key}
	data, _ := json.Marshal(folder.Enrolment{Pool: "Example", Member: r.Member(pool.Agent(2)), StandIn: standIn})
	pooltest.Expect(t, "writing it", os.WriteFile(file, data, 0o600), "")
	source, _ := readKeySource(file)
	c.keys = []keySource{source}
	s, err := c.Solve(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	if x := s.Parts[1].Exchanges; len(x) != 2 || model.Rounded(x[0].ImportMW+x[1].ImportMW, 1e3) != 18 {
		t.Errorf("a region that lacks 18 MW has the exchanges %v", x)
	}
}

func TestARerunCountsALateFoundersPartOfASharedInterface(t *testing.T) {
	p := pooltest.New(4, 3)
	shared := grid.Interface{ID: 1, Branches: []int{p.Regions[1].Lines[0].ID, p.Regions[3].Lines[0].ID}}
	p.SetMarket(grid.Market{Interfaces: []grid.Interface{shared}})
	for _, i := range []int{1, 3} {
		own := grid.Interface{ID: 1, Branches: []int{p.Regions[i].Lines[0].ID}}
		p.Regions[i].Interfaces = []grid.LimitedInterface{{Interface: own, MinMW: -5, MaxMW: 5}}
	}
	key := p.EnrolStandIn(2)
	c := &Case{pool: p.Pool, roster: p.Pool.Current(), saved: p.Save(2), data: []*grid.Region{p.Regions[0], {ID: 2}, p.Regions[2], p.Regions[3]}}
	c.keys = []keySource{func(*pool.EnrolledStandIn) (pool.Hash, bool) { return key, true }}
	pooltest.Expect(t, "the rerun", pooltest.ErrorOf(c.Solve(t.Context(), nil)), "")
}

func TestARerunIsNotUnderTheMarketInWhichItsFirstRegionLastBid(t *testing.T) {
	regions, market := twoRings(), grid.Market{Penalties: grid.DefaultMarket().Penalties}
	p := pooltest.NewOn(regions, market)
	previous := p.Open().Save()
	market.LossPriceCap = 10000
	p.SetMarket(market)
	saved := p.Open(1).Save()
	var bids []*document.Bid
	for i, r := range regions {
		bids = append(bids, &document.Bid{Region: r.ID, Interval: saved.Parts[i].Covered, Data: r})
	}
	c, err := NewCase(p.Pool, saved, previous, bids, func(uint64) (*signed.Outcome, error) { return previous, nil })
	if err != nil {
		t.Fatal(err)
	}
	if s, err := c.Solve(t.Context(), nil); err != nil || !s.FromSaved().Same {
		t.Error("the rerun differs, or:", err)
	}
}

func TestARerunRefitsAHeldRegionAtEachAmendmentAsThePoolDid(t *testing.T) {
	plain := grid.Market{Penalties: grid.DefaultMarket().Penalties}
	secure := plain
	secure.Contingencies.All = true
	p := pooltest.New(4, 3)
	p.SetMarket(plain)
	key := p.EnrolStandIn(2)
	p.Save()
	p.SetMarket(secure)
	p.Save(2)
	p.SetMarket(plain)
	saved := p.Save(2)
	c := &Case{pool: p.Pool, roster: p.Pool.Current(), saved: saved, data: p.Regions, heldIn: map[int][]*dispatch.Head{}}
	earlier := func(n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil }
	pooltest.Expect(t, "recalling", c.recallLastBid(p.Pool, &saved.Parts[1], earlier), "")
	// Only the roster in between calls for the enrolled emergency ratings.
	pooltest.WantError(t, pooltest.ErrorOf(c.Solve(t.Context(), nil)), "give that enrolment's file")
	c.keys = []keySource{func(*pool.EnrolledStandIn) (pool.Hash, bool) { return key, true }}
	pooltest.Expect(t, "the rerun", pooltest.ErrorOf(c.Solve(t.Context(), nil)), "")
}

func TestARerunFindsTheKeysThatAReplicaWasHanded(t *testing.T) {
	dir, keys := t.TempDir(), []pool.Hash{{7}}
	data, err := disk.Open(dir)
	pooltest.Expect(t, "opening it", err, "")
	defer data.Close()
	stored := wire.Encode(pool.Fields(func(c *wire.Coder) { wire.List(c, &keys, 1) }))
	pooltest.Expect(t, "storing them", disk.ReplaceStore(data, map[string][]byte{"stand-in-keys": stored}), "")
	if got, err := handedKeys(dir); err != nil || !slices.Equal(got, keys) {
		t.Error(got, err)
	}
	if got, err := handedKeys(filepath.Join(dir, "none")); err != nil || len(got) > 0 {
		t.Error("a folder with no data:", got, err)
	}
}
