package volumes

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/protocol/vault"
)

func record(region int, seq uint64) vault.Record {
	p := vault.Place{Region: region, Stamp: vault.Stamp{Run: 0xabc, Seq: seq}}
	return vault.Record{Place: p, Data: bytes.Repeat([]byte{byte(region), byte(seq)}, 100+int(seq))}
}

func write(t *testing.T, f *Files, records ...vault.Record) {
	t.Helper()
	if err := f.Write(records); err != nil {
		t.Fatal(err)
	}
}

// lacking counts the records that read as missing. None may read as anything else.
func lacking(t *testing.T, f *Files, records ...vault.Record) (count int) {
	t.Helper()
	for _, r := range records {
		if data := f.Read(r.Place); data == nil {
			count++
		} else if !bytes.Equal(data, r.Data) {
			t.Fatalf("%+v is misread", r.Place)
		}
	}
	return count
}

func TestAPowerLossAtAnyPointKeepsWhatWasWritten(t *testing.T) {
	for seed := range 400 {
		folder := disktest.New()
		f := Open(folder)
		f.AtOnce = 1
		kept, next := []vault.Record{record(1, 255), record(1, 3)}, []vault.Record{record(1, 4), record(1, 256), record(2, 4)}
		write(t, f, kept...)
		folder.FailAfter(seed % 20)
		if f.Write(next) == nil {
			kept = append(kept, next...)
		} else if folder.FailAfter(-1); seed%3 == 0 { // the process starts again, and relies on what it finds
			if _, err := Open(folder).List(); err != nil {
				t.Fatal(err)
			}
			for _, r := range next {
				if f.Read(r.Place) != nil {
					kept = append(kept, r)
				}
			}
		}
		folder.PowerLoss(rand.New(rand.NewPCG(uint64(seed), 1)))
		folder.FailAfter(-1)
		f = Open(folder)
		if lacking(t, f, next...); lacking(t, f, kept...) > 0 {
			t.Fatalf("seed %d loses a record", seed)
		}
		if write(t, f, next...); lacking(t, f, append(kept, next...)...) > 0 {
			t.Fatalf("seed %d cannot be mended", seed)
		}
	}
}

func TestAFlippedBitCostsOneRecordWhichACopyMends(t *testing.T) {
	whole, records := disktest.New(), []vault.Record{record(1, 1), record(1, 2), record(1, 255)}
	write(t, Open(whole), records...)
	for seed := range uint64(500) {
		folder := whole.Clone()
		folder.FlipBit(rand.New(rand.NewPCG(seed, 1)))
		lost := lacking(t, Open(folder), records...)
		if copied, err := Copy(folder, whole); copied != 0 || err != nil {
			t.Fatalf("damage is copied: %d, %v", copied, err)
		}
		if copied, err := Copy(whole, folder); lost > 1 || copied != lost || err != nil || lacking(t, Open(folder), records...) > 0 {
			t.Fatalf("seed %d: %d records are lost, and %d copied: %v", seed, lost, copied, err)
		}
	}
}

func TestVolumesTakeWhatTheQuotaCountsAndGiveItBack(t *testing.T) {
	folder, r := disktest.New(), record(7, 300)
	f := Open(folder)
	write(t, f, r)
	want := int64(vault.VolumeOverheadBytes + vault.RecordOverheadBytes + len(r.Data))
	folder.SetCapacity(want + 10)
	if f.Write([]vault.Record{record(7, 301)}) == nil {
		t.Error("a full disk takes a record")
	}
	if sizes, err := f.List(); err != nil || len(sizes) != 1 || sizes[r.Volume()] != want || folder.UsedBytes() != want {
		t.Errorf("the sizes are %v, not %d: %v", sizes, want, err)
	}
	for range 2 {
		if err := f.Remove(r.Volume()); err != nil || folder.UsedBytes() != 0 {
			t.Errorf("%d bytes are left: %v", folder.UsedBytes(), err)
		}
	}
}

// atOnce is a write by each of three regions, of so many bytes each.
func atOnce(seq uint64, sizeBytes int) (records []vault.Record) {
	for region := 1; region <= 3; region++ {
		r := record(region, seq)
		r.Data = bytes.Repeat(r.Data[:2], sizeBytes/2)
		records = append(records, r)
	}
	return records
}

func TestFailuresAndRestartsInARowLoseNothingOfTheLog(t *testing.T) {
	for seed := range uint64(600) {
		folder, random := disktest.New(), rand.New(rand.NewPCG(seed, 1))
		f := Open(folder)
		var kept []vault.Record
		for range 12 {
			next := atOnce(uint64(len(kept)), 200)
			f.AtOnce = 1
			folder.FailAfter(random.IntN(1<<random.IntN(8)) - 1)
			if f.Write(next) == nil {
				kept = append(kept, next...)
			}
			folder.FailAfter(-1)
			switch random.IntN(4) {
			case 0:
				folder.PowerLoss(random)
				f = Open(folder)
			case 1:
				f = Open(folder)
			}
			if lacking(t, f, kept...) > 0 {
				t.Fatalf("seed %d loses a record", seed)
			}
		}
	}
}

func TestTheLogIsBoundedAndABackupHasAllOfIt(t *testing.T) {
	folder, backup := disktest.New(), disktest.New()
	f := Open(folder)
	var all []vault.Record
	const fitting = logBytes / vault.MaxBoxBytes / 3
	for seq := range uint64(fitting + 2) {
		next := atOnce(seq, vault.MaxBoxBytes)
		write(t, f, next...)
		all = append(all, next...)
		if names, _ := folder.List(); seq < fitting && len(names) != 1 {
			t.Fatalf("writes that fit the log went to %v", names)
		}
	}
	if logged, _, err := readLog(folder); len(logged) != 3 || len(f.recent) != 3 || err != nil {
		t.Errorf("%d records are in the log, and %d in memory: %v", len(logged), len(f.recent), err)
	}
	if copied, err := Copy(folder, backup); copied != len(all) || err != nil || lacking(t, Open(backup), all...) > 0 {
		t.Errorf("%d of %d records are copied: %v", copied, len(all), err)
	}
}

func TestADamagedLogIsNeverMisreadAndCanBeMended(t *testing.T) {
	whole, records := disktest.New(), atOnce(1, 40)
	write(t, Open(whole), records...)
	for seed := range uint64(500) {
		folder := whole.Clone()
		folder.FlipBit(rand.New(rand.NewPCG(seed, 1)))
		lost := lacking(t, Open(folder), records...)
		if copied, err := Copy(whole, folder); copied != lost || err != nil || lacking(t, Open(folder), records...) > 0 {
			t.Fatalf("seed %d: %d records are lost, and %d copied: %v", seed, lost, copied, err)
		}
	}
}

// The party tries again in every beat. Were each try to write the whole log anew, it would use up any room that is freed.
func TestALogIsEmptiedOnceThereIsRoomForOneCopyOfIt(t *testing.T) {
	const sizeBytes = 100_000
	folder, records, next := disktest.New(), atOnce(1, sizeBytes), atOnce(2, 2)
	write(t, Open(folder), records...)
	f, fullBytes := Open(folder), folder.UsedBytes()
	f.AtOnce = 1
	var err error
	for freed := range int64(len(records)) {
		folder.SetCapacity(fullBytes + (freed+1)*sizeBytes*11/10)
		err = f.Write(next)
	}
	folder.PowerLoss(rand.New(rand.NewPCG(1, 1)))
	if lost := lacking(t, Open(folder), append(records, next...)...); err != nil || lost > 0 {
		t.Errorf("%d records are missing: %v", lost, err)
	}
}

func TestDamageToTheLogCostsOnlyTheRecordThatItHits(t *testing.T) {
	whole := disktest.New()
	f := Open(whole)
	var records []vault.Record
	for seq := range uint64(10) {
		next := atOnce(seq, 40)
		next[0].Data = append(encodeLog(records[:seq]), "\xdb\xdc"...) // an agent chooses its entries' bytes
		write(t, f, next...)
		records = append(records, next...)
	}
	for seed := range uint64(500) {
		folder := whole.Clone()
		folder.FlipBit(rand.New(rand.NewPCG(seed, 1)))
		if lost := lacking(t, Open(folder), records...); lost > 1 {
			t.Fatalf("seed %d: one bit costs %d of %d records", seed, lost, len(records))
		}
	}
}
