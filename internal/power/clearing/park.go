package clearing

import "slices"

// Half of the sums that bind in a tight market are overloaded, and their multipliers stay at the
// cap whatever else happens. The easier markets (soften.go) park such rows outside the factor, which
// halves the work. A parked row still counts as active, so that admit leaves it alone.

// park takes out each active sum that alone prices its group's overload. The caller must compute a new factor.
func (a *auction) park() {
	a.active = slices.DeleteFunc(a.active, func(r activeRow) bool {
		o := a.overloadOf(r.index)
		if o == nil || !(o.takenMW() > leastParkedMW) || !a.alone(r.index) {
			return false
		}
		a.parked, o.parked = append(a.parked, r), true
		return true
	})
	a.refill()
}

// followParked gives each parked sum the overload that the survey's flows call for. It takes back
// those that have none any more, or must share it with another sum.
func (a *auction) followParked() {
	a.parked = slices.DeleteFunc(a.parked, func(r activeRow) bool {
		o, g := a.overloadOf(r.index), a.problem.Rows[r.index].Sum.Overload
		overMW := o.takenMW() + a.problem.FlowMW(a.point, r.index) - r.highMW
		o.parked = overMW > 0 && a.alone(r.index)
		if !o.parked {
			a.activate(r.index, 1, r.factors)
			return true
		}
		o.lift = overMW / o.slope
		a.point.Multipliers[r.index], a.problem.OverMW(a.point.TakenMW)[g] = a.problem.Overloads[g].Price+o.lift, o.takenMW()
		return false
	})
}

// unpark takes back every parked sum. The caller must compute a new factor.
func (a *auction) unpark() {
	for _, r := range a.parked {
		a.addRow(r.index, 1, r.factors)
	}
	a.refill()
	a.parked = nil
}

// refill works out the listed offers' columns again, if rows have been parked.
func (a *auction) refill() {
	if listed := a.listed; len(a.parked) > 0 {
		a.listed = nil
		a.enlist(listed)
	}
}

// shortlistOverloads puts the active sums' overloads on the shortlist, however far off they are.
// One that a sprint passed unseen would be taken by the million MW, and undo a whole stage.
func (a *auction) shortlistOverloads() {
	for _, r := range a.active {
		if o := a.overloadOf(r.index); o != nil && !o.listed {
			a.enlist([]*offer{o})
		}
	}
}

// overloadOf returns the offer by which row j gives way, or nil.
func (a *auction) overloadOf(j int) *offer {
	if s := a.problem.Rows[j].Sum; s != nil && s.Overload >= 0 {
		return &a.offers[a.problem.FirstBid[len(a.problem.In)]+s.Overload]
	}
	return nil
}

// alone reports whether the rest of row j's group is idle.
func (a *auction) alone(j int) bool {
	group := a.problem.Overloads[a.problem.Rows[j].Sum.Overload].Rows
	return !slices.ContainsFunc(group, func(k int) bool { return k != j && (a.isActive[k] || a.point.Multipliers[k] != 0) })
}
