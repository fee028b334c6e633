package rights

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyARequestWhoseRightChangesIsBrokenOff(t *testing.T) {
	for token, broken := range map[string]bool{"kept": false, "lowered": true, "withdrawn": true, "unknown": false} {
		tokens := NewTokens(Grants{"kept": Read, "lowered": Write, "withdrawn": Read})
		func() {
			defer func() {
				if cause := recover(); (cause == http.ErrAbortHandler) != broken {
					t.Errorf("the request of %q ended with %v", token, cause)
				}
			}()
			tokens.Holder(token).Serve(httptest.NewRequest("GET", "/", nil), func(req *http.Request) {
				tokens.Replace(Grants{"kept": Read, "lowered": Read})
				if broken {
					<-req.Context().Done()
				}
			})
		}()
	}
}
