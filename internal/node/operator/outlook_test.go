package operator

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAdviceIsServedApartFromTheSetPoints(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s, p, state := newStaged(t), pooltest.New(7, 2), saved(2)
		state.Outlook = new(Outlook)
		p.AskForOutlook(3)
		for _, saves := range [][]func(*pooltest.Pool) *signed.Outcome{{pooltest.Calm, pooltest.Calm, pooltest.Short}, {pooltest.Calm}} {
			p.Save()
			for _, a := range p.Advise(saves...) {
				advisory, err := a.Under(p.Pool)
				s.Expect(err, nil)
				state.Outlook.Add(advisory.Current(), a.Outcome.Head, a.Outcome.Parts[6])
			}
		}
		read := func(path string) string {
			body, _ := io.ReadAll(s.call(http.StatusOK, "GET", "/v1/regions/7/"+path, "screen", "").Body)
			return string(body)
		}
		s.show(state)
		text := read("outlook")
		for _, want := range []string{`"advisory":[{"after":2,"interval":3,`, `{"after":1,"interval":4,`, `"units":[{"gen":7,"advised_mw":`, `"advised_lmp":`} {
			if !strings.Contains(text, want) || strings.Count(text, `"after"`) != 2 {
				t.Errorf("want %s, and two intervals, in %s", want, text)
			}
		}
		if text := read("dispatch"); !strings.Contains(text, `"generators":[{"gen":1,"mw":20}]`) {
			t.Errorf("the set points are %s", text)
		}
		state.Committed = 4
		s.show(state)
		if text := read("outlook"); !strings.Contains(text, `"advisory":[]`) {
			t.Errorf("its time has passed, and it is still served: %s", text)
		}
	})
}
