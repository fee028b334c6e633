package document

import (
	"encoding/json"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

// Later checks would reject most of these too, but with words that mislead.
func TestAMalformedDocumentIsNamedAsSuch(t *testing.T) {
	p, docs := samples()
	edited := func(name string, edit func(doc map[string]any)) []byte {
		doc := tree(docs[name]).(map[string]any)
		edit(doc)
		return must(json.Marshal(doc))
	}
	inside := func(v any, path ...any) map[string]any {
		for _, step := range path {
			if i, ok := step.(int); ok {
				v = v.([]any)[i]
			} else {
				v = v.(map[string]any)[step.(string)]
			}
		}
		return v.(map[string]any)
	}
	for _, c := range []struct {
		want string
		data []byte
	}{
		{"not Tieline's JSON", []byte(`[1]`)},
		{"not Tieline's JSON", []byte(`{"kind":"refusal","interval":"one"}`)},
		{`its "kind" is not`, []byte(`{"kind":"poem"}`)},
		{"not hexadecimal", edited("first", func(d map[string]any) { inside(d, "certificate", "confirmed")["signers"] = "zz" })},
		{"could not have been signed", edited("refused", func(d map[string]any) { d["reason"] = strings.Repeat("x", 2000) })},
		{"covered by no signature", edited("refused", func(d map[string]any) { d["note"] = nil })},
		{"offence is unknown", edited("equivocation", func(d map[string]any) { d["offence"] = "treason" })},
		{"offence is unknown", edited("double report", func(d map[string]any) { d["offence"] = "treason" })},
		{"offence is unknown", edited("contradiction", func(d map[string]any) { d["offence"] = "treason" })},
		{"lacks the statements", edited("contradiction", func(d map[string]any) { delete(d, "reports") })},
		{"evidence is malformed", edited("double report", func(d map[string]any) { inside(d, "reports", 0)["encoding"] = "" })},
		{"evidence is malformed", edited("double report", func(d map[string]any) { inside(d, "reports", 1)["encoding"] = "" })},
		{"evidence is malformed", edited("contradiction", func(d map[string]any) { inside(d, "reports", 0)["encoding"] = "" })},
		{"evidence is malformed", edited("contradiction", func(d map[string]any) { d["equivalent"] = "" })},
		{"evidence is malformed", edited("contradiction", func(d map[string]any) { d["lines"] = "AQ==" })},
	} {
		if _, err := verify(p, c.data); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.60s: got %v, want %q", c.data, err, c.want)
		}
	}
}

func TestADifferenceInShapeIsADifference(t *testing.T) {
	const genuine = `{"a":{"b":1},"c":[1,2]}`
	for claimed, want := range map[string]string{
		`{"a":["b",1],"c":[1,2]}`:   "a must be an object",
		`{"a":{"b":1},"c":{}}`:      "c must be a list",
		`{"a":{"b":1},"c":[1]}`:     "c must have 2 entries",
		`{"a":{"b":1},"c":[1,2,3]}`: "c must have 2 entries",
		genuine + " 0":              "not Tieline's JSON",
	} {
		if err := same([]byte(claimed), []byte(genuine)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", claimed, err, want)
		}
	}
}

func TestAStrangersListsAreWeighedAtEveryDepth(t *testing.T) {
	p := pooltest.New(4, 2)
	genuine := string(must(json.Marshal(p.Rotate(p.Pool.Current().Agents[0].Party))))
	padded := strings.Replace(genuine, `"ties":[`, `"ties":[{},`, 1)
	for amendment, good := range map[string]bool{genuine: true, padded: false, `{"version":"two"}`: false} {
		_, one := ParseAmendment([]byte(amendment))
		_, list := ParseAmendments(pooltest.New(4, 2).Pool, []byte(`{"amendments":[`+amendment+`]}`))
		if (one == nil) != good || (list == nil) != good {
			t.Errorf("%.40s: %v, %v", amendment, one, list)
		}
	}
	if Parse([]byte("[1,2,3]"), 1, new([]int)) == nil {
		t.Error("a list of more values than the limit was parsed")
	}
}
