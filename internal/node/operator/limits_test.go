package operator

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/docs"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/power/grid"
)

// An endless body repeats some text after a beginning, and counts what is read of it.
type endless struct {
	begins, repeats string
	read            int
}

func (e *endless) Read(p []byte) (int, error) {
	for i := range p {
		if e.read < len(e.begins) {
			p[i] = e.begins[e.read]
		} else {
			p[i] = e.repeats[(e.read-len(e.begins))%len(e.repeats)]
		}
		e.read++
	}
	return len(p), nil
}

func (f *fixture) answer(r *http.Request, authorization string) *httptest.ResponseRecorder {
	region := Region{Tokens: ourTokens(), Inputs: f.Store, State: func() *State { return new(State) }}
	w, metrics := httptest.NewRecorder(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	r.Header.Set("Authorization", authorization)
	Handler(map[int]Region{7: region}, metrics).ServeHTTP(w, r)
	return w
}

func TestABodyThatIsTooLargeIsRefusedAtOnceAndBriefly(t *testing.T) {
	f := newFixture(t)
	for _, body := range []*endless{
		{begins: `{"loads": [`, repeats: `{"bus": 1, "mw": 1},`},
		{begins: `{"curves": [{"gen": 1, "points": [`, repeats: `{"mw": 1, "price": 1},`},
		{begins: `{"`, repeats: "k"},
		{begins: `{"` + strings.Repeat("k", 9000) + `":`, repeats: "1"},
		{begins: `{"loads": [{"bus": "`, repeats: "n"},
		{begins: `{"loads": [{"bus": 1, "mw": `, repeats: "9"},
		{begins: `{"loads": [{"bus": 1, "mw": ` + strings.Repeat("9", 9000), repeats: "}"},
		{begins: `{"loads": [{"bus": `, repeats: "["},
		{begins: `{`, repeats: `"loads": [],`},
		{begins: `{"loads": [`, repeats: " "},
		{begins: `{}`, repeats: " "},
	} {
		w := f.answer(httptest.NewRequest(http.MethodPut, "/v1/regions/7/inputs/1", body), "Bearer feed")
		if w.Code != http.StatusBadRequest || w.Body.Len() > 250 || body.read > 4*maxTokenBytes {
			t.Errorf("%.40s got %d after %d bytes: %.300s", body.begins, w.Code, body.read, w.Body)
		}
	}
	body := &endless{repeats: " "}
	declared := httptest.NewRequest(http.MethodPut, "/v1/regions/7/inputs/1", body)
	declared.ContentLength = 100e9
	if w := f.answer(declared, "Bearer feed"); w.Code != http.StatusBadRequest || body.read > 0 {
		t.Errorf("a length of 100 GB got %d after %d bytes", w.Code, body.read)
	}
	f.ExpectLoads(1, true)
}

func TestALongBodyThatIsValidIsTaken(t *testing.T) {
	r := inputstest.TwoBuses()
	for id := 3; id <= 70_000; id++ {
		r.Buses = append(r.Buses, grid.Bus{ID: id, LoadMW: 1 / float64(id)})
	}
	want := r.Restated()
	text, _ := json.MarshalIndent(want, "", "    ")
	if got, err := decodeInputs(bytes.NewReader(text), r, new(grid.Directory)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%d bytes were not taken as they are: %v", len(text), err)
	}
}

func TestAnUnknownQueryIsNotAnsweredAsIfItWereNotThere(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s := newStaged(t)
		for _, path := range []string{"inputs", "inputs/1", "dispatch", "detail", "stream"} {
			s.call(http.StatusBadRequest, "GET", "/v1/regions/7/"+path+"?interval=5", "ours", "")
		}
	})
}

func TestMetricsNeedATokenFromAnotherMachine(t *testing.T) {
	f := newFixture(t)
	for authorization, want := range map[string]int{"": 401, "Bearer theirs": 401, "Bearer screen": 200} {
		if w := f.answer(httptest.NewRequest(http.MethodGet, "/metrics", nil), authorization); w.Code != want {
			t.Errorf("%q got %d", authorization, w.Code)
		}
	}
}

func TestBearerMayBeInSmallLetters(t *testing.T) {
	r := httptest.NewRequest(http.MethodGet, "/v1/regions/7/dispatch", nil)
	if w := newFixture(t).answer(r, "bearer screen"); w.Code != http.StatusOK {
		t.Errorf("it got %d", w.Code)
	}
}

func TestTheSchemaAllowsJustTheBodiesThatAreTaken(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s := newStaged(t)
		for body, valid := range map[string]bool{
			`{"loads": [{"bus": 1.0, "mw": 9}]}`:                      true,
			`{"offers": [{"gen": 1, "status": false}]}`:               true,
			`{"offers": [{"gen": 1, "c2": 0, "c1": 20}]}`:             true,
			`{"offers": [{"gen": 1, "pmin": 0, "pmax": 9, "c1": 2}]}`: false,
			`{"offers": [{"gen": 1, "pmax": 9}]}`:                     false,
			`{"offers": [{"gen": 1}]}`:                                false,
			`{"ratings": [{"branch": 1}]}`:                            false,
			`{"interfaces": [{"interface": 5}]}`:                      false,
			`{"curves": [{"gen": 1, "points": []}]}`:                  false,
			`{"LOADS": []}`:                                           false,
			`{"loads": [{"Bus": 1, "MW": 9}]}`:                        false,
		} {
			var value any
			s.Expect(json.Unmarshal([]byte(body), &value), nil)
			allowed := s.spec.Components.Schemas["Inputs"].Value.VisitJSON(value) == nil
			w := s.answer(httptest.NewRequest(http.MethodPut, "/v1/regions/7/inputs/1", strings.NewReader(body)), "Bearer feed")
			if allowed != valid || (w.Code == http.StatusNoContent) != valid {
				t.Errorf("%s got %d, and the schema allows it: %t", body, w.Code, allowed)
			}
		}
		if bytes.Contains(docs.AgentOpenAPI, []byte("<<:")) {
			t.Error("OpenAPI is YAML 1.2, which has no merge key")
		}
	})
}

// So does Python's urllib.
func TestRealTimeAClientThatSendsAllOfABadBodyBeforeItReadsGetsTheError(t *testing.T) {
	f := newFixture(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	f.Expect(err, nil)
	api := Handler(map[int]Region{7: {Tokens: ourTokens(), Inputs: f.Store}}, http.NotFoundHandler())
	go gate.NewPort(8, nil).Serve(t.Context(), l, nil, api, 0, nil)
	conn, err := net.Dial("tcp", l.Addr().String())
	f.Expect(err, nil)
	defer conn.Close()
	body := strings.NewReader(`{"load": []` + strings.Repeat(" ", 15<<20))
	r, _ := http.NewRequest(http.MethodPut, "http://"+l.Addr().String()+"/v1/regions/7/inputs/1", body)
	r.Header.Set("Authorization", "Bearer feed")
	f.Expect(r.Write(conn), nil)
	answer, err := http.ReadResponse(bufio.NewReader(conn), r)
	f.Expect(err, nil)
	if text, _ := io.ReadAll(answer.Body); !bytes.Contains(text, []byte("unknown field")) {
		t.Errorf("the answer is %s", text)
	}
}
