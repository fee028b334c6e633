package client

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestHistoryLastsThroughAnOutage(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		p.Save()
		c := newCluster(t, p)
		var got []uint64
		for o, err := range c.client().History(c.ctx, 1, 99) {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, o.Interval)
			c.misbehave(crashed, crashed, crashed)
			time.AfterFunc(200*time.Millisecond, func() { c.misbehave(nil, nil, nil) })
		}
		if !slices.Equal(got, []uint64{1, 2}) {
			t.Errorf("got intervals %v", got)
		}
	})
}

func TestAReaderThatResumesInsideARefusalIsToldOfNoIntervalTwice(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Refuse(4, "down")
		c := newCluster(t, p)
		for o, err := range c.client().Watch(c.ctx, 3) {
			if err != nil || o.First != 3 || o.Interval != 4 {
				t.Errorf("got %+v and %v", o, err)
			}
			break
		}
	})
}
