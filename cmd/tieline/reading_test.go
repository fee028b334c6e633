package main

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// TestReadingScripts runs testdata/reading/*.txtar on a history that has every
// kind of outcome and proof: as files, as the folder data, and at $API and $API2. The
// replica at $ALONE has no majority, the one at $FRAMING has forged a proof, and
// the one at $REMOTE is behind TLS and takes nobody for a local user. The one at $SCARCE
// is of another history, whose dispatch has violations. The one at $SECURE has the next dispatch too, with N-1.
func TestReadingScripts(t *testing.T) {
	p := pooltest.New(4, 2)
	files := map[string][]byte{"founding.json": p.Pool.Marshal()}
	var errs [7]error
	files["1.json"], errs[0] = document.WriteOutcome(p.Pool, p.Save())
	for i, proof := range []*signed.Proof{p.Equivocation(), p.Miscomputation(), p.DoubleReport()} {
		files[proof.Offence.String()+".json"], errs[1+i] = document.WriteProof(p.Pool, proof)
	}
	p.File(1, p.DoubleReport())
	p.Rotate(pool.Agent(2))
	files["2.json"], errs[4] = document.WriteOutcome(p.Pool, p.Save(3))
	files["3.json"], errs[5] = document.WriteOutcome(p.Pool, p.Refuse(2, "infeasible"))
	if files["pool.json"] = p.Pool.Marshal(); errors.Join(errs[:]...) != nil {
		t.Fatal(errs)
	}
	serve := func(change func(*apitest.State)) string {
		replica := apitest.NewReplica(p)
		replica.Change(change)
		server := httptest.NewServer(api.New(api.Config{Replica: replica, ID: 1}))
		t.Cleanup(server.Close)
		return server.URL
	}
	framing := func(s *apitest.State) {
		forged := p.Equivocation()
		forged.Headers[0].Leader, forged.Headers[1].Leader = 2, 2
		s.History.File(1, forged)
		s.Incidents = s.History.Incidents[1:]
	}
	guarded := api.New(api.Config{Replica: apitest.NewReplica(p), ID: 1, Tokens: rights.NewTokens(rights.Grants{"sesame": rights.Read})})
	remote := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		req.RemoteAddr = "192.0.2.1:1234"
		guarded.ServeHTTP(w, req)
	}))
	t.Cleanup(remote.Close)
	files["ca.pem"] = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: remote.Certificate().Raw})
	files["tokens"] = []byte("wrong\n" + remote.URL + " sesame\n")
	scarce := pooltest.New(4, 2)
	scarce.SetMarket(pooltest.Market)
	files["scarce.json"], errs[6] = document.WriteOutcome(scarce.Pool, scarce.SaveScarce())
	if files["scarce-pool.json"] = scarce.Pool.Marshal(); errs[6] != nil {
		t.Fatal(errs[6])
	}
	short := httptest.NewServer(api.New(api.Config{Replica: apitest.NewReplica(scarce), ID: 1}))
	t.Cleanup(short.Close)
	short2 := httptest.NewServer(short.Config.Handler)
	t.Cleanup(short2.Close)
	secured := scarce.SaveSecure()
	files["secure.json"], errs[6] = document.WriteOutcome(scarce.Pool, secured)
	if files["secure-pool.json"] = scarce.Pool.Marshal(); errs[6] != nil {
		t.Fatal(errs[6])
	}
	partial := pooltest.New(4, 2)
	partial.SaveSecure()
	files["unchecked.json"], errs[6] = document.WriteOutcome(partial.Pool, partial.SaveSecure(4))
	if files["unchecked-pool.json"] = partial.Pool.Marshal(); errs[6] != nil {
		t.Fatal(errs[6])
	}
	secure := httptest.NewServer(api.New(api.Config{Replica: apitest.NewReplica(scarce), ID: 1}))
	t.Cleanup(secure.Close)
	secure2 := httptest.NewServer(secure.Config.Handler)
	t.Cleanup(secure2.Close)
	rekeyed := pooltest.New(4, 2).InFormat(2)
	history := []*signed.Outcome{rekeyed.Save(), rekeyed.RefuseWithoutAgents("no agent is up")}
	rekeyed.Rotate(pool.Replica(1))
	for i, o := range append(history, rekeyed.Save()) {
		files[fmt.Sprintf("rekeyed-%d.json", i+1)], errs[i] = document.WriteOutcome(rekeyed.Pool, o)
	}
	if files["rekeyed-pool.json"] = rekeyed.Pool.Marshal(); errors.Join(errs[:]...) != nil {
		t.Fatal(errs)
	}
	urls := []string{
		"SECURE=" + secure.URL, "SECURE2=" + secure2.URL,
		"SCARCE=" + short.URL,
		"API=" + serve(func(*apitest.State) {}), "ALONE=" + serve(func(s *apitest.State) { s.Alone = true }),
		"API2=" + serve(func(*apitest.State) {}), "SCARCE2=" + short2.URL, "FRAMING=" + serve(framing), "REMOTE=" + remote.URL,
	}
	testscript.Run(t, testscript.Params{Dir: "testdata/reading", RequireExplicitExec: true, Setup: func(env *testscript.Env) (err error) {
		env.Vars = append(env.Vars, urls...)
		p.WriteLedger(filepath.Join(env.WorkDir, "data"))
		for name, data := range files {
			err = errors.Join(err, os.WriteFile(filepath.Join(env.WorkDir, name), data, 0o600))
		}
		return err
	}})
}

func TestAFileOfTokensThatOthersCanReadIsRefused(t *testing.T) {
	flags := readingFlags{tokenFile: t.TempDir() + "/tokens"}
	if os.WriteFile(flags.tokenFile, []byte("a-token"), 0o600) != nil || os.Chmod(flags.tokenFile, 0o644) != nil {
		t.Fatal("the file cannot be made")
	}
	if _, err := flags.clientConfig(false); err == nil {
		t.Error("it is taken")
	}
}
