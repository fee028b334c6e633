package operator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

func TestALinksSettingsComeByRequestOrByFileAndNeverCross(t *testing.T) {
	f, r := newFixture(t), inputstest.TwoBuses()
	r.Links = []grid.Link{grid.CaseLink{ID: 3, From: 1, To: 2, InService: true, MaxMW: 100, Loss1: 0.02}.Between(r.ID, r.ID)}
	f.Expect(f.StartOn(r, inputs.Rules{InputBounds: grid.InputBounds{MaxBeyondUnitMW: 10}}), nil)
	c := f.serve(State{})
	put := func(interval uint64, s grid.LinkSetting) error {
		return c.PutInputs(t.Context(), interval, grid.Inputs{Links: []grid.LinkSetting{s}})
	}
	f.Expect(put(1, grid.LinkSetting{Link: 3, MinMW: new(40.0), Ramp: new(2.0)}), nil)
	f.Expect(put(2, grid.LinkSetting{Link: 3, MaxMW: new(30.0)}), inputs.ErrInvalid)
	f.Expect(put(2, grid.LinkSetting{Link: 3, MinMW: new(-1.0)}), inputs.ErrInvalid) // it would make power
	f.Expect(put(2, grid.LinkSetting{Link: 3, Ramp: new(-1.0)}), inputs.ErrInvalid)
	f.Expect(put(2, grid.LinkSetting{Link: 4, Ramp: new(1.0)}), inputs.ErrInvalid)
	f.Expect(put(2, grid.LinkSetting{Link: 3, MaxMW: new(111.0)}), inputs.ErrBeyondBound)
	f.Expect(f.WriteFile("links.csv", "interval,link,status,min_mw,max_mw,ramp\n2,3,0,,90,\n"), nil)
	for interval, want := range []grid.Link{{InService: true, MinMW: 40, MaxMW: 100, Ramp: 2}, {MinMW: 40, MaxMW: 90, Ramp: 2}} {
		want.LinkOutline = r.Links[0].LinkOutline
		if data, _ := f.Open(uint64(interval+1), false); !data.Links[0].Equal(want) {
			t.Errorf("interval %d has %+v", interval+1, data.Links[0])
		}
	}
}

func TestALinksStatusMayBeANumber(t *testing.T) {
	f, r := newFixture(t), inputstest.TwoBuses()
	r.Links = []grid.Link{grid.CaseLink{ID: 3, From: 1, To: 2, InService: true, MaxMW: 100}.Between(r.ID, r.ID)}
	f.Expect(f.StartOn(r, f.Rules), nil)
	c := f.serve(State{})
	f.Expect(f.put(c, "1", `{"links": [{"link": 3, "status": 0}]}`), nil)
	f.Expect(f.put(c, "2", `{"links": [{"link": 3, "status": 1}]}`), nil)
	f.Expect(f.put(c, "2", `{"links": [{"link": 3, "status": 2}]}`), inputs.ErrInvalid)
	for interval, want := range []bool{false, true} {
		if data, _ := f.Open(uint64(interval+1), false); data.Links[0].InService != want {
			t.Errorf("interval %d has %+v", interval+1, data.Links[0])
		}
	}
}
