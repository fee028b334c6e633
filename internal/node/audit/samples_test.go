package audit

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/revisions"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// Ledgers and proofs must stay readable for ever. So testdata/format-N has some that a program of
// format N wrote, and every later program must make of them just what that one did. Each sample has
//
//	pool.json    with its amendments
//	data/        a replica's ledger, the proofs that it names, and its revisions
//	audit.json   what an audit found
//	documents/   each outcome, revision and proof, as the API serves it

// -update saves writing the samples by hand, a gain that was not measured. It is off because the test would then
// accept any change. Give it only while the newest format is still being written. See journal/decisions/format-2.md.
var update = flag.Bool("update", false, "write the samples of the newest format afresh: only while that format is still being written")

const unreadable = "If this format has been released, the program is wrong. If not, run: go test ./internal/node/audit -run Samples -update"

// samples are the histories to keep, by name.
var samples = map[string]func() *pooltest.Pool{
	// Every kind of outcome, of amendment and of proof that needs no contingencies.
	"history": func() *pooltest.Pool {
		p := pooltest.New(4, 2)
		p.Save(4) // undispatched
		p.Save()
		p.Rotate(pool.Agent(2))
		p.Save(3) // held
		p.Refuse(2, "the pool was down")
		p.Refuse(1, "too few agents were up")
		sealed, acrossRosters := p.NextDispatch(), p.EquivocationAcrossRosters()
		p.File(p.Commit(sealed).Last(), acrossRosters) // confirmed under a later roster than it was sealed under
		for _, lie := range []func() *signed.Proof{p.Equivocation, p.DoubleReport, p.Miscomputation, p.Forgery, p.Contradiction} {
			p.Rotate(pool.Replica(1)) // a replica keeps one proof against each key
			p.Rotate(pool.Agent(2))
			proof := lie()
			p.File(p.Save().Last(), proof)
		}
		p.SetMarket(pooltest.Market)
		p.SaveScarce()
		p.SaveSecure()
		p.SaveSecure(3)
		return p
	},
	// Two revisions of one interval, on either side of a change of keys, one of an interval with a region absent, and one that holds a region.
	"revisions": func() *pooltest.Pool {
		p := pooltest.NewSaved()
		p.Revisions = append(p.Revisions, p.Revise(1))
		p.Rotate(pool.Agent(2))
		p.Save(3)
		p.Revisions = append(p.Revisions, p.Revise(1), p.Revise(2))
		p.Save()
		p.Revisions = append(p.Revisions, p.Agree(p.DraftWithout(3, []int{4}), 1, 2, 3))
		return p
	},
	// Dispatches that the optimiser has made secure, and proofs against a leader that ignored or misstated a pair.
	"n-1": func() *pooltest.Pool {
		p := pooltest.NewSecure()
		market := p.Pool.Current().Settings.Market
		market.Penalties = grid.DefaultMarket().Penalties
		p.SetMarket(market)
		p.Regions[0].Ties[0].EmergencyMW = 1
		p.Open().Save()
		blind := p.Open()
		blind.Blind = true
		ignored := blind.ProvePair(blind.Finish().Final())
		p.File(p.Open(3).Save().Last(), ignored)
		p.Rotate(pool.Replica(1))
		run := p.Open().Finish()
		round := run.Round()
		round.Update.Pairs[0].Factor /= 2
		misstated := run.ProvePair(run.Sign(round))
		p.File(p.Open().Save().Last(), misstated)
		return p
	},
	// Shortages and overloads as the optimiser makes them.
	"scarcity": func() *pooltest.Pool {
		p := pooltest.NewStrained()
		p.Open().Save()
		p.Open(3).Save()
		return p
	},
}

func formatDir(format int) string { return filepath.Join("testdata", fmt.Sprint("format-", format)) }

func auditJSON(t *testing.T, p *pool.Pool, dir string) []byte {
	source, err := Folder(p, filepath.Join(dir, "data"))
	if err != nil {
		t.Fatalf("%v\n%s", err, unreadable)
	}
	report := must(Run(t.Context(), source, 1, func(uint64) {}))
	if len(report.Problems) > 0 || report.Saved == 0 || report.LostProofs > 0 {
		t.Fatalf("the audit found %+v\n%s", report, unreadable)
	}
	return append(must(json.MarshalIndent(report, "", "  ")), '\n')
}

func writeSample(t *testing.T, p *pooltest.Pool, dir string) {
	write := func(name string, data []byte) { must(0, os.WriteFile(filepath.Join(dir, name), data, 0o644)) }
	must(0, os.MkdirAll(filepath.Join(dir, "documents"), 0o755))
	write("pool.json", p.Pool.Marshal())
	p.WriteLedger(filepath.Join(dir, "data"))
	data := must(disk.Open(filepath.Join(dir, "data")))
	defer data.Close()
	must(0, disk.MarkFormat(data, p.Pool.Format))
	shelf := must(revisions.Open(data, func() *pool.Pool { return p.Pool }))
	for _, v := range p.Revisions {
		must(0, shelf.Add(v))
		write(fmt.Sprintf("documents/revision-%d-%d.json", v.Interval(), v.After.Interval), must(document.WriteRevision(p.Pool, v)))
	}
	write("audit.json", auditJSON(t, p.Pool, dir))
	for _, r := range p.Records {
		write(fmt.Sprintf("documents/interval-%d.json", r.Outcome.Last()), must(document.WriteOutcome(p.Pool, &r.Outcome)))
	}
	for i, in := range p.Incidents {
		write(fmt.Sprintf("documents/proof-%d-%s.json", i+1, in.Proof.Offence), must(document.WriteProof(p.Pool, in.Proof)))
	}
}

// readSample notes the offences that a sample has proofs of.
func readSample(t *testing.T, dir string, proven map[signed.Offence]bool) {
	p, err := pool.Parse(must(os.ReadFile(filepath.Join(dir, "pool.json"))))
	if err != nil {
		t.Fatalf("%v\n%s", err, unreadable)
	}
	var then, now Report
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "audit.json"))), &then))
	must(0, json.Unmarshal(auditJSON(t, p, dir), &now))
	if !bytes.Equal(must(json.Marshal(then)), must(json.Marshal(now))) {
		t.Errorf("the audit found %+v, and once found %+v\n%s", now, then, unreadable)
	}
	ledger := must(Folder(p, filepath.Join(dir, "data")))
	served := func(path string, now []byte) {
		if !bytes.Equal(now, must(os.ReadFile(path))) {
			t.Errorf("%s is now served as %s\n%s", path, now, unreadable)
		}
	}
	for _, path := range must(filepath.Glob(filepath.Join(dir, "documents", "interval-*"))) {
		if v, err := document.ReadOutcome(p, must(os.ReadFile(path))); err != nil {
			t.Errorf("%s: %v\n%s", path, err, unreadable)
		} else {
			served(path, must(document.WriteOutcome(p, &must(ledger.Get(t.Context(), v.Outcome.Last())).Outcome)))
		}
	}
	for _, path := range must(filepath.Glob(filepath.Join(dir, "documents", "revision-*"))) {
		if v, err := document.ReadRevision(p, must(os.ReadFile(path))); err != nil {
			t.Errorf("%s: %v\n%s", path, err, unreadable)
		} else {
			served(path, must(document.WriteRevision(p, must(ledger.shelved(t.Context(), v.Key(p))))))
		}
	}
	for _, path := range must(filepath.Glob(filepath.Join(dir, "documents", "proof-*"))) {
		if proof, err := document.ReadProof(p, must(os.ReadFile(path))); err != nil {
			t.Errorf("%s: %v\n%s", path, err, unreadable)
		} else {
			proven[proof.Offence] = true
			served(path, must(document.WriteProof(p, proof)))
		}
	}
}

func TestTheSamplesOfEveryFormatStillVerify(t *testing.T) {
	if *update {
		must(0, os.RemoveAll(formatDir(pool.NewestFormat)))
		for name, play := range samples {
			writeSample(t, play(), filepath.Join(formatDir(pool.NewestFormat), name))
		}
	}
	for format := 1; format <= pool.NewestFormat; format++ {
		proven := map[signed.Offence]bool{}
		for _, dir := range must(filepath.Glob(filepath.Join(formatDir(format), "*"))) {
			t.Run(dir, func(t *testing.T) { readSample(t, dir, proven) })
		}
		for _, offence := range []signed.Offence{signed.Equivocation, signed.Miscomputation, signed.DoubleReport, signed.Contradiction} {
			if !proven[offence] {
				t.Errorf("format %d has no sample of a proof of %s", format, offence)
			}
		}
	}
}
