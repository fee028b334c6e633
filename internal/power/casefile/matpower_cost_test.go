package casefile_test

import (
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

func caseWith(rampAGC, cost string) string {
	return "mpc.baseMVA = 100;\nmpc.bus = [1 3 10 0 0 0 1];\nmpc.branch = [];\n" +
		"mpc.gen = [1 0 0 0 0 1 100 1 200 0 0 0 0 0 0 0 " + rampAGC + "];\nmpc.gencost = [" + cost + "];\n"
}

func TestAPiecewiseLinearCostIsACurveOfSteps(t *testing.T) {
	// The second slope is below the first by rounding alone.
	c := parse(t, caseWith("2.5", "1 0 0 4  10 300  20 500  30 699.995  40 999.995  0 0"))
	g := c.Gens[0]
	want := grid.Curve{{MW: 10, Price: 20}, {MW: 30, Price: 20}, {MW: 30, Price: 30}, {MW: 40, Price: 30}}
	if !reflect.DeepEqual(g.Curve, want) || g.C0 != 100 || g.CostPerH(50) != 1300 || g.RampUp != 2.5 || g.RampDown != 2.5 {
		t.Errorf("got %+v", g)
	}
	if again := parse(t, string(casefile.Format(c))).Gens[0]; !again.Equal(g) {
		t.Errorf("it reads back as %+v", again)
	}
}

func TestBadCostsAndRampRatesNameTheirLine(t *testing.T) {
	for want, text := range map[string]string{
		"5: generator 1: the cost is not convex":                 caseWith("0", "1 0 0 3 0 0 10 200 20 399.98"),
		"5: generator 1: point 2 of the cost is at 10 MW":        caseWith("0", "1 0 0 2 10 0 10 200"),
		"5: generator 1: a piecewise linear cost needs":          caseWith("0", "1 0 0 1 10 0"),
		"5: generator 1: the cost's slope up to point 2 is Na":   caseWith("0", "1 0 0 2 0 0 10 NaN"),
		"5: generator 1: the cost's row has 8 values":            caseWith("0", "2 0 0 3 0,02 20 5"),
		"5: generator 1: the cost's row has 7 values, but its 2": caseWith("0", "2 0 0 2 0,5 0; 2 0 0 2 0 0"),
		"6: the case has an A table":                             caseWith("0", "2 0 0 0") + "mpc.A = sparse(1, 2, 1);",
		"6: reserves.req has 1 values":                           caseWith("0", "2 0 0 0") + "mpc.reserves.req = 150;",
		"6: the case has a storage table":                        caseWith("0", "2 0 0 0") + "mpc.storage = [1 0 0];",
		"4: generator 1: a ramp rate is -1":                      caseWith("-1", "2 0 0 0"),
		"4: generator 1: the ramp rate up is NaN":                caseWith("NaN", "2 0 0 0"),
	} {
		if _, err := casefile.ParseCase("case.m", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
