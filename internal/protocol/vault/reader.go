package vault

import (
	"errors"
	"iter"
	"slices"
	"sort"
	"sync"

	"tieline.dev/tieline/internal/wire"
)

// rememberedBytes is the most that a Reader keeps.
const rememberedBytes = 32 << 20

// A Reader reads all of a region's writes on one disk, whether or not the vault's head builds on them.
//
// It may be asked for many maps, as for a month's statement. Each rests on nearly the same writes as the one
// before, so it remembers those that it has opened. A Ref has its entry's digest, so none goes stale.
type Reader struct {
	Archive
	// Volumes names those in the files. Unlike Files.List, it need not make them durable.
	Volumes func() ([]Volume, error)

	mu        sync.Mutex
	listed    []Volume // in order; it is replaced and never changed
	opened    map[Ref]Write
	sizeBytes int
}

// Relist lets Since see the volumes that the files have now.
func (r *Reader) Relist() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	volumes, err := r.Volumes()
	if err != nil {
		return err
	}
	r.listed = slices.DeleteFunc(volumes, func(v Volume) bool { return v.Region != r.Region })
	slices.SortFunc(r.listed, func(a, b Volume) int { return a.Compare(b.Stamp) })
	return nil
}

// Since yields writes in the order in which they were made, from the first that is late.
// It bisects, so all that follow a late write must be late too. A write may leave that unknown.
// Where the disk lacks an entry that another builds on, it yields a [Gap], and goes on.
// So it does if the entry has arrived too late to be yielded in its turn.
func (r *Reader) Since(isLate func(Write) (late, known bool)) iter.Seq2[Write, error] {
	r.mu.Lock()
	volumes := r.listed
	r.mu.Unlock()
	start := sort.Search(len(volumes)*VolumeEntries, func(place int) bool {
		for w, err := range r.from(volumes, place) {
			if late, known := isLate(w); err == nil && known {
				return late
			}
		}
		return true
	})
	return func(yield func(Write, error) bool) {
		yielded := map[Ref]bool{}
		for w, err := range r.from(volumes, start) {
			gap := err
			if err == nil && !yielded[w.Before] && !w.Before.IsZero() {
				_, gap = r.recall(w.Before)
				if gap == nil && !isListedBefore(volumes, start, w.Before.Stamp) {
					gap = Gap{w.Before}
				}
			}
			if errors.Is(gap, ErrMissing) && !yield(Write{}, gap) {
				return
			}
			if err == nil && !yield(w, nil) {
				return
			}
			yielded[w.Ref] = true
		}
	}
}

// isListedBefore reports whether some volumes have an entry at an earlier place than one.
func isListedBefore(volumes []Volume, place int, entry Stamp) bool {
	i := sort.Search(len(volumes), func(i int) bool { return entry.Before(volumes[i].Stamp) }) - 1
	if i < 0 || volumes[i].Run != entry.Run {
		return false
	}
	within := entry.Seq - volumes[i].Seq
	return within < VolumeEntries && i*VolumeEntries+int(within) < place
}

// from yields the writes that end at a place or later. It counts the places of all the volumes in a row.
// It passes over the rest of a run that the key does not open, which is an earlier key's or a thief's.
func (r *Reader) from(volumes []Volume, start int) iter.Seq2[Write, error] {
	return func(yield func(Write, error) bool) {
		var last *Entry
		var foreignRun uint64
		for place := start; place <= len(volumes)*VolumeEntries; place++ {
			var e *Entry
			if i := place / VolumeEntries; i < len(volumes) && volumes[i].Run != foreignRun {
				e = r.entryAt(volumes[i], place%VolumeEntries)
			}
			if last != nil && (e == nil || e.Piece == 0) {
				w, err := r.recall(last.Ref())
				if errors.Is(err, ErrUnreadable) {
					foreignRun = last.Run
				} else if !yield(w, err) {
					return
				}
			}
			last = e
		}
	}
}

func (r *Reader) entryAt(v Volume, i int) *Entry {
	p, e := Place(v), new(Entry)
	p.Seq += uint64(i)
	if data := r.Files.Read(p); data == nil || wire.DecodeOwn(data, e) != nil {
		return nil
	}
	return e
}

// At is as for an Archive.
func (r *Reader) At(head Ref) (map[string][]byte, error) { return r.mapAt(head, r.recall) }

// Last returns the map after the newest whole write on the disk, or nil if the key opens none.
func (r *Reader) Last() (map[string][]byte, error) {
	if err := r.Relist(); err != nil {
		return nil, err
	}
	r.mu.Lock()
	volumes := r.listed
	r.mu.Unlock()
	for i := range slices.Backward(volumes) {
		var last Ref
		for w, err := range r.from(volumes[i:i+1], 0) {
			if err == nil {
				last = w.Ref
			}
		}
		if !last.IsZero() {
			return r.At(last)
		}
	}
	return nil, nil
}

func (r *Reader) recall(last Ref) (Write, error) {
	r.mu.Lock()
	known, found := r.opened[last]
	r.mu.Unlock()
	if found {
		return known, nil
	}
	w, err := r.read(last)
	if err == nil {
		r.remember(w)
	}
	return w, err
}

// remember starts afresh when it is full.
func (r *Reader) remember(w Write) {
	sizeBytes := entryBytes
	for _, c := range w.Changes {
		sizeBytes += len(c.Key) + len(c.Value)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.opened == nil || r.sizeBytes+sizeBytes > rememberedBytes {
		r.opened, r.sizeBytes = map[Ref]Write{}, 0
	}
	r.opened[w.Ref], r.sizeBytes = w, r.sizeBytes+sizeBytes
}
