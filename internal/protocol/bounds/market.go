package bounds

import (
	"reflect"

	"tieline.dev/tieline/internal/power/grid"
)

// marketBounds has types of the market's optional features.
var marketBounds = map[reflect.Type]fields{
	reflect.TypeFor[grid.Link](): {"Interval": {aToken}},
}
