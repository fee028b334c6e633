package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func same(a, b Record) bool {
	return a.First == b.First && a.Last == b.Last && bytes.Equal(a.Data, b.Data)
}

// randomRecords returns n records that follow last. Some cover a range and some are empty.
func randomRecords(rng *rand.Rand, last uint64, n int) (records []Record) {
	for range n {
		r := Record{First: last + 1, Last: last + 1, Data: bytes.Repeat(fmt.Append(nil, rng.Uint32()), rng.IntN(4))}
		if rng.IntN(5) == 0 {
			r.Last += rng.Uint64N(4)
		}
		records, last = append(records, r), r.Last
	}
	return records
}

func filled(t testing.TB, seed uint64, n int) (*disktest.FS, *Ledger, []Record) {
	folder, records := disktest.New(), randomRecords(seeded(seed), 0, n)
	l := must(Open(folder))
	ok(t, l.Append(records...))
	return folder, l, records
}

// readAll returns every record, or fails the test if anything is damaged.
func readAll(t testing.TB, l *Ledger) (records []Record) {
	t.Helper()
	next, err := l.Scrub(1, 1<<30)
	if err != nil || next != l.Last()+1 || len(l.Damaged()) > 0 {
		t.Fatalf("scrubbed to %d of %d: %v; damaged %v", next, l.Last(), err, l.Damaged())
	}
	for from := uint64(1); from <= l.Last(); from = records[len(records)-1].Last + 1 {
		batch, lost, err := l.readBatch(from)
		if err != nil || lost != (span{}) {
			t.Fatalf("intervals %v are lost: %v", lost, err)
		}
		records = append(records, batch...)
	}
	return records
}

func expect(t testing.TB, l *Ledger, want []Record) {
	t.Helper()
	if got := readAll(t, l); !slices.EqualFunc(got, want, same) {
		t.Fatalf("got %d records, want %d others", len(got), len(want))
	}
}

func TestEveryIntervalFindsItsRecordAfterARestart(t *testing.T) {
	folder, _, records := filled(t, 1, slotsPerSegment+20)
	l := must(Open(folder))
	for _, want := range records {
		for n := want.First; n <= want.Last; n++ {
			if got := must(l.Get(n)); !same(got, want) {
				t.Fatalf("interval %d: got %v, want %v", n, got, want)
			}
		}
	}
	for _, n := range []uint64{0, l.Last() + 1, 1<<64 - 1} {
		_, err := l.Get(n)
		wantError(t, err, ErrNotFound)
	}
}

func TestHistoryCannotBeRewrittenOrSkipped(t *testing.T) {
	_, l, records := filled(t, 1, 3)
	n := l.Last()
	for _, bad := range [][]Record{
		{{First: n, Last: n + 1, Data: nil}}, {{First: n + 2, Last: n + 2, Data: nil}}, {{First: n + 1, Last: n, Data: nil}}, {{First: n + 1, Last: 1<<64 - 1, Data: nil}},
		{{First: n + 1, Last: n + 1, Data: nil}, {First: n + 3, Last: n + 3, Data: nil}},
	} {
		if l.Append(bad...) == nil {
			t.Errorf("appended %v after %d", bad, n)
		}
	}
	wantError(t, l.Repair(Record{First: 1, Last: n + 5, Data: []byte("other")}), ErrIntact)
	wantError(t, l.Repair(Record{First: n + 1, Last: n + 1, Data: []byte("other")}), ErrNotFound)
	expect(t, l, records)
}

func TestAnAppendCostsOneSync(t *testing.T) {
	folder, l, _ := filled(t, 1, 1)
	before := folder.Syncs()
	ok(t, l.Append(randomRecords(seeded(1), l.Last(), 5)...))
	if n := folder.Syncs() - before; n != 1 {
		t.Fatalf("%d syncs", n)
	}
}

// Appends and Opens fail at each of their points, in an empty ledger and where a
// segment ends. Then the node carries on, is killed, or loses power.
func TestFaultsAtEveryPointLoseNoConfirmedRecord(t *testing.T) {
	nearlyFull, _, history := filled(t, 1, slotsPerSegment-3)
	for seed := range uint64(300) {
		rng, folder, confirmed := seeded(seed), disktest.New(), []Record(nil)
		if seed%3 > 0 {
			folder, confirmed = nearlyFull.Clone(), slices.Clone(history)
		}
		l, attempts := must(Open(folder)), [][]Record{nil}
		for range 8 {
			batch := randomRecords(rng, l.Last(), 1+rng.IntN(4))
			folder.FailAfter(rng.IntN(14))
			if attempts = append(attempts, batch); l.Append(batch...) == nil {
				confirmed, attempts = append(confirmed, batch...), [][]Record{nil}
			}
			switch rng.IntN(4) {
			case 0:
				continue
			case 1:
				folder.PowerLoss(rng)
			case 2:
				folder.FailAfter(rng.IntN(12))
				_, _ = Open(folder)
				folder.PowerLoss(rng)
			}
			folder.FailAfter(-1)
			got := readAll(t, must(Open(folder)))
			if len(got) < len(confirmed) || !slices.ContainsFunc(attempts, func(attempt []Record) bool {
				all := slices.Concat(confirmed, attempt)
				return len(got) <= len(all) && slices.EqualFunc(got, all[:len(got)], same)
			}) {
				t.Fatalf("seed %d: %d records confirmed, and found %d that differ", seed, len(confirmed), len(got))
			}
			folder.PowerLoss(rng) // what a restart has shown must stay
			l, confirmed, attempts = must(Open(folder)), got, [][]Record{nil}
			expect(t, l, confirmed)
		}
	}
}

func TestAFullDiskStillReadsAndLaterAppends(t *testing.T) {
	for _, n := range []int{2, slotsPerSegment - 1} {
		for _, room := range []int64{0, 50, 150} {
			folder, l, records := filled(t, 1, n)
			folder.SetCapacity(folder.UsedBytes() + room)
			next, data := l.Last()+1, make([]byte, 100)
			wantError(t, l.Append(Record{First: next, Last: next, Data: data}, Record{First: next + 1, Last: next + 1, Data: data}), disktest.ErrFull)
			expect(t, l, records)
			expect(t, must(Open(folder)), records)
			folder.SetCapacity(-1)
			records = append(records, Record{First: next, Last: next + 9, Data: []byte("another")})
			ok(t, l.Append(records[n]))
			expect(t, must(Open(folder)), records)
		}
	}
}

func TestReadersAndBackupsBesideARunningReplica(t *testing.T) {
	path := t.TempDir()
	dir, readOnly, backup := must(disk.Open(path)), must(disk.OpenReadOnly(path)), disktest.New()
	defer dir.Close()
	defer readOnly.Close()
	l, records := must(Open(dir)), randomRecords(seeded(1), 0, 3*slotsPerSegment)
	ok(t, l.Append(records[0]))
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for batch := range slices.Chunk(records[1:], 20) {
			if err := l.Append(batch...); err != nil {
				panic(err)
			}
		}
	})
	for done := false; !done; {
		done = l.Last() == records[len(records)-1].Last
		confirmed := must(l.Get(l.Last())).Last
		audit := must(OpenReadOnly(readOnly))
		if got := readAll(t, audit); audit.Last() < confirmed || !slices.EqualFunc(got, records[:len(got)], same) {
			t.Fatalf("the audit saw up to %d, with %d confirmed", audit.Last(), confirmed)
		}
		wantError(t, audit.Append(Record{}), ErrReadOnly)
		ok(t, audit.Backup(backup, bytes.Equal))
	}
	backup.PowerLoss(seeded(1))
	expect(t, must(Open(backup)), records)
}

func TestABackupNeverMixesTwoLedgers(t *testing.T) {
	_, l, _ := filled(t, 1, 20)
	for _, n := range []int{10, 30} {
		folder, other, records := filled(t, 2, n)
		records = append(records, Record{First: other.Last() + 1, Last: other.Last() + 1, Data: []byte("other")})
		ok(t, other.Append(records[n]))
		if l.Backup(folder, bytes.Equal) == nil {
			t.Fatal("added to another ledger")
		}
		expect(t, must(Open(folder)), records)
	}
}

// A segment vouches for all that comes before it, so one that came back would
// pass off the intervals of a failed append as confirmed.
func TestAPowerLossBringsBackNoSegmentOfAFailedAppend(t *testing.T) {
	folder, l, records := filled(t, 1, slotsPerSegment-2)
	batch := randomRecords(seeded(2), l.Last(), 3)
	folder.SetCapacity(folder.UsedBytes() + tableBytes/2) // room for the records, but not for a new segment
	wantError(t, l.Append(batch...), disktest.ErrFull)
	expect(t, must(Open(folder.Durable())), records)
}
