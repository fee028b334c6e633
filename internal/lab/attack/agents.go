package attack

import (
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// impostors play the faults in which agents answer every round, but amiss. They
// take over from the opening of the fault's first interval, and behave until its
// round has come.
type impostors struct {
	*Attack
	agents map[pool.Party]*Impostor
	open   uint64 // the newest interval that they have taken part in
}

func (s *impostors) Intercept(p Packet) []Packet {
	agent := p.From
	if agent.IsReplica() {
		agent = p.To
	}
	if rep, ok := p.Message.(*signed.Report); ok && rep.Interval > s.open {
		if s.open = rep.Interval; !s.lasts(s.open) {
			clear(s.agents)
		}
	}
	if s.agents[agent] == nil && s.open >= uint64(s.fault.Interval) && s.lasts(s.open) {
		s.agents[agent] = NewImpostor(agent, s.loot, s.alter)
	}
	if s.agents[agent] == nil {
		return []Packet{p}
	}
	packets := s.agents[agent].Intercept(p)
	for i, q := range packets {
		if share, ok := q.Message.(*message.Share); ok && share.Sealed && s.fault.Kind == workload.Spoil && s.due(share.Header.Interval, share.Header.Round, true) {
			withheld := *share
			withheld.Sealed, packets[i].Message = false, &withheld
			s.begin(agent, share.Header.Interval, share.Header.Round)
		}
	}
	return packets
}

func (s *impostors) alter(rep *signed.Report, _ *signed.Equivalent) {
	if rep.Round == 0 || !s.due(rep.Interval, rep.Round, rep.Result != nil) {
		return
	}
	s.begin(pool.Agent(rep.Region), rep.Interval, rep.Round)
	switch res := rep.Result; {
	case s.fault.Kind == workload.Churn:
		Churn(rep.Round, &rep.Values)
		rep.Result = nil
	case res == nil:
	case s.fault.Kind == workload.Inflate:
		Inflate(res)
	case s.agents[pool.Agent(rep.Region)].Dispatches()%2 == int(rep.Interval-uint64(s.fault.Interval)+1)%2:
		rep.Result = nil // a spoiler that shows its result withholds its share of the seal instead
	}
}

// Inflate doubles a region's outputs, and its revenue to match.
func Inflate(res *signed.Result) {
	for i := range res.Outputs.Gens {
		res.Outputs.Gens[i].MW *= 2
	}
	res.Outputs.GenRevenuePerH *= 2
}
