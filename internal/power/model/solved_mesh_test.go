package model

import (
	"errors"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"weak"

	"tieline.dev/tieline/internal/power/sparse"
)

func TestAMeshIsSolvedOnlyOnceAndThenLetGo(t *testing.T) {
	m := lattice(t, 13)
	if got := received(t, placed(t, m, 50, 50)).Placing().Mesh; got.solved != m.solved || got.table == m.table {
		t.Error("a mesh that comes again must share the factor, but not the table, whose lock another sender could hold")
	}
	held := weak.Make(m.solved)
	for range 3 { // one is not always enough
		runtime.GC()
	}
	if held.Value() != nil {
		t.Error("it is kept when nothing holds it")
	}
}

func TestASolvedMeshServesNoOtherBoundaryOrBudget(t *testing.T) {
	m := lattice(t, 14)
	if _, err := NewMesh(m.Edges, m.solved.keep, 10); !errors.Is(err, sparse.ErrTooDense) {
		t.Errorf("with too little work allowed: %v", err)
	}
	keep := slices.Clone(m.solved.keep)
	keep[40] = true
	if other, err := NewMesh(m.Edges, keep, sparse.MaxWork); err != nil || !slices.Contains(other.Factor().Kept, 40) {
		t.Errorf("another boundary bus is not kept: %v", err)
	}
	runtime.KeepAlive(m)
}

func TestShiftFactorsDoNotDependOnTheLastIntervals(t *testing.T) {
	m, buses, lines := lattice(t, 15), []int{20, 100, 200}, []int{70, 9, 150, 33}
	want := m.ShiftFactors(buses, lines)
	lattice(t, 15).ShiftFactors(buses, []int{33, 5, 70})
	if got := lattice(t, 15).ShiftFactors(buses, lines); !reflect.DeepEqual(got, want) {
		t.Errorf("they are %v, and were %v", got, want)
	}
	runtime.KeepAlive(m)
}
