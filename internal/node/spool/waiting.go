package spool

import (
	"crypto/sha256"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
)

// offerWaiting gives the store the last good files of which it has only a part, if it wants those.
func (s *Spool) offerWaiting() {
	if !s.store.WantsWaiting() {
		return
	}
	held, _, _ := s.store.Sources()
	files := s.parse(s.waiting)
	for list := range files.Sources {
		source := held[list]
		source.Partial, source.LacksFrom = false, 0
		files.Sources[list] = source
	}
	s.store.TakeWaiting(files)
}

// waitingPrefix and a file's name are where KeptDir has a copy of such a file.
const waitingPrefix = "waiting-"

// keepWaiting remembers those files after an offer, since the next reading or the next run may find bad ones in their place.
func (s *Spool) keepWaiting() {
	held, _, _ := s.store.Sources()
	kept := map[string][]byte{}
	for _, name := range schedule.Files() {
		if source := held[listOf(name)]; source.Partial {
			if text := s.findWaiting(name, source.Digest); text != nil {
				kept[name] = text
			}
		}
	}
	s.waiting = kept
}

// findWaiting returns the version of a file with a digest, or nil. A copy stays until the next takes its place,
// since the write that takes its last rows may never arrive.
func (s *Spool) findWaiting(name string, digest pool.Hash) []byte {
	if text := s.waiting[name]; sha256.Sum256(text) == digest {
		return text
	}
	if text := disk.ReadUnchecked(s.cfg.Kept, waitingPrefix+name); sha256.Sum256(text) == digest {
		return text
	}
	text := s.latest.contents[name]
	if sha256.Sum256(text) != digest {
		return nil
	}
	_ = disk.Replace(s.cfg.Kept, waitingPrefix+name, text) // without it, a run that lacks the rows sits out
	return text
}
