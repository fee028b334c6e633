package register_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
)

// twoBars cuts a RAW file whose bus 12 has a bar with 100 MW, and a second with two loads of 5 MW.
// Of its five lines, those to some buses are on the second bar.
func twoBars(t *testing.T, onSecond ...int) *grid.Region {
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
	return c.Split(regionOf)[0]
}

// A load in force goes by its bus's number, so that must stay with its bar, unless the operator is asked.
func TestABarKeepsItsNumberThoughItsLinesAreSwitchedToTheOther(t *testing.T) {
	if openbug.Expect(t, "bus 12 was the bar with 100 MW, and is taken for that with 10 MW") {
		return
	}
	old, next := twoBars(t, 13), twoBars(t, 13, 31, 41)
	o := register.Options{Answers: register.Answers{}}
	result, err := register.Match(old, next, o)
	for err == nil && len(result.Questions) > 0 {
		for _, q := range result.Questions {
			if q.Subject == "case bus 12" {
				return
			}
			o.Answers[q.Subject] = q.Choices[0].Answer
		}
		result, err = register.Match(old, next, o)
	}
	if err != nil {
		t.Fatal(err)
	}
	if was, is := old.Bus(12).LoadMW, result.Region.Bus(12).LoadMW; is != was {
		t.Errorf("bus 12 was the bar with %g MW, and is taken for that with %g MW", was, is)
	}
}
