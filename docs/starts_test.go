package docs_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/document"
)

func TestEveryReaderTakesAnUndispatchedRegionsStartsOnlyAsTheyWereSealed(t *testing.T) {
	need(t, "python3")
	p := pooltest.New(4, 3)
	gen := p.Pool.Current().Agents[2].Territory.Gens[0]
	o := p.SaveAltered(func(parts []dispatch.Part) {
		parts[2].Starts = append(parts[2].Starts, model.Output{Gen: gen, MW: 12.345678})
	}, 3)
	genuine, dir := must(document.WriteOutcome(p.Pool, o)), t.TempDir()
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	for i, data := range [][]byte{genuine, bytes.Replace(genuine, []byte("12.345678"), []byte("12.345679"), 1)} {
		read, err := document.ReadOutcome(p.Pool, data)
		if (err == nil) != (i == 0) || err == nil && !slices.Equal(read.Outcome.Parts[2].Starts, o.Parts[2].Starts) {
			t.Errorf("document %d: %v", i, err)
		}
		write(path, data)
		if out, err := verifyPy(t, poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput(); (err == nil) != (i == 0) {
			t.Errorf("document %d: %v: %s", i, err, out)
		}
	}
}
