package docs_test

import (
	"path/filepath"
	"regexp"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
)

func TestEveryReaderTakesReservesOnlyAsTheyWereSealed(t *testing.T) {
	eachFigureIsSealed(t, pooltest.ShortOfReserve(), `"reserves":[^}]*"mw":`, `"reserves":[^}]*"price":`, `"obligations":[^}]*"mw":`,
		`"requirements":[^}]*"short_mw":`, `"reserve_settlement":-`, `"shortfall"[^}]*"product":`)
}

func TestEveryReaderTakesLossesOnlyAsTheyWereSealed(t *testing.T) {
	longtest.Medium(t)
	p := pooltest.ShortOfReserve()
	p.AddLosses()
	eachFigureIsSealed(t, p, `"losses":[^}]*"mw":-?`, `"losses":[^}]*"price":`, `"losses":[^}]*"region":`, `"loss_mw":-?`, `"energy":`, `"loss":-?`)
	for _, r := range p.Regions {
		for i := range r.Gens {
			r.Gens[i].MinMW, r.Gens[i].MaxMW = 0, 0
		}
		for i := range r.Buses {
			r.Buses[i].LoadMW = 0
		}
	}
	eachFigureIsSealed(t, p, `"kind":"losses"[^}]*"mw":`, `"kind":"losses"[^}]*"bus":`, `"kind":"losses"[^}]*"region":`)
}

// eachFigureIsSealed has both readers take the pool's next dispatch, but not with a digit after any of the patterns.
func eachFigureIsSealed(t *testing.T, p *pooltest.Pool, patterns ...string) {
	need(t, "python3")
	genuine, dir := must(document.WriteOutcome(p.Pool, p.Open().Save())), t.TempDir()
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	for i, before := range append([]string{`nothing`}, patterns...) {
		data := regexp.MustCompile(before).ReplaceAll(genuine, []byte("${0}1"))
		if _, err := document.ReadOutcome(p.Pool, data); (err == nil) != (i == 0) {
			t.Errorf("with a digit after %s: %v", before, err)
		}
		write(path, data)
		if out, err := verifyPy(t, poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput(); (err == nil) != (i == 0) {
			t.Errorf("with a digit after %s: %v: %s", before, err, out)
		}
	}
}
