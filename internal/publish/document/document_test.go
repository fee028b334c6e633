package document

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// samples has a document of every shape, each with no signature to spare.
func samples() (*pool.Pool, map[string][]byte) {
	p := pooltest.New(4, 2)
	outcomes := map[string]*signed.Outcome{"first": p.Save(), "partial": p.Save(3), "refused": p.Refuse(3, "the pool was <down> & out")}
	sealed := p.NextDispatch()
	acrossRosters := p.EquivocationAcrossRosters()
	outcomes["confirmed after an amendment"] = p.Commit(sealed)
	outcomes["amended"], outcomes["binary reason"] = p.Save(), p.Refuse(1, "cut \xe2\x80")
	docs := map[string][]byte{}
	for name, o := range outcomes {
		docs[name] = must(WriteOutcome(p.Pool, o))
	}
	for name, proof := range map[string]*signed.Proof{
		"equivocation": p.Equivocation(), "double report": p.DoubleReport(), "miscomputation": p.Miscomputation(), "forgery": p.Forgery(),
		"equivocation across rosters": acrossRosters, "contradiction": p.Contradiction(),
	} {
		docs[name] = must(WriteProof(p.Pool, proof))
	}
	p.SaveSecure()
	docs["statuses"] = must(WriteOutcome(p.Pool, p.SaveWithStatuses()))
	docs["notice"] = must(WriteNotice(p.Pool, p.Notice(2)))
	return p.Pool, docs
}

// verify returns a document in the form that the API gives it.
func verify(p *pool.Pool, data []byte) ([]byte, error) {
	if kind, _ := Kind(data); kind == KindProof {
		proof, err := ReadProof(p, data)
		if err != nil {
			return nil, err
		}
		return WriteProof(p, proof)
	}
	if kind, _ := Kind(data); kind == KindNotice {
		n, err := ReadNotice(p, data)
		if err != nil {
			return nil, err
		}
		return WriteNotice(p, n)
	}
	v, err := ReadOutcome(p, data)
	if err != nil {
		return nil, err
	}
	return WriteOutcome(p, v.Outcome)
}

// An object is a JSON object that may repeat a key.
type object []member

type member struct {
	key   string
	value any
}

func (o object) MarshalJSON() ([]byte, error) {
	var members []string
	for _, m := range o {
		members = append(members, fmt.Sprintf("%s:%s", must(json.Marshal(m.key)), must(json.Marshal(m.value))))
	}
	return []byte("{" + strings.Join(members, ",") + "}"), nil
}

// mutants calls try with v changed in each possible place, in several ways.
func mutants(path string, v any, try func(what string, mutant any)) {
	try(path+" null", nil)
	switch v := v.(type) {
	case map[string]any:
		objectMutants(path, v, try)
	case []any:
		try(path+" extended", append(slices.Clone(v), 1))
		for i := range v {
			at := fmt.Sprintf("%s[%d]", path, i)
			try(at+" dropped", slices.Delete(slices.Clone(v), i, i+1))
			try(at+" repeated", slices.Insert(slices.Clone(v), i, v[i]))
			if i > 0 {
				try(at+" swapped", slices.Replace(slices.Clone(v), i-1, i+1, v[i], v[i-1]))
			}
			mutants(at, v[i], func(what string, m any) { try(what, slices.Replace(slices.Clone(v), i, i+1, m)) })
		}
	case json.Number:
		x := must(v.Float64())
		exact := string(v)
		if !strings.Contains(exact, ".") {
			exact += "."
		}
		for _, m := range []any{x + 1, x - 1, -x - 1, x + 0.01, json.Number(exact + "0000001"), json.Number(exact + "00000000000000000000001"), string(v)} {
			try(fmt.Sprint(path, " = ", m), m)
		}
	case string:
		for _, i := range []int{0, len(v) / 2, len(v) - 1} {
			try(fmt.Sprint(path, " at ", i), v[:i]+string("01"[btoi(v[i] == '0')])+v[i+1:])
		}
		for _, m := range []string{v + "0", v + "\n", "", strings.ToUpper(v)} {
			if m != v {
				try(fmt.Sprintf("%s = %.9q", path, m), m)
			}
		}
	case bool:
		try(path+" negated", !v)
	}
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

func objectMutants(path string, v map[string]any, try func(string, any)) {
	var o object
	for _, key := range slices.Sorted(maps.Keys(v)) {
		o = append(o, member{key, v[key]})
	}
	with := func(from, to int, members ...member) object {
		return slices.Replace(slices.Clone(o), from, to, members...)
	}
	try(path+" with a new key", with(0, 0, member{"note", 1}))
	for i, m := range o {
		at := path + "." + m.key
		try(at+" dropped", with(i, i+1))
		try(at+" repeated", with(i, i, m))
		try(at+" shadowed", with(i, i, member{m.key, nil}))
		try(at+" in capitals", with(i, i+1, member{strings.ToUpper(m.key), m.value}))
		try(at+" in both cases", with(i, i, member{strings.ToUpper(m.key), m.value}))
		mutants(at, m.value, func(what string, mutant any) { try(what, with(i, i+1, member{m.key, mutant})) })
	}
}

func tree(data []byte) (v any) {
	if err := newDecoder(data).Decode(&v); err != nil {
		panic(err)
	}
	return v
}

func TestNoValueCanBeChangedAddedOrDropped(t *testing.T) {
	p, docs := samples()
	for name, doc := range docs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The mutants are made by the same reformatting, so that is not what fails them.
			if got, err := verify(p, must(json.Marshal(tree(doc)))); err != nil || !bytes.Equal(got, doc) {
				t.Fatalf("the genuine document: %v", err)
			}
			count := 0
			mutants("", tree(doc), func(what string, mutant any) {
				if _, err := verify(p, must(json.Marshal(mutant))); err == nil {
					t.Errorf("accepted with %s", what)
				}
				count++
			})
			t.Logf("%d mutants", count)
		})
	}
}

func TestNothingMayFollowOrBeCutOff(t *testing.T) {
	p, docs := samples()
	for name, doc := range docs {
		for _, data := range [][]byte{slices.Concat(doc, doc), slices.Concat(doc, []byte("\n0")), slices.Concat(doc, []byte("}")), doc[:len(doc)-1], nil} {
			if _, err := verify(p, data); err == nil {
				t.Errorf("%s: accepted with the ending %q", name, data[max(0, len(data)-8):])
			}
		}
	}
}

func TestOtherSpellingsOfANumberAreTheSameNumber(t *testing.T) {
	for _, c := range []struct {
		a, b json.Number
		same bool
	}{
		{"0.000001", "1e-06", true}, {"5", "5.0", true}, {"0", "-0.0", true}, {"1200", "1.2E+3", true}, {"-0.5", "-50e-2", true},
		{"0.5", "-0.5", false}, {"12", "120", false}, {"0", "1e-99999", false}, {"1", "1e65536", false},
	} {
		if got := decimal(c.a) == decimal(c.b); got != c.same {
			t.Errorf("%s and %s: same = %t", c.a, c.b, got)
		}
	}
}

func TestAnotherPoolsOrANewerRostersDocumentIsNamedAsSuch(t *testing.T) {
	_, docs := samples()
	for name, p := range map[string]*pool.Pool{"first": pooltest.New(5, 2).Pool, "amended": pooltest.New(4, 2).Pool} {
		if _, err := verify(p, docs[name]); !errors.Is(err, pool.ErrUnknownRoster) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASmallInputCannotClaimMuchMemory(t *testing.T) {
	p := pooltest.New(4, 2).Pool
	bomb := []byte(`{"kind":"dispatch","regions":[0` + strings.Repeat(",0", 1<<20) + `]}`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := ReadOutcome(p, bomb)
	_, errAmendment := ParseAmendment([]byte(`{"enrol":[{}` + strings.Repeat(",{}", 1<<20) + `]}`))
	if runtime.ReadMemStats(&after); err == nil || errAmendment == nil || after.TotalAlloc-before.TotalAlloc > 32<<20 {
		t.Errorf("%d MB: %v, %v", (after.TotalAlloc-before.TotalAlloc)>>20, err, errAmendment)
	}
}

func TestAChangedCostIsNamed(t *testing.T) {
	p, docs := samples()
	_, err := verify(p, bytes.Replace(docs["first"], []byte(`"cost":`), []byte(`"cost":1`), 1))
	if err == nil || !strings.HasPrefix(err.Error(), "cost is ") {
		t.Fatal(err)
	}
}

func TestTheSealIsAStockEd25519Signature(t *testing.T) {
	_, docs := samples()
	for _, name := range []string{"first", "partial"} {
		var d Dispatch
		if err := json.Unmarshal(docs[name], &d); err != nil {
			t.Fatal(err)
		}
		if !ed25519.Verify(d.Certificate.SealKey[:], d.Digest[:], d.Certificate.Seal[:]) {
			t.Errorf("%s: crypto/ed25519 rejects the seal", name)
		}
	}
}

func TestAContrastShowsTheLie(t *testing.T) {
	p := pooltest.New(4, 2)
	for want, proof := range map[string]*signed.Proof{
		"update": p.Equivocation(), "boundary value 2, MW": p.DoubleReport(), "region 2, bus ": p.Miscomputation(), "region 1's outputs": p.Forgery(),
	} {
		rows := must(NewContrast(p.Pool, proof)).Rows
		if i := slices.IndexFunc(rows, func(r Row) bool { return r.Differs }); i < 0 || !strings.HasPrefix(rows[i].Field, want) {
			t.Errorf("want %q to differ first: %+v", want, rows)
		}
	}
}

// FuzzRead sees that no input crashes a reader, and that all that it accepts
// is one of the signed documents, with the same values to any parser.
func FuzzRead(f *testing.F) {
	p, docs := samples()
	genuine := map[string]bool{}
	for _, doc := range docs {
		genuine[string(doc)] = true
		f.Add(doc)
		f.Add(must(json.Marshal(tree(doc))))
	}
	plain := func(data []byte) string {
		var v any
		if err := json.Unmarshal(data, &v); err != nil {
			panic(err)
		}
		return strings.ReplaceAll(fmt.Sprint(v), ":-0 ", ":0 ")
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if doc, err := verify(p, data); err == nil && (!genuine[string(doc)] || plain(doc) != plain(data)) {
			t.Fatalf("accepted %s", data)
		}
	})
}

// The sizes are production's and the test of scale's.
func BenchmarkDispatch(b *testing.B) {
	for _, size := range [][2]int{{40, 250}, {400, 25}, {4000, 20}} {
		p := pooltest.New(size[0], size[1])
		o := p.Save()
		doc := must(WriteOutcome(p.Pool, o))
		name := fmt.Sprintf("%d-regions-%d-buses", size[0], size[0]*size[1])
		b.Run("write/"+name, func(b *testing.B) {
			for b.Loop() {
				if !bytes.Equal(must(WriteOutcome(p.Pool, o)), doc) {
					b.Fatal("another document")
				}
			}
			b.ReportMetric(float64(len(doc)), "bytes")
		})
		for how, data := range map[string][]byte{"read/": doc, "read-reformatted/": must(json.Marshal(tree(doc)))} {
			b.Run(how+name, func(b *testing.B) {
				for b.Loop() {
					if must(ReadOutcome(p.Pool, data)).Outcome.Digest() != o.Digest() {
						b.Fatal("another dispatch")
					}
				}
			})
		}
	}
}
