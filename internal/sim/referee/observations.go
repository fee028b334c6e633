package referee

import "tieline.dev/tieline/internal/protocol"

// offered is the header of a message that asks an agent to attest a round.
func offered(m protocol.Message) *protocol.Header {
	switch m := m.(type) {
	case *protocol.Update:
		return &m.Header
	case *protocol.Final:
		return &m.Header
	}
	return nil
}

func headerOf(m protocol.Message) *protocol.Header {
	switch m := m.(type) {
	case *protocol.Round:
		return &m.Header
	case *protocol.Certificate:
		return &m.Header
	}
	return offered(m)
}

// vouchedFor lists the outcomes, settled or not, that an honest party lets out.
func (f *facts) vouchedFor(observation any) (list []*protocol.Outcome) {
	add := func(outcomes ...*protocol.Outcome) {
		for _, o := range outcomes {
			if o != nil {
				list = append(list, o)
			}
		}
	}
	add(f.calledSettled(observation))
	if said, ok := observation.(Said); ok && f.honest(said.From) {
		switch m := said.Message.(type) {
		case *protocol.Outcome:
			add(m)
		case *protocol.Answer:
			add(m.Latest, m.Vote)
		}
	}
	return list
}

// calledSettled is the outcome that an honest party presents as final, or nil.
func (f *facts) calledSettled(observation any) *protocol.Outcome {
	switch o := observation.(type) {
	case Served:
		if f.honest(o.Replica) {
			return &o.Record.Outcome
		}
	case Obeyed:
		if f.honest(o.Agent) {
			return o.Notice.Latest
		}
	}
	return nil
}

// saidHonestly picks out an honest party's message of one type.
func saidHonestly[M protocol.Message](f *facts, observation any) (said Said, m M, ok bool) {
	if said, ok = observation.(Said); ok && f.honest(said.From) {
		m, ok = said.Message.(M)
		return said, m, ok
	}
	return said, m, false
}

// loggedHonestly picks out an honest party's event of one kind.
func loggedHonestly(f *facts, observation any, kind protocol.EventKind) (Logged, bool) {
	logged, ok := observation.(Logged)
	return logged, ok && logged.Event.Kind == kind && f.honest(logged.Party)
}

// signed picks out the header that an honest party has just added its name to.
func signed(f *facts, observation any) (header hash, ok bool) {
	if _, share, ok := saidHonestly[*protocol.Share](f, observation); ok && share.Signed {
		return share.Header.Digest(), true
	}
	if _, s, ok := saidHonestly[*protocol.Countersignature](f, observation); ok {
		return s.Header, true
	}
	return hash{}, false
}
