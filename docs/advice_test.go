package docs_test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
)

func TestThePythonVerifierTakesAdviceOnlyAsAdvice(t *testing.T) {
	need(t, "python3")
	p := pooltest.New(4, 2, pooltest.WithStandby)
	p.AskForOutlook(1)
	p.Save()
	genuine := must(document.WriteAdvice(p.Pool, p.Advise(pooltest.Short)[0]))
	binding := must(document.WriteOutcome(p.Pool, p.Save()))
	var inner struct{ Figures json.RawMessage }
	must(0, json.Unmarshal(genuine, &inner))
	with := func(text []byte, old, new string) []byte { return bytes.Replace(text, []byte(old), []byte(new), 1) }
	poolPath, path := filepath.Join(t.TempDir(), "pool.json"), filepath.Join(t.TempDir(), "advice.json")
	write(poolPath, p.Pool.Marshal())
	for name, c := range map[string]struct {
		flags []string
		text  []byte
		says  string
	}{
		"genuine":              {[]string{"--advisory"}, genuine, "genuine ADVICE for interval 2"},
		"as a dispatch":        {nil, genuine, "it is not a dispatch"},
		"relabelled":           {nil, with(inner.Figures, "advisory", "dispatch"), "another pool"},
		"a dispatch":           {[]string{"--advisory"}, binding, "it is not advisory"},
		"a wrapped dispatch":   {[]string{"--advisory"}, with(genuine, string(inner.Figures), string(with(binding, "dispatch", "advisory"))), "no dispatch of the outlook"},
		"set points beside it": {[]string{"--advisory"}, with(genuine, `"base"`, `"generators":[],"base"`), "no signature covers"},
		"another price":        {[]string{"--advisory"}, with(genuine, `"lmp":`, `"lmp":1`), "REJECTED"},
	} {
		write(path, c.text)
		out, err := verifyPy(t, append(c.flags, poolPath, p.Pool.Fingerprint().String(), path)...).CombinedOutput()
		if (err == nil) != (name == "genuine") || !bytes.Contains(out, []byte(c.says)) {
			t.Errorf("%s: %v: %s", name, err, out)
		}
	}
}
