package rights

import (
	"crypto/sha256"
	"fmt"
	"maps"
)

// A Record is what an agent's vault keeps of its tokens, each by its SHA-256,
// so that an old copy of the folder cannot bring back a right that was withdrawn.
type Record struct {
	Listed  map[string]Right `json:"listed,omitempty"`  // by the folder in which the agent last ran
	Reduced map[string]Right `json:"reduced,omitempty"` // the most that each may have, wherever it is listed
}

func hashOf(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

// Moved returns the record for another folder's lists, which may be old, and so neither give nor withdraw anything.
func (r Record) Moved(grants Grants) Record {
	next := Record{map[string]Right{}, map[string]Right{}}
	maps.Copy(next.Reduced, r.Reduced)
	for token, right := range grants {
		next.Listed[hashOf(token)] = right
	}
	return next
}

// Edited returns the record for lists that the operator has changed.
func (r Record) Edited(grants Grants) Record {
	next := r.Moved(grants)
	for hash, right := range next.Listed {
		if most, reduced := r.Reduced[hash]; reduced && right > r.Listed[hash] {
			next.Reduced[hash] = max(most, right)
		}
	}
	for hash, was := range r.Listed {
		if right := next.Listed[hash]; right < was {
			next.Reduced[hash] = r.allow(hash, right)
		}
	}
	return next
}

func (r Record) allow(hash string, right Right) Right {
	if most, reduced := r.Reduced[hash]; reduced {
		return min(most, right)
	}
	return right
}

// Allowed returns some grants, less what has been withdrawn.
func (r Record) Allowed(grants Grants) Grants {
	allowed := Grants{}
	for token, listed := range grants {
		if right := r.allow(hashOf(token), listed); right != None {
			allowed[token] = right
		}
	}
	return allowed
}

// Equal reports whether two records say the same.
func (r Record) Equal(other Record) bool {
	return maps.Equal(r.Listed, other.Listed) && maps.Equal(r.Reduced, other.Reduced)
}
