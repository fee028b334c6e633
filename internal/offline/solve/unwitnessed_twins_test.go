package solve

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
)

// With no honest witness, only the agents' own checks keep the replicas from pricing the looser of two twins.
func TestReplicasThatAllLieHaveNoChoiceAmongTwinCircuits(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var c choices
	for seed := range uint64(100) {
		c.add(t, twinPool(7800000+seed))
	}
	if slices.ContainsFunc(c.gaps[unwitnessed], func(x gap) bool { return x.price > 0.01 }) {
		t.Error(c.summary(unwitnessed))
	}
}
