package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestUpSaysHowAnOldPoolGoesOn(t *testing.T) {
	dir := t.TempDir()
	site := &folder.Party{Dir: folder.Dir(dir, pool.Replica(1)), Config: folder.Config{Party: pool.Replica(1)}}
	old := pooltest.New(4, 2).InFormat(1).Pool.Marshal()
	if err := errors.Join(os.Mkdir(site.Dir, 0o700), site.SaveConfig(), os.WriteFile(filepath.Join(dir, folder.PoolFile), old, 0o644)); err != nil {
		t.Fatal(err)
	}
	if err := runUp(t.Context(), dir, 1, new(upPrinter)); err == nil || !strings.Contains(err.Error(), "run 'tieline upgrade "+dir) {
		t.Errorf("up says: %v", err)
	}
}
