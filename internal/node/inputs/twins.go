package inputs

import (
	"encoding/json"
	"fmt"
	"maps"

	"tieline.dev/tieline/internal/power/grid"
)

// Twins are in one place and have no names, as two circuits or two HVDC poles do, or two units at a bus.
// If a case gains or loses a row, only their figures can show that one has got the other's number.

// A likeness is all that a file says of a piece of equipment, but for its number.
type likeness struct {
	place, figures string
	inService      bool
}

// likenessesOf has those of a region's units, branches and links, by noun and then by number.
func likenessesOf(r *grid.Region) map[string]map[int]likeness {
	all, meanings := map[string]map[int]likeness{"generator": {}, "branch": {}, "link": {}}, numberingOf(r)
	add := func(noun string, number *int, inService *bool, piece any) {
		id, serves := *number, *inService
		*number, *inService = 0, false
		figures, _ := json.Marshal(piece) // a valid region has an encoding
		m := meanings[noun][id]
		place := fmt.Sprint(m.At)
		if noun != "link" { // whose name is only its place
			place += m.Name
		}
		all[noun][id] = likeness{place, string(figures), serves}
	}
	for _, g := range r.Gens {
		add("generator", &g.ID, &g.InService, &g)
	}
	for _, b := range r.Lines {
		add("branch", &b.ID, &b.InService, &b)
	}
	for _, t := range r.Ties {
		add("branch", &t.ID, &t.InService, &t)
	}
	for _, l := range r.InputLinks() {
		add("link", &l.ID, &l.InService, &l)
	}
	return all
}

// shiftedTwins marks the numbers that have passed from one twin to another, between two files.
func shiftedTwins(from, to *grid.Region) map[subject]bool {
	if from == to {
		return nil
	}
	shifted, before := map[subject]bool{}, likenessesOf(from)
	for noun, is := range likenessesOf(to) {
		was := before[noun]
		if maps.EqualFunc(was, is, func(a, b likeness) bool { return a.place == b.place }) { // only figures were edited
			continue
		}
		left, came := displaced(was, is), displaced(is, was)
		disturbed := disturbedPlaces(was, is)
		for id, old := range was {
			now, inUse := is[id]
			passed := inUse && now != old && now.place == old.place && (came[old] || left[now])
			if disturbed[old.place] && (passed || !inUse && came[old]) {
				shifted[subject{noun, id}] = true
			}
		}
		for _, id := range indistinct(was, is) {
			shifted[subject{noun, id}] = true
		}
	}
	return shifted
}

// indistinct lists the twins that may have changed numbers, for all that their figures show. None has in a place that
// keeps all its numbers, and gains only new ones that come after those.
func indistinct(was, is map[int]likeness) (ids []int) {
	type kind struct{ place, figures string }
	last, upset := map[string]int{}, map[string]bool{}
	var atPlace [2]map[string]int
	var alike [2]map[kind]int
	for i, file := range []map[int]likeness{was, is} {
		atPlace[i], alike[i] = map[string]int{}, map[kind]int{}
		for _, l := range file {
			atPlace[i][l.place]++
			alike[i][kind{l.place, l.figures}]++
		}
	}
	for id, old := range was {
		last[old.place] = max(last[old.place], id)
		upset[old.place] = upset[old.place] || is[id].place != old.place
	}
	for id, now := range is {
		_, wasInUse := was[id]
		upset[now.place] = upset[now.place] || was[id].place != now.place && (wasInUse || id < last[now.place])
	}
	for id, old := range was {
		k := kind{old.place, old.figures}
		isTwin := is[id].place == old.place && max(atPlace[0][old.place], atPlace[1][old.place]) > 1
		isKnown := is[id].figures == old.figures && alike[0][k] == 1 && alike[1][k] == 1
		if upset[old.place] && isTwin && !isKnown {
			ids = append(ids, id)
		}
	}
	return ids
}

// disturbedPlaces leaves out those in which every number has kept its figures, in service or not.
// That is how a twin is replaced by its like.
func disturbedPlaces(was, is map[int]likeness) map[string]bool {
	all := map[string]bool{}
	for id, old := range was {
		if is[id].figures != old.figures {
			all[old.place] = true
		}
	}
	return all
}

// displaced has the likenesses that another file lacks under their numbers.
func displaced(these, others map[int]likeness) map[likeness]bool {
	all := map[likeness]bool{}
	for id, l := range these {
		if others[id] != l {
			all[l] = true
		}
	}
	return all
}
