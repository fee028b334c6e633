package ledger

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
)

var firstSegment = fileName(segmentPrefix, 1)

func flip(folder disk.FS, name string, offset int64) {
	f, b := must(folder.Open(name)), []byte{0}
	must(f.ReadAt(b, offset))
	must(f.WriteAt([]byte{b[0] ^ 1<<(offset%8)}, offset))
}

func covering(records []Record, interval uint64) Record {
	return records[slices.IndexFunc(records, func(r Record) bool { return r.Last >= interval })]
}

// heal does what a replica does: scrub, and fetch whatever is damaged.
func heal(t testing.TB, l *Ledger, peer []Record) {
	t.Helper()
	if _, err := l.Scrub(1, 1<<30); errors.Is(err, ErrBrokenChain) || (err != nil) != (len(l.Damaged()) > 0) {
		t.Fatalf("%v, with damage at %v", err, l.Damaged())
	}
	for damaged := l.Damaged(); len(damaged) > 0; damaged = l.Damaged() {
		ok(t, l.Repair(covering(peer, damaged[0])))
	}
}

func TestAFlipInAnyByteCostsOneRecordAndIsNeverServed(t *testing.T) {
	original, l, records := filled(t, 3, 4)
	last, sizeBytes := l.Last(), must(must(original.Open(firstSegment)).Size())
	for offset := int64(0); offset < sizeBytes; offset++ {
		if offset == 4*entryBytes {
			offset = tableBytes
		}
		folder := original.Clone()
		flip(folder, firstSegment, offset)
		l, lost := must(Open(folder)), 0
		if l.Last() != last || len(l.Damaged()) == 0 {
			t.Fatalf("byte %d: last is %d, damaged %v", offset, l.Last(), l.Damaged())
		}
		for _, want := range records {
			if got, err := l.Get(want.Last); errors.Is(err, ErrDamaged) {
				lost++
			} else if !same(got, want) {
				t.Fatalf("byte %d: got %v, %v", offset, got, err)
			}
		}
		if lost != 1 {
			t.Fatalf("byte %d cost %d records", offset, lost)
		}
		wantError(t, l.Backup(disktest.New(), bytes.Equal), ErrDamaged)
		more := randomRecords(seeded(1), last, 1)
		ok(t, l.Append(more...))
		heal(t, l, records)
		expect(t, must(Open(folder)), slices.Concat(records, more))
	}
}

func TestLostAndTruncatedSegmentsAreNoticedAndRepaired(t *testing.T) {
	original, l, records := filled(t, 1, 2*slotsPerSegment+10)
	for i, first := range l.view.segments {
		for _, sizeBytes := range []int64{-1, 700, tableBytes + 30}[:1+i] {
			folder, name := original.Clone(), fileName(segmentPrefix, first)
			if sizeBytes < 0 {
				ok(t, folder.Remove(name))
			} else {
				ok(t, must(folder.Open(name)).Truncate(sizeBytes))
			}
			l := must(Open(folder))
			_, err := l.Scrub(1, 1<<30)
			wantError(t, err, ErrDamaged)
			segment := records[i*slotsPerSegment : min(len(records), (i+1)*slotsPerSegment)]
			if d := l.Damaged(); d[0] < first || d[len(d)-1] > segment[len(segment)-1].Last {
				t.Fatalf("harm to %s spread to %v", name, d)
			}
			heal(t, l, records)
			expect(t, must(Open(folder)), records)
		}
	}
}

func TestALostHeadLosesNoRecordAndHidesNoOlderDamage(t *testing.T) {
	folder, l, records := filled(t, 3, 4)
	records = append(records, randomRecords(seeded(1), l.Last(), 1)...)
	ok(t, l.Append(records[4]))
	ok(t, folder.Remove(headName))
	flip(folder, firstSegment, 0)
	l = must(Open(folder))
	heal(t, l, records)
	expect(t, l, records)
}

func TestAFileLostWhileRunningDoesNotStopAppends(t *testing.T) {
	folder, l, records := filled(t, 1, 3)
	ok(t, folder.Remove(firstSegment))
	records = append(records, randomRecords(seeded(1), l.Last(), 1)...)
	if l.Append(records[3]) != nil {
		ok(t, l.Append(records[3]))
	}
	heal(t, l, records)
	expect(t, must(Open(folder)), records)
}

func TestACopyWithAnotherRangeReplacesOnlyWhatIsDamaged(t *testing.T) {
	const far = 1 << 40
	folder, a, b, c := disktest.New(), []byte("a"), []byte("longer b"), []byte("c")
	l := must(Open(folder))
	ok(t, l.Append(Record{First: 1, Last: 1, Data: a}, Record{First: 2, Last: far, Data: a},
		Record{First: far + 1, Last: far + 1, Data: a}, Record{First: far + 2, Last: far + 2, Data: a}))
	flip(folder, firstSegment, tableBytes+1)
	flip(folder, firstSegment, 3*entryBytes)
	l = must(Open(folder))
	if d := l.Damaged(); len(d) != maxDamaged || d[0] != 2 {
		t.Fatalf("%d damaged", len(d))
	}
	ok(t, l.Repair(Record{First: 5, Last: 6, Data: b}))
	ok(t, l.Repair(Record{First: 1, Last: far + 9, Data: c}))
	ok(t, l.Append(Record{First: far + 3, Last: far + 3, Data: a}))
	want := []Record{
		{First: 1, Last: 1, Data: a}, {First: 2, Last: 4, Data: c}, {First: 5, Last: 6, Data: b}, {First: 7, Last: far, Data: c},
		{First: far + 1, Last: far + 1, Data: a}, {First: far + 2, Last: far + 2, Data: c}, {First: far + 3, Last: far + 3, Data: a},
	}
	expect(t, l, want)
	expect(t, must(Open(folder)), want)
}

// Bits flip in every file, replacements included, and repairs lose power.
func TestRepeatedDamageAndInterruptedRepairsKeepTheChain(t *testing.T) {
	for seed := range uint64(60) {
		rng := seeded(seed)
		folder, l, records := filled(t, seed, 6)
		for range 10 {
			must(Open(folder))
			for range 3 {
				folder.FlipBit(rng)
				l = must(Open(folder))
			}
			if damaged := l.Damaged(); len(damaged) > 0 {
				interval := damaged[rng.IntN(len(damaged))]
				folder.FailAfter(rng.IntN(7))
				err := l.Repair(covering(records, interval))
				folder.PowerLoss(rng)
				if l = must(Open(folder)); err == nil && slices.Contains(l.Damaged(), interval) {
					t.Fatalf("seed %d: a confirmed repair was lost", seed)
				}
			}
			more := randomRecords(rng, l.Last(), rng.IntN(2))
			ok(t, l.Append(more...))
			records = append(records, more...)
			heal(t, l, records)
			expect(t, l, records)
		}
	}
}

// A bad sector may read again, and an operator may put a lost file back.
func TestARecordThatComesBackDoesNotBreakTheChain(t *testing.T) {
	for back := range int64(2) {
		folder, l, records := filled(t, 3, 3)
		flip(folder, firstSegment, 0)
		flip(folder, firstSegment, entryBytes)
		heal(t, l, records)
		flip(folder, firstSegment, back*entryBytes)
		expect(t, l, records)
	}
}

func TestAReplacementTakesOverBothLinks(t *testing.T) {
	folder, l, records := filled(t, 3, 3)
	r := l.newReader()
	original := must(r.find(records[1].First))
	r.close()
	flip(folder, firstSegment, entryBytes)
	ok(t, l.Repair(Record{First: records[1].First, Last: records[1].Last, Data: []byte("other receipts")}))
	r = l.newReader()
	defer r.close()
	if got := must(r.find(records[1].First)); got.previous != original.previous || got.link != original.link || got.sum == original.sum {
		t.Fatalf("got %x, in place of %x", got.entry, original.entry)
	}
}

func TestASegmentOfAnotherLedgerBreaksTheChain(t *testing.T) {
	var folders [2]*disktest.FS
	for i := range folders {
		folders[i] = disktest.New()
		l := must(Open(folders[i]))
		for n := uint64(1); n <= slotsPerSegment+1; n++ {
			ok(t, l.Append(Record{First: n, Last: n, Data: []byte{byte(i)}}))
		}
	}
	foreign := make([]byte, tableBytes+slotsPerSegment)
	must(must(folders[1].Open(firstSegment)).ReadAt(foreign, 0))
	must(must(folders[0].Create(firstSegment)).WriteAt(foreign, 0))
	_, err := must(Open(folders[0])).Scrub(slotsPerSegment+1, 1)
	wantError(t, err, ErrBrokenChain)
}

func FuzzEntryAndHeadHaveOneEncoding(f *testing.F) {
	f.Add((&entry{span: span{1, 2}, offset: tableBytes}).encode()[:entryBytes-4])
	f.Add(head{last: 1}.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		b := disk.AppendChecksum(slices.Clone(body))
		if e, valid := decodeEntry(b); valid && !bytes.Equal(e.encode(), b) {
			t.Fatal("an entry has two encodings")
		}
		if len(body) == headBytes && !bytes.Equal(decodeHead([headBytes]byte(body)).encode(), body) {
			t.Fatal("a head has two encodings")
		}
	})
}

func FuzzOverwrittenSegmentIsNeverServed(f *testing.F) {
	original, _, records := filled(f, 3, 5)
	f.Add(uint32(100), []byte("garbage"), uint32(tableBytes+20))
	f.Add(uint32(tableBytes-2), make([]byte, 30), uint32(1<<17-1))
	f.Fuzz(func(t *testing.T, offset uint32, garbage []byte, sizeBytes uint32) {
		folder := original.Clone()
		segment := must(folder.Open(firstSegment))
		must(segment.WriteAt(garbage, int64(offset%(tableBytes+200))))
		ok(t, segment.Truncate(int64(sizeBytes%(1<<17))))
		l := must(Open(folder))
		heal(t, l, records)
		expect(t, l, records)
	})
}
