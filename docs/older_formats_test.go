package docs_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

func TestThePythonVerifierStillTakesTheVectorsOfOlderFormats(t *testing.T) {
	need(t, "python3")
	files := must(filepath.Glob("../internal/past/testdata/vectors-[12]/dispatch-[28].json"))
	if len(files) != 4 {
		t.Fatal("the older vectors have moved:", files)
	}
	for _, file := range files {
		p := must(pool.Parse(must(os.ReadFile(filepath.Join(filepath.Dir(file), "pool.json")))))
		genuine := must(os.ReadFile(file))
		if out, err := verifyInPython(t, p.Marshal(), p.Fingerprint(), genuine); err != nil {
			t.Errorf("%s: %s", file, out)
		}
		marked := bytes.Replace(genuine, []byte(`"lmp":`), []byte(`"status": "dead", "lmp":`), 1)
		if out, _ := verifyInPython(t, p.Marshal(), p.Fingerprint(), marked); !strings.Contains(out, "its format lacks") {
			t.Errorf("%s, with a status that nobody signed: %s", file, out)
		}
	}
}

func TestThePythonVerifierStillTakesTheVectorsOfFormats3And4(t *testing.T) {
	need(t, "python3")
	files := must(filepath.Glob("../internal/past/testdata/vectors-[34]/dispatch-[6-9].json"))
	if len(files) != 8 {
		t.Fatal("the older vectors have moved:", files)
	}
	for _, file := range files {
		p := must(pool.Parse(must(os.ReadFile(filepath.Join(filepath.Dir(file), "pool.json")))))
		if out, err := verifyInPython(t, p.Marshal(), p.Fingerprint(), must(os.ReadFile(file))); err != nil {
			t.Errorf("%s: %s", file, out)
		}
	}
}

func TestThePythonVerifierTakesOnlyWhatTheSwitchToFormat3Closed(t *testing.T) {
	need(t, "python3")
	p := pooltest.New(4, 2).InFormat(2)
	saved := must(document.WriteOutcome(p.Pool, p.Save()))
	rival := must(document.WriteOutcome(p.Pool, p.Fork().Save()))
	p.Refuse(1, "too late")
	p.Upgrade()
	file, fingerprint := p.Pool.Marshal(), p.Pool.Fingerprint()
	for _, genuine := range [][]byte{saved, must(document.WriteOutcome(p.Pool, p.Save()))} {
		if out, err := verifyInPython(t, file, fingerprint, genuine); err != nil {
			t.Error(out)
		}
	}
	if out, _ := verifyInPython(t, file, fingerprint, rival); !strings.Contains(out, "not in the ledger") {
		t.Error("of a dispatch for a refused interval:", out)
	}
	if out, _ := verifyInPython(t, flip(file, `"closes":`), fingerprint, saved); !strings.Contains(out, "did not close") {
		t.Error("with another last interval:", out)
	}
}

func TestThePythonVerifierKnowsEveryFieldOfARoster(t *testing.T) {
	need(t, "python3")
	p := pooltest.New(4, 2)
	p.Rotate(pool.Agent(2), func(m *pool.Member) { m.Vault = &pool.VaultStart{Run: 0xabc, Seq: 17, Digest: pool.Hash{9}} })
	settings := p.Pool.Current().Settings
	settings.Vault.Days, settings.Offers.Floor = 30, new(0.0)
	p.Schedule(settings, 1)
	dispatch := must(document.WriteOutcome(p.Pool, p.Save()))
	if out, err := verifyInPython(t, p.Pool.Marshal(), p.Pool.Fingerprint(), dispatch); err != nil {
		t.Error(out)
	}
}

func verifyInPython(t *testing.T, poolFile []byte, fingerprint pool.Hash, dispatch []byte) (string, error) {
	dir := t.TempDir()
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, poolFile)
	write(path, dispatch)
	out, err := verifyPy(t, poolPath, fingerprint.String(), path).CombinedOutput()
	return string(out), err
}
