package vault

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/wire"
)

type countedFiles struct {
	Files
	reads map[Place]int
}

func (f countedFiles) Read(p Place) []byte {
	f.reads[p]++
	return f.Files.Read(p)
}

func TestAReaderGivesTheSameMapsAndReadsEachEntryOnce(t *testing.T) {
	s := newStage(t, 3, 4)
	var writes []Ref
	for i := range 60 {
		writes = append(writes, s.put(fmt.Sprint("plan/", i%7), fmt.Appendf(nil, "%3000d", i)))
	}
	plain := s.agents[0].archive()
	files := countedFiles{plain.Files, map[Place]int{}}
	r := &Reader{Archive: Archive{files, plain.Key, plain.Region}}
	for i, at := range writes {
		got := must(r.At(at))
		if !reflect.DeepEqual(got, must(plain.At(at))) {
			t.Fatalf("the map after write %d differs", i)
		}
		for _, value := range got {
			clear(value) // a map is its caller's own
		}
	}
	for place, reads := range files.reads {
		if reads > 1 {
			t.Fatalf("%v was read %d times", place, reads)
		}
	}
	other := writes[9]
	other.Digest[0]++
	if _, err := r.At(other); err == nil {
		t.Error("a write passes for another that has its number")
	}
}

func TestAReaderForgetsOnceItIsFull(t *testing.T) {
	r, third := new(Reader), []Change{{"plan", make([]byte, rememberedBytes/3)}}
	for seq := range uint64(7) {
		r.remember(Write{Ref: Ref{Stamp: Stamp{Seq: seq}}, Changes: third})
		if len(r.opened) > 2 {
			t.Fatalf("it holds %d writes, each of over a third of its room", len(r.opened))
		}
	}
}

func readerOf(n *node, files Files) *Reader {
	r := &Reader{Archive: n.archive()}
	r.Files, r.Volumes = files, func() ([]Volume, error) { return slices.Collect(maps.Keys(must(files.List()))), nil }
	return must(r, r.Relist())
}

// numbersSince has -1 for a gap.
func numbersSince(r *Reader, first byte, most int) (numbers []int) {
	isLate := func(w Write) (late, known bool) {
		return len(w.Changes) > 0 && w.Changes[0].Value[0] >= first, len(w.Changes) > 0
	}
	for w, err := range r.Since(isLate) {
		number := -1
		if err == nil {
			number = int(w.Changes[0].Value[0])
		}
		if numbers = append(numbers, number); len(numbers) == most {
			break
		}
	}
	return numbers
}

func TestAReaderFindsAWriteInAnyChainWithoutReadingThemAll(t *testing.T) {
	s := newStage(t, 3, 4)
	n, writes := s.agents[0], []Ref{}
	for i := range byte(250) {
		writes = append(writes, s.put("number", []byte{i}))
	}
	s.cut(n)
	must(n.writer.Write(n.clock(), Change{"number", bytes.Repeat([]byte{250}, 3*MaxBoxBytes)}))
	s.run(time.Second, nil)
	s.cut()
	s.claims(n)
	s.put("number", []byte{251})

	forged := Entry{Stamp: Stamp{thiefsRun, 1}}
	for ; forged.Seq < 9*VolumeEntries; forged.Seq += VolumeEntries {
		n.disk.entries[Place{1, forged.Stamp}] = wire.Encode(&forged)
	}

	files := countedFiles{n.disk, map[Place]int{}}
	delete(n.disk.entries, Place{1, writes[4].Stamp})
	if got := numbersSince(readerOf(n, files), 3, 3); !slices.Equal(got, []int{3, -1, 5}) {
		t.Errorf("around a damaged entry it reads %v", got)
	}
	maps.DeleteFunc(files.reads, func(p Place, _ int) bool { return n.disk.entries[p] == nil })
	if len(files.reads) > 30 {
		t.Errorf("it has read %d entries", len(files.reads))
	}
	if got := numbersSince(readerOf(n, n.disk), 249, 9); !slices.Equal(got, []int{249, 250, 251}) {
		t.Errorf("around a write that no replica took it reads %v", got)
	}
}

// lateFiles lack an entry until the one after it has been read.
type lateFiles struct {
	Files
	late, next Place
	arrived    *bool
}

func (f lateFiles) Read(p Place) []byte {
	*f.arrived = *f.arrived || p == f.next
	if p == f.late && !*f.arrived {
		return nil
	}
	return f.Files.Read(p)
}

func TestAWriteThatArrivesBehindAReadersBackIsNotPassedOverInSilence(t *testing.T) {
	s := newStage(t, 3, 4)
	n, writes := s.agents[0], []Ref{}
	for i := range VolumeEntries + 9 {
		writes = append(writes, s.put("number", []byte{byte(i)}))
	}
	files := lateFiles{n.disk, Place{1, writes[4].Stamp}, Place{1, writes[5].Stamp}, new(bool)}
	unlisted := readerOf(n, n.disk)
	unlisted.listed = unlisted.listed[len(unlisted.listed)-1:]
	for what, r := range map[string]*Reader{"an entry": readerOf(n, files), "a volume": unlisted} {
		all, gaps := r.Since(func(Write) (late, known bool) { return true, true }), 0
		*files.arrived = false
		for _, err := range all {
			if err != nil {
				gaps++
			}
		}
		if gaps != 1 {
			t.Errorf("%s that came late leaves %d gaps", what, gaps)
		}
	}
}
