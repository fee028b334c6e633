package docs_test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
)

func TestEveryReaderTakesReservesOnlyAsTheyWereSealed(t *testing.T) {
	need(t, "python3")
	p := pooltest.ShortOfReserve()
	genuine, dir := must(document.WriteOutcome(p.Pool, p.Open().Save())), t.TempDir()
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	for i, before := range []string{`nothing`, `"reserves":[^}]*"mw":`, `"reserves":[^}]*"price":`, `"obligations":[^}]*"mw":`,
		`"requirements":[^}]*"short_mw":`, `"reserve_settlement":-`, `"shortfall"[^}]*"product":`} {
		data := regexp.MustCompile(before).ReplaceAll(genuine, []byte("${0}1"))
		if _, err := document.ReadOutcome(p.Pool, data); (err == nil) != (i == 0) {
			t.Errorf("with a digit after %s: %v", before, err)
		}
		write(path, data)
		if out, err := exec.Command("python3", "-B", "../examples/python/verify.py", poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput(); (err == nil) != (i == 0) {
			t.Errorf("with a digit after %s: %v: %s", before, err, out)
		}
	}
}
