package contingency

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
)

// A witness insists on the leader's exact LODFs. If the compiler fused a product with a sum on the way to one,
// replicas on different processors would never countersign each other's rounds. Replicas also insist on the exact
// equivalent and sheet of the data that a region discloses.
func TestNoProcessorFusesTheArithmeticOfAFactor(t *testing.T) {
	longtest.Only(t)
	childtest.Reads(t, "internal/power")
	build := exec.Command("go", "build", "-gcflags=-S", ".", "../sparse", "../model/interior")
	build.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	listing, err := build.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %.500s", err, listing)
	}
	fused := regexp.MustCompile(`/(sparse/\w+|interior/(?:network|new|capacitors)|contingency/(?:skeleton|breaker))\.go:(\d+)\)\s+FN?M(?:ADD|SUB)D`)
	deliberate := false
	for _, at := range fused.FindAllStringSubmatch(string(listing), -1) {
		source, _ := os.ReadFile("../" + at[1] + ".go")
		number, _ := strconv.Atoi(at[2])
		if line := strings.Split(string(source), "\n")[number-1]; strings.Contains(line, "math.FMA(") {
			deliberate = true
		} else {
			t.Errorf("%s.go:%d needs float64() round its product: %s", at[1], number, strings.TrimSpace(line))
		}
	}
	if !deliberate {
		t.Error("the listing does not even show the one deliberate fused operation")
	}
}
