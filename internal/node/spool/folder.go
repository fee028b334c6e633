package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/schedule"
)

// stamps tell whether the files have changed, without reading them.
type stamps struct {
	files    [schedule.FileCount]stamp
	misnamed string // what checkFolder says, if anything
}

// A stamp has more than the size and the date, because tools that copy a file may keep both. The time of the last
// change is the kernel's own, which no tool can set. The mode and the owner are there so that a file which could not be
// read is tried again.
type stamp struct {
	listed                bool // it is in the folder, if only as a link to nothing
	sizeBytes, modifiedNs int64
	changedNs             int64
	inode                 uint64
	mode, owner, group    uint32
}

func stampsOf(dir string) (s stamps) {
	for i, name := range schedule.Files() {
		s.files[i] = stampOf(filepath.Join(dir, name))
	}
	if err := checkFolder(dir); err != nil {
		s.misnamed = err.Error()
	}
	return s
}

// untilStill is how much longer the files must stay as they are, to have done so for the time between two looks.
func (s stamps) untilStill(now time.Time) (wait time.Duration) {
	for _, file := range s.files {
		// A share's clock may be ahead.
		wait = max(wait, min(time.Unix(0, file.changedNs).Add(PollEvery).Sub(now), PollEvery))
	}
	return wait
}

// checkFolder sees that a folder which has gone, or a misspelt name, does not pass for no outages.
func checkFolder(dir string) error {
	if _, err := os.Stat(dir); err != nil {
		return err
	}
	return csvfile.CheckNames(dir, schedule.Files())
}

func stampOf(path string) stamp {
	if !csvfile.Exists(path) {
		return stamp{}
	}
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return stamp{listed: true}
	}
	return stamp{true, s.Size, s.Mtim.Nano(), s.Ctim.Nano(), s.Ino, uint32(s.Mode), s.Uid, s.Gid}
}

// rewritten reports whether a file has been written since an earlier look. A new mode or owner does not count.
func (s stamp) rewritten(since stamp) bool {
	return s.modifiedNs != since.modifiedNs || s.sizeBytes != since.sizeBytes || s.inode != since.inode
}

// keptItsDate reports whether a file was copied or moved here with a date from before that.
func (s stamp) keptItsDate() bool { return time.Duration(s.changedNs-s.modifiedNs) > clockSlack }

// readAll returns the first problem, and even then all that it could read. Mending one
// file must not make the others look as if they had changed since the start.
func readAll(dir string) (contents map[string][]byte, problem error) {
	contents, problem = map[string][]byte{}, checkFolder(dir)
	roomBytes := inputs.MaxBytes
	for _, name := range schedule.Files() {
		path := filepath.Join(dir, name)
		if !csvfile.Exists(path) { // a link to a share that is down exists, and must not pass for no outages
			continue
		}
		data, err := readAtMost(path, max(roomBytes, 0)+1)
		contents[name], roomBytes = data, roomBytes-len(data)
		if err == nil && roomBytes < 0 {
			err = fmt.Errorf("together they exceed %d MiB; remove rows that are "+
				"overruled or far ahead", inputs.MaxBytes>>20)
		}
		problem = cmp.Or(problem, err, schedule.FormatOf(name).CheckWhole(data))
	}
	return contents, problem
}

func readAtMost(path string, sizeBytes int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(f, int64(sizeBytes)))
	return data, errors.Join(err, f.Close())
}
