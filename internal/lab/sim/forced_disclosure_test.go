package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestOneAgentCannotMakeEveryRegionDiscloseItsData(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `with one staller, \d+ replicas saw the regions asked for their data`) {
		return
	}
	s := rigged(3, Agents(1), Stallers[0])
	calm := s
	calm.Faults = nil
	play(t, calm, allSaved, keepsPrivacy)
	if err := keepsPrivacy(s, play(t, s, carriesOn)); err != nil {
		t.Error("with one staller,", err)
	}
}
