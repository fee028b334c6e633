package inputs

import (
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Holdings are the inputs in a copy of a region's vault, for a command that runs beside its agent or in its absence.
// They have been converted, if they are of an earlier format, just as the agent would.
type Holdings struct {
	s     *Store
	ranOn pool.Hash
}

// HoldingsOf reads a vault's map, which may be empty. outlookAt gives the outlook while an interval is open.
func HoldingsOf(values map[string][]byte, outlookAt func(interval uint64) *Outlook) (*Holdings, error) {
	c, err := contentsOf(values)
	if err != nil {
		return nil, err
	}
	s := &Store{contents: c, state: current}
	s.opened, s.committed = s.lastBid().Interval, s.Past
	s.outlook = outlookAt(s.past() + 1)
	s.base, s.rules.RegionFile = s.outlook.Present.Region, s.outlook.Present.File
	ranOn := s.notedFile()
	s.settleClaims(s.notedRegion, s.outlook.Coming)
	s.takeFile()
	return &Holdings{s, ranOn}, nil
}

// Outlook is the one under which the copy was read. It must not be modified.
func (h *Holdings) Outlook() *Outlook { return h.s.outlook }

// Next is the first interval that the copy does not know to have opened.
func (h *Holdings) Next() uint64 { return h.s.past() + 1 }

// File is the region.json that the agent last ran on, or nil.
func (h *Holdings) File() *grid.Region { return h.s.versionOf(&h.s.contents, h.ranOn) }

// Requests has what the API was given, by interval. Of intervals long past that is only what later ones have not overruled.
func (h *Holdings) Requests() schedule.Rows { return rowsOf(h.s.requested()) }

// Rows has what the files state, by interval.
func (h *Holdings) Rows() schedule.Rows { return rowsOf(h.s.filed) }

func rowsOf(inputs map[uint64]lists.Packed) schedule.Rows {
	rows := make(schedule.Rows, len(inputs))
	for n, in := range inputs {
		rows[int(n)] = in.Inputs
	}
	return rows
}

// InForce is every change that would be bid in an interval under a file, before any offer cap or floor.
func (h *Holdings) InForce(file *grid.Region, interval uint64) grid.Inputs {
	return h.s.inForce(file, interval)
}

// Warnings describes, in full, what a file would make of the inputs from an interval on: the new buses that lack a load,
// the offers that are bid at a lower rating, the inputs that do not count, and why the region would sit out.
func (h *Holdings) Warnings(file *grid.Region, from uint64) []string {
	held, p := h.s.everything(), period{int(min(from, grid.MaxID)), grid.MaxID, file}
	all := slices.Concat(unfed(held, p), h.s.capped(p), h.s.uncounted(held, p))
	if why := h.s.whyUnready(Terms{Region: file, From: from}); why != "" {
		all = append(all, "the region would sit out: "+why)
	}
	return all
}

// Questions describes each input that the conversion cannot keep without an answer.
func (h *Holdings) Questions() []string { return h.s.questionWarnings() }

// Dropped describes each input that the conversion finds to have stopped counting.
func (h *Holdings) Dropped() []string { return h.s.aside.Dropped }
