package docs_test

import (
	"bytes"
	"path/filepath"
	"regexp"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/publish/document"
)

func TestEveryReaderTakesANamedContingencyOnlyAsItWasSealed(t *testing.T) {
	need(t, "python3")
	regions, named := gridtest.Towers(200)
	regions[0].Gens[1].MaxMW = 5 // which leaves a feeder overloaded
	p := pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties, Contingencies: grid.Contingencies{Named: named}})
	genuine, dir := must(document.WriteOutcome(p.Pool, p.Open().Save())), t.TempDir()
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	feeders := regexp.MustCompile(`"named_contingency": ?5`).FindAll(genuine, -1)
	if len(feeders) != 2 {
		t.Fatalf("the feeders are listed %d times, and not once for their price and once for their overload", len(feeders))
	}
	for i, stated := range []string{string(feeders[0]), `"named_contingency":6`, `"contingency":5`, `"contingency":2147483652`, `"contingency":1,"named_contingency":5`} {
		data := bytes.ReplaceAll(genuine, feeders[0], []byte(stated))
		if _, err := document.ReadOutcome(p.Pool, data); (err == nil) != (i == 0) {
			t.Errorf("with %s: %v", stated, err)
		}
		write(path, data)
		if out, err := verifyPy(t, poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput(); (err == nil) != (i == 0) {
			t.Errorf("with %s: %v: %s", stated, err, out)
		}
	}
}

func TestEveryReaderTakesAUnitsOwnPriceOnlyAsItWasSealed(t *testing.T) {
	need(t, "python3")
	regions, named := gridtest.Stations(200)
	p := pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties, Contingencies: grid.Contingencies{Named: named}})
	genuine, dir := must(document.WriteOutcome(p.Pool, p.Open().Save())), t.TempDir()
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	price := regexp.MustCompile(`("gen":13,[^}]*),"lmp":[^}]*`)
	for i, stated := range []string{`$0`, `$1`, `$1,"lmp":99`} {
		data := price.ReplaceAll(genuine, []byte(stated))
		if _, err := document.ReadOutcome(p.Pool, data); (err == nil) != (i == 0) {
			t.Errorf("with %s: %v", stated, err)
		}
		write(path, data)
		if out, err := verifyPy(t, poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput(); (err == nil) != (i == 0) {
			t.Errorf("with %s: %v: %s", stated, err, out)
		}
	}
}
