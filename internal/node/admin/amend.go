package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Collect returns the amended pool, and the amendment with its consents.
func Collect(poolPath, path string, consents []string, offline bool) (*pool.Pool, *pool.Amendment, error) {
	p, err := folder.ReadPool(poolPath, pool.Hash{})
	if err != nil {
		return nil, nil, err
	}
	a, _, err := ReadProposal(p, poolPath, path)
	if errors.Is(err, errAlreadyMade) {
		return p, p.Since(a.Version - 1)[0], nil
	} else if err != nil {
		return nil, nil, err
	}
	abandons, err := folder.Collect(p.Current(), a, consents)
	if err != nil {
		return nil, nil, err
	}
	if abandons && !offline {
		return nil, nil, errors.New("an operator has abandoned a rival draft for this one, which a running party " +
			"could still be given: stop every party, and use --offline")
	} else if abandons {
		err = folder.CheckStopped(p.Current())
	}
	if err != nil {
		return nil, nil, err
	}
	if needs := p.Current().ConsentsNeeded(); len(a.Consents) < needs {
		return nil, nil, fmt.Errorf("it has %s and needs %d: collect more", Plural(len(a.Consents), "consent",
			"consents"), needs)
	}
	p, err = p.Amend(a)
	return p, a, err
}

// URLsBefore returns the replicas' URLs from before the pool's newest amendment, since one that moves is still at
// its old place. It returns none for an earlier amendment.
func URLsBefore(p *pool.Pool, a *pool.Amendment) (urls []string) {
	if p.Newest().Version != a.Version {
		return nil
	}
	for _, m := range p.Previous().Replicas {
		if _, usable := parseAPI(m.API); usable { // a bad one must not keep the amendment from the others
			urls = append(urls, m.API)
		}
	}
	return urls
}

// Submit has the running pool adopt an amendment that p holds.
func Submit(ctx context.Context, c *client.Client, p *pool.Pool, a *pool.Amendment) error {
	body, err := json.Marshal(a)
	if err != nil {
		return err
	}
	// A replica may wait for the running interval to end.
	ctx, cancel := context.WithTimeout(ctx, p.Newest().Settings.Deadline()+time.Minute)
	defer cancel()
	if err := c.Amend(ctx, body); err != nil {
		return fmt.Errorf("the pool may not have adopted it: run this again, with another --url, or with --offline "+
			"if the pool is stopped: %w", err)
	}
	return nil
}
