package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/node/disk"
)

// BenchmarkSevenYears builds 736,000 records on the real disk, of which the
// newest 3,000 are of full size and the others 200 bytes. It checks every read.
func BenchmarkSevenYears(b *testing.B) {
	const total, fullSized, fullBytes = 736_000, 3_000, 90_000
	noise := make([]byte, fullBytes)
	rand.NewChaCha8([32]byte{}).Read(noise)
	record := func(n uint64) Record {
		sizeBytes := 200
		if n > total-fullSized {
			sizeBytes = fullBytes
		}
		return Record{First: n, Last: n, Data: append(binary.BigEndian.AppendUint64(nil, n), noise[8:sizeBytes]...)}
	}
	dir := must(disk.Open(b.TempDir()))
	defer dir.Close()
	l := must(Open(dir))
	for l.Last() < total {
		var batch []Record
		for n := l.Last() + 1; n <= total && len(batch) < slotsPerSegment; n++ {
			batch = append(batch, record(n))
		}
		ok(b, l.Append(batch...))
	}

	b.Run("Open", func(b *testing.B) {
		before := heapBytes()
		var opened *Ledger
		for b.Loop() {
			if opened = must(Open(dir)); opened.Last() != total {
				b.Fatal("records are missing")
			}
		}
		b.ReportMetric(float64(heapBytes()-before), "heap-B")
		runtime.KeepAlive(opened)
	})
	for name, among := range map[string]uint64{"GetAny": total, "GetFullSized": fullSized} {
		b.Run(name, func(b *testing.B) {
			timeEach(b, func() {
				if n := total - rand.Uint64N(among); !same(must(l.Get(n)), record(n)) {
					b.Fatalf("record %d is wrong", n)
				}
			})
		})
	}
	b.Run("ScrubAll", func(b *testing.B) {
		for b.Loop() {
			if must(l.Scrub(1, total)) != total+1 {
				b.Fatal("records are missing")
			}
		}
	})
	b.Run("AppendFullSized", func(b *testing.B) {
		timeEach(b, func() { ok(b, l.Append(record(l.Last()+1))) })
		must(l.Scrub(total, 1<<30))
	})
}

func timeEach(b *testing.B, do func()) {
	var times []time.Duration
	for b.Loop() {
		started := time.Now()
		do()
		times = append(times, time.Since(started))
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
