package spool

import (
	"crypto/sha256"

	"tieline.dev/tieline/internal/power/schedule"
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
		source.Partial = false
		files.Sources[list] = source
	}
	s.store.TakeWaiting(files)
}

// keepWaiting remembers those files after an offer, since the next reading may have bad ones in their place.
func (s *Spool) keepWaiting() {
	held, _, _ := s.store.Sources()
	kept := map[string][]byte{}
	for _, name := range schedule.Files() {
		for _, text := range [][]byte{s.waiting[name], s.latest.contents[name]} {
			if source := held[listOf(name)]; source.Partial && sha256.Sum256(text) == source.Digest {
				kept[name] = text
			}
		}
	}
	s.waiting = kept
}
