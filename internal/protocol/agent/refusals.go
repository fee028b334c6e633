package agent

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

const refusalsKey = "refusals"

// refusals are those that the agent has held since the dispatch in force, before its newest outcome.
//
// A ledger has no gaps, so a replica needs every one. Mostly it gets them from its peers. But agents that have
// missed a change of keys can commit refusals with a thief of the old keys, and then no honest replica has them.
type refusals struct {
	list []*signed.Outcome // oldest first
}

// loadRefusals passes over a list that cannot be read. It is no promise, and a replica checks what it is sent.
func loadRefusals(stored map[string][]byte) (r refusals) {
	if machine.Load(stored, refusalsKey, &r) != nil {
		return refusals{}
	}
	return r
}

// follow is called as the agent's newest outcome, which may be nil, gives way to the next.
func (r *refusals) follow(newest, next *signed.Outcome, out *machine.Output) {
	_, before := newest.InForce()
	_, after := next.InForce()
	switch {
	case before != after:
		if r.list != nil {
			r.list = nil
			out.Put(refusalsKey, nil)
		}
	case newest != nil && !newest.Saved():
		r.list = append(r.list[max(len(r.list)+1-limits.RefusalsKept, 0):], newest)
		out.Put(refusalsKey, r)
	}
}

// after returns the refusal that follows an interval, or nil.
func (r *refusals) after(committed uint64) *signed.Outcome {
	i := slices.IndexFunc(r.list, func(o *signed.Outcome) bool {
		first, _ := o.Span()
		return first == committed+1
	})
	if i < 0 {
		return nil
	}
	return r.list[i]
}

func (r *refusals) Code(c *wire.Coder) {
	wire.Each(c, &r.list, limits.RefusalsKept, wire.Ref[signed.Outcome])
}
