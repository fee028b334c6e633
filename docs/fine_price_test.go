package docs_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/document"
)

func TestEveryReaderTakesAShadowPriceOfNineDecimals(t *testing.T) {
	need(t, "python3")
	p := pooltest.New(4, 3)
	p.SaveSecure()
	lines := p.Pool.Current().Agents[0].Territory.Lines
	o := p.SaveAltered(func(parts []dispatch.Part) {
		parts[0].Listing.Sums = []model.BindingSum{{Branch: lines[0], Contingency: lines[1], Shadow: -4e-9}, {Branch: lines[1], Contingency: lines[0], Shadow: 12.345678901}}
		parts[0].Outputs.Constraints = []model.Constraint{{Branch: lines[0], Shadow: 0.000036041}, {Branch: lines[1], Shadow: -3}}
	})
	data, dir := must(document.WriteOutcome(p.Pool, o)), t.TempDir()
	if _, err := document.ReadOutcome(p.Pool, data); err != nil {
		t.Error(err)
	}
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	write(path, data)
	if out, err := exec.Command("python3", "-B", "../examples/python/verify.py", poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
