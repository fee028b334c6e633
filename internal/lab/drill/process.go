package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
)

// retryPause is how long the drill waits before it asks a process again.
const retryPause = 20 * time.Millisecond

// A process is one replica, or the agents that share a process, through all its
// restarts. Faults may overlap, so it counts those that keep it down.
type process struct {
	spec    launch.Spec
	parties []*folder.Party
	url     string // of its API
	record  *recorder

	mu            sync.Mutex
	child         *launch.Process // nil until the first start
	killed        bool            // by the drill
	kills, pauses int
	fills         int           // faults that keep its disk full
	swap          func() error  // replaces its disk before the next start
	restarted     chan struct{} // closed at the next start
	copies        []diskCopy
	earlier, now  usage // of its past lives, and of this one
	peakBytes     int64 // since the last takePeak
}

func (p *process) party() pool.Party { return p.parties[0].Copy() }

func (p *process) note(what string) {
	p.record.write("process", fields{"name": p.spec.Name, "what": what})
}

// start runs the process, unless it is running or a fault keeps it dead.
func (p *process) start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kills > 0 || p.child != nil && !p.killed {
		return nil
	}
	if p.child != nil {
		<-p.child.Done()
	}
	if swap := p.swap; swap != nil {
		p.swap = nil
		if err := swap(); err != nil {
			return fmt.Errorf("cannot replace the disk of %s: %w", p.spec.Name, err)
		}
	}
	p.note("started")
	child, err := launch.Start(p.spec)
	if err != nil {
		return err
	}
	p.child, p.killed = child, false
	p.earlier, p.now = p.earlier.plus(p.now), usage{}
	close(p.restarted)
	p.restarted = make(chan struct{})
	if p.fills > 0 {
		if err := refuseWrites(child.PID(), true); err != nil {
			return err
		}
	}
	if p.pauses > 0 {
		return child.Signal(syscall.SIGSTOP)
	}
	return nil
}

// kill ends the process at once. It stays dead until as many calls of release.
// An old disk is one from before the dispatch of interval lastSaved.
func (p *process) kill(disk workload.Disk, lastSaved int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kills++
	switch disk {
	case workload.DiskEmpty:
		p.swap = p.emptyDisk
	case workload.DiskOld:
		p.swap = p.oldDisk(lastSaved)
	}
	if p.child != nil && !p.killed {
		p.measure()
		p.killed = true
		_ = p.child.Signal(syscall.SIGKILL) // it is our own child
		p.note("killed")
	}
}

// release undoes one call of kill. It does not start the process.
func (p *process) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kills--
}

// pause stops the process for one more fault, or with -1 for one fewer.
func (p *process) pause(faults int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	signal, what := syscall.SIGSTOP, "paused"
	if p.pauses += faults; p.pauses == 0 {
		signal, what = syscall.SIGCONT, "resumed"
	}
	_ = p.child.Signal(signal) // it is our own child
	p.note(what)
}

// running reports whether no fault has the process dead or stopped.
func (p *process) running() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.killed && p.pauses == 0
}

// crash says why the process ended, if it did so by itself. It can then be started.
func (p *process) crash() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.child.Done():
		if !p.killed {
			p.killed = true
			p.note("crashed")
			return fmt.Errorf("%s ended by itself (%v), see %s: %s", p.spec.Name, p.child.Wait(), p.spec.Log, p.child.LastWords())
		}
	default:
	}
	return nil
}

// usage is what the process has cost in all its lives.
func (p *process) usage() usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.killed {
		p.measure()
	}
	return p.earlier.plus(p.now)
}

func (p *process) measure() {
	if u, ok := usageOf(p.child.PID()); ok {
		p.now, p.peakBytes = usage{u.cpuSeconds, max(u.peakBytes, p.now.peakBytes)}, max(u.peakBytes, p.peakBytes)
	}
}

// takePeak is the most memory that the process has held since the last call.
func (p *process) takePeak() (bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.killed {
		p.measure()
		resetPeak(p.child.PID())
	}
	bytes, p.peakBytes = p.peakBytes, 0
	return bytes
}

// errHopeless marks an answer that asking again will not change.
var errHopeless = errors.New("it will not take them")

// tell repeats a request until it succeeds, and again after each restart, since
// the process may have lost its disk. It returns when ctx ends.
func (p *process) tell(ctx context.Context, request func(context.Context) error) error {
	for {
		p.mu.Lock()
		restarted := p.restarted
		p.mu.Unlock()
		var again <-chan time.Time
		if err := request(ctx); errors.Is(err, errHopeless) {
			return err
		} else if err != nil {
			again = time.After(retryPause)
		}
		select {
		case <-again:
		case <-restarted:
		case <-ctx.Done():
			return nil
		}
	}
}
