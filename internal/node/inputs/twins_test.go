package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// twins has a unit, a line and a link of each of some sizes, all in the same place.
func twins(sizesMW ...float64) *grid.Region {
	r := TwoBuses()
	for i, mw := range sizesMW {
		id := i + 2
		outline := grid.LinkOutline{ID: id, From: 1, To: 2, FromRegion: r.ID, ToRegion: r.ID}
		r.Links = append(r.Links, grid.Link{LinkOutline: outline, InService: true, MaxMW: mw})
		r.Gens = append(r.Gens, grid.Gen{ID: id, Bus: 2, InService: true, MaxMW: mw})
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: 1, To: 2, InService: true, MWPerRad: 100, LimitMW: mw})
	}
	return r
}

func TestNoInputPassesBetweenThingsInOnePlaceThatHaveNoNames(t *testing.T) {
	for says, given := range map[string]grid.Inputs{
		"link 2":      {Links: []grid.LinkSetting{{Link: 2, InService: new(false)}}},
		"link 3":      {Links: []grid.LinkSetting{{Link: 3, InService: new(false)}}},
		"generator 2": limitOf(2, 1),
		"branch 2":    {Outages: []grid.Outage{{Branch: 2}}},
	} {
		for _, shifted := range []*grid.Region{twins(30, 10, 20), twins(20)} {
			a := newAmended(t, twins(10, 20))
			a.Expect(a.Put(1, 0, given), nil)
			a.enrol(3, shifted)
			a.expectWarning(says)
			a.runTo(3)
			a.ExpectLoads(3, false)
			a.ExpectProblem(says)
		}

		a := newAmended(t, twins(10, 20)) // one is added last, and another is uprated
		a.Expect(a.Put(1, 0, given), nil)
		a.enrol(3, twins(15, 20, 20))
		a.runTo(4)

		a = newAmended(t, twins(10, 20)) // what is given for the new numbers is in nobody's way
		a.enrol(3, twins(30, 10, 20))
		a.Expect(a.Put(3, 0, given), nil)
		a.runTo(3)
		a.expectBid(`":` + says[len(says)-1:])
	}
}

func TestATwinThatIsReplacedByItsLikeKeepsItsNumber(t *testing.T) {
	retired := func(r *grid.Region, i int) *grid.Region {
		r.Links[i].InService = false
		r.Gens[len(r.Gens)-len(r.Links)+i].InService = false
		r.Lines[len(r.Lines)-len(r.Links)+i].InService = false
		return r
	}
	for _, files := range [][2]*grid.Region{
		{twins(10), retired(twins(10, 10), 0)},
		{retired(twins(10, 10), 1), retired(twins(10, 10, 20), 0)}, // a spare goes into service
	} {
		a, given := newAmended(t, files[0]), limitOf(2, 1)
		given.Links, given.Outages = []grid.LinkSetting{{Link: 2, InService: new(false)}}, []grid.Outage{{Branch: 2}}
		a.Expect(a.Put(1, 0, given), nil)
		a.enrol(3, files[1])
		a.expectWarning("")
		a.runTo(4)
		a.expectBid(`"link":2`, `"branch":2`, `"gen":2`)
	}

	a := newAmended(t, retired(twins(10, 10), 0)) // the retired rows are tidied away
	a.Expect(a.Put(1, 0, limitOf(2, 1)), nil)
	a.enrol(3, twins(10))
	a.expectWarning("would sit out interval 3")
}

func TestNoInputPassesBetweenTwinsThatAreAlikeInEveryFigure(t *testing.T) {
	moveUp := func(r *grid.Region) *grid.Region { // as when another region's row is put in before them
		for i := range r.Links {
			r.Links[i].ID++
			r.Gens[i+1].ID++
			r.Lines[i+1].ID++
		}
		return r
	}
	for says, given := range map[string]grid.Inputs{
		"link 3":      {Links: []grid.LinkSetting{{Link: 3, InService: new(false)}}},
		"generator 3": limitOf(3, 1),
		"branch 3":    {Outages: []grid.Outage{{Branch: 3}}},
	} {
		for _, next := range []*grid.Region{twins(10, 10), twins(10, 12), moveUp(twins(10, 10, 10)), moveUp(twins(11, 12, 13))} {
			a := newAmended(t, twins(10, 10, 10))
			a.Expect(a.Put(1, 0, given), nil)
			a.enrol(3, next)
			a.expectWarning(says)
			a.runTo(3)
			a.ExpectLoads(3, false)
		}
	}
}
