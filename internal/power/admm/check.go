package admm

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/secure"
	"tieline.dev/tieline/internal/wire"
)

// A Verdict is what a witness makes of an update.
type Verdict int

const (
	// Follows: the update solves the reports' market.
	Follows Verdict = iota
	// Doubtful: it is not to be countersigned, but proves nothing.
	Doubtful
	// Contradicts: no honest leader, on any processor, could have issued it.
	Contradicts
)

func (v Verdict) String() string { return [...]string{"follows", "doubtful", "contradicts"}[v] }

// The check solves nothing. It puts the update into the market's equations and
// measures each residual against a tolerance: relativeError times the size of
// the terms that were summed. Two processors' sums differ by about 1e-16 of
// that size for each term, however ill-conditioned the market is, so their
// excesses (residual over tolerance) differ by far less than these steps.
const (
	relativeError = 1e-12
	issuedExcess  = 1  // an honest leader issues nothing worse
	followsExcess = 2  // a witness countersigns nothing worse
	provenExcess  = 10 // and anything worse than this is a lie
)

// Check judges whether an update, which may be hostile, follows from the
// inputs. Its verdict does not depend on what the solver has seen before, and
// whether it is Contradicts does not depend on Overdue or Contingencies either.
func (s *Solver) Check(in []Input, u *Update) Verdict {
	s.suspects = nil
	s.allow(1)
	switch flaw, rest := s.examine(in, u); {
	case flaw != nil:
		return Contradicts
	case rest == nil:
		return Doubtful
	default:
		return rest()
	}
}

// Disprove returns what makes Check's verdict Contradicts, or nil if it is another. It is all
// that judging a proof takes, and it solves nothing.
func (s *Solver) Disprove(in []Input, u *Update) *Flaw {
	flaw, _ := s.examine(in, u)
	return flaw
}

// examine is the part of a check that can convict. Anyone can make anyone run it, by sending a
// proof, so it must never clear the market. Whatever takes a solve belongs in rest, which only a
// witness runs, and which tells Follows from Doubtful. rest is nil if the update cannot follow.
func (s *Solver) examine(in []Input, u *Update) (flaw *Flaw, rest func() Verdict) {
	m, err := s.market(in)
	switch {
	case errors.Is(err, errInputs):
		return nil, nil
	case err != nil: // an honest leader issues no update if ties do not match
		return &Flaw{What: err.Error()}, nil
	case !m.fits(u):
		return &Flaw{What: "a slice does not fit its region's report"}, nil
	case m.disclosed():
		return s.examineSchedule(m, u)
	case len(u.Slices) > 0 && u.Slices[0].Disclose:
		if !bytes.Equal(wire.Encode(u), wire.Encode(m.request())) {
			return &Flaw{What: "a request for the regions' data holds more than that request"}, nil
		}
		return nil, func() Verdict { return s.checkRequest(m) }
	case m.anyReport(discloses):
		return &Flaw{What: "it clears the market on a report that has no model"}, nil
	}
	if err := secure.ValidatePairs(u.Pairs); err != nil {
		return &Flaw{What: err.Error()}, nil
	}
	m.addSums(pairSums(u.Pairs, s.Penalties.ContingencyPriceCap))
	// Only screening can tell whether the answers break a pair, so a step that counts on that is no proof.
	m.breached = len(u.Slices) > 0 && u.Slices[0].Step != m.step()
	p, worst := m.measure(u)
	if worst.excess > provenExcess {
		return m.flaw(p, worst), nil
	}
	return nil, func() Verdict {
		if s.vouch(m, u) != nil || worst.excess > followsExcess || !(m.priceDrift(p) <= followsExcess) || !m.islandsSummed(u) {
			return Doubtful
		}
		s.remember(m, p)
		return Follows
	}
}

// measure returns the point that an update describes, and the equation of the market that it
// misses most. The update must fit. The point is nil if the update describes none.
func (m *market) measure(u *Update) (*point, fault) {
	p, ok := m.read(u)
	if !ok {
		return nil, fault{excess: math.Inf(1), what: "its slices contradict one another, or a price is beyond its cap"}
	}
	m.supply(p)
	mismatchMW, sizeMW := m.mismatchMW(p), m.sizesMW(p)
	worst := m.faultOf(p, mismatchMW, sizeMW)
	m.checkMeters(&worst, p, u, sizeMW)
	if len(u.Slices) > 0 {
		got, want := u.Slices[0].Signals, m.signals(p, mismatchMW)
		worst.note(got.ErrorMW-want.ErrorMW, m.errorToleranceMW(sizeMW), "it misstates its own error", 0)
		if got.ErrorMW = want.ErrorMW; got != want {
			worst.note(math.Inf(1), 1, "its signals are not those of its reports", worst.input)
		}
	}
	return p, worst
}

// issuable reports whether an honest leader may issue an update. It measures the update as a
// witness will, and takes nothing from the solve that led to it. So however that solve ended,
// and whatever a hostile report did to it, the leader cannot be named for the result.
func (m *market) issuable(u *Update, drift float64) bool {
	if !m.fits(u) {
		return false
	}
	p, worst := m.measure(u)
	return worst.excess <= issuedExcess && m.priceDrift(p) <= drift
}

// fits reports whether every region would accept the shape of its slice.
func (m *market) fits(u *Update) bool {
	if u == nil || len(u.Slices) != len(m.in) {
		return false
	}
	for i := range u.Slices {
		s := &u.Slices[i]
		if s.validate(m.equivalents[i], len(m.in[i].lines()), m.in[i].bids().count()) != nil || s.Signals != u.Slices[0].Signals {
			return false
		}
		if fine := m.stiff[i] && len(s.Prices) > 0; (len(s.FinePrices) > 0) != fine || (len(s.FineAngles) > 0) != fine {
			return false
		}
	}
	return true
}

// read is the inverse of update. It fails if the slices disagree on a tie,
// price an open one, exceed the ceiling, measure angles from anywhere but the roots, or
// curtail held exchanges by any other share than the market's.
func (m *market) read(u *Update) (p *point, ok bool) {
	p, ok = m.newPoint(), true
	priced := 0
	for i, s := range u.Slices {
		copy(m.buses(p.prices, i), s.Prices)
		copy(m.buses(p.angles, i), s.Angles)
		if m.stiff[i] {
			copy(m.buses(p.finePrices, i), s.FinePrices)
			copy(m.buses(p.fineAngles, i), s.FineAngles)
		}
		copy(m.lines(p.multipliers, i), s.LineShadows)
		copy(m.taken(p.takenMW, i), s.TakenMW)
		ok = ok && slices.Equal(s.Curtail, m.sharesOf(i))
		for _, shadow := range s.TieShadows {
			if shadow != 0 {
				priced++
			}
		}
	}
	for k := range m.ties {
		a, b := m.ties[k].ends[0], m.ties[k].ends[1]
		shadow := u.Slices[a.input].TieShadows[a.position]
		ok = ok && shadow == u.Slices[b.input].TieShadows[b.position]
		if p.multipliers[len(m.roots)+k] = shadow; shadow != 0 {
			priced -= 2
		}
	}
	ok = m.readSums(p, u) && ok
	for island, root := range m.roots {
		p.multipliers[island] = -p.prices[root]
		ok = ok && p.angles[root] == 0
	}
	for j, multiplier := range p.multipliers {
		ok = ok && within(m.rows[j].ceiling, multiplier)
	}
	return p, ok && priced == 0
}
