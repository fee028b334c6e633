package dispatch_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// changeMarket gives a pool ramp limits, and a price for shortages. A first such price lets every stand-in lapse.
func changeMarket(t *testing.T, p *pooltest.Pool, shortagePrice float64) {
	r := p.Pool.Current()
	a := &pool.Amendment{Version: r.Version + 1, Parent: r.Hash, Settings: new(r.Settings)}
	a.Settings.Market.RampMinutes, a.Settings.Market.ShortagePrice = 5, shortagePrice
	for _, m := range r.Agents {
		a.Add(pool.Consent{Region: m.Party.ID, Signature: p.Secret(m.Party).Sign(a.Digest())})
	}
	var err error
	p.Pool, err = p.Pool.Amend(a)
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoLeaderCanChooseWhereAnUndispatchedRegionsGeneratorsStart(t *testing.T) {
	p := pooltest.New(7, 2)
	last := p.Save()
	starts := model.Starts(last.Parts[2].Outputs.Gens)
	forged := slices.Clone(starts)
	forged[0].MW++
	opens := func(held dispatch.Held, starts model.Starts) error {
		holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{3})
		part := dispatch.Undispatched(3)
		part.Starts, held.StandIn = starts, *model.EmptyStandIn(3)
		return held.Opens(holding, &dispatch.Inclusion{Leaf: part.Leaf()})
	}
	source := func(index int) dispatch.Source {
		return last.Parts[index].Source(dispatch.PartsTree(last.Parts).Path(index))
	}
	// The region's stand-in lapses twice. The first time its set points are outputs, and the second they are starts.
	for _, price := range []float64{5000, 0} {
		changeMarket(t, p, price)
		held := dispatch.Held{Sources: []dispatch.Source{source(2)}}
		if err := opens(held, starts); err != nil {
			t.Fatal(err)
		}
		pooltest.WantError(t, opens(held, nil), "not held as it last signed")
		pooltest.WantError(t, opens(held, forged), "not held as it last signed")
		pooltest.WantError(t, opens(dispatch.Held{}, nil), "are not shown")
		pooltest.WantError(t, opens(dispatch.Held{Sources: []dispatch.Source{source(3)}}, nil), "are not shown")
		for _, forge := range []func(*dispatch.Source){
			func(s *dispatch.Source) { s.Starts = forged },
			func(s *dispatch.Source) { s.Outputs.Gens = forged },
			func(s *dispatch.Source) {
				s.Outputs.Gens = forged
				s.Leaf.Outputs = dispatch.QuantitiesDigest(&s.Outputs)
			},
		} {
			s := source(2)
			forge(&s)
			pooltest.WantError(t, opens(dispatch.Held{Sources: []dispatch.Source{s}}, forged), "are not shown")
		}

		last = p.SaveAltered(func(parts []dispatch.Part) {
			parts[2] = dispatch.Undispatched(3)
			parts[2].Starts = starts
		}, 3)
		held = dispatch.Held{Before: source(2).Leaf, Path: source(2).Path}
		if err := opens(held, starts); err != nil {
			t.Fatal(err)
		}
		pooltest.WantError(t, opens(held, nil), "not held as it last signed")
		pooltest.WantError(t, opens(held, forged), "not held as it last signed")
	}
}

func TestOnlyAnAbsentRegionHasStartsAndOnlyForItsOwnGeneratorsThatHaveNoOutput(t *testing.T) {
	p := pooltest.New(7, 2)
	parts := p.Save().Parts
	own, others := model.Starts(parts[2].Outputs.Gens), model.Starts(parts[3].Outputs.Gens)
	verify := func(lapsed bool, starts model.Starts, absent ...int) error {
		o := p.SaveAltered(func(now []dispatch.Part) {
			if lapsed {
				now[2].Outputs.Gens = nil
			}
			now[2].Starts = starts
		}, absent...)
		p.Save()
		return o.Head.CheckParts(p.Pool.Current(), o.Parts)
	}
	if err := verify(true, own, 3); err != nil {
		t.Error(err)
	}
	pooltest.WantError(t, verify(true, own), "a start is not")
	pooltest.WantError(t, verify(false, own, 3), "a start is not")
	pooltest.WantError(t, verify(true, others, 3), "a start is not")
	pooltest.WantError(t, verify(true, model.Starts{{Gen: own[0].Gen, MW: 1e-7}}, 3), "six decimals")
}

func TestAPartsStartsHaveOneEncoding(t *testing.T) {
	part, decoded := dispatch.Undispatched(3), dispatch.Part{}
	plain := wire.Encode(&part)
	part.Starts = model.Starts{{Gen: 3, MW: 1.5}}
	marked := wire.Encode(&part)
	if err := wire.Decode(marked, &decoded); err != nil || !decoded.Equal(part) || decoded.Equal(dispatch.Undispatched(3)) {
		t.Errorf("got %+v: %v", decoded, err)
	}
	const markBytes = 10
	if wire.Decode(slices.Concat(marked[:markBytes], []byte{0}, plain), new(dispatch.Part)) == nil {
		t.Error("an empty list of starts may be written out")
	}
	marked[0]++
	if wire.Decode(slices.Concat(marked[:markBytes], plain[1:]), new(dispatch.Part)) == nil {
		t.Error("a region's number may be out of range")
	}
}
