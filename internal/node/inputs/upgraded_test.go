package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// upgrade starts on the vault as format 3's program would have left it. That passes over the notes of an earlier trial.
func (a *amended) upgrade(trial map[string][]byte) {
	a.Helper()
	a.Flush()
	for _, key := range []string{"fitting", "meanings", "claims/api", "claims/file"} {
		a.Vault.Write(vault.Change{Key: key, Value: trial[key]})
	}
	a.Vault.Write(vault.Change{Key: "numbering", Value: []byte(`{"generator":{"1":{"at":[1,0]}},"branch":{"1":{"at":[1,2]}}}`)})
	a.Expect(a.StartOn(a.Region(), a.Rules), nil)
}

func TestAnUpgradeKeepsTheInputsForAProductThatReplacesAnother(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		for _, upgradeAt := range []uint64{2, 5} {
			a := newAmended(t, TwoBuses(), upward("spin", 10))
			var trial map[string][]byte
			if a.Flush(); wentBack {
				trial = a.Vault.Map()
			}
			a.enrol(4, TwoBuses(), upward("supplemental", 30))
			a.Expect(a.Put(4, 0, obligation(0, 1, 80)), nil)
			a.Expect(a.WriteFile("reserves.csv", "interval,gen,product,mw,price\n4,1,1,55,5\n"), nil)
			a.runTo(upgradeAt)
			a.upgrade(trial)
			if upgradeAt < 4 { // the vault is the same as if these had come before the amendment
				a.expectWarning("would sit out interval 4")
				again := obligation(0, 1, 80)
				again.Reserves = []grid.ReserveSetting{{Gen: 1, Product: 1, MW: new(55.0), Price: new(5.0)}}
				a.Expect(a.Put(4, 0, again), nil)
			}
			a.expectWarning("")
			a.runTo(6)
			a.expectBid(`"mw":80`, `"mw":55`)
		}
	}
}

func TestAnUpgradeGivesANewProductNoneOfTheOldOnesInputs(t *testing.T) {
	a := newAmended(t, TwoBuses(), upward("spin", 10))
	a.Expect(a.Put(3, 0, obligation(0, 1, 80)), nil)
	a.enrol(4, TwoBuses(), upward("supplemental", 30))
	a.upgrade(nil)
	a.runTo(3)
	a.expectBid(`"mw":80`)
	a.expectBid(`!"mw":80`)
}

func TestAnUpgradeKeepsTheInputsForALinkThatMovesButNotForOneWithAnothersNumber(t *testing.T) {
	linked := func(buses ...int) *grid.Region {
		r := TwoBuses()
		for i, bus := range buses {
			ends := grid.LinkOutline{ID: i + 1, From: bus, To: 50, FromRegion: 7, ToRegion: 8}
			r.Links = append(r.Links, grid.Link{LinkOutline: ends, InService: true, MaxMW: 100})
		}
		return r
	}
	for _, next := range []*grid.Region{linked(2), linked(2, 1)} {
		a := newAmended(t, linked(1))
		a.enrol(4, next)
		a.Expect(a.Put(4, 0, grid.Inputs{Links: []grid.LinkSetting{{Link: 1, InService: new(false)}}}), nil)
		a.upgrade(nil)
		if len(next.Links) > 1 { // the plan may be from before the amendment
			a.expectWarning("would sit out interval 4")
			continue
		}
		a.runTo(4)
		a.expectBid(`"link":1`)
	}
}
