package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

// export runs that command on a pool's ledger, and returns its error.
func export(t *testing.T, p *pooltest.Pool, flags ...string) string {
	data, poolFile := t.TempDir(), filepath.Join(t.TempDir(), "pool.json")
	p.WriteLedger(data)
	must(0, os.WriteFile(poolFile, p.Pool.Marshal(), 0o600))
	cmd := exportCommand()
	cmd.SetArgs(append([]string{"prices", "--pool", poolFile, "--folder", data}, flags...))
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	return fmt.Sprint(cmd.Execute())
}

func TestAnEndOfARangeThatIsZeroOrEmptyIsNotTakenForOneLeftOut(t *testing.T) {
	p := pooltest.New(4, 2)
	p.Save()
	for _, flag := range []string{"--from=0", "--from=", "--to=0", "--to="} {
		if got := export(t, p, flag); !strings.Contains(got, "numbered from 1") {
			t.Errorf("%s: %s", flag, got)
		}
	}
}

func TestAnExportDoesNotSpliceTwoHistories(t *testing.T) {
	p := pooltest.New(4, 2)
	fork := p.Fork()
	p.Save()
	p.Refuse(1, "late")
	fork.Save(2)
	p.Records[0] = fork.Records[0]
	for _, from := range []string{"1", "2"} {
		if got := export(t, p, "--from", from); !strings.Contains(got, "two histories") {
			t.Errorf("from %s: %s", from, got)
		}
	}
}
