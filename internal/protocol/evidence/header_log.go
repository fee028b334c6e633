package evidence

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A HeaderLog has on disk the last headers that a witness has countersigned before every agent had shown them. One of
// those agents may have been told a lie, and may not be heard until after the replicas have restarted.
type HeaderLog struct {
	next    int // the place to write, which is that of the oldest
	waiting []signed.Header
}

func headerKey(place int) string { return fmt.Sprint("header/", place) }

// LoadHeaderLog also files the stored headers in an archive. It passes over any that it cannot read, and checks
// no signature, since a proof is verified before it is believed.
func LoadHeaderLog(stored map[string][]byte, p *pool.Pool, archive *Archive) *HeaderLog {
	l, newest := new(HeaderLog), new(signed.Header)
	for place := 0; stored[headerKey(place)] != nil; place++ {
		h := new(signed.Header)
		if machine.Load(stored, headerKey(place), h) != nil {
			continue
		}
		r, err := p.Roster(h.Roster)
		if err != nil || r.Member(pool.Replica(h.Leader)) == nil {
			continue
		}
		archive.Add(r, h)
		if bySlot(h, newest) >= 0 {
			newest, l.next = h, (place+1)%limits.HeadersKept
		}
	}
	return l
}

// Add keeps a header for the next Write.
func (l *HeaderLog) Add(h *signed.Header) { l.waiting = append(l.waiting, *h) }

// Write stores the headers that have been added.
func (l *HeaderLog) Write(out *machine.Output) {
	for i := range l.waiting {
		out.Put(headerKey(l.next), &l.waiting[i])
		l.next = (l.next + 1) % limits.HeadersKept
	}
	l.waiting = nil
}
