package referee

import (
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// offered is the header of a message that asks an agent to attest a round.
func offered(m message.Message) *signed.Header {
	switch m := m.(type) {
	case *signed.Update:
		return &m.Header
	case *message.Final:
		return &m.Header
	case *signed.Proposal:
		return &m.Header
	}
	return nil
}

func headerOf(m message.Message) *signed.Header {
	switch m := m.(type) {
	case *signed.Round:
		return &m.Header
	case *message.ShortRound:
		return &m.Header
	case *signed.Certificate:
		return &m.Header
	case *signed.Lock:
		return &m.Certificate.Header
	case *message.Share:
		return &m.Header
	}
	return offered(m)
}

// vouchedFor lists the outcomes, committed or not, that an honest party lets out.
func (f *facts) vouchedFor(observation any) (list []*signed.Outcome) {
	add := func(outcomes ...*signed.Outcome) {
		for _, o := range outcomes {
			if o != nil {
				list = append(list, o)
			}
		}
	}
	add(f.calledCommitted(observation))
	if said, ok := observation.(Said); ok && f.honest(said.From) {
		if o, ok := said.Message.(*signed.Outcome); ok {
			add(o)
		}
	}
	return list
}

// calledCommitted is the outcome that an honest party presents as final, or nil.
func (f *facts) calledCommitted(observation any) *signed.Outcome {
	switch o := observation.(type) {
	case Served:
		if f.honest(o.Replica) {
			return &o.Record.Outcome
		}
	case Obeyed:
		if f.honest(o.Agent) {
			return o.Decision.Latest
		}
	}
	return nil
}

// saidHonestly picks out an honest party's message of one type.
func saidHonestly[M message.Message](f *facts, observation any) (said Said, m M, ok bool) {
	if said, ok = observation.(Said); ok && f.honest(said.From) {
		m, ok = said.Message.(M)
		return said, m, ok
	}
	return said, m, false
}

// loggedHonestly picks out an honest party's event of one kind.
func loggedHonestly(f *facts, observation any, kind machine.EventKind) (Logged, bool) {
	logged, ok := observation.(Logged)
	return logged, ok && logged.Event.Kind == kind && f.honest(logged.Party)
}
