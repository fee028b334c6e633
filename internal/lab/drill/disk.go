package drill

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A party's disk is every folder inside its own: all that it writes. Its keys
// and settings, which an operator would put back, are files beside those.

// stopTakes is ample time for a SIGSTOP to reach every thread of a process.
const stopTakes = 10 * time.Millisecond

// copiesKept bounds the copies of one process's disks, which a long run would pile up.
const copiesKept = 8

// A diskCopy holds the disks of a process's parties as they were before an
// interval opened.
type diskCopy struct {
	before int
	dir    string
}

// loners are the regions whose disks will fill. Each needs a process to itself,
// since that is what the kernel's limit applies to.
func (c *cluster) loners() (regions []int) {
	for _, f := range c.scenario.Faults {
		if f.Kind == workload.DiskFull {
			regions = append(regions, f.Agents...)
		}
	}
	return regions
}

// mayFillDisk reports whether a fault could fill a party's disk.
func (c *cluster) mayFillDisk(party pool.Party) bool {
	if !party.IsReplica() {
		return slices.Contains(c.loners(), party.ID)
	}
	return slices.ContainsFunc(c.scenario.Faults, func(f workload.Fault) bool { return f.Kind == workload.DiskFull && f.Replica != 0 })
}

// fillDisk has the process's writes fail for one more fault, or with -1 for one fewer.
func (p *process) fillDisk(faults int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	what := "disk filled"
	if p.fills += faults; p.fills == 0 {
		what = "disk freed"
	}
	p.note(what)
	select {
	case <-p.child.Done():
		return nil // start will see to its next life
	default:
		return refuseWrites(p.child.PID(), p.fills > 0)
	}
}

// copyDisk keeps the process's disks in a new folder under dir. A process that
// is running is stopped meanwhile, so the copy is what a crash would have left.
func (p *process) copyDisk(dir string, before int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.killed {
		return nil // an earlier copy will serve
	}
	if p.child != nil && p.pauses == 0 {
		if err := p.child.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
		defer p.child.Signal(syscall.SIGCONT)
		time.Sleep(stopTakes)
	}
	c := diskCopy{before, filepath.Join(dir, fmt.Sprintf("%s-before-%d", p.spec.Name, before))}
	for _, party := range p.parties {
		if err := copyFolders(party.Dir, filepath.Join(c.dir, party.Config.Party.String())); err != nil {
			return fmt.Errorf("cannot copy the disk of %s: %w", p.spec.Name, err)
		}
	}
	p.copies = append(p.copies, c)
	if len(p.copies) <= copiesKept {
		return nil
	}
	oldest := p.copies[1] // the founding's is the last resort, and stays
	p.copies = slices.Delete(p.copies, 1, 2)
	return os.RemoveAll(oldest.dir)
}

// oldDisk returns what puts back the newest copy that lacks the dispatch of
// interval lastSaved. The first copy is of the disk that the pool was founded with.
func (p *process) oldDisk(lastSaved int) func() error {
	old := p.copies[0]
	for _, c := range p.copies {
		if c.before <= lastSaved {
			old = c
		}
	}
	return func() error {
		err := p.emptyDisk()
		for _, party := range p.parties {
			err = errors.Join(err, copyFolders(filepath.Join(old.dir, party.Config.Party.String()), party.Dir))
		}
		p.record.write("process", fields{"name": p.spec.Name, "what": "disk restored", "before": old.before})
		return err
	}
}

func (p *process) emptyDisk() error {
	for _, party := range p.parties {
		entries, err := os.ReadDir(party.Dir)
		for _, e := range entries {
			if path := filepath.Join(party.Dir, e.Name()); e.IsDir() {
				err = errors.Join(err, os.RemoveAll(path), os.Mkdir(path, 0o700))
			}
		}
		if err != nil {
			return err
		}
	}
	p.note("disk emptied")
	return nil
}

// copyFolders copies the folders in from, but not the files beside them.
func copyFolders(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, e fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case e.IsDir():
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		case filepath.Dir(name) == ".":
			return nil
		}
		data, err := os.ReadFile(filepath.Join(from, name))
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(to, name), data, 0o600)
	})
}
