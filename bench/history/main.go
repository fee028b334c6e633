// Command history fills the ledgers of a new whole-pool folder with years of
// dispatches, for benchmarks. Each repeats one solved dispatch's outputs, and
// is chained, sealed and confirmed with the pool's real keys, so that no replica
// can tell it from one that the pool has saved.
//
//	history POOL DISPATCH.json COUNT
package main

import (
	"crypto/rand"
	"encoding/json"
	"log"
	"math"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

const (
	batch  = 1024
	period = 5 * time.Minute
)

// A forge holds every key of a pool.
type forge struct {
	roster  *pool.Roster
	secrets map[pool.Party]*pool.Secret
	ledgers []*ledger.Ledger
	outputs []model.Outputs // by index
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: history POOL DISPATCH.json COUNT")
	}
	f, count := open(os.Args[1]), must(strconv.Atoi(os.Args[3]))
	f.readOutputs(os.Args[2])
	start, previous := time.Now().Add(-time.Duration(count)*period), pool.Hash{}
	for done := 0; done < count; done += batch {
		outcomes := make([]*signed.Outcome, min(batch, count-done))
		parallel(len(outcomes), func(i int) { outcomes[i] = f.draft(uint64(done+i+1), start.Add(time.Duration(done+i)*period)) })
		for _, o := range outcomes {
			o.Head.Previous = previous
			previous = o.Digest()
		}
		records := make([]ledger.Record, len(outcomes))
		parallel(len(records), func(i int) { records[i] = f.sign(outcomes[i]) })
		parallel(len(f.ledgers), func(i int) { check(f.ledgers[i].Append(records...)) })
	}
}

func open(dir string) *forge {
	f := &forge{roster: must(folder.OpenPool(dir)).Current(), secrets: map[pool.Party]*pool.Secret{}}
	for _, m := range f.roster.Members() {
		party := must(folder.Open(folder.Dir(dir, m.Party)))
		f.secrets[m.Party] = party.Keys.For(f.roster, m.Party)
		if m.Party.IsReplica() {
			f.ledgers = append(f.ledgers, must(ledger.Open(must(disk.Open(party.DataDir())))))
		}
	}
	return f
}

// readOutputs deals a dispatch of `tieline solve` out to the regions.
func (f *forge) readOutputs(path string) {
	var solved struct {
		Generators []model.Output
		Buses      []model.Price
	}
	check(json.Unmarshal(must(os.ReadFile(path)), &solved))
	mw, lmp := map[int]float64{}, map[int]float64{}
	for _, g := range solved.Generators {
		mw[g.Gen] = math.Round(g.MW*1e6) / 1e6
	}
	for _, b := range solved.Buses {
		lmp[b.Bus] = math.Round(b.LMP*1e6) / 1e6
	}
	for _, m := range f.roster.Agents {
		var out model.Outputs
		for _, gen := range m.Territory.Gens {
			out.Gens = append(out.Gens, model.Output{Gen: gen, MW: mw[gen]})
		}
		for _, bus := range m.Territory.Buses {
			out.Prices = append(out.Prices, model.Price{Bus: bus, LMP: lmp[bus]})
		}
		pooltest.AddUp(&out, &m.Territory)
		f.outputs = append(f.outputs, out)
	}
}

func (f *forge) draft(interval uint64, opened time.Time) *signed.Outcome {
	parts := make([]dispatch.Part, len(f.outputs))
	for i, out := range f.outputs {
		parts[i] = dispatch.Part{Region: f.roster.Region(i), Covered: interval, Inputs: interval, Outputs: out}
	}
	head := &dispatch.Head{Roster: f.roster.Hash, Interval: interval, OpenedMs: opened.UnixMilli(), Parts: dispatch.PartsTree(parts).Root()}
	return &signed.Outcome{Head: head, Parts: parts}
}

func (f *forge) sign(o *signed.Outcome) ledger.Record {
	group, digest, agents := must(f.roster.SealGroup(nil)), o.Digest(), f.roster.Agents
	nonces, public, shares := make([]*musig.SecretNonce, len(agents)), make([]musig.PublicNonce, len(agents)), make([]musig.Share, len(agents))
	for i, m := range agents {
		nonces[i] = must(musig.NewNonce(rand.Reader, f.secrets[m.Party].Seal))
		public[i] = nonces[i].Public()
	}
	sum := must(musig.SumNonces(public))
	for i, m := range agents {
		shares[i] = must(group.Sign(f.secrets[m.Party].Seal, nonces[i], sum, digest[:]))
	}
	o.Seal = pool.Signature(must(group.Combine(sum, digest[:], shares)))
	f.confirm(o)
	return ledger.Record{First: o.Last(), Last: o.Last(), Data: wire.Encode(&machine.Record{Outcome: *o})}
}

// confirm adds the votes of a quorum of the agents and a majority of the replicas.
func (f *forge) confirm(o *signed.Outcome) {
	o.Voters, o.Ballot = f.roster.Hash, signed.Ballot{Turn: 1, Round: 1}
	digest, shares := o.ConfirmationDigest(), map[int]bls.Share{}
	for i, m := range f.roster.Agents[:f.roster.Quorum()] {
		shares[i] = f.secrets[m.Party].Round.Sign(digest[:])
	}
	signature, signers, _ := must(f.roster.RoundGroup()).Aggregate(digest[:], shares)
	o.Confirmed = &signed.Aggregate{Signers: signers, Signature: signature}
	for _, m := range f.roster.Replicas[:f.roster.Majority()] {
		o.AddReceipt(signed.NewReceipt(o, m.Party.ID, f.secrets[m.Party]))
	}
}

func parallel(n int, do func(i int)) {
	var workers sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for first := range cores {
		workers.Go(func() {
			for i := first; i < n; i += cores {
				do(i)
			}
		})
	}
	workers.Wait()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
