package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

func TestVerifyRejectsTwoOutcomesOfOneInterval(t *testing.T) {
	p := pooltest.New(4, 2).InFormat(2)
	first := p.Save()
	rival, refusal := p.Fork().Save(), p.RefuseWithoutAgents("genuine")
	forged := p.Fork().RefuseWithoutAgents("forged")
	third := p.Save()
	p.Rotate(pool.Replica(1))
	for name, c := range map[string]struct {
		outcomes []*signed.Outcome
		rejected int
	}{
		"one history, with a file twice":            {[]*signed.Outcome{third, first, refusal, first}, 0},
		"a dispatch of a refused interval":          {[]*signed.Outcome{third, rival, first, refusal}, 2},
		"a forged refusal, which harms no dispatch": {[]*signed.Outcome{first, third, forged}, 1},
	} {
		var files []string
		for i, o := range c.outcomes {
			files = append(files, filepath.Join(t.TempDir(), fmt.Sprint(i, ".json")))
			text, err := document.WriteOutcome(p.Pool, o)
			if err == nil {
				err = os.WriteFile(files[i], text, 0o600)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		cmd, said := new(cobra.Command), new(strings.Builder)
		cmd.SetOut(said)
		err := verifyFiles(cmd, p.Pool, files, false)
		if strings.Count(said.String(), "REJECTED") != c.rejected || (err != nil) != (c.rejected > 0) {
			t.Errorf("%s: want %d rejected, and got %v:\n%s", name, c.rejected, err, said)
		}
	}
}
