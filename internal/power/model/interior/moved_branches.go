package interior

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A branch's number may have other ends in a new file. Its agent then keeps its outages and live ratings if it is the
// same branch, and so must a stand-in. Only the region has the names that tell, so its enrolled stand-in says.

// A move is what two files show of one number's ends.
type move int

const (
	unmarked move = iota // they are the same, or it has no name and has kept one of them
	moved
	replaced // the number stands for another branch
)

// landmarks are what a file's branches are known by.
type landmarks struct {
	names   grid.NameList
	named   map[string]int     // how many have each name
	between map[model.Ends]int // how many join two buses
}

func branchesOf(r *grid.Region) []grid.Branch {
	all := slices.Clone(r.Lines)
	for _, tie := range r.Ties {
		all = append(all, tie.Branch)
	}
	return all
}

func landmarksOf(r *grid.Region) landmarks {
	l := landmarks{r.Names.Branches, map[string]int{}, map[model.Ends]int{}}
	for _, b := range branchesOf(r) {
		l.named[l.names.Of(b.ID)]++
		l.between[placeOf(&b)]++
	}
	return l
}

// nameOf is empty for a name that branches share.
func (l landmarks) nameOf(branch int) string {
	if name := l.names.Of(branch); l.named[name] == 1 {
		return name
	}
	return ""
}

func placeOf(b *grid.Branch) model.Ends {
	return model.Ends{From: min(b.From, b.To), To: max(b.From, b.To)}
}

func shareAnEnd(a, b *grid.Branch) bool {
	return a.From == b.From || a.From == b.To || a.To == b.From || a.To == b.To
}

func moveOf(old, now landmarks, was, is *grid.Branch) move {
	wasCalled, isCalled, place := old.nameOf(was.ID), now.nameOf(is.ID), placeOf(was)
	switch {
	case was.From == is.From && was.To == is.To:
		return unmarked
	case wasCalled != "" && wasCalled == isCalled:
		return moved
	case wasCalled != "" && now.named[wasCalled] == 1: // it has another number
		return replaced
	case place == placeOf(is):
		return moved
	case wasCalled != "" && isCalled != "", !shareAnEnd(was, is), now.between[place] >= old.between[place]:
		return replaced
	}
	return unmarked
}

// WithInputs gives a branch of an enrolled stand-in the status and ratings that were signed for its number between
// other ends, if any were. TakeChanges must follow, since the file may change those, or have replaced the branch.
// If nothing says whether it is the same one, it is closed only if both have it so, and has the lower ratings.
// One that is only turned round needs no mark if there is an earlier stand-in, from which TakeChanges tells what were inputs.
func (x *Fixed) WithInputs(filed grid.Branch, signed *grid.Branch, earlier *Fixed) grid.Branch {
	if signed == nil {
		return filed
	}
	closed, rating := signed.InService, model.RatingOf(signed)
	turned := placeOf(signed) == placeOf(&filed) && len(earlier.Buses) > 0
	if !turned && !slices.ContainsFunc(x.Changes, func(c BranchChange) bool { return c.Branch == filed.ID && c.Moved }) {
		if !shareAnEnd(signed, &filed) {
			return filed
		}
		closed, rating = closed && filed.InService, rating.Lower(model.RatingOf(&filed))
	}
	filed.InService, filed.LimitMW, filed.EmergencyMW = closed, rating.LimitMW, rating.EmergencyMW
	return filed
}
