package sim

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
)

// -update saves writing the scripts' results by hand, a gain that was not measured. It is off because the test
// would then accept any change. Give it only after a change that is meant to alter them, and read the difference.
// See journal/decisions/scripts.md.
var updateFlag = flag.Bool("update", false, "rewrite the scripts in testdata with what they now show")

func scripts() map[string]string {
	texts := map[string]string{}
	for _, path := range must(filepath.Glob("testdata/*.txt")) {
		texts[path] = string(must(os.ReadFile(path)))
	}
	return texts
}

// The two seeds give every party other keys, and so every message another digest.
func TestScriptsShowWhatThePoolDoes(t *testing.T) {
	needsBids(t)
	t.Parallel()
	for path, want := range scripts() {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				got, result := PlayScript(want, seed, nil)
				if *updateFlag && seed == 0 {
					noError(os.WriteFile(path, []byte(got), 0o644))
					want = got
				}
				if result.Failure != nil {
					t.Fatal(result.Failure)
				}
				gotLines, wantLines := strings.Split(got+"\n(the end)", "\n"), strings.Split(want+"\n(the end)", "\n")
				for i := range min(len(gotLines), len(wantLines)) {
					if gotLines[i] != wantLines[i] {
						t.Fatalf("%s:%d, with seed %d:\n got: %s\nwant: %s\nIf the protocol has changed on purpose, run\n"+
							"\tgo test ./internal/lab/sim -run Scripts -update\nand see that the comments are still true.", path, i+1, seed, gotLines[i], wantLines[i])
					}
				}
			}
		})
	}
}

func TestEveryKindOfMessageIsShownInAListedScript(t *testing.T) {
	index, all := string(must(os.ReadFile("testdata/README.md"))), ""
	for path, text := range scripts() {
		if all += text; !strings.Contains(index, "("+filepath.Base(path)+")") {
			t.Errorf("testdata/README.md does not list %s", path)
		}
	}
	// No simulated pool has dispatched under a past format, and no script's equivalents or lines are large enough to go by differences.
	tooRare := []string{"PastStandIn", "Switching", "Rewiring"}
	// No state machine sends these. A node wraps the messages of an outlook or a rerun, calls for a rerun, and fetches revisions.
	ofNodes := []string{"Advisory", "Rerunning", "Summons", "GetRevisions", "Revisions"}
	for _, name := range message.Names() {
		if slices.Contains(tooRare, name) || slices.Contains(ofNodes, name) {
			continue
		}
		if !regexp.MustCompile(`(?m)^(agent|replica).* -> .* ` + name + `\b`).MatchString(all) {
			t.Errorf("no script shows a %s", name)
		}
	}
}
