package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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
		err := verifyFiles(cmd, p.Pool, files, false, wanted{})
		if strings.Count(said.String(), "REJECTED") != c.rejected || (err != nil) != (c.rejected > 0) {
			t.Errorf("%s: want %d rejected, and got %v:\n%s", name, c.rejected, err, said)
		}
	}
}

func TestVerifyNamesTheReleaseThatCanCheckAnOldProof(t *testing.T) {
	for file, says := range map[string]string{
		"vectors-1/miscomputation.json": "NOT CHECKED(.|\n)*release 582b9f50(.|\n)*anyone can make such a file",
		"vectors-2/contradiction.json":  "NOT CHECKED(.|\n)*release 4f5ed9e8",
		"vectors-2/double-report.json":  "a genuine proof against agent-2(.|\n)*47.25",
		"vectors-1/equivocation.json":   "a genuine proof against replica-1",
	} {
		path := filepath.Join("../../internal/past/testdata", file)
		cmd, said := rootCommand(), new(strings.Builder)
		cmd.SetOut(said)
		cmd.SetArgs([]string{"verify", "--pool", filepath.Dir(path), path})
		if err := cmd.Execute(); err != nil || !regexp.MustCompile(says).MatchString(said.String()) {
			t.Errorf("%s: %v\n%s", file, err, said)
		}
	}
}

func TestVerifyRejectsAnOldProofAgainstAKeyThatTheSwitchDoesNotList(t *testing.T) {
	listed := pooltest.New(4, 2).InFormat(2)
	last, proof := listed.Save().Last(), listed.PastMiscomputation()
	unlisted := listed.Fork()
	listed.File(last, proof)
	for _, p := range []*pooltest.Pool{listed, unlisted} {
		p.Upgrade()
		data, err := document.WriteProof(p.Pool, proof)
		if err := cmp.Or(err, new(verdict).proof(p.Pool, data)); (err == nil) != (p == listed) {
			t.Errorf("where it is %v that the key is listed: %v", p == listed, err)
		}
	}
}
