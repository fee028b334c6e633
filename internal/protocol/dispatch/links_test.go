package dispatch

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestANeighbourMustListASharedLinkAsItIs(t *testing.T) {
	l := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 10}.Between(1, 2)
	own := &model.Boundary{Region: 1, HVDC: model.HVDC{{Link: l, TakenMW: []float64{5}}}}
	neighbour := Inclusion{Leaf: Leaf{Region: 2}, Listing: model.Listing{HVDC: own.HVDC.Published()}}
	if err := neighbour.checkListsShared(own); err != nil {
		t.Error(err)
	}
	neighbour.Listing.HVDC[0].MW++
	if neighbour.checkListsShared(own) == nil {
		t.Error("the replicas and one end can publish another MW than the other end sealed")
	}
}
