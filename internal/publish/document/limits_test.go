package document

import (
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func TestADispatchWithAllThePairsThatItsBoundsAllowCanBeRead(t *testing.T) {
	p := pooltest.New(4, 100)
	p.SaveSecure()
	agents := p.Pool.Current().Agents
	o := p.SaveAltered(func(parts []dispatch.Part) {
		for i := range parts {
			for _, line := range agents[i].Territory.Lines {
				for _, outage := range agents[(i+1)%len(parts)].Territory.Lines[:bounds.PairsPerBranch] {
					parts[i].Listing.Sums = append(parts[i].Listing.Sums, model.BindingSum{Branch: line, Contingency: outage, Shadow: 1.000001})
				}
			}
		}
	})
	data := must(WriteOutcome(p.Pool, must(o, o.Verify(p.Pool))))
	if _, err := ReadOutcome(p.Pool, data); err != nil || len(data) > MaxBytes(p.Pool) {
		t.Errorf("%d bytes: %v", len(data), err)
	}
}

// One region can make every interface's limits cross, and they may all be listed under a small neighbour.
func TestADispatchWithEveryInterfaceAtBothItsLimitsCanBeRead(t *testing.T) {
	p, m := pooltest.New(4, 3), pooltest.Market
	var sums []model.BindingSum
	for id := 1; id <= grid.MaxInterfaces; id++ {
		m.Interfaces = append(m.Interfaces, grid.Interface{ID: id, Branches: p.Pool.Current().Agents[0].Territory.Lines[:1]})
		sums = append(sums, model.BindingSum{Interface: id, Shadow: -3500, OverMW: 1}, model.BindingSum{Interface: id, Shadow: 3500})
	}
	p.SetMarket(m)
	o := p.SaveAltered(func(parts []dispatch.Part) { parts[0].Listing.Sums = sums })
	data := must(WriteOutcome(p.Pool, o))
	if _, err := ReadOutcome(p.Pool, data); errors.Join(err, bounds.Check(p.Pool, o)) != nil || len(data) > MaxBytes(p.Pool) {
		t.Errorf("%d bytes: %v, %v", len(data), err, bounds.Check(p.Pool, o))
	}
}

func TestOnlyAPoolThatHasHadContingenciesHasRoomForPairs(t *testing.T) {
	p := pooltest.New(4, 100)
	founded := maxValues(p.Pool)
	if p.SetMarket(pooltest.Market); maxValues(p.Pool) != founded {
		t.Error("penalty prices make room for pairs")
	}
}

func TestWhatWouldTakeMuchMemoryIsTurnedAwayBeforeItIsBuilt(t *testing.T) {
	p := pooltest.New(4, 2).Pool
	slice := model.Slice{Pricing: model.Pricing{Sums: make([]model.PricedSum, 1<<17)}}
	hollow := signed.ProveMiscomputation(signed.Round{Update: &model.Update{Slices: slices.Repeat([]model.Slice{slice}, 3)}}, signed.Objects{})
	for want, data := range map[string]string{
		"too many values":          `{"kind":"proof","reports":[` + strings.Repeat("0,", maxValues(p)+1) + `0]}`,
		"too short to be complete": `{"kind":"proof","headers":[{}]}`,
		"memory: it belongs":       `{"kind":"proof","offence":"miscomputation","evidence":"` + base64.StdEncoding.EncodeToString(wire.Encode(hollow)) + `"}`,
	} {
		if _, err := ReadProof(p, []byte(data)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestAPageOfAmendmentsIsHeldToItsTypesAndBounds(t *testing.T) {
	p := pooltest.New(4, 2).Pool
	for want, reason := range map[string]string{"not Tieline's JSON": "7", "its bound is": `"` + strings.Repeat("x", 2<<20) + `"`} {
		page := `{"amendments":[{"reason":` + reason + strings.Repeat(" ", 500) + `}]}`
		if _, err := ParseAmendments(p, []byte(page)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
