package modeltest

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
)

// A Pool is every region's file, from week to week.
type Pool struct {
	*World
	Export     *Export        // the newest
	Files      []*grid.Region // ascending by region
	Interfaces []grid.Interface
	Asked      int // how many questions there have been

	holders map[[2]int]*Piece // by kind and number: the last piece that a roster had under it
	had     map[[3]int]bool   // by region, kind and number
}

// Found cuts every region's first file.
func Found(w *World) *Pool {
	p := &Pool{World: w, Export: w.Export(), holders: map[[2]int]*Piece{}, had: map[[3]int]bool{}}
	p.Files, p.Interfaces = p.Export.Regions, p.Export.Case.InterfaceMap()
	for _, k := range grid.Kinds {
		for id, piece := range p.Export.rows[k] {
			piece.ID = id
		}
	}
	for i, r := range p.Files {
		if w.Style == MRID { // as 'tieline pool cut' is to do, once it reads a format that has them
			result, _ := register.Match(r, r, register.Options{MRIDs: p.Export.MRIDs, SameRows: true})
			p.Files[i] = result.Region
		}
	}
	p.noteRoster()
	return p
}

func (p *Pool) noteRoster() {
	for _, piece := range p.Pieces {
		if !piece.Gone {
			p.holders[[2]int{int(piece.Kind), piece.ID}] = piece
		}
	}
	for _, r := range p.Files {
		for _, k := range grid.Kinds {
			for _, listed := range r.Places(k) {
				p.had[[3]int{r.ID, int(k), listed.ID}] = true
			}
		}
	}
}

// Recut exports the world, and has each operator match that by itself, for an amendment from some interval on.
// It fails unless the new files are the true grid, with every piece under the number and the direction that it had.
func (p *Pool) Recut(from uint64) error {
	return p.RecutBy(from, func(old, next *grid.Region) (*grid.Region, error) {
		result, err := p.Match(old, next, p.Options(old, from))
		return result.Region, err
	})
}

// RecutBy is Recut with another way to match a region, such as the command.
func (p *Pool) RecutBy(from uint64, match func(old, next *grid.Region) (*grid.Region, error)) error {
	p.Export = p.World.Export()
	var files []*grid.Region
	for i, old := range p.Files {
		file, err := match(old, p.Export.Regions[i])
		if err != nil {
			return fmt.Errorf("region %d: %w", old.ID, err)
		}
		files = append(files, file)
	}
	if err := p.learnNumbers(files, from); err != nil {
		return err
	}
	for _, r := range files {
		p.Interfaces, _ = register.Redraw(p.Interfaces, r)
	}
	p.Files = files
	p.noteRoster()
	truth := p.Regions()
	for i, r := range files {
		if err := cmp.Or(p.compare(r, truth[i]), p.compareMap(truth[i])); err != nil {
			return fmt.Errorf("region %d: %w", r.ID, err)
		}
	}
	return nil
}

// Options are what a region's operator knows of the pool. Everything that the region has is relied on.
func (p *Pool) Options(old *grid.Region, from uint64) register.Options {
	o := register.Options{MRIDs: p.Export.MRIDs, BusNames: p.Export.Case.Names.Buses, Interfaces: p.Interfaces, From: from,
		Taken:   func(k grid.Kind, id int) bool { return p.holders[[2]int{int(k), id}] != nil },
		InCase:  func(k grid.Kind, id int) bool { return p.Export.rows[k][id] != nil },
		IsAway:  func(k grid.Kind, id int) bool { return p.had[[3]int{old.ID, int(k), id}] && !old.Has(k, id) },
		Uses:    func(grid.Kind, int) []string { return []string{"a plan"} },
		Answers: register.Answers{}}
	for _, r := range p.Files {
		if r.ID != old.ID {
			o.Foreign = append(o.Foreign, enrolmentOf(r)...)
		}
	}
	return o
}

// enrolmentOf lists what a region makes public.
func enrolmentOf(r *grid.Region) (all []register.Foreign) {
	names := r.PublicNames()
	for _, f := range register.ForeignIn(r) {
		if f.Kind == grid.BranchKind && r.Has(grid.BusKind, f.At[0]) && r.Has(grid.BusKind, f.At[1]) {
			f.At = [2]int{}
		}
		f.Name = names.Of(f.Kind).Of(f.ID)
		all = append(all, f)
	}
	return all
}

// Match answers every question truly.
func (p *Pool) Match(old, next *grid.Region, o register.Options) (register.Result, error) {
	for {
		result, err := register.Match(old, next, o)
		if err != nil || len(result.Questions) == 0 {
			return result, err
		}
		for _, q := range result.Questions {
			if _, again := o.Answers[q.Subject]; again {
				return result, fmt.Errorf("%q is asked again: %s", q.Subject, q.Text)
			}
			o.Answers[q.Subject] = p.Answer(old.ID, q)
			p.Asked++
		}
	}
}

// Answer is what the operator of a region says, who knows the truth about the newest export.
func (p *Pool) Answer(region int, q register.Question) string {
	row := p.Export.rows[q.Kind][q.Number]
	switch q.Topic {
	case register.Which:
		if row.ID == 0 {
			return register.New
		}
		return strconv.Itoa(row.ID)
	case register.Retiring:
		for inCase, piece := range p.Export.rows[q.Kind] {
			if piece.ID == q.Number && piece.In(region) {
				return strconv.Itoa(inCase)
			}
		}
		return register.Retired
	case register.Direction:
		return map[bool]string{true: register.Turned, false: register.Same}[p.Export.turned[row]]
	}
	return q.Choices[0].Answer
}

// learnNumbers gives each new piece the number that the files have for it.
func (p *Pool) learnNumbers(files []*grid.Region, from uint64) error {
	for _, k := range grid.Kinds {
		for _, piece := range slices.DeleteFunc(p.Live(k), func(piece *Piece) bool { return piece.ID != 0 }) {
			r := files[slices.IndexFunc(files, func(r *grid.Region) bool { return piece.In(r.ID) })]
			if err := p.learnNumber(piece, r, from); err != nil {
				return fmt.Errorf("region %d: %w", r.ID, err)
			}
		}
	}
	return nil
}

func (p *Pool) learnNumber(piece *Piece, r *grid.Region, from uint64) error {
	var at [2]int
	for i, bus := range piece.At {
		if bus != nil {
			at[i] = bus.ID
		}
	}
	for _, listed := range r.Places(piece.Kind) {
		e, holder := r.Register.Entry(piece.Kind, listed.ID), p.holders[[2]int{int(piece.Kind), listed.ID}]
		isThere := listed.At == at || listed.At == [2]int{at[1], at[0]}
		if piece.Kind == grid.BusKind {
			isThere = listed.ID == piece.number || e.InCase == piece.number
		}
		if !isThere || holder != nil && !holder.Gone {
			continue
		}
		if holder != nil && e.InputsFrom < from {
			return fmt.Errorf("new %s %d would get the inputs of what had its number", piece.Kind, listed.ID)
		}
		if listed.At != at { // it has taken the row of an equal twin, or the number of its like
			piece.At, piece.shiftDeg, piece.angleDeg = [2]*Piece{piece.At[1], piece.At[0]}, 0-piece.shiftDeg, 0-piece.angleDeg
		}
		piece.ID, p.holders[[2]int{int(piece.Kind), listed.ID}] = listed.ID, piece
		return nil
	}
	return fmt.Errorf("the new %s at %v has no number of its own", piece.Kind, at)
}

func (p *Pool) compare(r, truth *grid.Region) error {
	sameSum := func(a, b grid.LimitedInterface) bool {
		return a.ID == b.ID && a.MinMW == b.MinMW && a.MaxMW == b.MaxMW && register.SameSum(a.Interface, b.Interface)
	}
	if !slices.EqualFunc(r.Interfaces, truth.Interfaces, sameSum) {
		return fmt.Errorf("its interfaces are %v, and not %v", r.Interfaces, truth.Interfaces)
	}
	for _, lists := range [][2]any{{r.Buses, truth.Buses}, {r.Gens, truth.Gens}, {r.Lines, truth.Lines}, {r.Ties, truth.Ties}, {r.Links, truth.Links}} {
		has, wants := reflect.ValueOf(lists[0]), reflect.ValueOf(lists[1])
		for i := range min(has.Len(), wants.Len()) {
			if !reflect.DeepEqual(has.Index(i).Interface(), wants.Index(i).Interface()) {
				return fmt.Errorf("it has %+v, and not %+v", has.Index(i), wants.Index(i))
			}
		}
		if has.Len() != wants.Len() {
			return fmt.Errorf("it has %d of %s, and not %d", has.Len(), has.Type(), wants.Len())
		}
	}
	return p.compareNames(r)
}

// compareMap sees that the pool's map, as the operators have amended it, counts a region's branches truly.
func (p *Pool) compareMap(truth *grid.Region) error {
	for _, f := range truth.Interfaces {
		isTrue := func(g grid.Interface) bool {
			return g.ID == f.ID && register.SameSum(g.Within(truth.HasBranch), f.Interface)
		}
		if !slices.ContainsFunc(p.Interfaces, isTrue) {
			return fmt.Errorf("the pool's map is %v, and lacks %v", p.Interfaces, f.Interface)
		}
	}
	return nil
}

// compareNames sees that each name in the newest export finds its own piece. So does each mRID.
func (p *Pool) compareNames(r *grid.Region) error {
	for _, k := range grid.Kinds[:grid.LinkKind] {
		index := r.Index(k)
		for _, n := range slices.Concat(*p.Export.Case.Names.Of(k), *p.Export.MRIDs.Of(k)) {
			piece := p.Export.rows[k][n.ID]
			if !piece.In(r.ID) {
				continue
			}
			if p.Style == Raw && k != grid.BusKind {
				n.Name = p.Export.Key(piece)
			}
			if id, err := index.Find(n.Name); id != piece.ID {
				return fmt.Errorf("%q finds %s %d, and not %d: %v", n.Name, k, id, piece.ID, err)
			}
		}
	}
	return nil
}
