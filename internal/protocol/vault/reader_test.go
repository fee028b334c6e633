package vault

import (
	"fmt"
	"reflect"
	"testing"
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
		r.remember(openedWrite{Write: Write{Ref: Ref{Stamp: Stamp{Seq: seq}}, Changes: third}})
		if len(r.opened) > 2 {
			t.Fatalf("it holds %d writes, each of over a third of its room", len(r.opened))
		}
	}
}
