package admin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// Ten regions have become eight, and one more is to leave. The operator's agent has lost its data folder.
func TestAnOperatorWithNoDataConsentsOnADispatchFromAFile(t *testing.T) {
	p := pooltest.New(10, 2)
	before, fewer := p.Save(), &pool.Amendment{Version: 2, Parent: p.Pool.Fingerprint(), Remove: []int{9, 10}}
	operator := func(region int) *folder.Party {
		self := pool.Agent(region)
		return &folder.Party{Dir: t.TempDir(), Config: folder.Config{Party: self}, Keys: pool.Keyring{p.Secret(self)}}
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	inFile := func(o *signed.Outcome) string {
		path := filepath.Join(t.TempDir(), "outcome.json")
		data, err := document.WriteOutcome(p.Pool, o)
		check(err)
		check(os.WriteFile(path, data, 0o600))
		return path
	}
	for region := 1; region <= 7; region++ {
		c, err := operator(region).Consent(p.Pool, fewer)
		check(err)
		fewer.Add(c.Consent)
	}
	amended, err := p.Pool.Amend(fewer)
	check(err)
	p.Pool = amended
	a := &pool.Amendment{Version: 3, Parent: amended.Current().Hash, Remove: []int{8}}

	old, recent := inFile(before), inFile(p.Save())
	pooltest.WantError(t, reviewDraft(amended, a, old, new(Report)), "saved under a later version than 1")
	check(reviewDraft(amended, a, recent, new(Report)))
	check(reviewDraft(amended, a, "", new(Report)))
	for _, outcome := range []string{"", old} {
		_, err := (&Checks{OutcomeFile: outcome}).Consent(operator(1), amended, a, "", time.Now())
		pooltest.WantError(t, err, "could be saved twice")
	}
	_, err = (&Checks{OutcomeFile: recent}).Consent(operator(1), amended, a, "", time.Now())
	check(err)
}
