package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestReplicasAndAQuorumOnOldDisksStartNoSecondHistory(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `interval 2 was saved, and is refused`) {
		return
	}
	p, _ := mostGoBack(t)
	if o := p.outcomeAt(p.replicas[0], 2); o != nil && !o.Saved() {
		t.Error("interval 2 was saved, and is refused")
	}
}
