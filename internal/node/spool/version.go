package spool

import (
	"encoding/binary"
	"slices"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/protocol/pool"
)

// maxEarlier is how many of a file's earlier versions a folder knows by their bytes.
const maxEarlier = 64

// A version is the last of a file that the folder has offered.
type version struct {
	Digest     pool.Hash `json:"sha256"`
	Generation uint64    `json:"generation"`
	ModifiedNs int64     `json:"modified_ns,omitempty"`
	// Backdated says that it took the place of other rows, from a file with a later date.
	Backdated bool `json:"backdated,omitempty"`
	// CalledOff names a plan that it cancelled, if it has the bytes of an earlier version.
	CalledOff string `json:"called_off,omitempty"`

	Lineage folder.Lineage `json:"lineage,omitzero"`
	// Earlier are those that were taken before it, oldest first. Any that have been dropped are dated up to ForgottenNs.
	Earlier     []trace `json:"earlier,omitempty"`
	ForgottenNs int64   `json:"forgotten_ns,omitempty"`

	ofThisRun bool // this process has made its generation, so no copy of the folder can make the next
}

// A trace is enough of a version to know it again.
type trace struct {
	Tag        uint64 `json:"tag"` // the start of its digest
	ModifiedNs int64  `json:"modified_ns"`
}

func tagOf(digest pool.Hash) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// withLineage is for a version that was stored without one. Its generation is taken for one that the vault has held.
func (v version) withLineage() version {
	if !v.Lineage.Has(v.Generation) {
		v.Lineage = folder.Lineage{Held: v.Generation}
	}
	return v
}

// buildsOn reports whether the folder has had the file that the store holds.
func (v version) buildsOn(held inputs.Source) bool {
	if v.Generation == held.Generation { // an upgrade gives every copy of a folder the same
		return v.Digest == held.Digest
	}
	return v.Lineage.Has(held.Generation)
}

// isLaterThan reports whether a file was written before the version, and has only come here since.
// One that was written in place is new, whatever its date says, since a clock may have been put back.
func (v version) isLaterThan(file stamp) bool {
	return file.keptItsDate() && file.modifiedNs < v.ModifiedNs
}

// hasHad reports whether an earlier version had some bytes.
func (v version) hasHad(digest pool.Hash) bool {
	return slices.ContainsFunc(v.Earlier, func(t trace) bool { return t.Tag == tagOf(digest) })
}

// follows reports whether a file is one of the version's forerunners, which has come back from a backup.
// A file that was prepared elsewhere and moved into place has an old date too, but the folder has never had it.
func (v version) follows(digest pool.Hash, file stamp) bool {
	if file.modifiedNs == v.ModifiedNs {
		return false
	}
	if v.isLaterThan(file) && file.modifiedNs <= v.ForgottenNs {
		return true
	}
	newestNs, known := v.ModifiedNs, false
	for _, t := range v.Earlier {
		newestNs = max(newestNs, t.ModifiedNs)
		sameDate := time.Duration(t.ModifiedNs-file.modifiedNs).Abs() < clockSlack
		known = known || sameDate && t.Tag == tagOf(digest)
	}
	return known && file.modifiedNs <= newestNs
}

// next returns the version that a file makes of the one that the store holds.
func (v version) next(held inputs.Source, digest pool.Hash, modifiedNs int64) version {
	overtaken := !v.Lineage.Has(held.Generation) // by versions that this folder never saw
	rejected := !overtaken && v.Digest != held.Digest
	if v.ofThisRun && !overtaken {
		v.Generation++
	} else {
		v.Lineage = v.Lineage.Holding(held.Generation)
		v.Generation = folder.NewGeneration(max(held.Generation, v.Generation), time.Now().UnixMicro())
	}
	v.Lineage, v.ofThisRun = v.Lineage.Making(v.Generation), true
	if !rejected && v.ModifiedNs != 0 && (digest != v.Digest || modifiedNs != v.ModifiedNs) {
		v.Earlier = append(slices.Clip(v.Earlier), trace{tagOf(v.Digest), v.ModifiedNs})
	}
	if len(v.Earlier) > maxEarlier {
		v.ForgottenNs, v.Earlier = max(v.ForgottenNs, v.Earlier[0].ModifiedNs), v.Earlier[1:]
	}
	v.Digest, v.ModifiedNs = digest, modifiedNs
	return v
}
