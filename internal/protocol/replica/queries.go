package replica

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// queries carry each agent's query to the others, which have no link to it, and their replies back. The replica holds
// one query for each region, and passes on one reply for each copy that it has sent. It checks no reply, since that
// would be a signature for each pair of agents. Whatever is lost, the agent asks again.
//
// The work grows with the square of the pool, so it has a budget: see limits.PauseAfterBatch.
type queries struct {
	self      *member
	clock     *timer.Clock
	it        *interval
	out       *Output
	connected func(region int) bool

	version    int      // of the roster whose agents these are
	agents     []*asker // by index; nil until one asks
	down, back timer.Timer
	batched    bool          // it has sent a batch of notes
	batchedAt  time.Duration // and when it last did
}

// An asker is one agent, which asks and is asked.
type asker struct {
	next    *message.Ask          // its newest, while that waits for its turn
	turn    timer.Timer           // so that an agent which keeps asking takes little of the others' time
	query   *signed.Query         // the one that is passed on
	agreed  bls.Bitmap            // by index: the keepers that need not be sent it
	again   []timer.Timer         // by index: when a keeper may next be sent it
	replies map[int]*signed.Reply // to that, by keeper, until they are sent
	heard   int                   // how many have replied to it
	gather  timer.Timer           // when the replies are sent, unless they make a quorum sooner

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

// isOwed reports whether a query waits for the agent, of those with notes or of the others.
func (a *asker) isOwed(notes bool) bool {
	return len(a.lines[0].order) > 0 || notes && len(a.lines[1].order) > 0
}

// linked forgets what was sent to an agent or for it, since that may have been lost with its last link.
func (qs *queries) linked(region int) {
	index, member := qs.it.roster.Index(region)
	if !member || qs.version != qs.it.roster.Version {
		return
	}
	clear(qs.agents[index].again)
	for _, a := range qs.agents {
		a.again[index] = 0
	}
}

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
			qs.agents = append(qs.agents, &asker{again: make([]timer.Timer, len(roster.Agents)), replies: map[int]*signed.Reply{}, awaited: map[int]bool{}})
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
		qs.gatherReply(qs.agents[to], reply)
	}
}

func (qs *queries) gatherReply(a *asker, reply *signed.Reply) {
	if len(a.replies) == 0 {
		a.gather.Set(qs.clock.Running + limits.PauseAfterQueries(len(qs.agents)) - limits.Tick)
	}
	a.replies[reply.Keeper] = reply
	a.heard++
	if a.heard+1 == qs.it.roster.Quorum() { // with the agent itself
		a.gather = 0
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
	notes := !qs.batched || qs.clock.Since(qs.batchedAt) >= limits.PauseAfterBatch(len(qs.agents), qs.open())
	if slices.ContainsFunc(qs.agents, func(a *asker) bool { return a.isOwed(notes) }) && qs.down.Due(now, limits.PauseAfterQueries(len(qs.agents))) {
		for index := range qs.agents {
			qs.sendQueries(index, notes)
		}
	}
	if slices.ContainsFunc(qs.agents, func(a *asker) bool { return len(a.replies) > 0 }) && qs.back.Due(now, limits.Tick) {
		for index, a := range qs.agents {
			qs.sendReplies(roster.Agents[index].Party, a)
		}
	}
}

// open reports whether an interval has begun, even if a quorum have yet to bid.
func (qs *queries) open() bool {
	at := qs.it.opening.at
	return qs.it.register.Opened() || !at.IsZero() && !qs.clock.Wall.Before(at)
}

// take puts an agent's query in line for each of the others that has yet to agree, and was not sent it lately.
func (qs *queries) take(index int, a *asker) error {
	ask := a.next
	a.next = nil
	if a.query == nil || a.query.Digest(qs.it.roster) != ask.Query.Digest(qs.it.roster) {
		if err := ask.Query.Verify(qs.self.pool()); err != nil {
			return err
		}
		a.query, a.heard = &ask.Query, 0
		clear(a.again)
		clear(a.replies)
	}
	a.agreed = ask.Agreed
	for i, keeper := range qs.agents {
		if i != index && !a.agreed.Has(i) && qs.clock.Running >= time.Duration(a.again[i]) && qs.connected(qs.it.roster.Agents[i].Party.ID) {
			keeper.lines[lineOf(a.query)].join(index)
		}
	}
	return nil
}

// sendQueries sends one keeper its batch. notes says that the budget allows for queries with notes.
func (qs *queries) sendQueries(to int, notes bool) {
	keeper, now, room := qs.agents[to], qs.clock.Running, 0
	if notes {
		room = limits.NotesAtOnce
	}
	var list []*signed.Query
	for keeper.isOwed(room > 0) {
		line := 0
		if room > 0 && len(keeper.lines[1].order) > 0 && (keeper.served == 0 || len(keeper.lines[0].order) == 0) {
			line = 1
		}
		a := qs.agents[keeper.lines[line].order[0]]
		if lineOf(a.query) != line || a.agreed.Has(to) { // a query of the other kind has replaced it, or it is settled
			keeper.lines[line].leave()
			continue
		}
		if !keeper.ration.Take(now, limits.PerQuery, limits.QueriesAtOnce(len(qs.agents))) {
			break
		}
		keeper.served, keeper.awaited[keeper.lines[line].leave()] = line, true
		list = append(list, a.query)
		a.again[to].Set(now + limits.QueryAgain(len(qs.agents)))
		if line == 1 {
			room--
			qs.batched, qs.batchedAt = true, now
		}
	}
	if list != nil {
		qs.out.Post(qs.it.roster.Agents[to].Party, &message.Queries{List: list})
	}
}

func (qs *queries) sendReplies(to pool.Party, a *asker) {
	if len(a.replies) == 0 || qs.clock.Running < time.Duration(a.gather) {
		return
	}
	m := new(message.Replies)
	for _, keeper := range slices.Sorted(maps.Keys(a.replies)) {
		m.List = append(m.List, a.replies[keeper])
	}
	clear(a.replies)
	qs.out.Post(to, m)
}
