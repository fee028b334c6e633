package document

import (
	"bytes"
	"encoding/json"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/wire"
)

func TestARevisionAndADraftAreReadOnlyAsWhatTheyAre(t *testing.T) {
	p := pooltest.NewSaved()
	p.Save(4)
	v := p.Revise(2)
	genuine, draft := must(WriteRevision(p.Pool, v)), must(WriteRevision(p.Pool, p.Agree(v)))
	if read := must(ReadRevision(p.Pool, genuine)); !bytes.Equal(wire.Encode(read), wire.Encode(v)) {
		t.Error("the revision is read back as another")
	}
	if read := must(ReadDraft(p.Pool, draft)); read.Digest() != v.Digest() {
		t.Error("the draft has another digest than its revision")
	}
	var inner struct{ Figures json.RawMessage }
	must(0, json.Unmarshal(genuine, &inner))
	with := func(text []byte, old, new string) []byte { return bytes.Replace(text, []byte(old), []byte(new), 1) }
	for name, c := range map[string]struct {
		text []byte
		want string
	}{
		"a draft":              {draft, "it is a draft"},
		"a relabelled draft":   {with(draft, `"draft"`, `"revision"`), "kind"},
		"too few consents":     {must(WriteRevision(p.Pool, p.Agree(v, 1, 4))), "needs 3"},
		"a dispatch":           {must(WriteOutcome(p.Pool, p.Latest())), "not a revision"},
		"cut short":            {genuine[:len(genuine)-1], "not Tieline's JSON"},
		"another roster":       {with(genuine, `"after":{"roster":"`+v.After.Roster.String(), `"after":{"roster":"`+v.Digest().String()), "amended since"},
		"solved too soon":      {with(genuine, `"interval":2,"dispatch":"`+v.After.Dispatch.String()+`"},"consents"`, `"interval":1},"consents"`), "before it is saved"},
		"no figures":           {with(genuine, `,"figures":`+string(inner.Figures), ""), "not a revision"},
		"another reason":       {with(genuine, "bad telemetry", "good telemetry"), "leave of region 1"},
		"another digest":       {with(genuine, v.Digest().String(), p.Latest().Digest().String()), "digest"},
		"another price":        {with(genuine, `"lmp":`, `"lmp":1e1,"x":`), "digest covers"},
		"a false leave":        {with(genuine, `"leaves":[{"region":1`, `"leaves":[{"region":2`), "leave of region 2"},
		"set points beside it": {with(genuine, `"after"`, `"generators":[],"after"`), "generators"},
	} {
		pooltest.Expect(t, name, pooltest.ErrorOf(ReadRevision(p.Pool, c.text)), c.want)
	}
	binding := with(must(WriteOutcome(p.Pool, p.Latest())), `"dispatch"`, `"rerun"`)
	pooltest.WantError(t, pooltest.ErrorOf(ReadDraft(p.Pool, with(draft, string(inner.Figures), string(binding)))), "of the binding run")
	later := p.DraftOf(1, func(head *dispatch.Head, parts []dispatch.Part) {
		head.Interval = 2
		for i := range parts {
			parts[i].Covered = 2
		}
	})
	under := must(p.Pool.Rerun(must(later.Correction.Terms(later.After, nil))))
	figures := must(write(figuresOfKind(kindRerun)(under, &later.Outcome)))
	pooltest.WantError(t, pooltest.ErrorOf(ReadDraft(p.Pool, wrapRevision(later, figures))), "no dispatch of the rerun")
	pooltest.WantError(t, pooltest.ErrorOf(ReadDraft(p.Pool, genuine)), "not a draft")
	pooltest.WantError(t, pooltest.ErrorOf(ReadDraft(p.Pool, with(draft, `"leaves":[{"region":1`, `"leaves":[{"region":2`))), "leave")
	pooltest.WantError(t, pooltest.ErrorOf(ReadOutcome(p.Pool, genuine)), "not a dispatch")
	pooltest.WantError(t, pooltest.ErrorOf(ReadOutcome(p.Pool, with(inner.Figures, `"rerun"`, `"dispatch"`))), "another pool")
}
