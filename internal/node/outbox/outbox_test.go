package outbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// A script is steps apart by spaces: "+frame" pushes, "." takes a chunk of two
// bytes, "*" takes all, "ack" acknowledges all, and "commit" commits interval 1.
// A frame's first letter gives its route.
func play(script string) (arrived string) {
	routes := map[byte]Route{
		'h': {Lane: Urgent, Topic: 1},            // a heartbeat
		'e': {Lane: Bulk},                        // an equivalent
		'r': {Lane: Bulk, Topic: 2, Interval: 1}, // a report
		'n': {Lane: Bulk, Topic: 2, Interval: 2}, // one for the next interval
		'b': {Lane: Background},
		'p': {Lane: Urgent, Repeat: true},
	}
	o := New(1<<20, nil)
	var frames []string
	take := func() bool {
		c, ok := o.Next(2, Background)
		if ok && c.Last() {
			frames = append(frames, string(c.Frame))
		}
		return ok
	}
	for step := range strings.FieldsSeq(script + " *") {
		switch step {
		case ".":
			take()
		case "*":
			for take() {
			}
		case "ack":
			o.Acknowledge(o.Sent())
		case "commit":
			o.Commit(1)
		default:
			o.Push([]byte(step[1:]), routes[step[1]])
		}
	}
	return strings.Join(frames, " ")
}

func TestAFrameWithdrawsAnotherTopicEvenIfItHasBegun(t *testing.T) {
	o := New(1<<20, nil)
	_ = o.Push(make([]byte, 100), Route{Lane: Bulk, Topic: 1})
	_ = o.Push([]byte("kept"), Route{Lane: Bulk})
	o.Next(10, Background)
	_ = o.Push([]byte("enough"), Route{Lane: Bulk, Topic: 2, Withdraws: 1})
	for _, want := range []string{"kept", "enough", ""} {
		if c, _ := o.Next(10, Background); string(c.Frame) != want {
			t.Fatalf("got %q, want %q", c.Frame, want)
		}
	}
}

func TestWhatArrives(t *testing.T) {
	for _, c := range []struct{ why, script, want string }{
		{"a queued copy suffices", "+e1 +e2 +e1", "e1 e2"},
		{"so does one that has begun", "+r111 . +r111", "r111"},
		{"and one that is unacknowledged", "+e1 +r1 * +e1 +r1", "e1 r1"},
		{"a peer that had it and asks again is answered", "+e1 +r1 * ack +e1 +r1", "e1 r1 e1 r1"},
		{"a frame may ask to be repeated", "+p1 +p1", "p1 p1"},
		{"a newer frame replaces a queued one", "+r1 +r2 +r3", "r3"},
		{"but not one that has begun", "+r111 . +r2 +r3", "r111 r3"},
		{"nor one of another interval", "+r1 +n1", "r1 n1"},
		{"a replacement does not overtake its equivalent", "+e1 +r1 +e2 +r2", "e1 e2 r2"},
		{"nor does a repeated report", "+r1 +e1 +r1", "e1 r1"},
		{"the last word of a topic stands", "+h1 * +h2 * +h1", "h1 h2 h1"},
		{"urgent frames pass one that has begun", "+r11111 . +h1", "h1 r11111"},
		{"a round passes history", "+b11111 . +r111", "r111 b11111"},
		{"committing drops its interval only", "+r111 . +e1 +r2 +n1 commit", "e1 n1"},
		{"but not what is then sent to a peer that is behind", "+r111 . commit +r111 commit", "r111"},
	} {
		if got := play(c.script); got != c.want {
			t.Errorf("%s: %q gives %q, not %q", c.why, c.script, got, c.want)
		}
	}
}

func TestADroppedCopyAsksForAnAcknowledgementAndARoundDoesNot(t *testing.T) {
	o, report := New(1<<20, nil), make([]byte, 3000)
	o.Push(report, Route{})
	if o.Next(len(report), Urgent); o.Ask() {
		t.Error("it asked after one report")
	}
	if o.Push(report, Route{}); !o.Ask() || o.Ask() {
		t.Error("it did not ask exactly once")
	}
	if o.Acknowledge(o.Sent()+1) || !o.Acknowledge(o.Sent()) || o.Acknowledge(0) {
		t.Error("it believed an impossible acknowledgement")
	}
}

func TestAPeerThatNeverAcknowledgesCannotFillMemory(t *testing.T) {
	for lane, window := range map[Lane]int{Urgent: 2 * WindowBytes, Bulk: WindowBytes} {
		o, pushed := New(100_000, nil), 0
		var err error
		for ; err == nil && pushed < 4*WindowBytes; pushed += 1000 {
			err = o.Push(fmt.Appendf(nil, "%1000d", pushed), Route{Lane: lane})
			o.Next(1000, Background)
		}
		if !errors.Is(err, ErrFull) || pushed > window+100_000 {
			t.Errorf("lane %d took %d bytes: %v", lane, pushed, err)
		}
	}
}

// Whatever is done, chunks make up whole frames in each lane's order, every
// frame is accounted for, and nothing is left behind.
func TestRandomUseKeepsOrderAndLeaksNothing(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var fates [Fates]int
		var have, newest [Lanes]int
		order, pushes := map[*byte]int{}, 0
		o := New(1<<20, func(_ []byte, fate Fate) { fates[fate]++ })
		for step := range 500 {
			switch n := random.IntN(24); random.IntN(8) {
			case 0, 1, 2:
				frame := fmt.Appendf(nil, "%*d", n, n)
				pushes++
				order[&frame[0]] = pushes
				o.Push(frame, Route{Lane: Lane(n % Lanes), Topic: uint8(n % 3), Interval: uint64(n % 2 * (1 + step/50))})
			case 3:
				o.Acknowledge(o.Sent() - uint64(min(n, o.Unacknowledged())))
			case 4:
				o.Commit(uint64(step / 50))
			default:
				if c, ok := o.Next(1+n, Background); ok {
					at := order[&c.Frame[0]]
					if c.From == 0 && at <= newest[c.Lane] || c.From > 0 && (at != newest[c.Lane] || c.From != have[c.Lane]) {
						t.Fatalf("seed %d: a chunk is out of order", seed)
					}
					have[c.Lane], newest[c.Lane] = c.To, at
				}
			}
		}
		o.Close()
		ended := fates[Sent] + fates[Replaced] + fates[Committed] + fates[Lost]
		if fates[Queued]+fates[Duplicate] != pushes || ended != fates[Queued] || o.queuedBytes+len(o.byContent)+len(o.byTopic)+len(o.unacked) != 0 {
			t.Fatalf("seed %d: %d pushes met %v, and left %+v", seed, pushes, fates, o)
		}
	}
}

func TestAFullLaneOfProofsDropsOnlyProofs(t *testing.T) {
	queued := 0
	o := New(1<<30, func(_ []byte, fate Fate) {
		if fate == Queued {
			queued++
		}
	})
	for i, push := range []struct {
		bytes int
		lane  Lane
		want  int
	}{{SpareBytes + 1, Evidence, 1}, {10, Evidence, 1}, {20, Background, 2}} {
		if err := o.Push(make([]byte, push.bytes), Route{Lane: push.lane, Spare: true}); err != nil || queued != push.want {
			t.Errorf("after frame %d, %d are queued: %v", i+1, queued, err)
		}
	}
	if c, _ := o.Next(100, Evidence); c.Lane != Background {
		t.Error("history waits behind a proof")
	}
}

func TestSpareFramesOfAllLanesShareOneAccount(t *testing.T) {
	o := New(1<<30, nil)
	for i := range 30 {
		lane := Evidence - Lane(i/10) // the least urgent first, which a share for each lane would not stop
		if err := o.Push(make([]byte, 2<<20+i), Route{Lane: lane, Spare: true}); err != nil || o.queuedBytes > SpareBytes {
			t.Fatalf("after frame %d, %d bytes wait: %v", i+1, o.queuedBytes, err)
		}
		if first, _, _ := o.Waiting(); first != lane {
			t.Fatalf("frame %d gave way to a less urgent one", i+1)
		}
	}
}
