package spool

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs"
)

// Follow is for a follower that has read the vault. A file that it has now is no newer than a version that the speaker
// has taken since the last call. So it counts after a takeover only if it is written again, or says that it is newer.
func (s *Spool) Follow(held map[string]inputs.Source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.generations == nil {
		s.generations = map[string]uint64{}
	}
	s.spendOverruled(held)
}

// CopySeed gives a standby's inputs folder the plans that an upgrade has left in another, if it has left any.
// Until the agent has first run they are in no vault, and a standby would begin that without them.
func CopySeed(from, to string) error {
	source, err := disk.OpenReadOnly(filepath.Join(from, KeptDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer source.Close()
	seed, _, err := disk.ReadStore(source)
	if err != nil {
		return err
	}
	maps.DeleteFunc(seed, func(key string, _ []byte) bool { return !strings.HasPrefix(key, seedPrefix) })
	if len(seed) == 0 {
		return nil
	}
	target, err := disk.Open(filepath.Join(to, KeptDir))
	if err != nil {
		return err
	}
	defer target.Close()
	copied, err := disk.OpenStore(target)
	if err != nil {
		return err
	}
	return copied.Write(disk.Changes(seed))
}
