package docs_test

import (
	"bytes"
	"path/filepath"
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
	p.Save()
	o := p.SaveAltered(func(parts []dispatch.Part) {
		parts[2] = dispatch.Undispatched(3)
		parts[2].Starts = model.Starts{{Gen: gen, MW: 12.345678}}
		parts[2].StartEnergies = model.StartEnergies{{Gen: gen, MWh: 23.456789, Covered: 1}}
	}, 3)
	genuine, dir := must(document.WriteOutcome(p.Pool, o)), t.TempDir()
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	forged := func(figure, with string) []byte { return bytes.Replace(genuine, []byte(figure), []byte(with), 1) }
	for i, data := range [][]byte{genuine, forged("12.345678", "12.345679"), forged("23.456789", "23.456788")} {
		read, err := document.ReadOutcome(p.Pool, data)
		if (err == nil) != (i == 0) || err == nil && !read.Outcome.Parts[2].Equal(o.Parts[2]) {
			t.Errorf("document %d: %v", i, err)
		}
		write(path, data)
		if out, err := verifyPy(t, poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput(); (err == nil) != (i == 0) {
			t.Errorf("document %d: %v: %s", i, err, out)
		}
	}
}
