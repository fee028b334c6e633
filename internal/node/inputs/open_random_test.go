package inputs_test

import (
	"testing"
	"testing/synctest"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestALineThatComesBackBringsNoRowFromBeforeItsFirstStay(t *testing.T) {
	if openbug.Expect(t, `interval 21 has .*ratings 10:7.*, want`, `: (start|request for|row for|amend to|open |empty disk|move|down in|cut)`) {
		return
	}
	synctest.Test(t, func(t *testing.T) { newRandomRun(t, 14001362).play() })
}
