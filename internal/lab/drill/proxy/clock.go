package proxy

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// Go's timers fire up to a millisecond late, and a round crosses four links in
// a row. So the clock uses them only to get near an alarm, and naps the rest.
const (
	timerSlack = 1500 * time.Microsecond
	longestNap = 200 * time.Microsecond
)

// A clock flushes lanes when their frames fall due.
type clock struct {
	sooner chan struct{} // there is a new first alarm

	mu     sync.Mutex
	alarms alarms
}

type alarm struct {
	lane *lane
	at   time.Time
}

func newClock() *clock { return &clock{sooner: make(chan struct{}, 1)} }

func (c *clock) wake(l *lane, at time.Time) {
	c.mu.Lock()
	heap.Push(&c.alarms, alarm{l, at})
	first := c.alarms[0].lane == l
	c.mu.Unlock()
	if first {
		select {
		case c.sooner <- struct{}{}:
		default:
		}
	}
}

func (c *clock) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		switch l, wait := c.next(); {
		case l != nil:
			l.flush()
		case wait <= timerSlack:
			nap(min(wait, longestNap))
		default:
			timer.Reset(wait - timerSlack)
			select {
			case <-timer.C:
			case <-c.sooner:
			case <-ctx.Done():
			}
		}
	}
}

// next takes a lane whose alarm has come, or else says how long until one will.
func (c *clock) next() (*lane, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.alarms) == 0 {
		return nil, time.Hour
	}
	if wait := time.Until(c.alarms[0].at); wait > 0 {
		return nil, wait
	}
	return heap.Pop(&c.alarms).(alarm).lane, 0
}

// alarms implements heap.Interface.
type alarms []alarm

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].at.Before(a[j].at) }
func (a alarms) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *alarms) Push(x any)        { *a = append(*a, x.(alarm)) }

func (a *alarms) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
