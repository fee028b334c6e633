package sim

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/sim/referee"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

type packet = attack.Packet

// A plot decides what travels in a packet's place, as an attack.Attacker does.
type plot func(packet) []packet

func (w *world) intercept(p packet, plots []*plot) {
	if len(plots) == 0 {
		w.transmit(p)
		return
	}
	for _, p := range (*plots[0])(p) {
		w.intercept(p, plots[1:])
	}
}

// hatch puts a plot on the links, and returns how to take it off.
func (w *world) hatch(p plot) (remedy func()) {
	w.attackers = append(w.attackers, &p)
	return func() {
		w.attackers = slices.DeleteFunc(slices.Clone(w.attackers), func(other *plot) bool { return other == &p })
	}
}

// A wiretap is what attackers have overheard. They hear every link.
type wiretap struct {
	recent      map[string][]message.Message // by name, oldest first
	reports     map[pool.Hash]*signed.Report
	equivalents map[pool.Hash]*signed.Equivalent
	rounds      map[pool.Hash]*signed.Round // by header
	memory      attack.Memory
	headers     map[signed.Slot]signed.Header // of those rounds, and of the traitors' own
}

func (t *wiretap) record(m message.Message) {
	if t.recent == nil {
		*t = wiretap{map[string][]message.Message{}, map[pool.Hash]*signed.Report{}, map[pool.Hash]*signed.Equivalent{}, map[pool.Hash]*signed.Round{}, attack.Memory{}, t.headers}
	}
	const kept = 256
	name := message.Name(m)
	t.recent[name] = append(t.recent[name][max(0, len(t.recent[name])-kept):], m)
	switch m := m.(type) {
	case *signed.Report:
		t.reports[m.Digest()] = t.memory.Whole(m)
	case *signed.Equivalent:
		t.equivalents[m.Digest()] = m
	case *signed.Round:
		t.rounds[m.Header.Digest()] = m
		t.keep(&m.Header)
	}
}

func (t *wiretap) keep(h *signed.Header) {
	if t.headers == nil {
		t.headers = map[signed.Slot]signed.Header{}
	}
	t.headers[h.Slot()] = *h
}

// overheard lists the recent messages of one type, oldest first.
func overheard[M message.Message](w *world) (list []M) {
	var zero M
	for _, m := range w.wiretap.recent[message.Name(zero)] {
		list = append(list, m.(M))
	}
	return list
}

// objects are the reports behind a round, unless a region is absent from it.
func (t *wiretap) objects(inputs signed.Inputs) (m signed.Objects, whole bool) {
	for _, in := range inputs {
		rep := t.reports[in.Digest]
		if rep == nil {
			return m, false
		}
		m.Reports, m.Equivalents = append(m.Reports, rep), append(m.Equivalents, t.equivalents[rep.Equivalent])
	}
	return m, true
}

// A traitor is a node whose keys and links an attacker has taken over. Its state
// machine, the core, runs on in all honesty.
type traitor struct {
	w *world
	*node
}

// treachery makes a harm of a plot, which sees all that a traitor sends or is sent.
func treachery(name string, role pool.Role, devise func(traitor) plot) Harm {
	return Harm{name, func(w *world, n *node) func() {
		if role != 0 && n.party.Member().Role != role || !w.affords(n) {
			return nil
		}
		for _, c := range n.copies() { // either has all the region's keys
			w.corrupt(c.party)
		}
		w.result.Plots = append(w.result.Plots, name)
		t := traitor{w, n}
		p := devise(t)
		return w.hatch(func(pk packet) []packet {
			if pk.From != n.party && pk.To != n.party {
				return []packet{pk}
			}
			return p(t.contest(pk))
		})
	}}
}

// contest has every dishonest replica fight for the lead.
func (t traitor) contest(p packet) packet {
	if p.From != t.party {
		return p
	}
	return t.contender.Contest(p, t.w.loot())
}

func (w *world) loot() attack.Loot {
	return attack.Loot{
		Pool: func() *pool.Pool { return w.pool }, Keys: func(p pool.Party) pool.Keyring { return w.byParty[p].keys },
		Data: w.market.region, Random: w.entropy, InForce: w.inForce,
	}
}

// inForce is a region's part of the newest dispatch, or nil.
func (w *world) inForce(region int) *model.Outputs {
	for n := w.referee.Committed(); n > 0; n-- {
		if o := w.referee.Outcome(n); o != nil && o.Saved() {
			if i, listed := must(w.pool.Roster(o.Head.Roster)).Index(region); listed && o.Parts != nil { // the referee may have seen only a summary
				return &o.Parts[i].Outputs
			}
			break
		}
	}
	return nil
}

// leads reports whether it is the traitor's turn.
func (t traitor) leads() bool { return t.w.leader() == t.node }

// later sends packets after a delay, unless all faults have ended by then.
func (t traitor) later(delay time.Duration, packets ...packet) {
	t.w.after(delay, func() {
		for _, p := range packets {
			if !t.w.calm {
				t.w.transmit(p)
			}
		}
	})
}

// forged tells the referee what a header of the traitor's own making holds.
func (t traitor) forged(m message.Message) { t.w.observe(referee.Forged{Message: m}) }

// secret is the traitor's key under a roster, or its newest if there is none.
func (t traitor) secret(roster pool.Hash) *pool.Secret {
	if r, err := t.w.pool.Roster(roster); err == nil {
		return t.keys.For(r, t.party)
	}
	return t.keys[len(t.keys)-1]
}

func (t traitor) roster(hash pool.Hash) *pool.Roster { return must(t.w.pool.Roster(hash)) }

// to addresses messages to some nodes.
func (t traitor) to(nodes []*node, messages ...message.Message) (packets []packet) {
	for _, n := range nodes {
		for _, m := range messages {
			if n != t.node {
				packets = append(packets, packet{From: t.party, To: n.party, Message: m})
			}
		}
	}
	return packets
}

// carrying is p with other messages in the place of its own.
func carrying(p packet, messages ...message.Message) (packets []packet) {
	for _, m := range messages {
		packets = append(packets, packet{From: p.From, To: p.To, Message: m})
	}
	return packets
}

// clone copies a message in depth.
func clone[T any, P wire.Pointer[T]](m P) P {
	c := P(new(T))
	noError(wire.Decode(wire.Encode(m), c))
	return c
}

// Drill plays one of the drill's dishonest faults from the moment that it is set
// off, whichever node it is aimed at. Victims are indices.
func Drill(kind workload.Kind, interval uint64, round workload.Round, victims ...int) Harm {
	return Harm{string(kind), func(w *world, _ *node) func() {
		f := workload.Fault{Kind: kind, Interval: int(interval), Round: round, Replica: workload.Leader}
		byAgents := slices.Contains([]workload.Kind{workload.FalseReport, workload.DoubleSign, workload.BadShare, workload.Spoil, workload.Churn, workload.Inflate}, kind)
		for _, n := range Agents(victims...)(w, nil) {
			if byAgents && !w.affords(n) {
				continue
			} else if byAgents {
				w.corrupt(n.party)
			}
			f.Agents = append(f.Agents, n.party.ID)
		}
		w.result.Plots = append(w.result.Plots, string(kind))
		a := must(attack.New(f, w.loot()))
		return w.hatch(func(p packet) []packet {
			if _, begun := a.Struck(); !begun && !byAgents && p.From.IsReplica() && !w.affords(w.byParty[p.From]) {
				return []packet{p}
			}
			if strike, begun := a.Struck(); begun && strike.Party == p.From {
				p = traitor{w, w.byParty[p.From]}.contest(p)
			}
			packets := a.Intercept(p)
			if strike, begun := a.Struck(); begun {
				w.corrupt(strike.Party)
			}
			return packets
		})
	}}
}
