package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestASolveThatVastLinksBreakIsNotBlamedOnAnotherRegionsLoad(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{597, 1787, 2003} {
		p := newTestPool().centrally()
		p.unjudged = true
		data, liar := withVastLinks(seed)
		if _, err := p.play(data); err != nil && !strings.Contains(err.Error(), fmt.Sprintf("region %d would be left out", liar.ID)) {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In this draw, region 5 leaves a stand-in with vast figures. Its own audit then fails, unless region 3 is held too.
func TestASolveThatAnAbsentRegionBreaksIsNotBlamedOnOneThatIsPresent(t *testing.T) {
	if !usualMethod.Bids {
		t.Skip("a central solve is the same under both methods")
	}
	if openbug.Expect(t, `honest region \d would be left out`) {
		return
	}
	if _, err := playEdgeDraw(4006824, true); err != nil {
		t.Error(err)
	}
}
