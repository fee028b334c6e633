package model_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/wire"
)

// lattice is a square region with a tie at each bus of its rim.
func lattice(side int, random *rand.Rand) *grid.Region {
	r := &grid.Region{ID: 1}
	branch := func(id, from, to int) grid.Branch {
		return grid.Branch{ID: id, From: from, To: to, InService: true, MWPerRad: 100 + 5000*random.Float64()}
	}
	for bus := 1; bus <= side*side; bus++ {
		row, column := (bus-1)/side, (bus-1)%side
		r.Buses = append(r.Buses, grid.Bus{ID: bus})
		if column > 0 {
			r.Lines = append(r.Lines, branch(2*bus, bus-1, bus))
		}
		if row > 0 {
			r.Lines = append(r.Lines, branch(2*bus+1, bus-side, bus))
		}
		if row%(side-1) == 0 || column%(side-1) == 0 {
			r.Ties = append(r.Ties, grid.Tie{Branch: branch(10_000+bus, bus, 10_000+bus), Neighbour: 2})
		}
	}
	return r
}

func equivalentOf(t *testing.T, r *grid.Region) *model.Equivalent {
	t.Helper()
	n, err := interior.New(r.Clone())
	if err != nil {
		t.Fatal(err)
	}
	return n.Equivalent
}

// sent returns a difference as its receiver has it.
func sent(t *testing.T, d *model.Difference) *model.Difference {
	t.Helper()
	got := new(model.Difference)
	if err := wire.Decode(wire.Encode(d), got); err != nil {
		t.Fatal(err)
	}
	return got
}

// So many lines come to be open that buses are cut off, and links come and go.
func TestAChainOfDifferencesKeepsEveryBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := lattice(8, random)
	held := equivalentOf(t, r)
	otherBuses, otherLinks := false, false
	for step := range 300 {
		for range 1 + random.IntN(5) {
			r.Lines[random.IntN(len(r.Lines))].InService = random.IntN(3) > 0
		}
		r.Ties[random.IntN(len(r.Ties))].InService = random.IntN(8) > 0
		want := equivalentOf(t, r)
		d := sent(t, want.Since(held))
		got, err := d.On(held)
		if err != nil || !wire.Equal(&got, want) {
			t.Fatalf("step %d does not give the equivalent: %v", step, err)
		}
		held, otherBuses, otherLinks = &got, otherBuses || !d.KeepsBuses, otherLinks || len(d.Toggled) > 0
	}
	if !otherBuses || !otherLinks {
		t.Error("the buses or the links never changed")
	}
}

func TestAFewSwitchingsCostAFractionOfTheEquivalent(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	r := lattice(40, random)
	r.Lines[700].InService = false
	before := equivalentOf(t, r)
	r.Lines[700].InService, r.Lines[1500].InService, r.Lines[2300].InService = true, false, false
	after := equivalentOf(t, r)
	if part, whole := len(wire.Encode(after.Since(before))), len(wire.Encode(after)); 4*part > whole {
		t.Errorf("the difference takes %d bytes of %d", part, whole)
	}
}

func TestAMalformedDifferenceIsTurnedDown(t *testing.T) {
	r := lattice(12, rand.New(rand.NewPCG(5, 6)))
	before := equivalentOf(t, r)
	r.Lines[100].InService = false
	after := equivalentOf(t, r)
	good, untouched, links := after.Since(before), wire.Encode(before), uint64(len(after.Links))
	for name, spoil := range map[string]func(*model.Difference){
		"a cell beyond the buses": func(d *model.Difference) { d.Toggled = []int{1 << 40} },
		"a cell with no buses":    func(d *model.Difference) { d.KeepsBuses, d.Toggled = false, []int{0} },
		"a short column":          func(d *model.Difference) { d.Columns[0].Of = d.Columns[0].Of[1:] },
		"too few errors":          func(d *model.Difference) { d.Errors = d.Errors[:len(d.Errors)/2] },
		"too many errors":         func(d *model.Difference) { d.Errors = append(d.Errors, 2) },
		"a negative cell":         func(d *model.Difference) { d.Toggled = []int{-1} },
		"one zero too many":       func(d *model.Difference) { d.Errors = binary.AppendUvarint([]byte{0}, links) },
		"a zero that overflows": func(d *model.Difference) {
			d.Errors = binary.AppendUvarint(slices.Repeat([]byte{128}, binary.MaxVarintLen64), links-1)
		},
		"endless zeros": func(d *model.Difference) {
			d.Errors = slices.Concat([]byte{0}, slices.Repeat([]byte{255}, 9), []byte{1})
		},
	} {
		d := sent(t, good)
		spoil(d)
		if _, err := d.On(before); err == nil {
			t.Errorf("%s is taken", name)
		}
	}
	if !slices.Equal(wire.Encode(before), untouched) {
		t.Error("the base has changed")
	}
}
