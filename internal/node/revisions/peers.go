package revisions

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/sleep"
	"tieline.dev/tieline/internal/wire"
)

const (
	// pause follows each comparison with a peer and each answer to one, which bounds what a liar can cost.
	pause = 250 * time.Millisecond
	// compareEvery is how often two replicas compare their lists though neither has seen a change.
	compareEvery = time.Minute
	// A list is waited for briefly, since a link that has just come up may have lost the question. A revision may be on a thin line.
	listTimeout, fetchTimeout = 2 * time.Second, time.Minute
	// mostMisses ends a comparison with a peer that lists what it does not show.
	mostMisses = 16
)

// A Keeper keeps a shelf level with those of the other replicas. It asks each peer one thing at a time, and takes nothing unasked.
type Keeper struct {
	*Shelf
	send  func(replica int, m message.Message) (linked bool)
	peers map[int]*peer
}

type peer struct {
	id        int
	questions chan *message.GetRevisions
	answers   chan *message.Revisions
	differs   chan struct{} // it has shown another sum

	mu      sync.Mutex
	heard   bool  // in this run the shelf has had all that the peer listed
	vouched bool  // and the peer was complete then
	holds   []Key // those of the shelf's that it last listed, rising
}

// NewKeeper is for one replica of the pool. send must not block, and may lose a message.
func NewKeeper(s *Shelf, self int, send func(replica int, m message.Message) (linked bool)) *Keeper {
	k := &Keeper{Shelf: s, send: send, peers: map[int]*peer{}}
	for _, m := range s.pool().Current().Replicas { // no amendment changes their numbers
		if id := m.Party.ID; id != self {
			k.peers[id] = &peer{
				id: id, questions: make(chan *message.GetRevisions, 1), answers: make(chan *message.Revisions, 1), differs: make(chan struct{}, 1),
			}
		}
	}
	return k
}

// Run returns once ctx has ended. It tells trouble of each revision that a peer lists and the shelf cannot get.
func (k *Keeper) Run(ctx context.Context, trouble func(replica int, err error)) {
	var running sync.WaitGroup
	for _, p := range k.peers {
		running.Go(func() { k.follow(ctx, p, trouble) })
		running.Go(func() { k.serve(ctx, p) })
	}
	running.Wait()
}

// Receive takes a peer's message, and reports false if it is of another kind. It never blocks.
func (k *Keeper) Receive(from pool.Party, m message.Message) bool {
	p := k.peers[from.ID]
	if p == nil || !from.IsReplica() {
		return false
	}
	switch m := m.(type) {
	case *message.GetRevisions:
		offer(p.questions, m)
	case *message.Revisions:
		offer(p.answers, m)
	default:
		return false
	}
	return true
}

// offer puts a value in the place of any that is still waiting.
func offer[T any](queue chan T, v T) {
	select {
	case <-queue:
	default:
	}
	select {
	case queue <- v:
	default:
	}
}

// Complete reports whether the shelf has every revision that a majority of the replicas had when this one started.
// The disk may be old or empty, so that takes so many of the peers that every majority has one of them.
// Their disks may be old too, so they must be complete themselves, unless every peer has been heard.
func (k *Keeper) Complete() bool {
	r := k.pool().Current()
	_, whole := k.Keys()
	heard, vouched := k.count(func(p *peer) bool { return p.heard }), k.count(func(p *peer) bool { return p.vouched })
	return whole && (heard == len(k.peers) || vouched > len(r.Replicas)-r.Majority())
}

// AwaitSpread returns once a majority of the replicas have a revision that is on the shelf, by their own word.
func (k *Keeper) AwaitSpread(ctx context.Context, key Key) error {
	holds := func(p *peer) bool { return slices.Contains(p.holds, key) }
	for 1+k.count(holds) < k.pool().Current().Majority() {
		if !sleep.For(ctx, limits.Heartbeat) {
			return ctx.Err()
		}
	}
	return nil
}

func (k *Keeper) count(counts func(*peer) bool) (n int) {
	for _, p := range k.peers {
		p.mu.Lock()
		if counts(p) {
			n++
		}
		p.mu.Unlock()
	}
	return n
}

// sumOf is zero for a shelf with damage, and no shelf is the same as that.
func sumOf(keys []Key, whole bool) pool.Hash {
	if !whole {
		return pool.Hash{}
	}
	return pool.Digest("revisions/held", pool.Fields(func(c *wire.Coder) { wire.List(c, &keys, len(keys)) }))
}

// KeysAfter is a page of a rising list.
func KeysAfter(keys []Key, after Key) []Key {
	at, found := slices.BinarySearchFunc(keys, after, Key.Compare)
	if found {
		at++
	}
	return keys[at:min(len(keys), at+limits.RevisionsListed)]
}

func (k *Keeper) serve(ctx context.Context, p *peer) {
	for {
		select {
		case <-ctx.Done():
			return
		case q := <-p.questions:
			k.send(p.id, k.answer(p, q))
			sleep.For(ctx, pause/10)
		}
	}
}

func (k *Keeper) answer(p *peer, q *message.GetRevisions) *message.Revisions {
	a := &message.Revisions{Nonce: q.Nonce, Complete: k.Complete()} // before the keys are read
	keys, whole := k.Keys()
	switch {
	case q.Fetch:
		a.Encoding, _ = k.Encoding(q.Key) // the peer asks another
	case whole && q.Sum == sumOf(keys, whole):
		a.Same = true
		p.note(keys, true, false)
	default:
		a.Keys = KeysAfter(keys, q.Key)
		offer(p.differs, struct{}{})
	}
	return a
}

func (p *peer) note(holds []Key, heard, vouched bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holds, p.heard, p.vouched = holds, p.heard || heard, p.vouched || heard && vouched
}

var errNoAnswer = errors.New("it does not answer")

func (k *Keeper) follow(ctx context.Context, p *peer, trouble func(int, error)) {
	for ctx.Err() == nil {
		changed := k.Changed()
		err := k.compare(ctx, p)
		sleep.For(ctx, pause)
		if errors.Is(err, errNoAnswer) {
			continue
		}
		if err != nil {
			trouble(p.id, err)
			sleep.For(ctx, listTimeout)
			continue
		}
		again := compareEvery
		if !k.Complete() { // the peer may soon be
			again = listTimeout
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-p.differs:
		case <-time.After(again):
		}
	}
}

// compare fetches all that a peer lists and the shelf lacks.
func (k *Keeper) compare(ctx context.Context, p *peer) error {
	var holds []Key
	var misses []error
	keys, whole := k.Keys()
	q := message.GetRevisions{Sum: sumOf(keys, whole)}
	vouched := true
	for more := true; more; {
		page, err := k.ask(ctx, p, q, listTimeout)
		if err != nil {
			return err
		}
		vouched = vouched && page.Complete
		if page.Same && whole {
			p.note(keys, true, vouched)
			return nil
		}
		for _, key := range page.Keys {
			if key.Compare(q.Key) <= 0 || len(misses) == mostMisses {
				return errors.Join(append(misses, errors.New("its list of revisions is not an honest one"))...)
			}
			q.Key = key
			if err := k.fetch(ctx, p, key); err != nil {
				misses = append(misses, fmt.Errorf("the revision of interval %d: %w", key.Interval, err))
			} else {
				holds = append(holds, key)
			}
		}
		more = len(page.Keys) == limits.RevisionsListed
	}
	p.note(holds, len(misses) == 0, vouched)
	return errors.Join(misses...)
}

func (k *Keeper) fetch(ctx context.Context, p *peer, key Key) error {
	if listed, damaged := k.lists(key); listed && !damaged {
		return nil
	}
	a, err := k.ask(ctx, p, message.GetRevisions{Key: key, Fetch: true}, fetchTimeout)
	if err != nil {
		return err
	}
	if len(a.Encoding) == 0 {
		return errors.New("the peer has no whole copy")
	}
	v, err := signed.ReadRevision(k.pool(), key, a.Encoding)
	if err != nil {
		return err
	}
	return k.write(key, wire.Encode(v))
}

func (k *Keeper) ask(ctx context.Context, p *peer, q message.GetRevisions, timeout time.Duration) (*message.Revisions, error) {
	q.Nonce = rand.Uint64()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for linked := k.send(p.id, &q); linked; {
		select {
		case a := <-p.answers:
			if a.Nonce == q.Nonce {
				return a, nil
			}
		case <-ctx.Done():
			return nil, errNoAnswer
		}
	}
	return nil, errNoAnswer
}
