package client

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/fieldfuzz"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/statement"
	"tieline.dev/tieline/internal/publish/tables"
)

// Whatever a region can get into a sealed dispatch, every reader must be able to lay out, read back and add up.
func FuzzFieldsOfASealedDispatch(f *testing.F) {
	pools, u := pooltest.EachMarket(), fieldfuzz.NewMutator(nil)
	pools = slices.DeleteFunc(pools, func(p *pooltest.Pool) bool {
		return !p.Latest().Saved() || p.Latest().Head.Roster != p.Pool.Current().Hash
	})
	for _, p := range pools {
		u.Collect(reflect.ValueOf(p.Latest()))
	}
	fieldfuzz.Run(f, 30, func(t *testing.T, rng *rand.Rand) {
		u.Rand = rng
		p := pools[rng.IntN(len(pools))]
		o := sealMutant(u, p)
		if o == nil {
			return
		}
		must(readOutcome(p.Pool, must(document.WriteOutcome(p.Pool, o))))
		get := func(uint64) (*signed.Outcome, error) { return o, nil }
		for _, name := range tables.Names() {
			table := must(tables.Lookup(name))
			must(0, table.Walk(p.Pool, o.Last(), o.Last(), get, tables.JSONLines(io.Discard, table).Row))
		}
		source := statement.Source{
			Pool:    func() *pool.Pool { return p.Pool },
			Outcome: func(_ context.Context, n uint64) (*signed.Outcome, error) { return get(n) },
		}
		must(json.Marshal(must(statement.Make(t.Context(), source, 0, o.Last(), o.Last()))))
	})
}

// sealMutant changes a field of the pool's last dispatch. It returns nil unless that verifies once it is sealed.
func sealMutant(u *fieldfuzz.Mutator, p *pooltest.Pool) *signed.Outcome {
	mutant, roster := fieldfuzz.DeepCopy(reflect.ValueOf(p.Latest())).Interface().(*signed.Outcome), p.Pool.Current()
	u.Mutate(reflect.ValueOf(&mutant.Parts).Elem())
	o, err := parallel.Contain(func() (*signed.Outcome, error) { return pooltest.Copy(mutant), nil }) // it may have no encoding
	if err != nil {
		return nil
	}
	o.Head.Parts = dispatch.PartsTree(o.Parts).Root()
	if o.Head.CheckParts(roster, o.Parts) != nil || o.Head.CheckSums(roster, o.Parts) != nil {
		return nil // and signing it would take most of the time
	}
	o.Seal = p.Seal(o.Head)
	o = p.Confirm(o, o.Ballot, len(roster.Agents), 1, 2)
	if o.Verify(p.Pool) != nil {
		return nil
	}
	return o
}
