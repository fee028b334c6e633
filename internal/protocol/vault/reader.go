package vault

import "sync"

// rememberedBytes is the most that a Reader keeps.
const rememberedBytes = 32 << 20

// A Reader is an Archive that is asked for many maps, as for a month's statement. Each rests on nearly the same
// writes as the one before, so it remembers those that it has opened. A Ref has its entry's digest, so none goes stale.
type Reader struct {
	Archive

	mu        sync.Mutex
	opened    map[Ref]openedWrite
	sizeBytes int
}

type openedWrite struct {
	Write
	before Ref
}

// At is as for an Archive.
func (r *Reader) At(head Ref) (map[string][]byte, error) { return r.mapAt(head, r.recall) }

func (r *Reader) recall(last Ref) (Write, Ref, error) {
	r.mu.Lock()
	known, found := r.opened[last]
	r.mu.Unlock()
	if found {
		return known.Write, known.before, nil
	}
	w, before, err := r.read(last)
	if err == nil {
		r.remember(openedWrite{w, before})
	}
	return w, before, err
}

// remember starts afresh when it is full.
func (r *Reader) remember(w openedWrite) {
	sizeBytes := entryBytes
	for _, c := range w.Changes {
		sizeBytes += len(c.Key) + len(c.Value)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.opened == nil || r.sizeBytes+sizeBytes > rememberedBytes {
		r.opened, r.sizeBytes = map[Ref]openedWrite{}, 0
	}
	r.opened[w.Ref], r.sizeBytes = w, r.sizeBytes+sizeBytes
}
