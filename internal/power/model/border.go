package model

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// AcrossTie returns b's i-th tie as both ends have it, and its far end.
func (b *Boundary) AcrossTie(i int, neighbours map[int]*Boundary) (tie grid.Branch, far *Boundary, farBus int, err error) {
	own, shadow, placed := &b.Ties[i], 0.0, IslandTie{}
	if far = neighbours[own.Neighbour]; far != nil {
		if j, ok := FindTie(far.Ties, own.ID); ok {
			tie, err = JoinTie(b.Region, new(b.RatedTie(i)), far.Region, new(far.RatedTie(j)))
			farBus, _ = OwnEnd(far.Buses, &far.Ties[j])
			shadow, placed = far.TieShadows[j], far.Islands.At(j)
		}
	}
	if err == nil && (shadow != b.TieShadows[i] || shadow != 0 && !tie.InService || far != nil && (far.RelaxationMW != b.RelaxationMW || far.LineCap != b.LineCap)) {
		err = fmt.Errorf("tie %d is priced though open, or its two ends were told different things", own.ID)
	}
	if err == nil && (placed != b.Islands.At(i) || tie.InService == (placed == IslandTie{})) {
		err = fmt.Errorf("the two ends of tie %d do not agree on its place in an island", own.ID)
	}
	return tie, far, farBus, err
}

func FindTie(ties []grid.Tie, id int) (int, bool) {
	return slices.BinarySearchFunc(ties, id, func(t grid.Tie, id int) int { return t.ID - id })
}

// JoinTie reconciles the two ends' accounts of a tie. Either end may open it or
// lower its ratings, as either could in the substation.
func JoinTie(regionA int, a *grid.Tie, regionB int, b *grid.Tie) (grid.Branch, error) {
	joined := a.Branch
	joined.InService = a.InService && b.InService
	rating := RatingOf(&a.Branch).Lower(RatingOf(&b.Branch))
	joined.LimitMW, joined.EmergencyMW = rating.LimitMW, rating.EmergencyMW
	if a.Neighbour != regionB || b.Neighbour != regionA || a.From != b.From || a.To != b.To ||
		joined.InService && (a.MWPerRad != b.MWPerRad || a.ShiftMW != b.ShiftMW) {
		return joined, &Failure{fmt.Sprintf("the two ends describe tie %d differently", a.ID), []int{regionA, regionB}}
	}
	return joined, nil
}

// Priced picks out the lines that have a shadow price, in order of their IDs.
func (b *Boundary) Priced(lines []Limit) (priced []Limit) {
	for _, l := range lines {
		if b.Shadow(l.Branch) != 0 {
			priced = append(priced, l)
		}
	}
	slices.SortFunc(priced, func(a, b Limit) int { return a.Branch - b.Branch })
	return priced
}

func (b *Boundary) IsOf(e *Equivalent) bool {
	return b.Region == e.Region && slices.Equal(b.Buses, e.Buses) && slices.Equal(b.Ties, e.Ties)
}

func (b *Boundary) Shadow(branch int) float64 {
	if i, ok := slices.BinarySearchFunc(b.Binding, Constraint{Branch: branch}, byBranch); ok {
		return b.Binding[i].Shadow
	}
	return 0
}
