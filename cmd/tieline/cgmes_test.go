package main

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"tieline.dev/tieline/internal/lab/cgmestest"
)

// TestCGMES gives the scripts the folders north, south and boundary of cgmestest.Pair, with a limit in the north and a transformer
// of three windings in the south. week-2.zip has the north in another order, and week-3.zip with a line more.
func TestCGMES(t *testing.T) {
	testscript.Run(t, testscript.Params{Dir: "testdata/cgmes", RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
		north, south, boundary := cgmestest.Pair(cgmestest.Version3)
		north.Limit("rating", "ActivePowerLimit", "N1-X1-1", "patl", 200)
		south.Nodes(110, "S3", "S4")
		south.Transformer("bank", cgmestest.End{Node: "S2", RatedKV: 400, Ohms: 30},
			cgmestest.End{Node: "S3", RatedKV: 110, Ohms: 1}, cgmestest.End{Node: "S4", RatedKV: 110, Ohms: 1})
		for _, m := range []*cgmestest.Model{north, south, boundary} {
			if err := m.Files().Write(filepath.Join(env.WorkDir, m.Name)); err != nil {
				return err
			}
		}
		north.Shuffle(2)
		weeks := cgmestest.Files{"week-2.zip": north.Files().Zip()}
		north.Line("twin", "N1", "N2", 20)
		weeks["week-3.zip"] = north.Files().Zip()
		return weeks.Write(env.WorkDir)
	}})
}
