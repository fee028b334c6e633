package inputs_test

import (
	"testing"
	"testing/synctest"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
)

// In this year a bus changes hands with two units, and the export has each in the row of the other's number.
func TestUnitsThatChangeHandsAreNotKnownByTheirRows(t *testing.T) {
	longtest.Only(t)
	synctest.Test(t, func(t *testing.T) { playYear(t, 741480) })
}

// In this year a unit gets an offer ahead. Its agent is then down while one file adds the unit, and the next lowers its rating.
func TestAnOfferIsCappedThoughItsAgentMissedTheFileThatItWasMadeFor(t *testing.T) {
	longtest.Only(t)
	if openbug.Expect(t, `no warning says "older than the file that lowers"`, `from interval \d+:`, `region \d+ (starts|is down)`, `postponed to`) {
		return
	}
	synctest.Test(t, func(t *testing.T) { playYear(t, 741546) })
}
