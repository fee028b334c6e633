package contingency

// A series capacitor magnifies an outage together with every line on its loop, and those may be several regions'. No rule can
// say which of them tuned it. So when such an outage stalls the central solve, nobody is blamed. Its region is excused: for that
// dispatch the bound on its outages' factors is MostPlainFactor, and those beyond it are counted as singular. All else is guarded.

// MostPlainFactor is the largest factor of an outage that is guarded against whatever that takes. A larger one needs a capacitor
// which cancels nine tenths of a loop. At the usual cap, it takes 50,000 pairs with this one to make a price too long to publish.
const MostPlainFactor = 10

// mostFactor is the largest of an outage whose pairs are kept.
func mostFactor(excused bool) float64 {
	if excused {
		return MostPlainFactor
	}
	return MostGuardedFactor
}

// Excusing returns a region's own survey, which may be nil, or else that of the same region when it is excused.
func (v *Survey) Excusing(excused bool) *Survey {
	if v == nil || !excused || v.excused {
		return v
	}
	return v.ifExcused()
}
