package operator

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// border is the boundary values of a region with one tie, whose price is ten times its bus.
func border(region, bus int, angle float64, tie grid.Tie) *model.Boundary {
	ratings := model.Ratings{Ties: []model.Rating{{LimitMW: tie.LimitMW}}}
	tie.LimitMW = 0
	return &model.Boundary{
		Region: region, Buses: []int{bus}, Angles: []float64{angle}, Prices: []float64{10 * float64(bus)}, Ties: []grid.Tie{tie}, TieShadows: []float64{0},
		Ratings: ratings,
	}
}

func TestBothEndsOfATieShowOneFlow(t *testing.T) {
	branch := grid.Branch{ID: 2, From: 2, To: 3, InService: true, MWPerRad: 100, ShiftMW: 4}
	here, there := grid.Tie{Branch: branch, Neighbour: 8}, grid.Tie{Branch: branch, Neighbour: 7}
	there.LimitMW = 60
	ours, theirs := border(7, 2, 0.25, here), border(8, 3, 0, there)
	out, in := tieDetail(here, ours, theirs), tieDetail(there, theirs, ours)
	if *out.Flow != (Flow{29, 0, 20, 30}) || *in.Flow != (Flow{-29, 0, 30, 20}) || out.LimitMW != 60 || in.LimitMW != 60 {
		t.Errorf("the two ends show %+v %+v and %+v %+v", out, out.Flow, in, in.Flow)
	}
	theirs.Ties[0].InService = false
	for _, far := range []*model.Boundary{theirs, {}, nil} {
		if open := tieDetail(here, ours, far); open.InService || open.Flow != nil {
			t.Errorf("with %+v across it, the tie shows %+v", far, open)
		}
	}
}

func TestARetryingFeedHidesNoEarlierRejection(t *testing.T) {
	f := newFixture(t)
	c := f.serve(State{})
	f.WriteLoads("1,9,5\n")
	for range 2 * inputs.KeptRejections {
		f.Expect(c.PutInputs(t.Context(), 4, Load(3, 1)), inputs.ErrInvalid)
	}
	got := f.Intake()
	if away := got.TurnedAway; len(away) != 2 || away[0].Source != "files" || away[1].Times != 2*inputs.KeptRejections || !got.Accepted.IsZero() {
		t.Fatalf("the intake is %+v", got)
	}
	for n := range uint64(2 * inputs.KeptRejections) {
		f.TurnAway(n, errors.New("no"))
	}
	f.Expect(c.PutInputs(t.Context(), 4, Load(1, 1)), nil)
	if got := f.Intake(); len(got.TurnedAway) != inputs.KeptRejections || got.Accepted.IsZero() {
		t.Fatalf("the intake is %+v", got)
	}
}

func TestAPasswordOpensOnlyItsOwnRegionsConsole(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s := newStaged(t)
		for _, c := range []struct{ method, path, password, want string }{
			{"GET", "/console/7/main.js", "ours", "page /main.js"},
			{"GET", "/console/7/v1/region", "ours", `"pmax":100`},
			{"GET", "/console/7/", "", "as the password"},
			{"GET", "/console/7/v1/region", "theirs", "as the password"},
			{"GET", "/console/8/../7/v1/region", "theirs", "as the password"},
			{"PUT", "/v1/regions/7/inputs/1", "ours", "Bearer TOKEN"},
		} {
			req, _ := http.NewRequest(c.method, s.url+c.path, strings.NewReader("{}"))
			req.SetBasicAuth("me", c.password)
			resp, err := s.network.HTTP.Do(req)
			s.Expect(err, nil)
			body, _ := io.ReadAll(resp.Body)
			if resp.Body.Close(); !strings.Contains(string(body), c.want) {
				t.Errorf("%+v: %s", c, body)
			}
		}
	})
}

// The store has read its vault, and the agent has yet to catch up and look the bid up there.
func TestTheBaseCaseIsNeverShownAsWhatWasBid(t *testing.T) {
	f := newFixture(t)
	f.Dispatch(1)
	if d := detail(f.Store, new(saved(1)), time.Now()); !d.BidLost {
		t.Errorf("it shows the loads %+v without a word", d.Buses)
	}
}

func TestAHeldUnitIsShownAtTheBusWhereItIsPaid(t *testing.T) {
	f, s := newFixture(t), &State{Data: &grid.Region{Gens: []grid.Gen{{ID: 1, Bus: 1}, {ID: 2, Bus: 1}}}}
	s.Territory.Gens, s.Territory.GenBuses = []int{1}, []int{2}
	if units := detail(f.Store, s, time.Now()).Generators; units[0].Bus != 2 || units[1].Bus != 1 {
		t.Errorf("its units are %+v", units)
	}
}
