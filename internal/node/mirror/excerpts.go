package mirror

import (
	"context"

	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/wire"
)

// A shelf keeps the encodings of verified excerpts, so that a reader who turns from
// one bus of a region to another fetches nothing again.
type shelf struct {
	encodings map[place][]byte
	sizeBytes int
}

type place struct {
	region   int
	interval uint64
}

// Excerpts returns a region's verified excerpts of a committed range of intervals.
func (m *Mirror) Excerpts(ctx context.Context, region int, from, to uint64) (excerpts []*document.Excerpt, err error) {
	for next := from; next <= to; {
		m.mu.Lock()
		encodings := [][]byte{m.shelf.encodings[place{region, next}]}
		m.mu.Unlock()
		if encodings[0] == nil {
			encodings, err = m.fetchExcerpts(ctx, region, next, to)
			if err != nil {
				return nil, err
			}
		}
		for _, encoding := range encodings {
			e := new(document.Excerpt)
			if err := wire.Decode(encoding, e); err != nil {
				return nil, err
			}
			excerpts, next = append(excerpts, e), e.Outcome.Last()+1
		}
	}
	return excerpts, nil
}

func (m *Mirror) fetchExcerpts(ctx context.Context, region int, from, to uint64) (encodings [][]byte, err error) {
	m.yield(ctx)
	c := m.currentClient()
	excerpts, err := c.Excerpts(ctx, region, from, to)
	if err == nil {
		err = m.follow(c)
	}
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range excerpts {
		m.shelf.sizeBytes += len(e.Encoding)
		if m.shelf.encodings == nil || m.shelf.sizeBytes > keptExcerptBytes {
			m.shelf = shelf{map[place][]byte{}, len(e.Encoding)}
		}
		m.shelf.encodings[place{region, max(e.First, from)}], encodings = e.Encoding, append(encodings, e.Encoding)
	}
	return encodings, nil
}
