package pooltest

import (
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
)

// EachMarket returns pools with and without each part of the market. Each has saved a dispatch or more.
func EachMarket() []*Pool {
	plain := New(4, 2)
	plain.Save(3)
	plain.Refuse(2, "too late")

	old := New(4, 2).InFormat(2)
	old.Save()
	old.Save(2)
	old.Upgrade()

	secure := New(4, 3)
	secure.SaveSecure()
	secure.SaveWithStatuses()

	unguarded := New(4, 3).InFormat(3)
	unguarded.SaveSecure()
	unguarded.SaveUnguarded()

	scarce := NewStrained()
	scarce.Open().Save()
	scarce.Open(2).Save()

	reserves := ShortOfReserve()
	reserves.Open().Save()
	reserves.AddLosses()
	reserves.Open().Save()

	regions, named := gridtest.Stations(200)
	stations := NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties, Contingencies: grid.Contingencies{Named: named}})
	stations.Open().Save()

	regions = Regions(4, 2)
	link := grid.CaseLink{ID: 1, From: 1, To: regions[2].Buses[0].ID, InService: true, MinMW: 1, MaxMW: 5, Loss0MW: 0.5}
	link.Curve = grid.Curve{{MW: 2, Price: 1}, {MW: 5, Price: 3}}
	regions[0].Links, regions[2].Links = []grid.Link{link.Between(1, 3)}, []grid.Link{link.Between(1, 3)}
	linked := NewOn(regions, grid.DefaultMarket())
	linked.Open().Save()

	return []*Pool{plain, old, secure, unguarded, scarce, reserves, stations, linked}
}
