package main

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// TestDeploymentGuideWorksAsWritten runs every sh block of the guide, and then of the procedures, in one
// shell, with real processes. It changes nothing but the port numbers.
func TestDeploymentGuideWorksAsWritten(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, tool := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("the guide needs %s", tool)
		}
	}
	childtest.Reads(t, "deploy", "examples")
	home := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	// TestMain has put this program on the PATH as tieline.
	shell := exec.CommandContext(ctx, "bash", "-euxc", guideScript(t))
	// Under the race detector each command would otherwise idle for a second at its end.
	shell.Dir, shell.Env = "../..", append(os.Environ(), "HOME="+home, "no_proxy=*", "GORACE=atexit_sleep_ms=0")
	if released := os.Getenv("TIELINE_RELEASED"); released != "" { // a folder with another tieline: see scripts/check-release
		shell.Env = append(shell.Env, "PATH="+released+string(os.PathListSeparator)+os.Getenv("PATH"))
	}
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := shell.CombinedOutput()
	if shell.Process != nil {
		syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
	}
	root := filepath.Join(home, "rehearsal")
	if err != nil {
		for name, log := range filesUnder(t, filepath.Join(root, "logs")) {
			t.Logf("%s:\n%s", name, log[max(len(log)-2000, 0):])
		}
		t.Fatalf("%v after:\n%s", err, output[max(len(output)-3000, 0):])
	}
	checkOnlyPublicFilesWerePosted(t, root)
}

func guideScript(t *testing.T) string {
	script := ""
	for _, page := range []string{"deployment.md", "procedures.md"} {
		text, err := os.ReadFile("../../docs/" + page)
		if err != nil {
			t.Fatal(err)
		}
		for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(text, -1) {
			script += string(block[1])
		}
	}
	address := regexp.MustCompile(`127\.0\.0\.1:\d+`)
	written := slices.Compact(slices.Sorted(slices.Values(address.FindAllString(script, -1))))
	ports, err := launch.FreePorts(len(written))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return address.ReplaceAllStringFunc(script, func(a string) string { return ports.Addresses[slices.Index(written, a)] })
}

func checkOnlyPublicFilesWerePosted(t *testing.T, root string) {
	secrets := []string{`"pmax"`, `"c1"`}
	for _, name := range strings.Fields("north east south west delta site-1 site-2 site-3b") {
		party, err := folder.Open(filepath.Join(root, name))
		if err != nil {
			t.Fatal(err)
		}
		secrets = append(secrets, party.Token)
		for _, key := range party.Keys {
			secrets = append(secrets, pool.Hash(key.Seed).String())
		}
	}
	for name, data := range filesUnder(t, filepath.Join(root, "post")) {
		if slices.ContainsFunc(secrets, func(secret string) bool { return bytes.Contains(data, []byte(secret)) }) {
			t.Errorf("post/%s holds a key, a token or an offer", name)
		}
	}
}

func filesUnder(t *testing.T, dir string) map[string][]byte {
	files := map[string][]byte{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
	return files
}
