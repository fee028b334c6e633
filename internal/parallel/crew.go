package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A solver's loops take tens of microseconds, and follow one another closely. To wake a core takes as long as one of them, and
// a goroutine that has waited comes back on another core, without its cache. So the helpers of such loops stay awake for
// a moment after each, the caller never waits for one that has not begun, and each gets the same part of every loop.

// MostHands is how many goroutines may work on one loop of Share.
const MostHands = 8

// These count looks at a word in the cache, of about a third of a nanosecond each.
const (
	helperLooks = 600_000 / lookCost // for another loop, before a helper ends
	callerLooks = 600_000 / lookCost // for the helpers' last turns, before the caller sleeps
)

type cacheLine [64]byte

// A post is nil if it has no helper, waiting if that has no work, and otherwise the loop that it works on.
var (
	posts [2 * MostHands]struct {
		atomic.Pointer[loop]
		_ cacheLine
	}
	waiting = new(loop)
	// A loop within another begins while the helpers are still at the outer one's turns. One region can have most of the work,
	// so such a loop is put up here, and they join it as they come free.
	shorthanded [MostHands / 2]atomic.Pointer[loop]
)

type loop struct {
	do       func(i int)
	n, hands int
	taken    [MostHands]struct { // of each hand's own turns
		atomic.Int64
		_ cacheLine
	}
	lacking atomic.Int64 // hands
	done    atomic.Int64
	running sync.Mutex // until all are done
	failure
}

// Share calls do for 0 to n-1, on up to so many hands, and waits for every call. If one panics, so does the caller.
// A loop that is short wakes no helper, and takes only those that are awake.
func Share(n, hands int, short bool, do func(i int)) {
	cores := runtime.GOMAXPROCS(0)
	hands = min(n, hands, cores, MostHands)
	if hands <= 1 || short && posts[0].Load() == nil {
		for i := range n {
			do(i)
		}
		return
	}
	l := &loop{do: do, n: n, hands: hands}
	l.running.Lock()
	for k := 0; k < min(cores-1, len(posts)) && hands > 1; k++ {
		if posts[k].CompareAndSwap(waiting, l) {
			hands--
		} else if !short && posts[k].CompareAndSwap(nil, l) {
			hands--
			go help(k)
		}
	}
	notice := l.askFor(hands - 1)
	l.work(0)
	if notice != nil {
		notice.Store(nil)
	}
	for looks := 0; looks < callerLooks && l.done.Load() < int64(n); looks++ {
	}
	l.running.Lock()
	for k := range posts { // a helper that has not yet woken may serve the next loop
		if posts[k].Load() == l {
			posts[k].CompareAndSwap(l, waiting)
		}
	}
	l.raise()
}

// askFor puts a loop among the shorthanded, and returns its place. That is nil if it lacks no hand, or there is no room.
func (l *loop) askFor(hands int) *atomic.Pointer[loop] {
	l.lacking.Store(int64(hands))
	for k := 0; k < len(shorthanded) && hands > 0; k++ {
		if shorthanded[k].CompareAndSwap(nil, l) {
			return &shorthanded[k]
		}
	}
	return nil
}

// volunteer takes a helper that has finished with one loop to another that lacks hands, if there is any.
func volunteer(post *atomic.Pointer[loop], last *loop) {
	for k := range shorthanded {
		l := shorthanded[k].Load()
		if l != nil && l != last && l.lacking.Add(-1) >= 0 {
			post.CompareAndSwap(waiting, l)
			return
		}
	}
}

func help(k int) {
	post := &posts[k]
	for looks := 0; looks < helperLooks || !post.CompareAndSwap(waiting, nil); looks++ {
		if l := post.Load(); l != waiting {
			l.work(k + 1)
			post.CompareAndSwap(l, waiting)
			volunteer(&post.Pointer, l)
			looks = 0
		}
	}
}

// work takes a hand's own turns, and then those that the others have left.
func (l *loop) work(own int) {
	done := int64(0)
	for other := range l.hands {
		hand := (own + other) % l.hands
		first, count := hand*l.n/l.hands, int64((hand+1)*l.n/l.hands-hand*l.n/l.hands)
		for taken := &l.taken[hand]; taken.Load() < count; {
			if turn := taken.Add(1) - 1; turn < count {
				l.guard(l.do, first+int(turn))
				done++
			}
		}
	}
	if done > 0 && l.done.Add(done) == int64(l.n) {
		l.running.Unlock()
	}
}
