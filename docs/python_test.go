package docs_test

import (
	"bytes"
	"os/exec"
	"testing"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/protocol/pool"
)

// pairings is a folder that lasts for one run of these tests.
var pairings string

// remembering runs verify.py as a program. A pairing takes it a second, and many documents here share a
// confirmation. So it keeps each verdict in the folder that is its first argument, by all that was asked.
const remembering = `
import hashlib, pathlib, runpy, sys
sys.path.append("../check")
import bls
folder, afresh = pathlib.Path(sys.argv.pop(1)), bls.verify_all
def verify_all(claims):
    name = hashlib.sha256(repr(claims).encode()).hexdigest()
    for verdict in True, False:
        if (folder / f"{name}.{verdict}").exists():
            return verdict
    verdict = afresh(claims)
    (folder / f"{name}.{verdict}").touch()
    return verdict
bls.verify_all = verify_all
runpy.run_path("../examples/python/verify.py", run_name="__main__")
`

func readsPython(t testing.TB) { childtest.Reads(t, "examples/python", "check") }

// verifyPy is verify.py with these arguments.
func verifyPy(t testing.TB, args ...string) *exec.Cmd {
	readsPython(t)
	return exec.Command("python3", append([]string{"-B", "-c", remembering, pairings}, args...)...)
}

// The other tests have imported bls for it.
func TestThePythonExampleRunsByItself(t *testing.T) {
	need(t, "python3")
	readsPython(t)
	fingerprint := must(pool.Parse(vector("pool"))).Fingerprint().String()
	cmd := exec.Command("python3", "-B", "../examples/python/verify.py", "vectors/pool.json", fingerprint, "vectors/dispatch-1.json")
	if out, err := cmd.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("is genuine")) {
		t.Errorf("%v: %s", err, out)
	}
}
