package attack

import (
	"slices"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Contender fights for the lead with a replica's heartbeats. It says that the
// replica is done with all the turns before its next, so that one honest replica
// fewer is needed to end them, and never that it is done with its own.
type Contender struct{ done signed.ViewChange }

// Contest rewrites a heartbeat, and returns any other packet as it is.
func (c *Contender) Contest(p Packet, loot Loot) Packet {
	genuine, ok := p.Message.(*message.ReplicaStatus)
	if !ok {
		return p
	}
	secret, roster := loot.secret(p.From, loot.Pool().Current().Hash)
	own := max(genuine.Turn, 1)
	for signed.LeaderOf(roster, own) != p.From.ID {
		own++
	}
	if secret != nil && (c.done.Turn != own-1 || c.done.Roster != roster.Hash) {
		c.done = signed.SignViewChange(roster, own-1, p.From.ID, secret)
	}
	s := *genuine
	s.NewView = WithViewChange(s.NewView, c.done)
	return Packet{p.From, p.To, &s}
}

// WithViewChange is a view change with one replica's signature put in the place of its last.
func WithViewChange(h signed.NewView, done signed.ViewChange) signed.NewView {
	list := append(slices.DeleteFunc(slices.Clone(h.Changes), func(d signed.ViewChange) bool { return d.Replica == done.Replica }), done)
	slices.SortFunc(list, func(a, b signed.ViewChange) int { return a.Replica - b.Replica })
	return signed.NewView{Changes: list}
}

// A usurper contests every turn, and signs nothing for
// another leader. As the leader it runs rounds just often enough not to stall,
// and never a final one.
type usurper struct {
	*Attack
	Contender
	open  uint64
	held  []Packet
	dueMs int64 // when it next lets a round out
}

func (u *usurper) Intercept(p Packet) []Packet {
	roster, h := u.loot.Pool().Current(), issued(p)
	if h != nil {
		if u.open = max(u.open, h.Interval); u.due(h.Interval, h.Round, h.Final) {
			u.begin(u.target(h.Leader, len(roster.Replicas)), h.Interval, h.Round)
		}
	} else if report, ok := p.Message.(*signed.Report); ok {
		u.open = max(u.open, report.Interval)
	}
	if u.strike == nil || p.From != u.strike.Party || !u.lasts(u.open) {
		return []Packet{p}
	}
	switch m := p.Message.(type) {
	case *message.ReplicaStatus: // an attacker has no clock, but it can read its core's
		packets := []Packet{u.Contest(p, u.loot)}
		if m.MyMs >= u.dueMs {
			packets, u.dueMs = append(packets, u.release()...), m.MyMs+limits.TimingOf(roster).Stall().Milliseconds()/2
		}
		return packets
	case *message.StatusToAgent, *signed.NewView:
		return []Packet{p}
	}
	if h != nil && !h.Final {
		u.held = append(u.held, p)
	}
	return nil
}

// release lets out the oldest round that is held back, and only that one.
func (u *usurper) release() (packets []Packet) {
	var later []Packet
	for _, p := range u.held {
		switch h := issued(p); {
		case h.Interval < u.open:
		case packets == nil || h.Slot() == issued(packets[0]).Slot():
			packets = append(packets, p)
		default:
			later = append(later, p)
		}
	}
	u.held = later
	return packets
}

func (u *usurper) target(leader, replicas int) pool.Party {
	switch u.fault.Replica {
	case workload.Leader:
		return pool.Replica(leader)
	case workload.Follower:
		return pool.Replica(leader%replicas + 1) // whose turn is next
	}
	return pool.Replica(int(u.fault.Replica))
}

// A deserter is a leader that sends its final round to every other agent only,
// and then falls silent.
type deserter struct {
	*Attack
	open  uint64
	final signed.Slot
}

func (d *deserter) Intercept(p Packet) []Packet {
	h := issued(p)
	if report, ok := p.Message.(*signed.Report); ok {
		d.open = max(d.open, report.Interval)
	} else if h != nil && h.Final && d.strike == nil && d.due(h.Interval, h.Round, true) {
		d.begin(p.From, h.Interval, h.Round)
		d.open, d.final = h.Interval, h.Slot()
	}
	if d.strike == nil || p.From != d.strike.Party || !d.lasts(d.open) {
		return []Packet{p}
	}
	if c := certificateIn(p.Message); c != nil {
		h = &c.Header
	}
	index, _ := d.loot.Pool().Current().Index(p.To.ID)
	if h != nil && h.Slot() == d.final && (p.To.IsReplica() && issued(p) != nil || !p.To.IsReplica() && index%2 == 0) {
		return []Packet{p}
	}
	return nil
}
