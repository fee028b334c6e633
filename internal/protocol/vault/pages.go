package vault

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	// pageBytes is the size at which a page is closed.
	pageBytes = 256 << 10
	// stepReads bounds the entries that one task reads from the files in one step, during which no round goes on.
	stepReads = 256
	// Finding a page, and each entry in it, costs its asker so much besides the entries' own bytes.
	pageCostBytes  = 4096
	entryCostBytes = 256
)

// A search is the asking for one gap in a trail.
type search struct {
	entry   Ref
	repeat  backoff
	source  pool.Party // who has just sent a full page, and is asked first
	dripped bool       // the last page was not full
	// lacking has those who say that they lack the entry, and whether each is sure that it never had it.
	lacking map[pool.Party]bool
	useless bool // the entry has come, but cannot be stored
}

// aim begins afresh if the gap has moved.
func (q *search) aim(entry Ref) {
	if entry == q.entry {
		return
	}
	next := search{entry: entry, source: q.source}
	if q.dripped { // the others' full pages may be on their way, and a liar must not have them sent for each entry
		next.repeat = backoff{q.repeat.pace, 1}
	}
	*q = next
}

// ask asks the party that last helped, or else all of them, unless they have just been asked.
func (q *search) ask(now time.Time, s *shelf, w *Want, mostBeats time.Duration, parties ...pool.Party) {
	q.aim(w.Entry)
	if s.stock.unsaved[Place{s.region, w.Entry.Stamp}] || !q.repeat.due(now, s.cfg.Beat, mostBeats) {
		return
	}
	if slices.Contains(parties, q.source) {
		parties = []pool.Party{q.source}
	}
	for _, p := range parties {
		s.out.post(p, w)
	}
	if len(parties) == 1 && parties[0].IsReplica() {
		q.repeat.beats = 1 // or a liar could draw out every page
	}
	q.source = pool.Party{}
}

// take stores a page, if it answers the search.
func (q *search) take(s *shelf, from pool.Party, m *Page, admit func(*Entry) bool) {
	// A liar's short page may have moved the gap on since this one was asked for.
	at := slices.IndexFunc(m.Entries, func(e Entry) bool { return e.Stamp == q.entry.Stamp })
	if at < 0 && m.Wanted != q.entry {
		return
	}
	genuine, stored := s.takeChain(q.entry, m.Entries[max(at, 0):], admit)
	switch {
	case genuine == 0:
		if q.lacking == nil {
			q.lacking = map[pool.Party]bool{}
		}
		q.lacking[from] = !m.Refilling
	case stored > 0:
		q.dripped = !isFull(m.Entries[at : at+genuine])
		if !q.dripped {
			q.source = from
		}
	case s.stock.unsavedBytes == 0: // so it was not turned away merely because the disk is behind
		q.useless = true
	}
}

// A ration is so many bytes at once, and then so many in each second.
type ration struct{ burstBytes, bytesPerS int }

// A pager answers Wants. They are small and pages are large, so it holds each asker to a ration.
type pager struct {
	waiting []request // oldest first
	wants   map[request]*Want
	spent   map[pool.Party]*spending
}

// A request is one party's for one region. A later Want replaces the earlier.
type request struct {
	from  pool.Party
	shelf *shelf
}

type spending struct {
	bytes int
	at    time.Time
}

func newPager() *pager { return &pager{wants: map[request]*Want{}, spent: map[pool.Party]*spending{}} }

func (p *pager) want(from pool.Party, s *shelf, w *Want) {
	r := request{from, s}
	if p.wants[r] == nil {
		p.waiting = append(p.waiting, r)
	}
	p.wants[r] = w
}

// allow lets each party have so many bytes more, since there are new entries for it to ask for.
func (p *pager) allow(bytes int) {
	for _, s := range p.spent {
		s.bytes = max(s.bytes-bytes, 0)
	}
}

// spentBy is what a party has had, less what time has given back.
func (p *pager) spentBy(party pool.Party, now time.Time, r ration) *spending {
	if p.spent[party] == nil {
		p.spent[party] = &spending{at: now}
	}
	s := p.spent[party]
	regained := min(now.Sub(s.at).Abs().Seconds()*float64(r.bytesPerS), float64(s.bytes))
	s.bytes, s.at = s.bytes-int(regained), now
	return s
}

// step sends the pages that it has time and rations for.
func (p *pager) step(now time.Time, refilling bool, rationOf func(pool.Party) ration) {
	if len(p.waiting) == 0 {
		return
	}
	reads := stepReads
	p.waiting = slices.DeleteFunc(p.waiting, func(r request) bool {
		spent := p.spentBy(r.from, now, rationOf(r.from))
		if reads <= 0 || spent.bytes >= rationOf(r.from).burstBytes {
			return false
		}
		w := p.wants[r]
		page := &Page{r.shelf.region, w.Entry, r.shelf.page(w), refilling}
		reads--
		spent.bytes += pageCostBytes
		for i := range page.Entries {
			reads -= readsOf(&page.Entries[i])
			spent.bytes += entryCostBytes + len(page.Entries[i].Box)
		}
		r.shelf.out.post(r.from, page)
		delete(p.wants, r)
		return true
	})
}

func isFull(page []Entry) bool {
	sizeBytes := 0
	for i := range page {
		sizeBytes += len(page[i].Box)
	}
	return sizeBytes >= pageBytes || len(page) == MaxPageEntries
}

func (s *shelf) page(w *Want) (list []Entry) {
	if w.Entry == legacyRef && s.legacy != nil {
		return []Entry{{Box: s.legacy}}
	}
	for next := w.Entry; !isFull(list); {
		e := s.read(next)
		if e == nil {
			break
		}
		list, next = append(list, *e), e.before()
		if next.IsZero() || next.Before(w.Until) {
			break
		}
	}
	return list
}
