package inputs_test

import (
	"testing"
	"testing/synctest"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestALineThatComesBackBringsNoRowFromBeforeItsFirstStay(t *testing.T) {
	if openbug.Expect(t, "ratings 10:7") {
		return
	}
	synctest.Test(t, func(t *testing.T) { newRandomRun(t, 14001362).play() })
}
