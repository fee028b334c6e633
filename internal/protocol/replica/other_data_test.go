package replica

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestARegionThatReturnsToALargePoolWithOtherDataStaysIn(t *testing.T) {
	if openbug.Expect(t, `the region that returned with another cost is left out`) {
		return
	}
	if disclosedTwice(t, 70_000).it.register.AtFault(0) {
		t.Error("the region that returned with another cost is left out")
	}
}
