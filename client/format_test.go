package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// newSwitchedCluster has saved interval 1, been amended, saved interval 2, and then switched to a
// format that its client does not know. The client's pool.json is the founders'.
func newSwitchedCluster(t *testing.T, later ...*pool.Amendment) *cluster {
	p := pooltest.New(4, 2)
	c := newCluster(t, p)
	p.Save()
	p.Rotate(pool.Agent(2))
	p.Save()
	c.show(p)
	switched := p.SwitchFormat()
	switched.Amendments = append(switched.Amendments, later...)
	for _, r := range c.replicas {
		r.Change(func(s *apitest.State) { s.History.Pool = switched })
	}
	var cancel func()
	c.ctx, cancel = context.WithTimeout(c.ctx, 5*time.Second)
	t.Cleanup(cancel)
	return c
}

// serving answers the paths that end in a suffix with what a newer program might.
func serving(suffix, body string) misbehaviour {
	return func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
		if strings.HasSuffix(req.URL.Path, suffix) {
			io.WriteString(w, body)
		} else {
			honest.ServeHTTP(w, req)
		}
	}
}

const underANewRoster = `{"kind":"refusal","interval":3,"first_interval":3,"certificate":{"roster":"` +
	"0707070707070707070707070707070707070707070707070707070707070707" + `"}}`

// A program that watches would otherwise wait for ever, with the last dispatch that it could read.
func TestAnOldClientStopsAtASwitchThoughAReplicaIsAway(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c, newer := newSwitchedCluster(t), serving("/intervals/3", underANewRoster)
		c.misbehave(crashed, newer, newer)
		if _, err := c.client().Await(c.ctx, 3); !needsNewerClient(err) || c.ctx.Err() != nil {
			t.Errorf("it ends with: %v", err)
		}
	})
}

func TestAnOldClientReadsAllThatCameBeforeASwitch(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := newSwitchedCluster(t)
		if _, err := c.client().Outcome(c.ctx, 2); err != nil {
			t.Error(err)
		}
		c.misbehave(serving("/intervals/2", underANewRoster), slow, slow)
		if _, err := c.client().Await(c.ctx, 2); err != nil {
			t.Errorf("one liar keeps it from that: %v", err)
		}
	})
}

func TestAnOldClientLearnsOfASwitchWhateverFollowsIt(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		beyondOurBounds := &pool.Settings{Market: grid.Market{Interfaces: make([]grid.Interface, 2*grid.MaxInterfaces)}}
		c := newSwitchedCluster(t, &pool.Amendment{Version: 4, Settings: beyondOurBounds, Consents: make([]pool.Consent, 3)})
		if err := c.client().Refresh(c.ctx); !needsNewerClient(err) {
			t.Errorf("it ends with: %v", err)
		}
	})
}

func TestAnOldClientBlamesNoReplicaForANewerFormat(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := newSwitchedCluster(t)
		var blamed atomic.Int32
		c.config.Unverified = func(string, error) { blamed.Add(1) }
		for name, read := range map[string]struct {
			newer misbehaviour
			do    func(*Client) error
		}{
			"a field of another type": {serving("/intervals/3", `{"kind":"dispatch","interval":3,"cost":"12.5"}`), func(reader *Client) error {
				_, err := reader.Outcome(c.ctx, 3)
				return err
			}},
			"another encoding": {serving("/excerpts", `{"excerpts":["Ag=="]}`), func(reader *Client) error {
				_, err := reader.Excerpts(c.ctx, 1, 3, 3)
				return err
			}},
		} {
			c.misbehave(read.newer, read.newer, read.newer)
			if err := read.do(c.client()); !needsNewerClient(err) || errors.Is(err, ErrUnverified) || blamed.Swap(0) > 0 {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}
