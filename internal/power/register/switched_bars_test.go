package register_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
)

// twoBars cuts the whole of a twoBarsCase as one region.
func twoBars(t *testing.T, onSecond ...int) *grid.Region {
	t.Helper()
	c, regionOf := twoBarsCase(t, onSecond...)
	return c.Split(regionOf)[0]
}

// twoBarsCase reads a RAW file whose bus 12 has a bar with 100 MW, and a second with two loads of 5 MW.
// Of its five lines, those to some buses are on the second bar.
func twoBarsCase(t *testing.T, onSecond ...int) (*grid.Case, map[int]int) {
	t.Helper()
	var buses, lines, terminals string
	for _, far := range []int{11, 13, 21, 31, 41} {
		bar := 1
		if slices.Contains(onSecond, far) {
			bar = 2
		}
		buses += fmt.Sprintf("%d, 'B%[1]d', 230.0, 2, 1\n", far)
		lines += fmt.Sprintf("12, %d, '1', 0.0, 0.%[1]d, 0.0, '', %s0.0, 0.0, 0.0, 0.0, 1\n", far, strings.Repeat("90.0, ", 12))
		terminals += fmt.Sprintf("12, %d, 'B', %d, '1'\n", bar, far)
	}
	text := "0, 100.0, 35\n\n\n0\n" + buses + "12, 'B12', 230.0, 2, 1\n0\n" +
		"12, '1', 1, 1, 1, 100.0\n12, '2', 1, 1, 1, 5.0\n12, '3', 1, 1, 1, 5.0\n0\n0\n" +
		"11, '1', 0.0, 0.0, 99.0, -99.0, 1.0, 0, 0, 100.0, 0.0, 1.0, 0.0, 0.0, 1.0, 1, 100.0, 300.0, 0.0\n0\n" +
		lines + strings.Repeat("0\n", 16) +
		"1, 'TOWN', 0.0, 0.0, 0.1\n1, 'A', 12, 1\n2, 'B', 12, 1\n0\n" +
		"1, 2, '1', 'COUPLER', 2, 1, 1, 0.0001, 70.0, 70.0, 70.0\n0\n" +
		terminals + "12, 1, 'L', '1'\n12, 2, 'L', '2'\n12, 2, 'L', '3'\n0\n0\nQ\n"
	c, err := casefile.Parse("case.raw", []byte(text), casefile.RawOptions{})
	if err != nil {
		t.Fatal(err)
	}
	regionOf := map[int]int{}
	for _, b := range c.Buses {
		regionOf[b.ID] = 1
	}
	return c, regionOf
}

// A load in force goes by its bus's number, so that must stay with its bar.
func TestABarKeepsItsNumberThoughItsLinesAreSwitchedToTheOther(t *testing.T) {
	founded := twoBars(t, 13)
	last, second := founded, founded.Buses[len(founded.Buses)-1].ID
	// The case's bus 12 is the second bar, then that again, and then the first.
	for week, next := range []struct {
		onSecond []int
		answer   string
	}{{[]int{13, 31, 41}, fmt.Sprint(second)}, {[]int{13, 31, 41}, ""}, {[]int{13}, "12"}} {
		o, answer := register.Options{Answers: register.Answers{}}, ""
		result, err := register.Match(last, twoBars(t, next.onSecond...), o)
		for err == nil && len(result.Questions) > 0 {
			for _, q := range result.Questions {
				o.Answers[q.Subject] = q.Choices[0].Answer
			}
			answer = o.Answers["case bus 12"]
			result, err = register.Match(last, twoBars(t, next.onSecond...), o)
		}
		if err != nil {
			t.Fatal(err)
		}
		if answer != next.answer {
			t.Errorf("week %d: the first choice for the case's bus 12 is %q, want %q", week+1, answer, next.answer)
		}
		last = result.Region
		for _, was := range founded.Buses {
			if is := last.Bus(was.ID); is == nil || is.LoadMW != was.LoadMW {
				t.Fatalf("week %d: bus %d was the bar with %g MW, and is now %+v", week+1, was.ID, was.LoadMW, is)
			}
		}
	}
}

// The two ends of a tie must agree on its bar, whichever of them enrols first.
func TestANeighbourIsAskedWhichBarItsTieEndsAt(t *testing.T) {
	cut := func(onSecond ...int) (*grid.Case, []*grid.Region) {
		c, regionOf := twoBarsCase(t, onSecond...)
		regionOf[31] = 2
		return c, c.Split(regionOf)
	}
	_, old := cut(13)
	c, next := cut(13, 31, 41)
	match := func(region int, other *grid.Region) *grid.Region {
		o := register.Options{Answers: register.Answers{}, BusNames: c.Names.Buses, Foreign: register.ForeignIn(other)}
		for {
			result, err := register.Match(old[region], next[region], o)
			if err != nil {
				t.Fatal(err)
			} else if result.Region != nil {
				return result.Region
			}
			for _, q := range result.Questions {
				o.Answers[q.Subject] = q.Choices[0].Answer
			}
		}
	}
	owner := match(0, old[1])
	for _, enrolled := range []*grid.Region{old[0], owner} {
		if theirs, ours := match(1, enrolled).Ties[0], owner.Ties[0]; theirs.From != ours.From || ours.From == 12 {
			t.Errorf("the tie runs from bus %d for the bars' owner, and from %d for its neighbour", ours.From, theirs.From)
		}
	}
}
