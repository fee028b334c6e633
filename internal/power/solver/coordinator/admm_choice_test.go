package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
)

// Promise 10, for a pool that has chosen ADMM rounds. The witness is honest.
func TestLeaderHasNoChoiceInAPoolOfADMMRounds(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if usualMethod.Bids {
		t.Skip("it is about ADMM rounds")
	}
	s := new(choices)
	for seed := range uint64(40) {
		s.add(t, roundPool(seed), usualMethod)
	}
	if s.failed > 0 || slices.ContainsFunc(slices.Concat(s.steered, s.favoured, s.delayed), func(x gap) bool { return x.price > 0.01 || x.runMW+x.cutMW > 1 }) {
		t.Errorf("%d honest intervals failed\nby its start: %s\nby rounding: %s\nby late reports: %s", s.failed, summary(s.steered), summary(s.favoured), summary(s.delayed))
	}
}
