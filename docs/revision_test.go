package docs_test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

func TestThePythonVerifierTakesARevisionOnlyWithItsConsents(t *testing.T) {
	need(t, "python3")
	readsPython(t)
	p := pooltest.New(4, 2, pooltest.WithStandby)
	p.Save()
	first := p.Save()
	p.Rotate(pool.Agent(2))
	for region := 5; region <= 7; region++ {
		p.Join(region)
	}
	p.Refuse(1, "the pool was down")
	draft := p.DraftWithout(2, []int{4})
	agreed := func(v *signed.Revision, regions ...int) []byte {
		return must(document.WriteRevision(p.Pool, p.Agree(v, regions...)))
	}
	genuine, unallowed := agreed(draft, 1, 2, 3, 5, 6), *draft
	unallowed.Correction.Leaves = draft.Correction.Leaves[:4]
	rebid := p.DraftWithout(2, nil, func(_ *dispatch.Head, parts []dispatch.Part) { parts[2].Commitment[0]++ })
	with := func(old, new string) []byte { return bytes.Replace(genuine, []byte(old), []byte(new), 1) }

	dir := t.TempDir()
	poolPath, firstPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "first.json"), filepath.Join(dir, "revision.json")
	write(poolPath, p.Pool.Marshal())
	write(firstPath, must(document.WriteOutcome(p.Pool, first)))
	program := strings.Replace(remembering, `runpy.run_path("../examples/python/verify.py"`,
		`sys.path.append("../examples/python"); runpy.run_path("../examples/python/verify_revision.py"`, 1)
	for says, text := range map[string][]byte{
		"the revision of interval 2 is genuine":  genuine,
		"it is not a revision":                   agreed(draft),
		"it lacks the consents":                  agreed(draft, 1, 2, 3, 4),
		"the consents of over two thirds":        agreed(draft, 1, 2, 5, 6, 7),
		"lacks a quorum's leave":                 agreed(&unallowed, 1, 2, 3, 5, 6),
		"has bid other inputs":                   agreed(rebid, 1, 2, 3, 5, 6),
		"cannot go without":                      with(`"without":[4]`, `"without":[1,4]`),
		"starts and regions":                     with(`"without":[4],`, ""),
		"of another dispatch":                    agreed(p.DraftOf(1), 1, 2, 3, 5, 6),
		"region 1 is not genuine":                with("bad telemetry", "good telemetry"),
		"does not give the revision's digest":    with(draft.Digest().String(), first.Digest().String()),
		"no signature covers":                    with(`"after"`, `"generators":[],"after"`),
		"the content does not give the digest":   with(`"headroom_mw":5`, `"headroom_mw":6`),
		"a signature is repeated, or out of ord": with(`"consents":[{"region":1`, `"consents":[{"region":2`),
	} {
		write(path, text)
		out, err := exec.Command("python3", "-B", "-c", program, pairings, poolPath, p.Pool.Fingerprint().String(), firstPath, path).CombinedOutput()
		if (err == nil) != bytes.Equal(text, genuine) || !bytes.Contains(out, []byte(says)) {
			t.Errorf("want %q: %v: %s", says, err, out)
		}
	}
}
