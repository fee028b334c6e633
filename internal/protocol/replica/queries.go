package replica

import (
	"errors"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// queries carry each agent's query to the others, which have no link to it, and their replies back. The replica holds
// one query for each region, and passes on one reply for each copy that it has sent. It checks no reply, since that
// would be a signature for each pair of agents. Whatever is lost, the agent asks again.
type queries struct {
	self      *member
	clock     *timer.Clock
	it        *interval
	out       *Output
	connected func(region int) bool

	version    int      // of the roster whose agents these are
	agents     []*asker // by index; nil until one asks
	down, back timer.Timer
}

// An asker is one agent, which asks and is asked.
type asker struct {
	next    *message.Ask          // its newest, while that waits for its turn
	turn    timer.Timer           // so that an agent which keeps asking takes little of the others' time
	query   *signed.Query         // the one that is passed on
	replies map[int]*signed.Reply // to that, by keeper, until they are sent

	// The others' queries wait in line for it. Those of agents that have just started have a line of their own, since the
	// patience is running for them, and busy desks may keep the other line full. The two lines take turns.
	lines   [2]queryLine // see lineOf
	served  int          // the line that had the last turn
	awaited map[int]bool // by index: those that it was sent, and has not replied to
	ration  timer.Ration
}

// A queryLine has each agent once, by index, so none can crowd out another.
type queryLine struct {
	order []int
	has   map[int]bool
}

func lineOf(q *signed.Query) int {
	if q.Note == nil {
		return 0
	}
	return 1
}

func (l *queryLine) join(index int) {
	if l.has == nil {
		l.has = map[int]bool{}
	}
	if !l.has[index] {
		l.order, l.has[index] = append(l.order, index), true
	}
}

func (l *queryLine) leave() (index int) {
	index, l.order = l.order[0], l.order[1:]
	delete(l.has, index)
	return index
}

func (a *asker) isOwed() bool { return len(a.lines[0].order)+len(a.lines[1].order) > 0 }

func (qs *queries) onAsk(index int, m *message.Ask) error {
	roster := qs.it.roster
	if m.Query.Version != roster.Version {
		return nil
	}
	if m.Query.Region != roster.Agents[index].Party.ID {
		return errors.New("the query is another region's")
	}
	if qs.version != roster.Version {
		qs.version, qs.agents = roster.Version, nil
		for range roster.Agents {
			qs.agents = append(qs.agents, &asker{replies: map[int]*signed.Reply{}, awaited: map[int]bool{}})
		}
	}
	qs.agents[index].next = m
	return nil
}

func (qs *queries) onReplies(index int, m *message.Replies) {
	roster := qs.it.roster
	if qs.version != roster.Version {
		return
	}
	keeper := qs.agents[index]
	for _, reply := range m.List {
		to, member := roster.Index(reply.Region)
		if !member || !keeper.awaited[to] || reply.Serial != qs.agents[to].query.Serial || reply.Keeper != roster.Agents[index].Party.ID {
			continue
		}
		delete(keeper.awaited, to)
		qs.agents[to].replies[reply.Keeper] = reply
	}
}

// step sends in batches, which get longer rather than more frequent as the pool grows.
func (qs *queries) step() {
	roster, now := qs.it.roster, qs.clock.Running
	if qs.version != roster.Version {
		qs.agents = nil
		return
	}
	for index, a := range qs.agents {
		if a.next != nil && a.turn.Due(now, limits.QueryWait(len(qs.agents))) {
			qs.out.reject(roster.Agents[index].Party, qs.take(index, a))
		}
	}
	pause := limits.PauseAfterQueries(len(qs.agents))
	if slices.ContainsFunc(qs.agents, (*asker).isOwed) && qs.down.Due(now, pause) {
		for index, a := range qs.agents {
			qs.sendQueries(roster.Agents[index].Party, a)
		}
	}
	if slices.ContainsFunc(qs.agents, func(a *asker) bool { return len(a.replies) > 0 }) && qs.back.Due(now, limits.Tick) {
		for index, a := range qs.agents {
			qs.sendReplies(roster.Agents[index].Party, a)
		}
	}
}

// take puts an agent's query in line for each of the others that has yet to agree.
func (qs *queries) take(index int, a *asker) error {
	ask := a.next
	a.next = nil
	if err := ask.Query.Verify(qs.self.pool()); err != nil {
		return err
	}
	a.query = &ask.Query
	for i, keeper := range qs.agents {
		if i != index && !ask.Agreed.Has(i) && qs.connected(qs.it.roster.Agents[i].Party.ID) {
			keeper.lines[lineOf(a.query)].join(index)
		}
	}
	return nil
}

func (qs *queries) sendQueries(to pool.Party, keeper *asker) {
	var list []*signed.Query
	for keeper.isOwed() && keeper.ration.Take(qs.clock.Running, limits.PerQuery, limits.QueriesAtOnce(len(qs.agents))) {
		if other := 1 - keeper.served; len(keeper.lines[other].order) > 0 {
			keeper.served = other
		}
		index := keeper.lines[keeper.served].leave()
		if q := qs.agents[index].query; lineOf(q) == keeper.served { // or else a query of the other kind has replaced it
			list, keeper.awaited[index] = append(list, q), true
		}
	}
	if list != nil {
		qs.out.Post(to, &message.Queries{List: list})
	}
}

func (qs *queries) sendReplies(to pool.Party, a *asker) {
	if len(a.replies) == 0 {
		return
	}
	m := new(message.Replies)
	for _, keeper := range slices.Sorted(maps.Keys(a.replies)) {
		m.List = append(m.List, a.replies[keeper])
	}
	clear(a.replies)
	qs.out.Post(to, m)
}
