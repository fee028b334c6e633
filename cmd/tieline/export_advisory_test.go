package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/publish/document"
)

// TestOutlookScripts runs testdata/outlook/*.txtar on a pool that has saved interval 1, and expects a shortage in 3.
func TestOutlookScripts(t *testing.T) {
	p, sites := apitest.NewSites(t, 4, func(id int, r *apitest.Replica) http.Handler {
		return api.New(api.Config{Replica: r, Outlooks: r.Outlooks(), ID: id})
	})
	files := map[string][]byte{"founding.json": p.Pool.Marshal()}
	p.AskForOutlook(2)
	var errs [2]error
	files["1.json"], errs[0] = document.WriteOutcome(p.Pool, p.Save())
	advice := p.Advise(pooltest.Calm, pooltest.Short)
	files["advice.json"], errs[1] = document.WriteAdvice(p.Pool, advice[1])
	files["pool.json"] = p.Pool.Marshal()
	sites.Show(p)
	for _, site := range sites {
		site.Advise(advice...)
	}
	testscript.Run(t, testscript.Params{Dir: "testdata/outlook", RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
		err := errors.Join(errs[:]...)
		for name, data := range files {
			err = errors.Join(err, os.WriteFile(filepath.Join(env.WorkDir, name), data, 0o600))
		}
		return err
	}})
}
