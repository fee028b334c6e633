package disk_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
)

type state map[string]string

func (s state) with(changes []disk.Change) state {
	next := maps.Clone(s)
	for _, c := range changes {
		if next[c.Key] = string(c.Value); c.Value == nil {
			delete(next, c.Key)
		}
	}
	return next
}

func stateOf(store *disk.Store) state {
	s := state{}
	for key, value := range store.All() {
		s[key] = string(value)
	}
	return s
}

func set(key, value string) disk.Change { return disk.Change{Key: key, Value: []byte(value)} }

func write(t testing.TB, store *disk.Store, changes ...disk.Change) {
	t.Helper()
	if err := store.Write(changes); err != nil {
		t.Fatal(err)
	}
}

func expect(t testing.TB, store *disk.Store, want state) {
	t.Helper()
	if got := stateOf(store); store.Damaged() || !maps.Equal(got, want) {
		t.Fatalf("damaged %v, got %.20v, want %.20v", store.Damaged(), got, want)
	}
}

func randomChanges(rng *rand.Rand) (changes []disk.Change) {
	for range 1 + rng.IntN(3) {
		change := set(fmt.Sprint(rng.IntN(4)), strings.Repeat(fmt.Sprint(rng.Uint32()), rng.IntN(5)))
		if rng.IntN(5) == 0 {
			change.Value = nil
		}
		changes = append(changes, change)
	}
	return changes
}

// A Write makes at most 5 changes to the disk and OpenStore 3, so this fails at
// every point of both, and then carries on, kills the process or cuts the power.
func TestFaultsAtEveryPointLoseNoConfirmedWrite(t *testing.T) {
	for seed := range uint64(1000) {
		rng, folder := rand.New(rand.NewPCG(seed, 0)), disktest.New()
		store, possible := must(disk.OpenStore(folder)), []state{{}}
		for range 30 {
			changes := randomChanges(rng)
			folder.FailAfter(rng.IntN(9))
			if next := possible[0].with(changes); store.Write(changes) == nil {
				possible = []state{next}
			} else {
				possible = append(possible, next)
			}
			expect(t, store, possible[0])
			switch rng.IntN(3) {
			case 0:
				continue
			case 1:
				folder.FailAfter(rng.IntN(3))
				_, _ = disk.OpenStore(folder)
				folder.PowerLoss(rng)
			}
			folder.FailAfter(-1)
			got := stateOf(must(disk.OpenStore(folder)))
			if !slices.ContainsFunc(possible, func(s state) bool { return maps.Equal(s, got) }) {
				t.Fatalf("seed %d: got %v, want one of %v", seed, got, possible)
			}
			folder.PowerLoss(rng) // what a restart has shown must stay
			store, possible = must(disk.OpenStore(folder)), []state{got}
			expect(t, store, got)
		}
	}
}

func TestNoFlipOrTruncationLosesStateSilently(t *testing.T) {
	rng, folder := rand.New(rand.NewPCG(1, 0)), disktest.New()
	store, history := must(disk.OpenStore(folder)), []state{{}}
	for i := range 6 {
		changes := append(randomChanges(rng), set("step", fmt.Sprint(i)))
		write(t, store, changes...)
		history = append(history, history[i].with(changes))
	}
	check := func(harmed *disktest.FS) {
		store := must(disk.OpenStore(harmed))
		got := stateOf(store)
		at := slices.IndexFunc(history, func(s state) bool { return maps.Equal(s, got) })
		if at < 0 || store.Damaged() != (at < len(history)-1) {
			t.Fatalf("damaged %v with the state of step %d: %v", store.Damaged(), at, got)
		}
		if must(disk.OpenStore(harmed)).Damaged() != store.Damaged() {
			t.Fatal("a restart hid the damage")
		}
		write(t, store, set("new", "x"))
		expect(t, must(disk.OpenStore(harmed)), got.with([]disk.Change{set("new", "x")}))
	}
	for bit := range folder.UsedBytes() * 8 {
		harmed, b := folder.Clone(), []byte{0}
		f := must(harmed.Open("state"))
		must(f.ReadAt(b, bit/8))
		must(f.WriteAt([]byte{b[0] ^ 1<<(bit%8)}, bit/8))
		check(harmed)
	}
	for size := range folder.UsedBytes() {
		harmed := folder.Clone()
		must(harmed.Open("state")).Truncate(size)
		check(harmed)
	}
}

func TestAFlipInTheMarkHidesNoOtherDamage(t *testing.T) {
	folder := disktest.New()
	store := must(disk.OpenStore(folder))
	write(t, store, set("a", "old"))
	write(t, store, set("a", "new"))
	f := must(folder.Open("state"))
	must(f.WriteAt([]byte{1}, 0))
	must(f.WriteAt([]byte("x"), folder.UsedBytes()-5))
	if !must(disk.OpenStore(folder)).Damaged() {
		t.Fatal("a confirmed write passed for a torn one")
	}
}

func TestAFullDiskLeavesNothingHalfWritten(t *testing.T) {
	for room := range int64(100) {
		folder := disktest.New()
		store := must(disk.OpenStore(folder))
		write(t, store, set("a", "old"))
		folder.SetCapacity(folder.UsedBytes() + room)
		for range 2 {
			err := store.Write([]disk.Change{set("a", "new"), set("b", strings.Repeat("x", 100))})
			if !errors.Is(err, disktest.ErrFull) {
				t.Fatalf("got %v", err)
			}
			expect(t, must(disk.OpenStore(folder.Clone())), state{"a": "old"})
		}
		folder.SetCapacity(-1)
		write(t, store, set("c", ""))
		expect(t, must(disk.OpenStore(folder)), state{"a": "old", "c": ""})
	}
}

func TestOverwritesNeitherGrowTheFileNorRewriteItOften(t *testing.T) {
	const valueBytes, writes = 500_000, 100
	folder := disktest.New()
	store := must(disk.OpenStore(folder))
	for i := range writes {
		value := strings.Repeat(string(rune('a'+i%26)), valueBytes)
		write(t, store, set("big", value))
		if folder.UsedBytes() > 12*valueBytes {
			t.Fatalf("%d bytes after %d writes", folder.UsedBytes(), i)
		}
		if i%7 == 0 {
			expect(t, must(disk.OpenStore(folder.Clone())), state{"big": value})
		}
	}
	if folder.Syncs() > writes+writes/8 {
		t.Fatalf("%d syncs for %d writes", folder.Syncs(), writes)
	}
}

func TestCallersCannotChangeTheStateThroughASlice(t *testing.T) {
	store, change := must(disk.OpenStore(disktest.New())), set("a", "x")
	write(t, store, change)
	change.Value[0], store.All()["a"][0] = 'y', 'z'
	expect(t, store, state{"a": "x"})
}

// The input is tried as a file, and as a batch with a good checksum.
func FuzzStoreFile(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 'k', 0, 0, 0, 2, 'v', 0, 0, 0, 0, 0, 0, 0, 0})
	f.Add(bytes.Repeat([]byte{0xff}, 40))
	f.Fuzz(func(t *testing.T, input []byte) {
		batch := disk.AppendChecksum(append(binary.BigEndian.AppendUint64(nil, uint64(len(input))), input...))
		for _, content := range [][]byte{input, append(make([]byte, 24), batch...)} {
			folder := disktest.New()
			must(must(folder.Create("state")).WriteAt(content, 0))
			store := must(disk.OpenStore(folder))
			want := stateOf(store).with([]disk.Change{set("new", "x")})
			write(t, store, set("new", "x"))
			expect(t, must(disk.OpenStore(folder)), want)
		}
	})
}

func BenchmarkStoreWrite(b *testing.B) {
	for _, valueBytes := range []int{20, 100_000, 10_000_000} {
		b.Run(fmt.Sprint(valueBytes), func(b *testing.B) {
			dir := must(disk.Open(b.TempDir()))
			defer dir.Close()
			store, change := must(disk.OpenStore(dir)), disk.Change{Key: "k", Value: make([]byte, valueBytes)}
			for b.Loop() {
				change.Value[0]++
				write(b, store, change)
			}
			expect(b, must(disk.OpenStore(dir)), state{"k": string(change.Value)})
		})
	}
}

// A sync that fails may have dropped what it was to write, and the next one would not say so.
func TestNothingIsAddedToAFileWhoseSyncHasFailed(t *testing.T) {
	folder := disktest.New()
	store := must(disk.OpenStore(folder))
	write(t, store, set("a", "old"))
	doubtful := must(folder.Open("state"))
	folder.FailAfter(1) // the batch is written, and its sync fails
	if store.Write([]disk.Change{set("a", "failed")}) == nil {
		t.Fatal("a write was confirmed without a sync")
	}
	folder.FailAfter(-1)
	write(t, store, set("b", "new"))
	if err := doubtful.Truncate(0); err != nil {
		t.Fatal(err)
	}
	expect(t, must(disk.OpenStore(folder)), state{"a": "old", "b": "new"})
}

// An older program that found newer records without their mark would cut them off as damage.
func TestAPowerLossTakesAwayNoMarkOfAFormat(t *testing.T) {
	folder := disktest.New()
	if err := disk.MarkFormat(folder, 1); err != nil {
		t.Fatal(err)
	}
	if format := must(disk.FormatOf(folder.Durable())); format != 1 {
		t.Fatalf("the folder is marked with format %d", format)
	}
}
