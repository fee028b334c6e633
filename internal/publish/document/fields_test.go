package document

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fieldfuzz"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func FuzzFieldsOfDocuments(f *testing.F) {
	var pools []*pool.Pool
	var docs [][]byte
	add := func(p *pool.Pool, doc []byte) { pools, docs = append(pools, p), append(docs, doc) }
	for _, p := range pooltest.EachMarket() {
		for _, r := range p.Records {
			add(p.Pool, must(WriteOutcome(p.Pool, &r.Outcome)))
		}
	}
	p, others := samples()
	for _, name := range slices.Sorted(maps.Keys(others)) {
		add(p, others[name])
	}
	old := pooltest.New(4, 2).InFormat(2)
	add(old.Pool, must(WriteProof(old.Pool, old.PastMiscomputation())))
	fields := fieldfuzz.NewJSON(docs...)
	fieldfuzz.Run(f, 200, func(t *testing.T, rng *rand.Rand) {
		i := rng.IntN(len(docs))
		mutant := fields.Mutate(rng, docs[i])
		if _, err := verify(pools[i], mutant); err == nil && same(mutant, docs[i]) != nil {
			t.Errorf("this verifies: %s", mutant)
		}
	})
}

// encodeMutant returns nil if the mutant is not whole enough to be signed and sent.
func encodeMutant[T any, P wire.Pointer[T]](u *fieldfuzz.Mutator, sample P, sign func(P)) []byte {
	mutant := fieldfuzz.DeepCopy(reflect.ValueOf(sample)).Interface().(P)
	u.Mutate(reflect.ValueOf(mutant).Elem())
	encoding, _ := parallel.Contain(func() ([]byte, error) {
		sign(mutant)
		return wire.Encode(mutant), nil
	})
	return encoding
}

func FuzzFieldsOfEncodings(f *testing.F) {
	pools, u := pooltest.EachMarket(), fieldfuzz.NewMutator(nil)
	for _, p := range pools {
		u.Collect(reflect.ValueOf(p.Latest().Head)) // but no whole outcome, which would be genuine
		u.Collect(reflect.ValueOf(p.Latest().Parts))
	}
	fieldfuzz.Run(f, 100, func(t *testing.T, rng *rand.Rand) {
		u.Rand = rng
		p := pools[rng.IntN(len(pools))]
		o := &p.Records[rng.IntN(len(p.Records))].Outcome
		encoding := encodeMutant(u, o, func(*signed.Outcome) {})
		if _, _, err := Decode(p.Pool, encoding); err == nil && !bytes.Equal(encoding, wire.Encode(o)) {
			t.Errorf("this outcome verifies: %x", encoding)
		}
		excerpt := NewExcerpt(o, 3)
		encoding = encodeMutant(u, excerpt, func(*Excerpt) {})
		if _, err := ReadExcerpt(p.Pool, 3, encoding); err == nil && !bytes.Equal(encoding, wire.Encode(excerpt)) {
			t.Errorf("this excerpt verifies: %x", encoding)
		}
	})
}

// A party can sign any figures in a proof against itself, and every reader then lays them out.
func FuzzFieldsOfProofsThatTheirAccusedSigns(f *testing.F) {
	plain, secure, reserves := pooltest.New(4, 2), pooltest.NewSecure(), pooltest.ShortOfReserve()
	reserves.AddLosses()
	pools, u := []*pooltest.Pool{plain, secure, reserves}, fieldfuzz.NewMutator(nil)
	proofs := map[*pooltest.Pool][]*signed.Proof{plain: {plain.Miscomputation(), plain.DoubleReport(), plain.Contradiction()}}
	for _, p := range pools {
		honest := signed.ProveMiscomputation(*p.Open().Finish().Final(), signed.Objects{}) // which a change turns into a lie
		proofs[p] = append(proofs[p], p.Forgery(), honest)
		u.Collect(reflect.ValueOf(proofs[p]))
	}
	fieldfuzz.Run(f, 50, func(t *testing.T, rng *rand.Rand) {
		u.Rand = rng
		p, proof := pools[rng.IntN(len(pools))], new(signed.Proof)
		encoding := encodeMutant(u, proofs[p][rng.IntN(len(proofs[p]))], func(lie *signed.Proof) {
			if lie.Offence == signed.Miscomputation {
				lie.Round.Sign(p.Secret(pool.Replica(1)))
			}
			for _, report := range lie.Reports {
				if report != nil {
					report.Sign(p.Secret(pool.Agent(2)))
				}
			}
		})
		if wire.Decode(encoding, proof) != nil {
			return
		}
		if err := proof.Verify(p.Pool); err != nil {
			if strings.Contains(err.Error(), "cannot be checked") {
				t.Error(err)
			}
			return
		}
		must(NewContrast(p.Pool, must(ReadProof(p.Pool, must(WriteProof(p.Pool, proof))))))
	})
}
