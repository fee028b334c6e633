package model

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

type packedList []Equivalent

func (l *packedList) Code(c *wire.Coder) { CodePacked(c, (*[]Equivalent)(l), 10) }

// The two ends agree on tie 7, but only one has opened tie 8, and region 9 is not in the list.
func packedSample() packedList {
	shifter := grid.Branch{ID: 7, From: 300, To: 10, InService: true, MWPerRad: 50, ShiftMW: -3}
	closed := grid.Branch{ID: 8, From: 11, To: 301, InService: true, MWPerRad: -60}
	opened := closed
	opened.InService = false
	return packedList{
		{Region: 2, Buses: []int{10, 11, 500}, Links: []sparse.Edge{{From: 0, To: 2, Weight: 1}, {From: 1, To: 2, Weight: -2}}, Gain: 9,
			Ties: []grid.Tie{{Branch: shifter, Neighbour: 5}, {Branch: closed, Neighbour: 5}, {Branch: grid.Branch{ID: 90, From: 500, To: 1}, Neighbour: 9}}},
		{Region: 3},
		{Region: 5, Buses: []int{300, 301}, Ties: []grid.Tie{{Branch: shifter, Neighbour: 2}, {Branch: opened, Neighbour: 2}}},
	}
}

func TestPackingKeepsEachEndsAccountOfATie(t *testing.T) {
	var got packedList
	want := packedSample()
	err := wire.Decode(wire.Encode(&want), &got)
	if err != nil || !slices.EqualFunc(got, want, func(a, b Equivalent) bool { return a.Equal(&b) }) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAPackedTieCannotPointOutsideTheList(t *testing.T) {
	refusals := map[string]bool{}
	good := wire.Encode(new(packedSample()))
	for at := range good {
		for _, wrong := range []byte{0, 1, 3, 127, 255} {
			bad := slices.Clone(good)
			bad[at] = wrong
			if err := wire.Decode(bad, new(packedList)); err != nil {
				refusals[err.Error()] = true
			}
		}
	}
	if !refusals["a tie is the twin of none"] || !refusals["a tie ends at no boundary bus"] {
		t.Errorf("the refusals are %v", refusals)
	}
}
