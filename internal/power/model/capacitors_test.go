package model

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/sparse"
)

func TestAnEquivalentMayDescribeOnlyAFewSaneCapacitorsAndOnlyWithAGain(t *testing.T) {
	terms := []Term{{0, -50}, {1, 50}}
	validate := func(gain int, capacitors ...[]Term) error {
		e := Equivalent{Region: 1, Buses: []int{1, 2, 3}, Links: []sparse.Edge{{From: 0, To: 1, Weight: 1}}, Gain: gain, Capacitors: capacitors}
		return e.Validate()
	}
	if err := validate(50, slices.Repeat([][]Term{terms}, MaxCapacitors)...); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"no gain":                 validate(0, terms),
		"too many":                validate(50, slices.Repeat([][]Term{terms}, MaxCapacitors+1)...),
		"no terms":                validate(50, nil),
		"a bus twice":             validate(50, []Term{{0, -25}, {0, -25}, {1, 50}}),
		"terms out of order":      validate(50, []Term{{1, 50}, {0, -50}}),
		"terms in two pieces":     validate(50, []Term{{0, -50}, {2, 50}}),
		"a bus that it lacks":     validate(50, []Term{{0, -50}, {3, 50}}),
		"terms that are lopsided": validate(50, []Term{{0, -50}, {1, 51}}),
		"vast terms":              validate(50, []Term{{0, -1e30}, {1, 1e30}}),
	} {
		if err == nil {
			t.Errorf("an equivalent with %s is taken", name)
		}
	}
}
