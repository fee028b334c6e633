package model

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestAScheduleForNetworkZeroIsRefused(t *testing.T) {
	for network, valid := range map[int]bool{0: false, 1: true} {
		if err := validateFigures([]grid.Interchange{{Network: network}}, 0); (err == nil) != valid {
			t.Errorf("network %d: %v", network, err)
		}
	}
}
