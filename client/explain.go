package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/explain"
)

// An Explanation is a bus's price, split into energy, losses and each binding limit's part.
type Explanation = explain.Explanation

// Explain asks why a bus had its price in the dispatch that was in force after an interval. Only the replicas
// hold the networks that this takes, and nothing signs the answer. So it is returned once a majority have given the very same.
func (c *Client) Explain(ctx context.Context, interval uint64, bus int) (*Explanation, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ask question[*Explanation] = func(ctx context.Context, r replica) (*Explanation, error) {
		body, _, err := c.do(ctx, r, request{path: fmt.Sprintf("/v1/intervals/%d/buses/%d", interval, bus)})
		if err != nil {
			return nil, err
		}
		e := new(Explanation)
		return e, document.Parse(body, maxListValues, e)
	}
	replicas := c.replicas()
	replies := make(chan reply[*Explanation], len(replicas))
	for i := range replicas {
		go ask.put(ctx, replicas, i, replies)
	}
	var answers []*Explanation
	var failures []error
	for range replicas {
		r := <-replies
		if r.err != nil {
			failures = append(failures, r.err)
			continue
		}
		answers = append(answers, r.value)
		if alike(answers, r.value) >= c.enough() {
			return r.value, nil
		}
	}
	return nil, errors.Join(errors.New("too few replicas gave the same explanation"), errors.Join(failures...))
}

func alike(answers []*Explanation, to *Explanation) (count int) {
	for _, e := range answers {
		if reflect.DeepEqual(e, to) {
			count++
		}
	}
	return count
}
