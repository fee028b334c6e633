package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

// A folder that starts in a new place calls the roll in visits, since a link would displace that of a copy which is running.

// A rollCall is an agent.RollCall that several visits share.
type rollCall struct {
	party *folder.Party
	pool  *pool.Pool
	began time.Time

	mu       sync.Mutex
	call     *agent.RollCall
	failures map[int]error // the last at each replica that has not been asked
}

// callRoll returns nil if no copy of a party's agent answers through any replica.
func callRoll(ctx context.Context, party *folder.Party, p *pool.Pool) error {
	var nonce pool.Hash
	rand.Read(nonce[:])
	c := &rollCall{party: party, pool: p, began: time.Now(), failures: map[int]error{}}
	c.call = agent.NewRollCall(p, party.Copy(), party.Keys.Public(), nonce)
	ctx, cancel := context.WithCancel(ctx)
	var visits sync.WaitGroup
	defer visits.Wait()
	defer cancel()
	for _, m := range p.Current().Replicas {
		visits.Go(func() { c.visit(ctx, m) })
	}
	for sleep.For(ctx, replicaTick) {
		if over, err := c.verdict(); over {
			return err
		}
	}
	return ctx.Err()
}

func (c *rollCall) verdict() (over bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	over, err = c.call.Glance(time.Since(c.began))
	if err != nil && !errors.Is(err, agent.ErrRunning) {
		for _, m := range c.pool.Current().Replicas {
			err = errors.Join(err, c.failures[m.Party.ID])
		}
	}
	return over, err
}

func (c *rollCall) locked(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// visit asks one replica, and passes on its answers until ctx ends.
func (c *rollCall) visit(ctx context.Context, replica *pool.Member) {
	id := replica.Party.ID
	raw := c.reach(ctx, replica)
	if raw == nil {
		return
	}
	defer raw.Close()
	context.AfterFunc(ctx, raw.Close)
	raw.Send(message.Encode(&c.call.Message))
	c.locked(func() { c.call.Asked(id, time.Since(c.began)) })
	for frame, err := raw.Receive(); err == nil; frame, err = raw.Receive() {
		m, _ := message.Read(c.pool.Current(), frame, replica.Party, pool.AgentRole) // the first frame is its version
		if present, is := m.(*message.Present); is {
			c.locked(func() { c.call.Receive(id, present) })
		}
	}
}

// reach tries each of the party's keys in turn, since the pool may know it by a newer one than pool.json does.
func (c *rollCall) reach(ctx context.Context, replica *pool.Member) *transport.Link {
	id, own := replica.Party.ID, &keys{self: c.party.Copy(), ring: c.party.Keys}
	lim := limitsFrom(pool.AgentRole, pool.AgentRole)
	lim.Network = c.party.Network
	lim.MaxFrameBytes, lim.ReadFramesPerSecond = len(message.Encode(new(message.Present))), 20
	for turn := uint32(0); ctx.Err() == nil; turn++ {
		address := cmp.Or(c.party.Config.Replicas[id], replica.Address)
		raw, err := transport.Visit(ctx, address, own.link(c.pool, turn), replica.Keys.Link, lim)
		if err == nil && raw.Peer() == replica.Keys.Link {
			return raw
		}
		if err == nil {
			raw.Close()
			err = transport.ErrWrongKey
		}
		c.locked(func() { c.failures[id] = fmt.Errorf("%s: %w", replica.Party, err) })
		sleep.For(ctx, limits.Heartbeat)
	}
	return nil
}

// relayRollCall is a replica's end of such a visit. It needs nothing of the loop, and lasts until the caller hangs up.
func (ls *links) relayRollCall(ctx context.Context, raw *transport.Link, peer pool.Party, frame []byte) {
	roster := ls.pool.Load().Current()
	m, _ := message.Read(roster, frame, peer, ls.self.Role)
	call, is := m.(*message.RollCall)
	if !is {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = raw.Receive()
		cancel()
	}()
	from := ls.inbox.sender(peer, weight(peer, roster))
	for waiting := true; waiting; waiting = sleep.For(ctx, limits.Heartbeat) {
		if present := from.present.Load(); present != nil && present.RollCall == *call {
			raw.Send(message.Encode(present))
		} else if l := from.newest.Load(); l == nil || !l.Send(frame) {
			raw.Send(message.Encode(&message.Present{RollCall: *call}))
		}
	}
}
