package api

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"tieline.dev/tieline/docs"
	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/lab/testnet"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/node/web"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	spec = sync.OnceValue(func() *openapi3.T {
		doc := must(openapi3.NewLoader().LoadFromData(docs.OpenAPI))
		doc.Servers = nil
		return doc
	})
	router = sync.OnceValue(func() routers.Router { return must(legacy.NewRouter(spec())) }) // this validates the file
)

// A caller holds every exchange with a server to docs/openapi.yaml.
type caller struct {
	t       *testing.T
	network *testnet.Net
	url     string
	token   string
	// passed is the operations that have answered with success.
	passed map[string]bool
}

// call returns the body of an answer, which must have the status wanted.
func (c *caller) call(want int, method, path string, body []byte) []byte {
	c.t.Helper()
	req := must(http.NewRequestWithContext(c.t.Context(), method, c.url+path, bytes.NewReader(body)))
	req.Header.Set("Content-Type", "application/json")
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	route, params, err := router().FindRoute(req)
	if err != nil {
		c.t.Fatalf("%s %s is not in openapi.yaml: %v", method, path, err)
	}
	options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true}
	request := &openapi3filter.RequestValidationInput{Request: req, PathParams: params, Route: route, Options: options}
	if err := openapi3filter.ValidateRequest(c.t.Context(), request); err != nil && want == http.StatusOK {
		c.t.Fatalf("%s: openapi.yaml forbids the request: %v", path, err)
	}
	resp := must(c.network.HTTP.Do(req))
	defer resp.Body.Close()
	var answer []byte
	if resp.Header.Get("Content-Type") != web.EventStream {
		answer = must(io.ReadAll(resp.Body))
	}
	if resp.StatusCode != want {
		c.t.Fatalf("%s: status %d, want %d: %s", path, resp.StatusCode, want, answer)
	}
	response := &openapi3filter.ResponseValidationInput{RequestValidationInput: request, Status: want, Header: resp.Header, Options: options}
	if err := openapi3filter.ValidateResponse(c.t.Context(), response.SetBodyBytes(answer)); err != nil {
		c.t.Fatalf("%s: the answer departs from openapi.yaml: %.1500v", path, err)
	}
	if want == http.StatusOK {
		c.passed[route.Operation.OperationID] = true
	}
	return answer
}

func (c *caller) get(path string) []byte {
	c.t.Helper()
	return c.call(http.StatusOK, http.MethodGet, path, nil)
}

// expect sees that a GET has a status, and that its body holds some texts.
func (c *caller) expect(status int, path string, texts ...string) {
	c.t.Helper()
	body := string(c.call(status, http.MethodGet, path, nil))
	for _, text := range texts {
		if !strings.Contains(body, text) {
			c.t.Errorf("%s: want %s in %.400s", path, text, body)
		}
	}
}

func decode[T any](data []byte) (v T) {
	if err := json.Unmarshal(data, &v); err != nil {
		panic(err)
	}
	return v
}

// staged serves what p has signed so far.
func staged(t *testing.T, p *pooltest.Pool) (*apitest.Replica, *Server, *caller) {
	replica := apitest.NewReplica(p)
	s := New(Config{Replica: replica, Outlooks: replica.Outlooks(), ID: 1, Tokens: rights.NewTokens(rights.Grants{"own": rights.Administer})})
	fakeclock.Require(t)
	n := testnet.New(t)
	return replica, s, &caller{t: t, network: n, url: n.Serve(s), passed: map[string]bool{}}
}
