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

// Remembering returns a folder's own record, once the folder has had another: the highest right
// that it has ever listed for each token, and the last that it knew of each withdrawal.
func (r Record) Remembering(now Record) Record {
	next := r.listing(nil)
	maps.Copy(next.Listed, r.Listed)
	maps.Copy(next.Reduced, now.Reduced)
	for hash, right := range now.Listed {
		next.Listed[hash] = max(right, r.Listed[hash])
	}
	return next
}

// Started returns the record for the lists that a start finds in a folder, given that folder's own record.
// They may be old, so they give nothing back, and withdraw only what that folder has itself had.
func (r Record) Started(grants Grants, own Record) Record {
	next := own.listing(grants)
	maps.Copy(next.Reduced, r.Reduced)
	next.withdraw(own.Listed)
	return next
}

// withdraw reduces each token that is listed with less than it had.
func (r Record) withdraw(had map[string]Right) {
	for hash, was := range had {
		if right := r.Listed[hash]; right < was {
			r.Reduced[hash] = r.allow(hash, right)
		}
	}
}

func (r Record) listing(grants Grants) Record {
	next := Record{map[string]Right{}, map[string]Right{}}
	maps.Copy(next.Reduced, r.Reduced)
	for token, right := range grants {
		next.Listed[hashOf(token)] = right
	}
	return next
}

// Edited returns the record for lists that the operator has changed under a running agent.
func (r Record) Edited(grants Grants) Record {
	next := r.listing(grants)
	for hash, right := range next.Listed {
		if most, reduced := r.Reduced[hash]; reduced && right > r.Listed[hash] {
			next.Reduced[hash] = max(most, right)
		}
	}
	next.withdraw(r.Listed)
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
