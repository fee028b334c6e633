package document_test

import (
	"bytes"
	"encoding/json"
	"testing"

	. "tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
)

func TestAdviceIsReadOnlyAsAdvice(t *testing.T) {
	p := New(4, 2)
	p.AskForOutlook(1)
	p.Save()
	advice := p.Advise(Short, Calm)
	genuine, err := document.WriteAdvice(p.Pool, advice[0])
	Expect(t, "writing", err, "")
	var indented bytes.Buffer
	Expect(t, "indenting", json.Indent(&indented, genuine, "", " "), "")
	for _, text := range [][]byte{genuine, indented.Bytes()} {
		if read, err := document.ReadAdvice(p.Pool, text); err != nil || read.Outcome.Digest() != advice[0].Outcome.Digest() {
			t.Fatalf("it reads back as %v: %v", read, err)
		}
	}

	var inner struct{ Figures json.RawMessage }
	Expect(t, "parsing", json.Unmarshal(genuine, &inner), "")
	with := func(text []byte, old, new string) []byte { return bytes.Replace(text, []byte(old), []byte(new), 1) }
	Expect(t, "whole", ErrorOf(document.ReadOutcome(p.Pool, genuine)), "advisory")
	Expect(t, "unwrapped", ErrorOf(document.ReadOutcome(p.Pool, inner.Figures)), "advisory")
	Expect(t, "relabelled", ErrorOf(document.ReadOutcome(p.Pool, with(inner.Figures, "advisory", "dispatch"))), "another pool")

	binding, err := document.WriteOutcome(p.Pool, p.Save())
	Expect(t, "writing", err, "")
	for name, c := range map[string]struct {
		text []byte
		want string
	}{
		"a dispatch":           {binding, "not an advisory dispatch"},
		"a wrapped dispatch":   {with(genuine, string(inner.Figures), string(with(binding, "dispatch", "advisory"))), "no dispatch of the outlook"},
		"no figures":           {[]byte(`{"kind":"advisory"}`), "not an advisory dispatch"},
		"too many values":      {bytes.Repeat([]byte(","), 1<<20), "it holds over"},
		"a roster with none":   {with(genuine, advice[0].Base.Roster.String(), p.Pool.Fingerprint().String()), "has no outlook"},
		"another kind":         {with(genuine, "advisory", "dispatch"), "not an advisory dispatch"},
		"set points beside it": {with(genuine, `"base"`, `"generators":[],"base"`), "generators"},
		"a repeated base":      {with(genuine, `"base"`, `"base":{},"base"`), "base"},
		"another price":        {with(genuine, `"lmp":`, `"lmp":1`), "digest"},
	} {
		Expect(t, name, ErrorOf(document.ReadAdvice(p.Pool, c.text)), c.want)
	}
}
