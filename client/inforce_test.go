package client

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestTheLastReplicaIsHeardHoweverSoonTheOthersFail(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		body := newCluster(t, p).answer("/v1/dispatch")
		for name, last := range map[string]timed{
			"a busy replica": {begins: 4 * time.Second, document: body},
			"a slow line":    {begins: 2 * time.Second, takes: 10 * time.Second, document: body},
		} {
			tt := &timetable{replicas: map[string]timed{"c": last}} // the others answer nothing, at once
			urls := []string{"http://a", "http://b", "http://c"}
			reader := must(New(Config{Pool: p.Pool.Marshal(), URLs: urls, HTTPClient: &http.Client{Transport: tt}}))
			_, err := reader.InForce(t.Context())
			if e, ok := errors.AsType[*UnconfirmedError](err); !ok || e.LastKnown.Committed() != 1 {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestASourceGoesOnFromANoticeOfThePoolsFirstInterval(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		c := newCluster(t, p)
		c.replicas[0].Change(func(s *apitest.State) { s.Notice = p.Notice(1) })
		source := c.client().Sources()[0]
		noticed := must(source.InForce(c.ctx, nil))
		if !noticed.Latest.Pending {
			t.Fatal("it shows no notice")
		}
		p.Refuse(1, "too few agents")
		c.show(p)
		if now, err := source.InForce(c.ctx, noticed); err != nil || now.Committed() != 1 {
			t.Errorf("once the refusal is committed: %v", err)
		}
	})
}
