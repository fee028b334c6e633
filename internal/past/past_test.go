package past_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/wire"
)

// The real programs of formats 1 to 4 wrote everything in testdata, and it is never written again.
// journal/decisions/old-formats.md says how.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func archive(t *testing.T, name string) fs.FS {
	z := must(zip.OpenReader("testdata/" + name))
	t.Cleanup(func() { z.Close() })
	return z
}

// eachVector visits the documents that each format published as its test vectors.
func eachVector(t *testing.T, visit func(t *testing.T, p *pool.Pool, data []byte)) {
	for _, dir := range must(filepath.Glob("testdata/vectors-*")) {
		p := must(pool.Parse(must(os.ReadFile(dir + "/pool.json"))))
		for _, name := range must(filepath.Glob(dir + "/[^p]*.json")) {
			if strings.Contains(name, "notice") { // it is the same in every format, and does not last
				continue
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				visit(t, p, must(os.ReadFile(name)))
			})
		}
	}
}

// rewrite verifies a document, takes it through the encoding that a ledger holds, and writes it again.
func rewrite(p *pool.Pool, data []byte) ([]byte, error) {
	if kind, _ := document.Kind(data); kind == document.KindProof {
		proof, err := document.ReadProof(p, data)
		if err != nil {
			return nil, err
		}
		stored := new(signed.Proof)
		return document.WriteProof(p, must(stored, wire.Decode(wire.Encode(proof), stored)))
	}
	v, err := document.ReadOutcome(p, data)
	if err != nil {
		return nil, err
	}
	stored := new(signed.Outcome)
	return document.WriteOutcome(p, must(stored, wire.Decode(wire.Encode(v.Outcome), stored)))
}

func compact(data []byte) []byte {
	var out bytes.Buffer
	return must(&out, json.Compact(&out, data)).Bytes()
}

func TestEveryOldVectorVerifiesAndIsWrittenAsItWas(t *testing.T) {
	eachVector(t, func(t *testing.T, p *pool.Pool, data []byte) {
		for _, form := range [][]byte{data, compact(data)} {
			if again, err := rewrite(p, form); err != nil || !bytes.Equal(compact(again), compact(data)) {
				t.Errorf("%v: %s", err, again)
			}
		}
	})
}

func TestNoValueOfAnOldDocumentCanBeChanged(t *testing.T) {
	value := regexp.MustCompile(`[:\[]"?-?[0-9A-Za-z]`)
	eachVector(t, func(t *testing.T, p *pool.Pool, data []byte) {
		data = compact(data)
		for _, at := range value.FindAllIndex(data, -1) {
			changed := bytes.Clone(data)
			if changed[at[1]-1] = '2'; bytes.Equal(changed, data) {
				changed[at[1]-1] = '1'
			}
			if _, err := rewrite(p, changed); err == nil {
				t.Errorf("it verifies with another value at %s", data[max(at[0]-20, 0):at[1]])
			}
		}
	})
}

// These have random contents, so that they take every branch of the encodings. Their figures are nonsense.
func TestDocumentsOfEveryShapeAreWrittenByteForByte(t *testing.T) {
	shapes := archive(t, "format-2-shapes.zip")
	p, names := must(pool.Parse(must(fs.ReadFile(shapes, "pool.json")))), must(fs.Glob(shapes, "*-*"))
	for _, name := range names {
		data := must(fs.ReadFile(shapes, name))
		if again, err := rewrite(p, data); err != nil || !bytes.Equal(again, data) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if len(names) != 110 {
		t.Errorf("there are %d documents", len(names))
	}
}

// The archive has rounds and reports that format 1 signed in the simulator, each dressed up as a proof. A folder has
// a pool.json, and each other file is named for that program's verdict, what the round was like, and its digest.
func TestOldArithmeticConvictsNobodyAndIsKeptWhole(t *testing.T) {
	verdicts := archive(t, "format-1-verdicts.zip")
	pools, names := map[string]*pool.Pool{}, must(fs.Glob(verdicts, "*/*-*"))
	for _, name := range names {
		dir := path.Dir(name)
		if pools[dir] == nil {
			pools[dir] = must(pool.Parse(must(fs.ReadFile(verdicts, dir+"/pool.json"))))
		}
		proof := new(signed.Proof)
		if err := wire.Decode(must(fs.ReadFile(verdicts, name)), proof); err != nil || !strings.HasSuffix(name, proof.Digest().Short()) {
			t.Fatalf("%s no longer decodes, or has another digest: %v", name, err)
		}
		err := proof.Verify(pools[dir])
		if err == nil || !strings.Contains(err.Error(), "release 582b9f50") || proof.VerifySigned(pools[dir]) != nil {
			t.Errorf("%s gets: %v", name, err)
		}
	}
	if len(names) == 0 {
		t.Error("the archive is empty")
	}
}

func TestTwoOldReportsConvictOnlyIfNoHonestAgentSignsBoth(t *testing.T) {
	p := pooltest.New(4, 2).InFormat(2)
	sample := must(document.ReadProof(must(pool.Parse(must(os.ReadFile("testdata/vectors-2/pool.json")))),
		must(os.ReadFile("testdata/vectors-2/double-report.json")))).Past().Reports[0]
	heading := func(rep past.Report) []byte {
		return wire.Encode(pool.Fields(func(c *wire.Coder) {
			rep.Roster.Code(c)
			for _, n := range []uint64{rep.Interval, uint64(rep.Region), rep.Incarnation, rep.Round} {
				wire.Uint(c, &n)
			}
			rep.Answers.Code(c)
		}))
	}
	rest := sample.Encoding[len(heading(sample))+1 : len(sample.Encoding)-len(sample.Signature)]
	sample.Roster = p.Pool.Current().Hash
	p.Rotate(pool.Replica(1))
	sign := func(rep past.Report, after byte) []byte {
		content := slices.Concat(heading(rep), []byte{after}, rest)
		signature := p.Secret(pool.Agent(sample.Region)).Sign(pool.Digest("report", pool.Fields(func(c *wire.Coder) { c.Fixed(content) })))
		if rep.Signature == (pool.Signature{}) {
			signature[0]++
		}
		return append(content, signature[:]...)
	}
	for name, c := range map[string]struct {
		change   func(a, b *past.Report)
		convicts int // in how many of the two orders
	}{
		"one incarnation":              {func(_, b *past.Report) { b.Answers[0]++ }, 1},
		"two incarnations, one header": {func(_, b *past.Report) { b.Incarnation++ }, 1},
		"a restart":                    {func(_, b *past.Report) { b.Incarnation++; b.Answers[0]++ }, 0},
		"two openings":                 {func(a, b *past.Report) { a.Round, b.Round = 0, 0; b.Incarnation++ }, 0},
		"two rounds":                   {func(_, b *past.Report) { b.Round++ }, 0},
		"two intervals":                {func(_, b *past.Report) { b.Interval++ }, 0},
		"two rosters":                  {func(_, b *past.Report) { b.Roster = p.Pool.Current().Hash }, 0},
		"no member":                    {func(a, b *past.Report) { a.Region, b.Region = 9, 9 }, 0},
		"a forgery":                    {func(_, b *past.Report) { b.Signature = pool.Signature{} }, 0},
		"two more agents":              {func(_, b *past.Report) { b.Region += 2 }, 0},
		"another two":                  {func(_, b *past.Report) { b.Region-- }, 0},
		"two agents":                   {func(_, b *past.Report) { b.Region++ }, 0},
	} {
		a, b := sample, sample
		c.change(&a, &b)
		x, y, convictions := sign(a, 0), sign(b, 1), 0
		for _, pair := range [][]byte{slices.Concat(x, y), slices.Concat(y, x), slices.Concat(x, x)} {
			proof := new(signed.Proof)
			err := must(proof, wire.Decode(append([]byte{past.DoubleReport}, pair...), proof)).Verify(p.Pool)
			if err == nil {
				convictions++
			}
			if p.Pool.Current().Member(proof.Accused()) == nil {
				continue
			}
			if _, asDocument := document.ReadProof(p.Pool, must(document.WriteProof(p.Pool, proof))); (asDocument == nil) != (err == nil) {
				t.Errorf("%s: the proof gets %v, and its document %v", name, err, asDocument)
			}
		}
		if convictions != c.convicts {
			t.Errorf("%s: %d convictions", name, convictions)
		}
	}
}

func TestAnOldDispatchHasEachRegionInItsPlaceWhateverIsSigned(t *testing.T) {
	r := pooltest.New(4, 2).InFormat(2).Pool.Current()
	check := func(absent []int, regions ...int) error {
		var parts []past.AnyPart
		var leaves []merkle.Hash
		for _, region := range regions {
			part := &past.Part{Region: region, Covered: 1}
			parts, leaves = append(parts, part), append(leaves, part.Leaf())
		}
		return past.CheckParts(r, 1, absent, merkle.New(leaves).Root(), parts)
	}
	if err := check(nil, 1, 2, 3, 4); err != nil {
		t.Error(err)
	}
	pooltest.WantError(t, check(nil, 1, 2, 3), "has 3 regions")
	pooltest.WantError(t, check(nil, 1, 2, 4, 3), "in its place")
	pooltest.WantError(t, check([]int{2}, 1, 2, 3, 4), "whether it is absent")
}

func TestNothingCountsUnderARosterOfAnotherFormat(t *testing.T) {
	formats := []int{2, 4, pool.NewestFormat}
	for _, ofRoster := range formats {
		for _, format := range formats {
			p, parts := pooltest.New(4, 2).InFormat(ofRoster), pooltest.New(4, 2).InFormat(format).NextDispatch().Parts
			o := p.NextDispatch()
			o.Parts, o.Head.Parts = parts, dispatch.PartsTree(parts).Root()
			o.Seal = p.Seal(o.Head)
			o = p.Commit(o)
			proof := p.Miscomputation()
			if kind, isPast := map[int]byte{2: 2, 4: 5}[format]; isPast {
				encoding := append([]byte{kind}, wire.Encode(p.PastMiscomputation())[1:]...)
				proof = new(signed.Proof)
				must(0, wire.Decode(encoding, proof))
			}
			_, errExcerpt := document.ReadExcerpt(p.Pool, 3, wire.Encode(document.NewExcerpt(o, 3)))
			results := map[string]error{"proof": proof.VerifySigned(p.Pool), "dispatch": o.Verify(p.Pool), "excerpt": errExcerpt}
			for what, err := range results {
				if (err == nil) != (format == ofRoster) {
					t.Errorf("under format %d, a %s of format %d gets %v", ofRoster, what, format, err)
				}
			}
		}
	}
}

func FuzzOldEncodings(f *testing.F) {
	p := must(pool.Parse(must(os.ReadFile("testdata/vectors-2/pool.json"))))
	for _, name := range must(filepath.Glob("testdata/vectors-2/*.json")) {
		data := must(os.ReadFile(name))
		if proof, err := document.ReadProof(p, data); err == nil {
			f.Add(wire.Encode(proof))
		} else if v, err := document.ReadOutcome(p, data); err == nil && v.Outcome.Saved() {
			f.Add(wire.Encode(&v.Outcome.Parts[0]))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof := new(past.Proof); wire.Decode(data, proof) == nil && past.UnlessUnchecked(proof.Verify(p)) == nil {
			if again := must(must(proof.Document(p)).Proof(p)); !bytes.Equal(wire.Encode(again), data) {
				t.Error("a proof's document gives another proof")
			}
		}
		if part := new(past.Part); wire.Decode(data, part) == nil && !bytes.Equal(wire.Encode(part), data) {
			t.Error("a part has a second encoding")
		}
	})
}
