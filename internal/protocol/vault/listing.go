package vault

import (
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/wire"
)

// A Listed is what can be told of a write without the vault's key.
type Listed struct {
	Ref    Ref
	Time   time.Time
	Counts bool // the head builds on it
}

// List returns a region's newest writes in some files, whether or not they lead to head.
func List(files Files, region int, head Ref, most int) (list []Listed, err error) {
	sizes, err := files.List()
	if err != nil {
		return nil, err
	}
	var unfinished Ref // the piece before the last that was seen, if that was not the first of its write
	for _, v := range slices.SortedFunc(maps.Keys(sizes), func(a, b Volume) int { return b.Compare(a.Stamp) }) {
		for i := VolumeEntries - 1; i >= 0 && v.Region == region && len(list) < most; i-- {
			var e Entry
			if wire.DecodeOwn(files.Read(Place{region, Stamp{v.Run, v.Seq + uint64(i)}}), &e) != nil {
				continue
			}
			ref := e.Ref()
			if ref != unfinished {
				list = append(list, Listed{ref, time.UnixMilli(int64(e.TimeMs)), ref == head})
			}
			if ref == head {
				head = e.Prev
			}
			if e.Piece > 0 {
				unfinished = e.Prev
			}
		}
	}
	return list, nil
}
