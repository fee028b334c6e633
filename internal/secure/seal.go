package secure

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/admm"
)

// A Leaf is what a region's claim gains. In a real pool the dispatch would commit to its outages
// by a Merkle tree, so that any start of the list can be shown.
type Leaf struct {
	Outages   []Outage // descending by strength
	Strengths []float64
	Skipped   int // bridges
}

func grade(strength float64) byte { return byte(math.Ceil(8 * math.Log2(min(max(strength, 1), 2e9)))) }
func ungrade(g byte) float64      { return math.Exp2(float64(g) / 8) }

// Leaf takes the flows of the region's published outputs, and the boundary's angles of each region by position.
func (a *Agent) Leaf(flowsMW []float64, anglesOf func(region int) []float64) *Leaf {
	leaf, s := &Leaf{}, a.skeleton
	angle := func(bus int) float64 {
		next, _ := slices.BinarySearch(s.start, bus+1)
		return anglesOf(next - 1)[bus-s.start[next-1]]
	}
	var outages []*branch
	for i := range a.branches {
		b := &a.branches[i]
		if b.tie {
			b.flowMW = b.mwPerRad*(angle(b.terms[0].Bus)-angle(b.terms[1].Bus)) + b.localMW
		} else {
			b.flowMW = flowsMW[i]
		}
		if b.gain == 0 {
			leaf.Skipped++
		} else if len(b.terms) > 0 {
			outages = append(outages, b)
		}
	}
	slices.SortStableFunc(outages, func(a, b *branch) int { return cmp.Compare(b.strength(), a.strength()) })
	for _, k := range outages {
		o := Outage{k.id, k.flowMW, slices.Clone(k.terms)}
		for i := range o.Shift {
			o.Shift[i].MWPerRad *= k.gain / k.mwPerRad
		}
		leaf.Outages, leaf.Strengths = append(leaf.Outages, o), append(leaf.Strengths, k.strength())
	}
	leaf.Strengths = append(leaf.Strengths, 0)
	return leaf
}

// Tops is the same in every brief.
func Tops(leaves []*Leaf) (tops []byte) {
	for _, leaf := range leaves {
		tops = append(tops, grade(leaf.Strengths[0]))
	}
	return tops
}

// Brief picks the outages that a region must see, because no bound can rule them out or a pair of its own prices them.
func (c *Screener) Brief(region int, own *admm.Boundary, leaves []*Leaf, tops []byte) *Brief {
	feared := make([]float64, len(leaves)) // 1 over the greatest strength that is harmless
	for n, l := range c.regions[region] {
		if l.rateMW == 0 {
			continue
		}
		perMW := 1.001 / (l.rateMW + c.overMW[l.id] + c.leastMW + signedMW/2 - math.Abs(l.flowMW))
		if perMW < 0 {
			perMW = math.MaxFloat32
		}
		for j, reach := range c.reach[region][n] {
			if v := float64(reach) * perMW; v > feared[j] {
				feared[j] = v
			}
		}
	}
	b, priced := &Brief{Tops: tops}, map[int][]int{}
	for _, s := range own.Sums {
		if s.Kind != admm.PairSum {
			continue
		}
		if k := c.byID[s.Parts[len(s.Parts)-1].Branch]; k != nil && s.Parts[0].Region == own.Region {
			priced[k.region] = append(priced[k.region], k.id)
		}
	}
	for j, leaf := range leaves {
		if j == region || feared[j]*ungrade(tops[j]) <= 1 && priced[j] == nil {
			continue
		}
		n := slices.IndexFunc(leaf.Strengths, func(mw float64) bool { return feared[j]*mw <= 1 })
		e := Excerpt{j, leaf.Outages[:n:n], leaf.Strengths[n]}
		for _, o := range leaf.Outages[n:] {
			if slices.Contains(priced[j], o.ID) {
				e.Outages = append(e.Outages, o)
			}
		}
		b.Excerpts = append(b.Excerpts, e)
	}
	return b
}

// Check is an agent's part of the seal, after Leaf and admm.CheckResult. It sees that each of its
// branches holds after every outage in the pool, that each pair priced on them is real and at its
// limit, and that every sum on its branches is in the boundary of each other region that it names.
func (a *Agent) Check(own *admm.Boundary, brief *Brief, priceCap float64, boundaryOf func(id int) *admm.Boundary) error {
	for _, s := range own.Sums {
		if s.Kind != admm.PairSum {
			continue
		}
		for _, p := range s.Parts {
			if b := boundaryOf(p.Region); b == nil || !slices.ContainsFunc(b.Sums, s.Equal) || s.Parts[0].Branch != s.Group {
				return fmt.Errorf("region %d was not told the same of the pair on branch %d", p.Region, s.Group)
			}
		}
	}
	rest, angles := make([]float64, len(brief.Tops)), make([]float64, a.skeleton.buses())
	for j, g := range brief.Tops {
		rest[j] = ungrade(g)
	}
	for _, e := range brief.Excerpts {
		rest[e.Region] = e.Rest
	}
	rest[a.position] = 0
	for l := range a.branches {
		line := &a.branches[l]
		var priced []admm.PricedSum
		for _, s := range own.Sums {
			if s.Kind == admm.PairSum && s.Group == line.id {
				priced = append(priced, s)
			}
		}
		overMW, sum := own.OverMW(line.id), 0.0
		for _, s := range priced {
			if sum += s.Shadow; s.OverMW != overMW || s.Cap != priceCap || s.HighMW != line.rateMW || line.rateMW == 0 {
				return fmt.Errorf("a pair on branch %d has the wrong rating, cap or overload", line.id)
			}
		}
		if gap := sum - priceCap - admm.OverloadRise*overMW; priceCap > 0 && gap > 1e-6 || overMW != 0 && (gap < -1e-6 || priceCap == 0) || overMW < 0 {
			return fmt.Errorf("branch %d's pairs are priced over the cap, or it is overloaded under it", line.id)
		}
		if line.rateMW == 0 {
			continue
		}
		limitMW, worstMW := line.rateMW+overMW+own.SlackMW, 0.0
		after := func(id int, factor, flowMW float64) { // a priced pair that is real is struck off
			mw := line.flowMW + factor*flowMW
			worstMW = max(worstMW, math.Abs(mw))
			priced = slices.DeleteFunc(priced, func(s admm.PricedSum) bool {
				side, want := s.Parts[0].Weight, 0.0
				if len(s.Parts) == 2 && s.Parts[1].Branch == id {
					want = side * s.Parts[1].Weight
				} else if len(s.Parts) != 1 || id != 0 {
					return false
				}
				return math.Abs(side) == 1 && math.Abs(want-factor) < 1e-9 && math.Abs(side*mw-limitMW) < signedMW
			})
		}
		if a.reach[l] == nil {
			after(0, 0, 0)
		}
		for k := range a.branches {
			if lost := &a.branches[k]; k != l && lost.gain != 0 {
				after(lost.id, a.factors[l][k], lost.flowMW)
			}
		}
		roomMW := limitMW + signedMW - math.Abs(line.flowMW)
		for j, reach := range a.reach[l] {
			if j != a.position && rest[j] > 0 && float64(reach)*rest[j] > roomMW {
				return fmt.Errorf("it was not shown outages of region %d that could overload branch %d", a.skeleton.equivalents[j].Region, line.id)
			}
		}
		for _, e := range brief.Excerpts {
			if a.reach[l] != nil && (len(priced) > 0 || float64(a.reach[l][e.Region])*ungrade(brief.Tops[e.Region]) > roomMW) {
				a.x.fill(angles, line.terms, a.skeleton.ports[e.Region])
				for _, o := range e.Outages {
					after(o.ID, flowOf(o.Shift, angles), o.FlowMW)
				}
			}
		}
		if worstMW > limitMW+signedMW {
			return fmt.Errorf("branch %d is %.3g MW over its rating after an outage", line.id, worstMW-limitMW)
		}
		if len(priced) > 0 {
			return fmt.Errorf("a priced pair on branch %d is not real, or not at its limit", line.id)
		}
	}
	return nil
}
