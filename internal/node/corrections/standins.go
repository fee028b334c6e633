package corrections

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// MaxStandIns bounds a replica's folder of them. An absence takes one, however long it lasts.
const MaxStandIns = 4096

// StandIns keeps those at which absent regions were held, since a rerun must hold them just so, and the ledger has only their digests.
// Each file is named for its first interval and its digest, and the oldest goes first. It is safe for concurrent use.
type StandIns struct {
	open func() (disk.FS, error)
	most int

	mu     sync.Mutex
	folder disk.FS // nil until it is first needed
}

// NewStandIns does not touch the disk.
func NewStandIns(open func() (disk.FS, error), most int) *StandIns {
	return &StandIns{open: open, most: most}
}

func (s *StandIns) list() (names []string, err error) {
	if s.folder == nil {
		folder, err := s.open()
		if err != nil {
			return nil, err
		}
		s.folder = folder
	}
	return s.folder.List()
}

func find(names []string, digest pool.Hash) int {
	suffix := "-" + digest.String()
	return slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })
}

// Keep stores those of an interval that it lacks. It syncs nothing, which could hold up the ledger: Find checks what it reads.
func (s *StandIns) Keep(interval uint64, held map[pool.Hash]*model.Frozen) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	names, err := s.list()
	if err != nil {
		return err
	}
	for digest, standIn := range held {
		if find(names, digest) < 0 {
			names = append(names, fmt.Sprintf("%020d-%s", interval, digest))
			err = errors.Join(err, s.write(names[len(names)-1], wire.Encode(standIn)))
		}
	}
	for _, name := range names[:max(len(names)-s.most, 0)] {
		err = errors.Join(err, s.folder.Remove(name))
	}
	return err
}

func (s *StandIns) write(name string, data []byte) error {
	file, err := s.folder.Create(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := cmp.Or(err, file.Close()); err != nil {
		return errors.Join(err, s.folder.Remove(name)) // so that the next interval tries again
	}
	return nil
}

// Find returns the stand-ins of a dispatch's absent regions, as far as it has them whole.
func (s *StandIns) Find(head *dispatch.Head, parts []dispatch.Part) map[pool.Hash]*model.Frozen {
	held := map[pool.Hash]*model.Frozen{}
	if len(head.Absent) == 0 {
		return held
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	names, _ := s.list() // a peer may have what this disk does not
	for i := range parts {
		digest := parts[i].StandIn
		if head.Covers(parts[i].Region) {
			continue
		}
		at, standIn := find(names, digest), new(model.Frozen)
		if at >= 0 && wire.DecodeOwn(disk.ReadUnchecked(s.folder, names[at]), standIn) == nil && dispatch.StandInDigest(standIn) == digest {
			held[digest] = standIn
		}
	}
	return held
}
