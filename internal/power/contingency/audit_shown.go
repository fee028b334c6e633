package contingency

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// This file visits the pairs of a region's branches with the single outages that it is shown.

// A limited branch is one of an audit's that has an emergency rating, and that outages elsewhere can move.
type limited struct {
	index          int
	rateMW, roomMW float64
	priced         []int       // the outages of its priced pairs
	fears          regionSieve // passes every region whose outages may matter to it
}

// A regionSieve passes the indices that have been added to it, and in a large pool a few others.
type regionSieve [8]uint64

func (s *regionSieve) add(j int)         { s[j/64%len(s)] |= 1 << (j % 64) }
func (s *regionSieve) passes(j int) bool { return s[j/64%len(s)]&(1<<(j%64)) != 0 }

// bounded reports whether the bound on an outage's effect may rule it out.
func (l *limited) bounded() bool { return len(l.priced) == 0 && l.roomMW >= 0 }

// clears reports whether a pair is so far within its limit that no tolerance matters, if its outage moves the line by no more than this.
func (l *limited) clears(factor, movedMW float64) bool {
	return movedMW+2*RoundedMW*(1+math.Abs(factor))+1e-6*(l.rateMW+l.roomMW) < l.roomMW
}

// threatened lists the limited branches, but for those that the bound shows to be safe from the strongest outage of every region.
func (a *Audit) threatened(pricedOn map[int][]int) []limited {
	const branchNs = 100
	topMW := boundMW(a.brief.top())
	return slices.Concat(dense.MapRuns(len(a.branches), branchNs, func(from, to int) (list []limited) {
		for i := from; i < to; i++ {
			line, rateMW := &a.branches[i], a.rateMW(&a.View, i)
			if rateMW == 0 || line.unmoved() {
				continue
			}
			l := limited{index: i, rateMW: rateMW, roomMW: a.roomMW(line.id, rateMW, a.flows[i]), priced: pricedOn[line.id]}
			for j, reach := range a.reaches(i, l.roomMW/topMW) {
				if !(float64(reach)*boundMW(a.brief.Tops[j]) <= l.roomMW) {
					l.fears.add(j)
				}
			}
			if !l.bounded() || l.fears != (regionSieve{}) {
				list = append(list, l)
			}
		}
		return list
	})...)
}

func (a *Audit) eachOtherPair(e Excerpt, do visit) error {
	outages, err := a.describe(e)
	if err != nil {
		return err
	}
	return a.eachShownPair(e.Index, outages, do)
}

// doubted returns those of the region's own outages that the dispatch lists, though its patch has not measured them as such.
func (a *Audit) doubted() Excerpt {
	e := Excerpt{Index: a.regionIndex}
	for at, k := range a.own.shown {
		if k.gain == 0 {
			e.Outages = append(e.Outages, a.own.outages[at])
		}
	}
	return e
}

// A showing is some outages of the region at an index, while an audit goes through its branches.
type showing struct {
	regionIndex int
	outages     []shown
	shares      []float64   // of the branch in hand, by the skeleton's buses
	angles      [][]float64 // by outage: see sendsThrough
}

func (a *Audit) eachShownPair(regionIndex int, outages []shown, do visit) error {
	shares, giveBack := a.skeleton.borrow()
	defer giveBack()
	forTies := &showing{regionIndex: regionIndex, outages: outages, shares: shares}
	if regionIndex == a.regionIndex { // its survey has the pairs of two lines
		outages = nil
		for _, k := range forTies.outages {
			if k.tie {
				outages = append(outages, k)
			}
		}
	}
	forLines := &showing{regionIndex, outages, shares, make([][]float64, len(outages))}
	for i := range a.limited {
		if l := &a.limited[i]; l.bounded() && !l.fears.passes(regionIndex) {
			continue
		}
		s := forLines
		if a.branches[a.limited[i].index].tie {
			s = forTies
		}
		if err := a.eachOutage(&a.limited[i], s, do); err != nil {
			return err
		}
	}
	return nil
}

// sendsThrough is branch.sends for the n-th outage and one of the region's lines. A region has far more lines than it is
// shown outages, so this takes the outage's angles at the region's boundary, and needs no shares of the line.
func (a *Audit) sendsThrough(s *showing, n int, line *branch) (share float64) {
	k, first := s.outages[n].branch, a.skeleton.start[a.regionIndex]
	if k.opening != nil {
		return k.sends(line, nil)
	}
	if s.angles[n] == nil {
		s.angles[n] = make([]float64, a.skeleton.start[a.regionIndex+1]-first)
		for bus := range s.angles[n] {
			s.angles[n][bus] = flowOf(k.terms, a.x.of[first+bus]) / k.mwPerRad
		}
	}
	angles := s.angles[n]
	for _, t := range line.terms {
		share += float64(t.MWPerRad * angles[t.Bus-first])
	}
	return share
}

// A shown outage is one of an excerpt's. Its gain takes a solve on the whole skeleton, and a region is shown
// hundreds, so that waits until some pair needs it.
type shown struct {
	*branch
	flow     carried
	boundMW  float64 // on its strength, from its grade
	measured bool
}

// describe puts the outages of an excerpt into the skeleton. It measures only the stiff ones.
func (a *Audit) describe(e Excerpt) (outages []shown, err error) {
	s := a.skeleton
	for _, o := range e.Outages {
		if o.Folded {
			continue
		}
		if k := a.opened(o.Branch); k != nil {
			outages = append(outages, shown{k, carried{o.FlowMW, o.BackMW}, boundMW(o.Grade), true})
			continue
		}
		var k branch
		if i := slices.IndexFunc(s.ties[e.Index], func(t branch) bool { return t.id == o.Branch }); i >= 0 {
			k = s.ties[e.Index][i]
		} else if o.Line.Validate() != nil || slices.ContainsFunc(o.Terms, func(t Term) bool { return t.Bus >= len(s.regions[e.Index].Buses) }) {
			return nil, fmt.Errorf("the loss of branch %d is not described in the pool's network", o.Branch)
		} else {
			k = s.newBranch(e.Index, o.Line)
		}
		measured := s.open(&k, true)
		if !measured {
			k.size = k.leaving()
		}
		a.charge(&k)
		outages = append(outages, shown{&k, carried{o.FlowMW, o.BackMW}, boundMW(o.Grade), measured})
	}
	return outages, nil
}

// charge pays for a branch that has just been measured with fine parts, if it has.
func (a *Audit) charge(k *branch) {
	if k.opening != nil {
		*a.budget -= openingCost
	}
}

// eachOutage visits the pairs of one of the region's branches with some outages.
func (a *Audit) eachOutage(l *limited, s *showing, do visit) error {
	regionIndex, outages, shares := s.regionIndex, s.outages, s.shares
	i, line, rateMW, roomMW, priced := l.index, &a.branches[l.index], l.rateMW, l.roomMW, l.priced
	reach, stale := a.reachInto(i, regionIndex), 0.0
	if a.tieReach != nil && regionIndex == a.regionIndex && !line.tie {
		reach = float64(a.tieReach[i])
	}
	filled, needsShares := false, a.x == nil || line.tie || line.stiffTerms
	sends := func(n int, byShares bool) float64 {
		if !byShares {
			return a.sendsThrough(s, n, line)
		}
		if !filled {
			stale, filled = a.fill(shares, i, regionIndex, true), true
		}
		return outages[n].sends(line, shares)
	}
	for n := range outages {
		k := &outages[n]
		ruledOut := reach*k.boundMW <= roomMW // by the bound that Open has for the rest of the list
		if ruledOut && len(priced) == 0 {
			break
		}
		if k.id == line.id || ruledOut && !slices.Contains(priced, k.id) {
			continue
		}
		share := sends(n, needsShares)
		if stale != 0 {
			factor := math.Abs(share*k.gain) + stale*k.strength(1) + staleMargin
			if k.measured && l.clears(factor, factor*k.flow.mostMW()) {
				continue
			}
			stale = a.fill(shares, i, regionIndex, false)
			share = k.sends(line, shares)
		}
		if !k.measured {
			// The loss moves the line's flow by share * gain * flow, and the grade bounds gain * flow * size.
			// That is the bound by which Open ruled out the outages that are not shown, with the true share for the reach.
			harmless := math.Abs(share)*k.boundMW < roomMW*k.size
			if harmless && !slices.Contains(priced, k.id) {
				continue
			}
			k.measure(a.skeleton.through(k.branch, k.branch), true)
			a.skeleton.sharpen(k.branch)
			share, k.measured = sends(n, needsShares), true
			*a.budget--
			a.charge(k.branch)
		}
		if k.gain == 0 {
			continue
		}
		pair := Pair{Name: Name{Line: line.id, Outage: k.id}, Regions: [2]int{a.skeleton.regions[line.regionIndex].Region, a.skeleton.regions[regionIndex].Region},
			Factor: k.lodf(share), RateMW: rateMW}
		if l.clears(pair.Factor, math.Abs(pair.Factor)*k.flow.mostMW()) {
			continue
		}
		doubtMW := 0.0
		if a.breachMW(pair, a.flows[i].mw, k.flow.mw) > -2*signedToleranceMW(pair, a.flows[i].mw, k.flow.mw) {
			// A round states a factor, and a screening finds it, by sums in different orders. Either may have decided the pair.
			pair.Factor = k.lodf(a.skeleton.through(line, k.branch))
			doubtMW = 2*math.Abs((k.lodf(sends(n, true))-pair.Factor)*k.flow.mw) + lastDigits*(math.Abs(line.shiftMW)+math.Abs(pair.Factor*k.shiftMW))
			if pair.Factor == 0 {
				doubtMW += faintMW
			}
		}
		if err := do(pair, k.blur(), a.flows[i], k.flow, doubtMW); err != nil {
			return err
		}
	}
	return nil
}
