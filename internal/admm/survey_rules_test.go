package admm

import "slices"

// What the surveys need to know of the rules for ending an interval.

func fallbackOf(iv *interval) (text string) {
	if !iv.method.Bids && slices.ContainsFunc(slices.Concat(iv.inputs...), func(in Input) bool { return in.Report != nil && in.Report.Bids != nil }) {
		text += "+bids"
	}
	if iv.disclosed() {
		text += "+disclosed"
	}
	return text
}

func showsAll(r *Report) bool { return r.Disclosure != nil }

func mayStall(_ *Report, s *Slice) bool { return !s.Disclose }

func lastWord(s *Slice) bool { return s.Step >= centralStep-1 }

// stall answers as a region that will not say that it has settled.
func stall(r *Region, round, basedOn uint64, slice *Slice) (*Report, error) {
	return r.Step(round, basedOn, slice)
}
