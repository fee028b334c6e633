package outbox

// Advisory is the route of the same message in an outlook. That replaces and withdraws only an outlook's frames.
// All but an urgent one wait a lane further back, so the binding run's content goes first, and keeps its own series.
func (r Route) Advisory() Route {
	r.Advice, r.Spare = true, false
	if r.Lane != Urgent {
		r.Lane = min(r.Lane+1, Evidence)
	}
	return r
}

// crowds reports whether an outlook's frame must be dropped, so that half of the queue is left for the binding run.
func (o *Outbox) crowds(it *item) bool {
	return it.route.Advice && o.queuedBytes+it.cost() > o.maxBytes/2
}

// DropAdvice is Commit for an outlook's frames. With an interval of 0 it drops them all.
func (o *Outbox) DropAdvice(interval uint64) {
	o.dropAll(Committed, func(r Route) bool { return r.Advice && (interval == 0 || r.Interval != 0 && r.Interval <= interval) })
}
