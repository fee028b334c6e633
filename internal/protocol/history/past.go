package history

import (
	"fmt"

	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// This file is the door for the stand-ins of formats 3 and 4. They are kept as bytes, and apart from today's, so that
// no encoding is ever read by another format's rules. The first dispatch after the switch makes them needless.

const pastPrefix = "past-stand-in/"

// PastKey is where a replica's store has the old stand-in with this digest.
func PastKey(digest pool.Hash) string { return pastPrefix + digest.String() }

// PutPast keeps an old stand-in in memory.
func (s *DispatchStore) PutPast(old past.StandIn) { s.past[old.Digest()] = old }

// PastStandIn returns the old stand-in with this digest, or nil.
func (s *DispatchStore) PastStandIn(digest pool.Hash) past.StandIn { return s.past[digest] }

// LacksPast lists the old stand-ins at which some parts' regions would be held, and which the dispatch store lacks.
func (s *DispatchStore) LacksPast(parts []dispatch.Part) (missing []pool.Hash) {
	for i := range parts {
		p := &parts[i]
		if !p.IsPast() || p.IsFormat1or2() || p.Covered == 0 {
			continue
		}
		if s.past[p.StandIn] == nil {
			missing = append(missing, p.StandIn)
		}
	}
	return missing
}

func (s *DispatchStore) loadPast(stored map[string][]byte, key string) error {
	var old past.StandIn
	if err := machine.Load(stored, key, &old); err != nil {
		return err
	}
	if PastKey(old.Digest()) != key {
		return fmt.Errorf("%s holds another stand-in", key)
	}
	s.PutPast(old)
	return nil
}
