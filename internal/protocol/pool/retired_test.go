package pool

import (
	"errors"
	"runtime"
	"testing"
)

// A pool may be amended thousands of times, and anyone can have a party check what was signed under any old roster.
func TestRetiredRostersKeepNoMemosOfTheirOwn(t *testing.T) {
	const amendments, mostBytesEach = 100, 5000
	// The runtime keeps its threads and spare goroutines on the heap too, and makes more for each processor.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	use := func(r *Roster) {
		must(r.RoundGroup())
		must(r.SealGroup(nil))
		for i := range 200 {
			must(0, r.Once(Hash{byte(i)}, func() error { return nil }))
		}
	}
	p := must(Found(founding()))
	before := heap()
	for range amendments {
		use(p.Current())
		p = must(p.Amend(consented(proposal(p), 1, 2, 3)))
	}
	for _, when := range []string{"once they are retired", "after they have been used again"} {
		if each := (heap() - before) / amendments; each > mostBytesEach {
			t.Errorf("rosters take %d bytes each %s", each, when)
		}
		for _, r := range p.rosters {
			use(r)
		}
	}
}

func TestWhatPassedUnderOneRetiredRosterDoesNotPassUnderAnother(t *testing.T) {
	p := must(Found(founding()))
	for generation := 1; generation <= 2; generation++ {
		p = must(p.Amend(consented(proposal(p, enrolled(Agent(4), byte(generation))), 1, 2, 3)))
	}
	first, second := p.rosters[0], p.rosters[1]
	must(0, first.Once(Hash{1}, func() error { return nil }))
	if second.Once(Hash{1}, func() error { return errors.New("forged") }) == nil {
		t.Error("a check was skipped")
	}
	if must(first.RoundGroup()) == must(second.RoundGroup()) || must(first.SealGroup(nil)) == must(second.SealGroup(nil)) {
		t.Error("two rosters have the same group of keys")
	}
}
