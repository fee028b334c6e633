package outbox

// Second is the route of the same message in a second run. That replaces and withdraws only the same run's frames.
// All but an urgent one wait a lane further back, so the binding run's content goes first, and keeps its own series.
func (r Route) Second(run uint64) Route {
	r.Run, r.Spare = run, false
	if r.Lane != Urgent {
		r.Lane = min(r.Lane+1, Evidence)
	}
	return r
}

// crowds reports whether a second run's frame must be dropped, so that half of the queue is left for the binding run.
func (o *Outbox) crowds(it *item) bool {
	return it.route.Run != 0 && o.queuedBytes+it.cost() > o.maxBytes/2
}

// DropSecond is Commit for a second run's frames. With an interval of 0 it drops them all.
func (o *Outbox) DropSecond(run, interval uint64) {
	o.dropAll(Committed, func(r Route) bool {
		return r.Run == run && (interval == 0 || r.Interval != 0 && r.Interval <= interval)
	})
}
