package sim

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

func (w *world) tracef(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) traceEvent(n *node, e protocol.Event) {
	if w.Trace == nil || e.Kind == protocol.Acted && !w.Frames {
		return
	}
	words := []string{n.party.String(), string(e.Kind), fmt.Sprintf("%d.%d", e.Interval, e.Round)}
	if e.Party.ID != 0 {
		words = append(words, e.Party.String())
	}
	if !e.Digest.IsZero() {
		words = append(words, e.Digest.Short())
	}
	w.tracef("%s %s", strings.Join(words, " "), e.Detail)
}

func (w *world) traceFrame(from, to pool.Party, m protocol.Message) {
	if w.Trace != nil && w.Frames {
		w.tracef("    %s -> %s %s %s", from, to, protocol.Name(m), describe(m))
	}
}

func describe(m protocol.Message) string {
	switch m := m.(type) {
	case *protocol.Share:
		return fmt.Sprintf("%s signed=%t approved=%t declined=%t", describeHeader(&m.Header), m.Signed, m.Approved, m.Declined)
	case *protocol.Report:
		return fmt.Sprintf("%d.%d %s result=%t", m.Interval, m.Round, m.Digest().Short(), m.Result != nil)
	case *protocol.Standing:
		return fmt.Sprintf("v%d settled=%d open=%d acted=%d", m.Version, m.Settled, m.Interval, m.Acted)
	case *protocol.View:
		return fmt.Sprintf("v%d settled=%d term=%d leader=%d holding=%s refusing=%t resend=%t",
			m.Version, m.Settled, m.Term, m.Leader, m.Holding.Short(), m.Refusing != nil, m.Resend)
	case *protocol.Status:
		return strings.Replace(fmt.Sprintf("%+v", *m), m.Refusing.String(), m.Refusing.Short(), 1)
	case *protocol.Outcome:
		return fmt.Sprintf("%d %s saved=%t receipts=%d pledged=%t", m.Last(), m.Digest().Short(), m.Saved(), len(m.Receipts), m.Pledges != nil)
	case *protocol.Notice:
		return describe(m.Latest)
	case *protocol.Answer:
		return fmt.Sprintf("heldback=%t founded=%t leads=%t latest=%d vote=%d", m.HeldBack, m.Founded, m.Leads, m.Latest.Last(), m.Vote.Last())
	case *protocol.Raft:
		var r raftpb.Message
		_ = proto.Unmarshal(m.Data, &r) // an attacker's may not parse, and shows as zeros
		return fmt.Sprintf("%s term=%d log=%d/%d entries=%d commit=%d reject=%t",
			r.GetType(), r.GetTerm(), r.GetLogTerm(), r.GetIndex(), len(r.GetEntries()), r.GetCommit(), r.GetReject())
	}
	if h := headerOf(m); h != nil {
		return describeHeader(h)
	}
	return ""
}

func describeHeader(h *protocol.Header) string {
	return fmt.Sprintf("%d.%d term=%d by=%d final=%t %s", h.Interval, h.Round, h.Term.Raft(), h.Leader, h.Final, h.Digest().Short())
}

// headerOf is the header of a message that a leader sends about a round, or nil.
func headerOf(m protocol.Message) *protocol.Header {
	switch m := m.(type) {
	case *protocol.Update:
		return &m.Header
	case *protocol.Final:
		return &m.Header
	case *protocol.Round:
		return &m.Header
	case *protocol.Certificate:
		return &m.Header
	}
	return nil
}
