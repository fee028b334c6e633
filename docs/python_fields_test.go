package docs_test

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/fieldfuzz"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// judgeMany keeps verify.py running. A question is a line with a pool's file, its fingerprint and a dispatch's file.
// A pairing takes it a second, and other tests cover those. So here the first about each pool's file,
// which is genuine, passes unchecked, and no other does unless all have been confirmed anew.
const judgeMany = `
import functools, sys
sys.path.insert(0, "../examples/python")
import verify
first = {}
verify.bls.verify_all = lambda claims: sys.argv[1] == "true" or first.setdefault(pool, claims) == claims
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

// compareReaders returns a function that wants the same verdict on a dispatch from verify.py and from Go.
func compareReaders(f *testing.F, allConfirmed bool) func(testing.TB, *pool.Pool, []byte) {
	readsPython(f)
	python := exec.Command(oldestPython(f), "-B", "-c", judgeMany, fmt.Sprint(allConfirmed))
	python.Stderr = os.Stderr
	questions, answers := must(python.StdinPipe()), bufio.NewReader(must(python.StdoutPipe()))
	must(0, python.Start())
	f.Cleanup(func() {
		questions.Close()
		python.Wait()
	})
	dir, files := f.TempDir(), map[*pool.Pool]string{}
	return func(t testing.TB, p *pool.Pool, doc []byte) {
		if files[p] == "" {
			files[p] = filepath.Join(dir, fmt.Sprint(len(files)))
			write(files[p], p.Marshal())
		}
		path := filepath.Join(dir, "dispatch.json")
		write(path, doc)
		fmt.Fprintf(questions, "%s\t%s\t%s\n", files[p], p.Fingerprint(), path)
		answer := must(answers.ReadString('\n'))
		if _, err := document.ReadOutcome(p, doc); (err == nil) != (answer == "genuine\n") {
			t.Errorf("Python says %q, and Go says %v", answer, err)
		}
	}
}

// withCutsAndRulings are pools whose dispatches have ruled schedules, and each kind of undispatched region.
func withCutsAndRulings() []*pooltest.Pool {
	ruled := pooltest.NewOn(pooltest.AlongAnOutside(3, 30, 30), grid.DefaultMarket())
	ruled.Open().Save()
	ruled.Regions = pooltest.AlongAnOutside(9, 9, 9)
	ruled.Open(1).Save()

	gateways := pooltest.SharingAnOutside()
	gateways.SaveAltered(func(parts []dispatch.Part) {
		parts[0] = dispatch.UndispatchedUnder(gateways.Pool.Current(), 1)
		parts[2].Outputs.LoadMW = model.Rounded(parts[2].Outputs.LoadMW-parts[0].Outputs.LoadMW, model.StepsPerUnit)
	}, 1)

	cut := pooltest.New(4, 2)
	later := cut.Regions[2] // a later model, whose enrolment lists its link from the outside
	link := grid.CaseLink{ID: 1, From: 901, To: later.Buses[0].ID, InService: true, MaxMW: 100}
	later.OutsideLinks = []grid.OutsideLink{{Link: link.Between(11, 3), ScheduledMW: 8, Ends: [2]grid.OutsideEnd{
		{Network: 11}, {Shares: []grid.Gateway{{Bus: link.To, Share: 1}}},
	}}}
	later.Register.Edition, later.Register.NotBefore, later.Buses[0].ShuntMW = "later", 1, -8
	cut.EnrolStandIn(3)
	cut.SaveAltered(cutRegion3(cut), 3)
	return []*pooltest.Pool{ruled, gateways, cut}
}

// cutRegion3 has an undispatched region import 5 MW, of which 2 are cut.
func cutRegion3(p *pooltest.Pool) func([]dispatch.Part) {
	return func(parts []dispatch.Part) {
		parts[2].Outputs.LoadMW = 5
		parts[2].Curtailed = model.Curtailments{{Bus: p.Pool.Current().Agents[2].Territory.Buses[0], MW: 2}}
		parts[0].Outputs.LoadMW = model.Rounded(parts[0].Outputs.LoadMW-3, model.StepsPerUnit)
	}
}

// eachDispatch calls visit with every saved outcome of every market, and with a copy of its pool.
func eachDispatch(visit func(*pooltest.Pool, *signed.Outcome)) {
	for _, p := range append(pooltest.EachMarket(), withCutsAndRulings()...) {
		for _, r := range p.Records {
			if r.Outcome.Saved() {
				own := p.Fork()
				own.Pool = must(pool.Parse(p.Pool.Marshal()))
				visit(own, &r.Outcome)
			}
		}
	}
}

func FuzzThePythonVerifierAgreesOnEveryField(f *testing.F) {
	var pools []*pool.Pool
	var docs [][]byte
	compare := compareReaders(f, false)
	eachDispatch(func(p *pooltest.Pool, o *signed.Outcome) {
		doc := must(document.WriteOutcome(p.Pool, o))
		must(document.ReadOutcome(p.Pool, doc))
		compare(f, p.Pool, doc)
		pools, docs = append(pools, p.Pool), append(docs, doc)
	})
	network := regexp.MustCompile(`"network": ?11`) // whose signed bytes a link with a negative number would have too
	ruled := slices.IndexFunc(docs, network.Match)
	compare(f, pools[ruled], network.ReplaceAll(docs[ruled], fmt.Append(nil, `"link":`, 11-grid.LinkFigures)))
	fields := fieldfuzz.NewJSON(docs...)
	fieldfuzz.Run(f, 100, func(t *testing.T, rng *rand.Rand) {
		i := rng.IntN(len(docs))
		compare(t, pools[i], fields.Mutate(rng, docs[i]))
	})
}

// With every key, a forger can seal figures that contradict each other or the roster.
func FuzzThePythonVerifierAgreesOnEverySealedField(f *testing.F) {
	var pools []*pooltest.Pool
	var outcomes []*signed.Outcome
	compare, u := compareReaders(f, true), fieldfuzz.NewMutator(nil)
	eachDispatch(func(p *pooltest.Pool, o *signed.Outcome) {
		if o.Head.Roster == p.Pool.Current().Hash && !p.Pool.Current().IsPast() {
			pools, outcomes = append(pools, p), append(outcomes, o)
			u.Collect(reflect.ValueOf(o.Parts))
		}
	})
	fieldfuzz.Run(f, 100, func(t *testing.T, rng *rand.Rand) {
		u.Rand = rng
		i := rng.IntN(len(pools))
		if doc := sealedAnew(pools[i], outcomes[i], func(parts []dispatch.Part) { u.Mutate(reflect.ValueOf(&parts[rng.IntN(len(parts))]).Elem()) }); doc != nil {
			compare(t, pools[i].Pool, doc)
		}
	})
}

// sealedAnew is the document of a dispatch after a change, or nil if that cannot be written.
func sealedAnew(p *pooltest.Pool, o *signed.Outcome, change func([]dispatch.Part)) (doc []byte) {
	defer func() { _ = recover() }() // an encoder panics on what is out of its range
	head, parts := *o.Head, fieldfuzz.DeepCopy(reflect.ValueOf(o.Parts)).Interface().([]dispatch.Part)
	change(parts)
	head.Parts = dispatch.PartsTree(parts).Root()
	return must(document.WriteOutcome(p.Pool, p.Fork().Commit(&signed.Outcome{Head: &head, Parts: parts, Seal: p.Seal(&head)})))
}

// readWithTheChecker has check/documents.py read a dispatch, but for its pairing.
const readWithTheChecker = `
import json, sys
sys.path.insert(0, "../check")
import documents
documents.Pool(json.load(open(sys.argv[1]))).outcome(json.load(open(sys.argv[2])))
`

func askTheChecker(t *testing.T, p *pooltest.Pool, o *signed.Outcome) ([]byte, error) {
	poolPath, path := filepath.Join(t.TempDir(), "pool.json"), filepath.Join(t.TempDir(), "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	write(path, must(document.WriteOutcome(p.Pool, o)))
	readsPython(t)
	return exec.Command("python3", "-B", "-c", readWithTheChecker, poolPath, path).CombinedOutput()
}

func TestTheCheckerReadsAPoolWithARegister(t *testing.T) {
	need(t, "python3")
	p := pooltest.New(4, 2)
	p.Regions[2].Register.Edition, p.Regions[2].Register.NotBefore = "later", 1
	p.EnrolStandIn(3)
	if out, err := askTheChecker(t, p, p.Save()); err != nil {
		t.Errorf("the checker says: %s", out)
	}
}

func TestEveryReaderHoldsAnUndispatchedRegionToWhatItEnrolled(t *testing.T) {
	longtest.Medium(t)
	need(t, "python3")
	keep := func(*pooltest.Pool) {}
	for name, c := range map[string]struct {
		amend  func(*pooltest.Pool)
		change func(*dispatch.Part)
		valid  bool
	}{
		"a cut":                {keep, func(*dispatch.Part) {}, true},
		"a ruled schedule":     {keep, func(p *dispatch.Part) { p.Outputs.Ruled = []grid.Interchange{{Network: 11, ExportMW: 4}} }, true},
		"a cut after new keys": {func(p *pooltest.Pool) { p.Rotate(pool.Agent(3)) }, func(*dispatch.Part) {}, true},
		"a cut after new equipment": {func(p *pooltest.Pool) {
			p.Rotate(pool.Agent(3), func(m *pool.Member) { m.Territory.Lines = nil })
		}, func(*dispatch.Part) {}, false},
		"a shortage that it never signed": {func(p *pooltest.Pool) { p.SetMarket(pooltest.Market) }, func(p *dispatch.Part) {
			p.Outputs.Shortages, p.Curtailed = []model.Unbalance{model.Unbalance(p.Curtailed[0])}, nil
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := pooltest.New(4, 2)
			p.EnrolStandIn(3)
			c.amend(p)
			o := p.SaveAltered(func(parts []dispatch.Part) {
				cutRegion3(p)(parts)
				c.change(&parts[2])
			}, 3)
			readByBoth(t, p, o, map[bool]string{false: "undispatched"}[c.valid])
			out, err := askTheChecker(t, p, o)
			if (err == nil) != c.valid || err != nil && !bytes.Contains(out, []byte("is undispatched")) {
				t.Errorf("the checker says: %s", out)
			}
		})
	}
}

func TestEveryReaderHoldsARequirementsPriceToItsDemandCurve(t *testing.T) {
	p := pooltest.ShortOfReserve()
	o := p.Open().Save()
	head := *o.Head
	head.Requirements = slices.Clone(head.Requirements)
	head.Requirements[0].Shadow += 1e6
	readByBoth(t, p, p.Commit(&signed.Outcome{Head: &head, Parts: o.Parts, Seal: p.Seal(&head)}), "does not follow from its awards")
}
