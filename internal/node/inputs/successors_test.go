package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAnOutageIsNotLostInSilenceWhenARebuildIsUndone(t *testing.T) {
	a := newAmended(t, withLine8(1, 3))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.enrol(2, rebuiltLine8())
	a.Expect(a.Put(2, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 9, InService: true}}}), nil)
	a.runTo(3 + 2*inputs.KeptWhole)
	a.Restart()
	a.expectBid(`!"branch":8`)
	a.enrol(0, withLine8(1, 3))
	a.expectBid(`"branch":8`)
}

// withParallelLines has lines with no names between buses 1 and 3, each with a rating of its own.
func withParallelLines(ids ...int) *grid.Region {
	r := withLine8()
	for _, id := range ids {
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: 1, To: 3, InService: true, MWPerRad: 100, LimitMW: float64(40 + id)})
	}
	return r
}

func TestADoubtNamesEveryParallelLineThatAnOutageMayBeFor(t *testing.T) {
	a := newAmended(t, withParallelLines(8, 9))
	a.Expect(a.Put(1, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 9}}}), nil)
	a.enrol(2, withParallelLines(10, 11))
	a.expectWarning("anew for branch 10, and for branch 11")
	a.Expect(a.Put(2, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 10, InService: true}}}), nil)
	a.runTo(2)
	a.Restart()
	a.sitOutTo(3+2*inputs.KeptWhole, 1)
	a.Expect(a.Put(a.open, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 11}}}), nil)
	a.expectBid(`"branch":11`)
	a.runTo(a.open + 2*inputs.KeptWhole)
	a.expectBid(`"branch":11`)
}
