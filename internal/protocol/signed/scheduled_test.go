package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestNoOutcomeCountsBeforeItsRostersFirstInterval(t *testing.T) {
	p := pooltest.New(4, 2)
	a := &pool.Amendment{Version: 2, Parent: p.Pool.Fingerprint(), FirstInterval: 2}
	for region := 1; region <= 3; region++ {
		a.Add(pool.Consent{Region: region, Signature: p.Secret(pool.Agent(region)).Sign(a.Digest())})
	}
	amended, err := p.Pool.Amend(a)
	if err != nil {
		t.Fatal(err)
	}
	p.Pool = amended
	pooltest.WantError(t, p.Save().Verify(amended), "before its roster's first interval")
	if err := p.Save().Verify(amended); err != nil {
		t.Error(err)
	}
}
