package modeltest

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

// An Export is one week's case.
type Export struct {
	File    string // a name with the right ending
	Text    []byte
	Case    *grid.Case
	Regions []*grid.Region // as 'tieline pool cut' gives them
	MRIDs   grid.Names

	rows   [len(grid.Kinds)]map[int]*Piece
	turned map[*Piece]bool
}

// Piece is the true piece that has a number in the case.
func (e *Export) Piece(k grid.Kind, inCase int) *Piece { return e.rows[k][inCase] }

// Export writes the grid as it now is, and reads it back with the product's own reader.
func (w *World) Export() *Export {
	e := &Export{File: "case.m", turned: map[*Piece]bool{}}
	var lists [len(grid.Kinds)][]*Piece
	numbers := map[*Piece]int{}
	for _, k := range grid.Kinds {
		lists[k], e.rows[k] = w.Live(k), map[int]*Piece{}
		w.random.Shuffle(len(lists[k]), func(i, j int) { lists[k][i], lists[k][j] = lists[k][j], lists[k][i] })
		for i, p := range lists[k] {
			numbers[p], e.turned[p] = i+1, p.At[1] != nil && p.ID != 0 && w.chance(0.3)
			if k == grid.BusKind {
				numbers[p] = p.number
			}
			e.rows[k][numbers[p]] = p
		}
	}
	c := w.caseOf(func(k grid.Kind) []*Piece { return lists[k] }, func(p *Piece) int { return numbers[p] }, e.turned)
	for _, k := range grid.Kinds {
		for _, p := range lists[k] {
			if w.Style == Named {
				*c.Names.Of(k) = append(*c.Names.Of(k), grid.Name{ID: numbers[p], Name: p.name})
			} else if w.Style == MRID {
				*e.MRIDs.Of(k) = append(*e.MRIDs.Of(k), grid.Name{ID: numbers[p], Name: fmt.Sprint("_uuid-", p.truth)})
			}
		}
		c.Names.Of(k).Sort()
		e.MRIDs.Of(k).Sort()
	}
	if w.Style == Raw {
		e.File, e.Text = "case.raw", e.raw(c)
	} else {
		e.Text = casefile.Format(c)
	}
	var err error
	if e.Case, err = casefile.Parse(e.File, e.Text, casefile.RawOptions{}); err != nil {
		panic(err)
	}
	if w.Style == Raw {
		e.findRawRows(lists)
	}
	e.Regions = split(e.Case)
	return e
}

// raw writes version 33.
func (e *Export) raw(c *grid.Case) []byte {
	text := []byte("0, 100.0, 33, 0, 0, 60\ntitle\n\n")
	section := func(name string) { text = fmt.Appendf(text, "0 / end of %s\n", name) }
	status := map[bool]int{true: 1}
	for _, b := range c.Buses {
		text = fmt.Appendf(text, "%d, '%s', 230, 2, %d\n", b.ID, e.rows[grid.BusKind][b.ID].name, b.Area)
	}
	section("buses")
	for _, b := range c.Buses {
		text = fmt.Appendf(text, "%d, '1', 1, %d, 1, %v, 0\n", b.ID, b.Area, b.LoadMW)
	}
	section("loads")
	section("shunts")
	for _, g := range c.Gens {
		text = fmt.Appendf(text, "%d, '%d', 0, 0, 0, 0, 1, 0, 100, 0, 1, 0, 0, 1, %d, 100, %v, 0\n",
			g.Bus, e.rows[grid.GenKind][g.ID].tag, status[g.InService], g.MaxMW)
	}
	section("machines")
	for _, b := range c.Branches {
		text = fmt.Appendf(text, "%d, %d, '%d', 0, %v, 0, %v, 0, %v, 0, 0, 0, 0, %d\n",
			b.From, b.To, e.rows[grid.BranchKind][b.ID].tag, b.ReactancePU, b.LimitMW, b.EmergencyMW, status[b.InService])
	}
	section("branches")
	return append(text, "Q\n"...)
}

// Key is what a RAW export calls a unit or a branch.
func (e *Export) Key(p *Piece) string {
	at := slices.Clone(p.At[:])
	if e.turned[p] {
		slices.Reverse(at)
	}
	if p.Kind == grid.GenKind {
		return fmt.Sprintf("%d-%d", at[0].number, p.tag)
	}
	return fmt.Sprintf("%d-%d-%d", at[0].number, at[1].number, p.tag)
}

func (e *Export) findRawRows(lists [len(grid.Kinds)][]*Piece) {
	names := e.Case.Names.Directory()
	for k, index := range map[grid.Kind]grid.Index{grid.GenKind: names.Gen, grid.BranchKind: names.Branch} {
		clear(e.rows[k])
		for _, p := range lists[k] {
			id, err := index.Find(e.Key(p))
			if err != nil {
				panic(err)
			}
			e.rows[k][id] = p
		}
	}
}
