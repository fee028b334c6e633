package node

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/tables"
)

func TestAnAgentsMetricsHaveTheOverloadOfATieThatItsNeighbourLists(t *testing.T) {
	shared := &agent.Shared{Parts: []dispatch.Part{{Region: 8, Overloads: model.Overloads{{Branch: 2, MW: 260}}}}}
	sums := ownScarcity(&dispatch.Part{Region: 7}, shared, grid.Penalties{LinePriceCap: 500})
	if !slices.Contains(sums, tables.Scarcity{Kind: dispatch.Overload, Region: 8, Price: 500, Count: 1, MW: 260}) {
		t.Errorf("the sums are %+v", sums)
	}
}
