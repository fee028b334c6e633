package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/sleep"
)

// draftEvery is how often Correct asks for the draft.
const draftEvery = 500 * time.Millisecond

// A Progress is one replica's word on a correction that has no draft yet.
type Progress struct {
	URL     string `json:"-"`
	Tries   int    `json:"tries"`
	Trouble string `json:"trouble"` // why the last try gave no draft
	Awaited []int  `json:"awaited"` // the regions that were not heard in it
}

// Correct submits a correction that has a quorum's leave, as 'tieline correction' writes it, and waits for its draft.
// The pool solves it after a saved dispatch, so that takes up to a period. tried may be nil, and hears of each failed try.
// It fails once every replica has refused it, has given up or is out of reach. It is safe to repeat.
func (c *Client) Correct(ctx context.Context, correction []byte, tried func(Progress)) (*Revision, error) {
	var asked signed.Correction
	if err := json.Unmarshal(correction, &asked); err != nil {
		return nil, fmt.Errorf("it is not a correction: %w", err)
	}
	replicas := c.replicas()
	if len(replicas) == 0 {
		return nil, errNoURLs
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, tries := make(chan reply[*Revision], len(replicas)), make(chan Progress)
	for i := range replicas {
		go question[*Revision](func(ctx context.Context, r replica) (*Revision, error) {
			if _, _, err := c.do(ctx, r, request{method: http.MethodPost, path: "/v1/corrections", body: correction}); err != nil {
				return nil, err
			}
			return c.awaitDraft(ctx, r, asked.Digest(), tries)
		}).put(ctx, replicas, i, replies)
	}
	var failures []error
	for len(failures) < len(replicas) {
		select {
		case p := <-tries:
			if tried != nil {
				tried(p)
			}
		case r := <-replies:
			if r.err == nil {
				return r.value, nil
			}
			failures = append(failures, r.err)
		}
	}
	return nil, fmt.Errorf("no replica has a draft:\n%w", errors.Join(failures...))
}

func (c *Client) awaitDraft(ctx context.Context, r replica, digest pool.Hash, tries chan<- Progress) (*Revision, error) {
	path, told := "/v1/corrections/"+digest.String(), ""
	for ; ctx.Err() == nil; sleep.For(ctx, draftEvery) {
		body, _, err := c.do(ctx, r, request{path: path})
		if err != nil {
			return nil, err
		}
		var s struct {
			Progress
			Drafted, Waiting bool
		}
		if err := document.Parse(body, maxListValues, &s); err != nil {
			return nil, err
		}
		if s.Drafted {
			return c.fetchDraft(ctx, r, path+"/draft", digest)
		}
		if !s.Waiting {
			return nil, fmt.Errorf("it has given up after %d tries: %.300q", s.Tries, s.Trouble)
		}
		if now := fmt.Sprint(s.Trouble, s.Awaited); s.Trouble != "" && now != told {
			told, s.URL = now, r.url
			select {
			case tries <- s.Progress:
			case <-ctx.Done():
			}
		}
	}
	return nil, ctx.Err()
}

func (c *Client) fetchDraft(ctx context.Context, r replica, path string, digest pool.Hash) (*Revision, error) {
	body, _, err := c.do(ctx, r, request{path: path})
	if err != nil {
		return nil, err
	}
	draft, err := verified(ctx, c, r, func(p *pool.Pool) (*signed.Revision, error) {
		draft, err := document.ReadDraft(p, body)
		if err == nil && draft.Correction.Digest() != digest {
			err = errors.New("it sent the draft of another correction")
		}
		return draft, err
	})
	if err != nil {
		return nil, err
	}
	return c.bind(ctx, draft)
}

// SaveRevision submits the document of a revision. It returns nil once a majority of the pool's replicas have it on their disks.
// A client that knows fewer URLs than that takes their word for the rest.
// After an error some may have it, and will pass it on. It is safe to submit again.
func (c *Client) SaveRevision(ctx context.Context, revision []byte) error {
	_, err := gather(ctx, c, c.replicas(), stragglerGrace, func(ctx context.Context, r replica) ([]byte, error) {
		answer, _, err := c.do(ctx, r, request{method: http.MethodPost, path: "/v1/revisions", body: revision})
		return answer, err
	})
	return err
}
