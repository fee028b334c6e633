package cgmes_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/cgmestest"
	"tieline.dev/tieline/internal/power/cgmes"
)

func BenchmarkRead(b *testing.B) {
	for _, style := range []cgmestest.Style{cgmestest.BusBranch, cgmestest.Version3} {
		for _, buses := range []int{3750, 15_000} {
			b.Run(fmt.Sprint(style, "/", buses), func(b *testing.B) {
				dir := save(b, cgmestest.Large(style, "large", buses).Files())
				b.ReportAllocs()
				for b.Loop() {
					if _, err := cgmes.Read([]string{dir}, cgmes.Options{}); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// allocations counts the work of reading a model. Everything that the reader does in bulk allocates.
func allocations(t *testing.T, buses int) float64 {
	dir := save(t, cgmestest.Large(cgmestest.Version3, "large", buses).Files())
	return testing.AllocsPerRun(1, func() {
		c, err := cgmes.Read([]string{dir}, cgmes.Options{})
		if err != nil || len(c.Buses) != buses || len(c.Gens) != buses/10 {
			t.Fatalf("%d buses are not read as such: %v", buses, err)
		}
	})
}

func TestWorkGrowsInStepWithAModelOfManyPieces(t *testing.T) {
	if small, large := allocations(t, 50), allocations(t, 200); large > 4.2*small {
		t.Errorf("four times the buses take %.1f times the work", large/small)
	}
}
