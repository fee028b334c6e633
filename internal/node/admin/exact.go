package admin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
)

// exactChanges lists every value in which two rosters differ, in the terms of pool.json. The words of
// rosterChanges shorten and round, and know only the fields that someone has described. This does neither.
func exactChanges(now, next *pool.Roster) []string {
	encode := func(r *pool.Roster) json.RawMessage {
		all := map[string]any{"format": r.Format, "settings": r.Settings}
		for _, m := range r.Members() {
			unsigned := *m
			unsigned.Signature = pool.Signature{} // it changes with any field, and says nothing more
			all[m.Party.String()] = &unsigned
			if digest := standInDigest(r, m.Party); !digest.IsZero() {
				all["digest of the stand-in of "+m.Party.String()] = digest
			}
		}
		encoded, _ := json.Marshal(all) // pool.json holds the same values
		return encoded
	}
	return differences("", encode(now), encode(next))
}

// differences compares two JSON values, of which either may be left out.
func differences(path string, was, is json.RawMessage) (lines []string) {
	if bytes.Equal(was, is) {
		return nil
	}
	var wasFields, isFields map[string]json.RawMessage
	if json.Unmarshal(was, &wasFields) == nil && json.Unmarshal(is, &isFields) == nil {
		keys := slices.AppendSeq(slices.Collect(maps.Keys(wasFields)), maps.Keys(isFields))
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			lines = append(lines, differences(path+"/"+key, wasFields[key], isFields[key])...)
		}
		return lines
	}
	var wasItems, isItems []json.RawMessage
	if json.Unmarshal(was, &wasItems) == nil && json.Unmarshal(is, &isItems) == nil {
		return []string{listDifference(path, wasItems, isItems)}
	}
	switch {
	case was == nil:
		return []string{fmt.Sprintf("%s: %s is added", path, is)}
	case is == nil:
		return []string{path + " is removed"}
	}
	return []string{fmt.Sprintf("%s: %s becomes %s", path, was, is)}
}

// listDifference leaves out the items that two lists share at either end.
func listDifference(path string, was, is []json.RawMessage) string {
	first := 1
	for len(was) > 0 && len(is) > 0 && bytes.Equal(was[0], is[0]) {
		was, is, first = was[1:], is[1:], first+1
	}
	for len(was) > 0 && len(is) > 0 && bytes.Equal(was[len(was)-1], is[len(is)-1]) {
		was, is = was[:len(was)-1], is[:len(is)-1]
	}
	return fmt.Sprintf("%s, from item %d: %s becomes %s", path, first, was, is)
}
