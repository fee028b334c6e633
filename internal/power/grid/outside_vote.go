package grid

import (
	"cmp"
	"math"
	"slices"
)

// A ballot has the figures that regions give for one schedule. They are by region, since a liar may repeat one.
type ballot map[int]vote

type vote struct {
	mw    float64
	isEnd bool   // of a link, and so not a holder's
	seen  uint64 // the last interval that covered the region, or more than any if it is present
}

// ballots are by the Network of an Interchange.
type ballots map[int]ballot

func (all ballots) cast(h Holder, x Interchange, isEnd bool) {
	if all[x.Network] == nil {
		all[x.Network] = ballot{}
	}
	seen := uint64(math.MaxUint64)
	if h.Absent {
		seen = h.Stated.Interval
	}
	all[x.Network][h.Region] = vote{x.ExportMW, isEnd, seen}
}

func (all ballots) results() map[int]float64 {
	mw := map[int]float64{}
	for network, b := range all {
		mw[network] = cmp.Or(b.result(), 0) // not every reader of JSON keeps the sign of a zero
	}
	return mw
}

// result is never larger than two regions' figures, if two have any. Those who were seen last decide it, so it stays
// as it was once all are absent. Any other's figure is out of date, and counts only as that second one.
func (b ballot) result() float64 {
	var last uint64
	for _, v := range b {
		last = max(last, v.seen)
	}
	var mw, holdersMW, olderMW []float64
	for _, v := range b {
		switch {
		case v.seen < last:
			olderMW = append(olderMW, v.mw)
		case v.isEnd:
			mw = append(mw, v.mw)
		default:
			holdersMW = append(holdersMW, v.mw)
		}
	}
	if len(holdersMW) > 0 {
		mw = append(mw, median(holdersMW))
	}
	if len(b) > 1 && len(olderMW) == len(b)-1 {
		mostMW := max(slices.Max(olderMW), -slices.Min(olderMW))
		return min(max(mw[0], -mostMW), mostMW)
	}
	return median(mw)
}

// median takes, of two in the middle, the one nearer to zero. So one false figure can put no more on others' gateways than they gave.
func median(mw []float64) float64 {
	slices.Sort(mw)
	return slices.MinFunc(mw[(len(mw)-1)/2:len(mw)/2+1], func(a, b float64) int { return cmp.Compare(math.Abs(a), math.Abs(b)) })
}

// exports returns that of each of the group's networks, beside links that carry so much.
func (g holderGroup) exports(carriedMW map[int]float64) map[int]float64 {
	all := ballots{}
	for _, h := range g {
		for _, x := range h.Stated.exportsOn(carriedMW) {
			all.cast(h, x, false)
		}
	}
	return all.results()
}

// ruleOnLinks returns what each link to the outside carries, and those who have a say in that, with just their figures for it.
// Every holder in the pool has. So has another member, if all the holders name it as an end.
func ruleOnLinks(regions []Holder) (carriedMW map[int]float64, voters []Holder) {
	holders := slices.DeleteFunc(slices.Clone(regions), func(h Holder) bool { return !h.Stated.OfAHolder() })
	if len(holders) == 0 {
		return nil, nil
	}
	all := ballots{}
	for _, h := range regions {
		isHolder := h.Stated.OfAHolder()
		h.Stated.Interchange = slices.DeleteFunc(slices.Clone(h.Stated.Interchange), func(x Interchange) bool {
			omits := func(by Holder) bool {
				return !slices.Contains(by.Stated.Ends, LinkEnd{x.Network - LinkFigures, h.Region})
			}
			return !x.IsLink() || !isHolder && slices.ContainsFunc(holders, omits)
		})
		for _, x := range h.Stated.Interchange {
			all.cast(h, x, !isHolder)
		}
		voters = append(voters, h)
	}
	return all.results(), voters
}
