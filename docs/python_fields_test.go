package docs_test

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/fieldfuzz"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// judgeMany keeps verify.py running. A question is a line with a pool's file, its fingerprint and a dispatch's file.
// A pairing takes it a second, and other tests cover those. So here the first about each pool's file,
// which is genuine, passes unchecked, and no other does.
const judgeMany = `
import functools, sys
sys.path.insert(0, "../examples/python")
import verify
first = {}
verify.bls.verify_all = lambda claims: first.setdefault(pool, claims) == claims
verify.signed, verify.times = functools.cache(verify.signed), functools.cache(verify.times)
rosters = functools.cache(lambda path, fingerprint: verify.rosters(verify.load(path), fingerprint))
for line in sys.stdin:
    pool, fingerprint, dispatch = line.rstrip("\n").split("\t")
    try:
        verify.verify(rosters(pool, fingerprint), verify.load(dispatch))
        print("genuine", flush=True)
    except (Exception, SystemExit) as e:
        print(repr(e)[:300], flush=True)
`

// oldestPython is the version that examples/README.md asks for, if this machine has it.
func oldestPython(f *testing.F) string {
	if exec.Command("python3.9", "-V").Run() == nil {
		return "python3.9"
	}
	need(f, "python3")
	return "python3"
}

func FuzzThePythonVerifierAgreesOnEveryField(f *testing.F) {
	var pools []*pool.Pool
	var docs [][]byte
	dir := f.TempDir()
	for _, p := range pooltest.EachMarket() {
		for _, r := range p.Records {
			if r.Outcome.Saved() {
				write(filepath.Join(dir, fmt.Sprint(len(pools))), p.Pool.Marshal())
				pools, docs = append(pools, p.Pool), append(docs, must(document.WriteOutcome(p.Pool, &r.Outcome)))
			}
		}
	}
	python := exec.Command(oldestPython(f), "-B", "-c", judgeMany)
	python.Stderr = os.Stderr
	questions, answers := must(python.StdinPipe()), bufio.NewReader(must(python.StdoutPipe()))
	must(0, python.Start())
	defer python.Wait()
	defer questions.Close()
	compare := func(t testing.TB, i int, doc []byte) {
		path := filepath.Join(dir, "dispatch.json")
		write(path, doc)
		fmt.Fprintf(questions, "%s\t%s\t%s\n", filepath.Join(dir, fmt.Sprint(i)), pools[i].Fingerprint(), path)
		answer := must(answers.ReadString('\n'))
		if _, err := document.ReadOutcome(pools[i], doc); (err == nil) != (answer == "genuine\n") {
			t.Errorf("Python says %q, and Go says %v", answer, err)
		}
	}
	for i, doc := range docs {
		compare(f, i, doc)
	}
	fields := fieldfuzz.NewJSON(docs...)
	fieldfuzz.Run(f, 100, func(t *testing.T, rng *rand.Rand) {
		i := rng.IntN(len(docs))
		compare(t, i, fields.Mutate(rng, docs[i]))
	})
}
