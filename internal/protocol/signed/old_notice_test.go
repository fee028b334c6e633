package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestANoticeVerifiesForEverAsOtherDocumentsDo(t *testing.T) {
	if openbug.Expect(t, `keys that are in force`) {
		return
	}
	p := pooltest.NewSaved()
	n := p.Notice(1)
	p.Rotate(pool.Replica(2))
	if err := n.Verify(p.Pool); err != nil {
		t.Error(err)
	}
}
