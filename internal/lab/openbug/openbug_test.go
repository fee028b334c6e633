package openbug

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// The specimens fail on purpose, so -specimens is off, and only the test that examines them gives it. It has no
// gain to measure, and no journal entry.
var playSpecimens = flag.Bool("specimens", false, "play the tests that TestOnlyTheStatedFailurePasses examines")

const (
	reason  = `region \d+ is absent`
	chatter = `it took \d+ rounds`

	open, gone, other = "the bug is still open", "the bug no longer shows", "fails for another reason"
)

// Each specimen is the test of an open bug, with the verdict and the words that it should get.
var specimens = map[string]struct {
	test           func(t *testing.T)
	verdict, words string
}{
	"error":          {func(t *testing.T) { t.Error("region 4 is absent") }, "PASS", open},
	"fatal (a+b)/c":  {func(t *testing.T) { t.Fatal("in interval 2\nregion 4 is absent") }, "PASS", open},
	"panic":          {func(t *testing.T) { go panic("region 4 is absent"); time.Sleep(time.Hour) }, "PASS", open},
	"harmless log":   {func(t *testing.T) { t.Log("it took 3 rounds"); t.Error("region 4 is absent") }, "PASS", open},
	"parallel parts": {parallelParts("region 4 is absent", "region 5 is absent"), "PASS", open},

	"fixed":         {func(t *testing.T) {}, "FAIL", gone},
	"only logged":   {func(t *testing.T) { t.Log("region 4 is absent") }, "FAIL", gone},
	"another error": {func(t *testing.T) { t.Error("a dispatch is lost") }, "FAIL", other},
	"both errors":   {func(t *testing.T) { t.Error("region 4 is absent"); t.Error("a dispatch is lost") }, "FAIL", other},
	"both in parts": {parallelParts("region 4 is absent", "a dispatch is lost"), "FAIL", other},
	"then a panic":  {func(t *testing.T) { t.Error("region 4 is absent"); panic("a dispatch is lost") }, "FAIL", other},
	"then an exit":  {func(t *testing.T) { t.Error("region 4 is absent"); os.Exit(1) }, "FAIL", other},
	"only harmless": {func(t *testing.T) { t.Error("it took 3 rounds") }, "FAIL", other},
	"only printed":  {func(t *testing.T) { t.Output().Write([]byte("region 4 is absent\n")); t.Fail() }, "FAIL", other},

	"skipped": {func(t *testing.T) { t.Skip("there is no browser") }, "SKIP", "there is no browser"},
}

func parallelParts(errors ...string) func(*testing.T) {
	return func(t *testing.T) {
		t.Parallel()
		for _, text := range errors {
			t.Run("part", func(t *testing.T) { t.Parallel(); t.Error(text) })
		}
	}
}

func TestSpecimens(t *testing.T) {
	if !*playSpecimens {
		return
	}
	for name, s := range specimens {
		t.Run(name, func(t *testing.T) {
			if Expect(t, reason, chatter) {
				return
			}
			s.test(t)
		})
	}
}

func TestOnlyTheStatedFailurePasses(t *testing.T) {
	for name, s := range specimens {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			said, err := examine(t, name, "")
			verdict := "\n    --- " + s.verdict + ": TestSpecimens/"
			if (err != nil) != (s.verdict == "FAIL") || !strings.Contains(said, verdict) || !strings.Contains(said, s.words) {
				t.Errorf("want %s with %q, but got %v:\n%s", s.verdict, s.words, err, said)
			}
		})
	}
}

func TestTheFailureItselfCanBeSeen(t *testing.T) {
	if said, err := examine(t, "error", setting); err == nil || !strings.Contains(said, "region 4 is absent") {
		t.Errorf("%v:\n%s", err, said)
	}
}

// examine plays one specimen as 'go test' would.
func examine(t *testing.T, name, value string) (said string, err error) {
	pattern := strings.NewReplacer(" ", "_", "(", `\(`, "+", `\+`, ")", `\)`, "/", "$/^").Replace("TestSpecimens/" + name)
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-specimens", "-test.v", "-test.run=^"+pattern+"$")
	cmd.Env = append(os.Environ(), variable+"="+value)
	output, err := cmd.CombinedOutput()
	return string(output), err
}
