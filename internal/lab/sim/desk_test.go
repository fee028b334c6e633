package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
)

// Agents and replicas crash, lose their disks, get new keys and lie, while every desk keeps changing its plans.
func TestNoFaultOrLieMakesAWholeDiskLoseItsInputs(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 4, func(seed uint64) Scenario {
		s := Mixed(seed)
		s.Desks = true
		return s
	}, nil)
}
