package client

import (
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func showNotice(n *signed.Notice, replicas ...*apitest.Replica) {
	for _, r := range replicas {
		r.Change(func(s *apitest.State) { s.Notice = n })
	}
}

func TestAnIntervalUnderANoticeIsRefusedAndStaysSo(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		c := newCluster(t, p)
		reader := c.client()
		go showNotice(p.Notice(1), c.replicas[2])
		o := must(reader.Await(c.ctx, 2))
		if o.Saved || !o.Pending || o.InForce != 1 || must(reader.Verify(o.Raw)).Digest != o.Digest {
			t.Fatalf("Await gives %+v", o)
		}

		showNotice(nil, c.replicas[2]) // the only replica that had it has restarted
		if !must(reader.Outcome(c.ctx, 2)).Pending || !must(reader.Await(c.ctx, 2)).Pending {
			t.Error("the client has gone back on it")
		}
		if f := must(reader.InForce(c.ctx)); f.State != CarriedOver || f.Latest != o || f.Committed() != 1 {
			t.Errorf("InForce gives %+v", f)
		}
		for o := range reader.History(c.ctx, 2, 2) {
			t.Errorf("the history has %+v", o)
		}

		showNotice(p.Notice(1), c.replicas[:]...)
		if f := must(c.client().InForce(c.ctx)); f.State != CarriedOver || !f.Latest.Pending {
			t.Errorf("a new client's InForce gives %+v", f)
		}
		if _, err := reader.Committed(c.ctx, 2); !errors.Is(err, ErrUnknown) {
			t.Errorf("Committed gives %v", err)
		}
		p.Refuse(1, "late")
		go c.show(p)
		if o := must(reader.AwaitCommitted(c.ctx, 2)); o.Reason != "late" || must(reader.Await(c.ctx, 2)).Pending {
			t.Errorf("once it is committed, the client gives %+v", o)
		}
	})
}

func TestAWatchTellsOfEachIntervalOnceThoughItsRefusalFollowsItsNotice(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		c := newCluster(t, p)
		next, stop := iter.Pull2(c.client().Watch(c.ctx, 1))
		defer stop()
		for _, step := range []struct {
			do   func()
			want string
		}{
			{func() { p.Save() }, "1-1 false"},
			{func() { showNotice(p.Notice(1), c.replicas[:]...) }, "2-2 true"},
			{func() { showNotice(p.Notice(3), c.replicas[:]...) }, "3-4 true"},
			{func() { p.Refuse(4, "late") }, "5-5 false"},
			{func() { showNotice(p.Notice(1), c.replicas[:]...) }, "6-6 true"},
			{func() { p.Refuse(1, "late"); p.Save() }, "7-7 false"},
		} {
			step.do()
			c.show(p)
			o, err, _ := next()
			if got := fmt.Sprint(must(o, err).First, "-", o.Interval, " ", o.Pending); got != step.want {
				t.Fatalf("it yields %s, not %s", got, step.want)
			}
		}
	})
}

func TestNoReplicaCanMakeUpANotice(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		c := newCluster(t, p)
		showNotice(p.Notice(1), c.replicas[0])
		longer := func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
			req.URL.Path = strings.Replace(req.URL.Path, "/3", "/2", 1)
			rewriting(`"interval":2`, `"interval":3`)(w, req, honest)
		}
		for _, lie := range []misbehaviour{longer, substituting("/v1/intervals/2")} {
			c.misbehave(lie)
			if o, err := c.client().Outcome(c.ctx, 3); !errors.Is(err, ErrUnknown) {
				t.Errorf("it gives %+v, %v", o, err)
			}
		}
	})
}

// Replica 1 may hold all the retired keys, or may only be late to hear of the amendment. The client has the founding pool.json.
func TestANoticeByRetiredKeysIsNeitherBelievedNorBlamed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		c := newCluster(t, p)
		c.config.Unverified = func(_ string, err error) { t.Error(err) }
		showNotice(p.Notice(1), c.replicas[0])
		p.Rotate(pool.Replica(2))
		c.replicas[1].Show(p)
		c.replicas[2].Show(p)
		if o, err := c.client().Outcome(c.ctx, 2); !errors.Is(err, ErrUnknown) {
			t.Errorf("Outcome gives %+v, %v", o, err)
		}
		if f := must(c.client().Sources()[0].InForce(c.ctx, nil)); f.State != Fresh {
			t.Errorf("InForce gives %+v", f)
		}
	})
}

// That takes every replica's key.
func TestADispatchThatContradictsANoticeIsReportedOnce(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		c := newCluster(t, p)
		reader := c.client()
		showNotice(p.Notice(1), c.replicas[:]...)
		must(reader.Await(c.ctx, 2))
		p.Save()
		c.show(p)
		if _, err := reader.Sources()[0].InForce(c.ctx, nil); !errors.Is(err, ErrForked) {
			t.Errorf("the client says: %v", err)
		}
		if !must(reader.Outcome(c.ctx, 2)).Saved {
			t.Error("it does not go on with the dispatch")
		}
	})
}
