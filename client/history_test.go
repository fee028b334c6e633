package client

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestAReaderThatResumesInsideARefusalIsToldOfNoIntervalTwice(t *testing.T) {
	p := pooltest.New(4, 2)
	p.Refuse(4, "down")
	c := newCluster(t, p)
	for o, err := range c.client().Watch(c.ctx, 3) {
		if err != nil || o.First != 3 || o.Interval != 4 {
			t.Errorf("got %+v and %v", o, err)
		}
		break
	}
}
