package node

import (
	"log/slog"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/trace"
)

// openTrace returns nil unless the party has been told to keep a trace.
func openTrace(party *folder.Party, log *slog.Logger) (*trace.Log, error) {
	start := trace.Record{Party: party.Copy().String(), MbitS: party.Config.UplinkMbitS}
	if party.Region != nil {
		start.Buses = len(party.Region.Buses)
	}
	return trace.Open(party.TraceDir, start, func(why error) {
		log.Warn("the trace has stopped", "self", start.Party, "error", why.Error())
	})
}

func describeFrame(r *trace.Record, peer pool.Party, frame []byte) {
	r.Peer, r.What, r.Bytes, r.Sum = peer.String(), message.PeekName(frame), len(frame), trace.Sum(frame)
}

// traceArrival begins the record of a frame that has just been read. It returns nil if the trace is off.
func traceArrival(log *trace.Log, from pool.Party, frame []byte) *trace.Record {
	if log == nil {
		return nil
	}
	r := &trace.Record{Kind: trace.Received, At: log.Now()}
	describeFrame(r, from, frame)
	return r
}

// traceDelivery ends an arrival's record, once the state machine has had it.
func traceDelivery(log *trace.Log, a arrival, span trace.Span) {
	r := a.traced
	if r == nil {
		return
	}
	r.Taken = span.At
	if h := headerOf(a.message); h != nil {
		r.Interval, r.Round = h.Interval, h.Round
	}
	if rep := reportIn(a.message); rep != nil {
		r.Interval, r.Round, r.Region = rep.Interval, rep.Round, rep.Region
	}
	if share, ok := a.message.(*message.Share); ok {
		r.Sealed = share.Sealed
	}
	log.End(span, *r)
}

// headerOf is the header of the round that a message belongs to, or nil.
func headerOf(m message.Message) *signed.Header {
	switch m := m.(type) {
	case *signed.Update:
		return &m.Header
	case *message.Final:
		return &m.Header
	case *signed.Round:
		return &m.Header
	case *message.ShortRound:
		return &m.Header
	case *signed.Proposal:
		return &m.Header
	case *message.Share:
		return &m.Header
	case *signed.Certificate:
		return &m.Header
	case *signed.Lock:
		return &m.Certificate.Header
	}
	return nil
}
