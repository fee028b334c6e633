package sim

import "testing"

func TestASecurePoolBreaksNoPromiseUnderMixedFaults(t *testing.T) {
	t.Parallel()
	campaign(t, 12, func(seed uint64) Scenario { return Secured(Mixed(seed)) }, nil)
}

func TestNoOnePartyStopsASecurePoolWhileOthersCrash(t *testing.T) {
	t.Parallel()
	campaign(t, 4, func(seed uint64) Scenario { return Secured(Siege(seed)) }, sparesTheHonest)
}
