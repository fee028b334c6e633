package replica

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Two regions have disclosed their data in an earlier incarnation. The first has since changed a cost.
func TestOnlyAPoolThatIsShortForItsSolvesLeavesOutARegionWithOtherData(t *testing.T) {
	for buses, short := range map[int]bool{0: false, 20_000: false, 70_000: true} {
		b := disclosedTwice(t, buses)
		if first, second := b.it.register.AtFault(0), b.it.register.AtFault(1); first != short || second {
			t.Errorf("with %d buses the regions are at fault: %t and %t", buses, first, second)
		}
	}
}

func disclosedTwice(t *testing.T, buses int) *bench {
	b := ready(t)
	roster := *b.it.roster
	roster.Extents.Total.Buses = buses
	b.it.timing = limits.TimingOf(&roster)
	b.run.Answer(b.request())
	for index, change := range []float64{1, 0} {
		earlier := signed.Report{Values: b.run.Reports[index].Values}
		data := *earlier.Values.Disclosure
		data.Gens = slices.Clone(data.Gens)
		data.Gens[0].C0 += change
		earlier.Values.Disclosure, b.it.disclosing[index] = &data, &earlier
	}
	b.deliver(pool.Replica(1), b.run.Certificate)
	b.report()
	return b
}
