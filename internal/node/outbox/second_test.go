package outbox

import (
	"strings"
	"testing"
)

func drain(o *Outbox) string {
	var frames []string
	for c, ok := o.Next(1<<10, Evidence); ok; c, ok = o.Next(1<<10, Evidence) {
		frames = append(frames, string(c.Frame))
	}
	return strings.Join(frames, " ")
}

func TestAnOutlookDisplacesNoFrameOfTheBindingRun(t *testing.T) {
	o, status, report := New(1<<20, nil), Route{Lane: Urgent, Topic: 1}, Route{Lane: Bulk, Topic: 2, Interval: 2}
	o.Push([]byte("advice"), Route{Lane: Bulk}.Second(1))
	o.Push([]byte("status"), status)
	o.Push([]byte("report"), report)
	o.Push([]byte("other-status"), status.Second(1))
	o.Push([]byte("withdrawn"), report.Second(1))
	o.Push([]byte("committed"), Route{Lane: Bulk, Interval: 2}.Second(1))
	o.Push([]byte("withdrawal"), Route{Lane: Bulk, Withdraws: 2}.Second(1))
	o.DropSecond(1, 2)
	if got := drain(o); got != "status other-status report advice withdrawal" {
		t.Error("the link sent", got)
	}
}

func TestAnOutlookNeverFillsALinkAndLeavesNothingInIt(t *testing.T) {
	const most = 1 << 12
	o := New(most, nil)
	for i := range 100 {
		if err := o.Push([]byte{byte(i)}, Route{Lane: Bulk}.Second(1)); err != nil {
			t.Fatal(err)
		}
	}
	if err := o.Push(make([]byte, most/2-queueOverheadBytes), Route{Lane: Bulk, Interval: 1}); err != nil {
		t.Fatal("the binding run has no room:", err)
	}
	o.Commit(1)
	o.DropSecond(1, 0)
	if got := drain(o); got != "" {
		t.Errorf("the link sent %q", got)
	}
}
