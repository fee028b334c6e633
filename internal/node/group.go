package node

import (
	"context"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
)

// A group is the goroutines and the open folders of one node.
type group struct {
	running sync.WaitGroup
	ctx     context.Context
	stop    context.CancelFunc
	secrets secrets

	mu      sync.Mutex
	folders []*disk.Dir
	err     error
}

func newGroup(ctx context.Context) *group {
	g := new(group)
	g.ctx, g.stop = context.WithCancel(ctx)
	return g
}

// An opener opens a party's folder for writing. Tests give one that can fail.
type opener func(g *group, dir string) (disk.FS, error)

// openFolder locks a folder until Wait returns.
func openFolder(g *group, dir string) (disk.FS, error) {
	d, err := disk.Open(dir)
	if err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.folders = append(g.folders, d)
	return d, nil
}

// data locks a party's own folder, and opens its data.
func (open opener) data(g *group, party *folder.Party) (disk.FS, error) {
	if _, err := openFolder(g, party.LockDir()); err != nil {
		return nil, err
	}
	return open(g, party.DataDir())
}

// abort stops the node for a reason that Wait will return, unless that is nil.
func (g *group) abort(err error) {
	if err == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.err == nil {
		g.err = err
	}
	g.stop()
}

// Wait returns once the node has stopped and let go of its ports and folders.
// The error is nil if it was the context that stopped it.
func (g *group) Wait() error {
	<-g.ctx.Done()
	g.running.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, d := range g.folders {
		_ = d.Close() // this only unlocks: all that was written is synced
	}
	g.folders = nil
	return g.err
}
