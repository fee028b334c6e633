package clearing

import (
	"slices"

	"tieline.dev/tieline/internal/parallel"
)

// Tiers share a barrier's fronts out among the cores. Each limb needs only those of earlier tiers, and lists its fronts after
// their children. The first tier has most of the work. How the fronts are shared out changes no bit.
type tiers [][]limb

type limb []*front

// tiersOf goes by the fronts' last factoring, or else by their buses.
func tiersOf(fronts []*front) (t tiers) {
	const limbs = 48
	size := func(f *front) int64 { return max(f.work, f.leastWork) }
	top := fronts[len(fronts)-1]
	var place func(f *front) int
	place = func(f *front) (tier int) {
		own := limb(fronts[f.index-f.below : f.index+1])
		if limbs*size(f) > size(top) {
			own = own[f.below:]
			for _, child := range f.children {
				tier = max(tier, place(child)+1)
			}
		}
		if tier == len(t) {
			t = append(t, nil)
		}
		t[tier] = append(t[tier], own)
		return tier
	}
	place(top)
	return t
}

// climb calls do for each front, after its children. Whoever finishes a front's last child goes on to that front,
// so no tier waits for the whole of the one before.
func (t tiers) climb(do func(*front)) {
	for _, limbs := range t[1:] {
		for _, l := range limbs {
			l[0].awaited.Store(int32(len(l[0].children)))
		}
	}
	parallel.Share(len(t[0]), len(t[0]), false, func(i int) {
		own := t[0][i]
		for _, f := range own {
			do(f)
		}
		for f := own[len(own)-1].parent; f != nil && f.awaited.Add(-1) == 0; f = f.parent {
			do(f)
		}
	})
}

// descend calls do for each front, before its children.
func (t tiers) descend(do func(*front)) {
	for _, limbs := range slices.Backward(t) {
		parallel.Share(len(limbs), len(limbs), false, func(i int) {
			for _, f := range slices.Backward(limbs[i]) {
				do(f)
			}
		})
	}
}
