package interior

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// An enrolled stand-in has its region's file, as far as that bears on the network. An absent region is held on that
// file with the inputs that it last signed, by the very functions with which its agent bids: see Fixed.Rebase.

// A BranchNote has what a file says of a branch besides its status, its reactance and its ratings.
type BranchNote struct {
	Branch       int
	AngleLimitMW float64
	InputsFrom   uint64 // as in grid.Entry
}

// Code implements wire.Value.
func (n *BranchNote) Code(c *wire.Coder) {
	wire.Uint(c, &n.Branch)
	c.Float(&n.AngleLimitMW)
	wire.Uint(c, &n.InputsFrom)
}

func notesOn(file *grid.Region) (notes []BranchNote) {
	for _, b := range file.Places(grid.BranchKind) {
		note := BranchNote{b.ID, file.Branch(b.ID).AngleLimitMW, file.Register.Entry(grid.BranchKind, b.ID).InputsFrom}
		if note != (BranchNote{Branch: b.ID}) {
			notes = append(notes, note)
		}
	}
	return notes
}

// File returns the buses, branches and interfaces of the file behind an enrolled stand-in, whose sender may be hostile.
// x is what Thaw made of it.
func (e *Enrolled) File(x *Fixed) (*grid.Region, error) {
	own := &x.Equipment
	file := &grid.Region{ID: own.ID, Lines: slices.Concat(own.Lines, e.Out), Ties: slices.Clone(own.Ties)}
	slices.SortFunc(file.Lines, func(a, b grid.Branch) int { return a.ID - b.ID })
	for _, id := range e.Frozen.Wiring.Buses {
		file.Buses = append(file.Buses, grid.Bus{ID: id})
	}
	file.Interfaces = own.Interfaces
	if !model.Ascending(e.Notes, func(n BranchNote) int { return n.Branch }) {
		return nil, errors.New("an enrolled stand-in's notes must be in ascending order")
	}
	for _, note := range e.Notes {
		b := file.Branch(note.Branch)
		if b == nil {
			return nil, errors.New("an enrolled stand-in has a note on a branch that it lacks")
		}
		b.AngleLimitMW = note.AngleLimitMW
		file.Register.Branches = append(file.Register.Branches, grid.Entry{ID: b.ID, InputsFrom: note.InputsFrom})
	}
	return file, file.Validate()
}

// Bid returns the network that the region's agent would make of a file, and of the inputs that x was signed with in
// some interval. interfaces are those of the pool's map that the region may limit.
func (x *Fixed) Bid(file *grid.Region, signedIn uint64, interfaces []grid.Interface) (*grid.Region, error) {
	data, err := file.With(x.Given.Counted(file, signedIn))
	if err != nil {
		return nil, err
	}
	// Emergency ratings are kept in any pool, since an amendment may come to need them.
	return data.Under(grid.Market{Contingencies: grid.Contingencies{All: true}, Interfaces: interfaces}, nil), nil
}

// Rebase puts x's injections and leads on a network from Bid, which has all of its buses.
func (x *Fixed) Rebase(data *grid.Region) {
	for _, b := range data.Buses {
		if _, had := x.Buses[b.ID]; !had {
			x.Buses[b.ID] = FixedBus{Idle: true}
		}
	}
	own := &x.Equipment
	closed := slices.DeleteFunc(slices.Clone(data.Lines), func(l grid.Branch) bool { return !l.InService })
	leads := slices.DeleteFunc(own.Lines, func(l grid.Branch) bool { return !grid.IsLead(l.ID) })
	own.Lines, own.Ties, own.Interfaces, x.Open = append(closed, leads...), data.Ties, data.Interfaces, openLines(data)
}

// GiveAll takes every figure that x has for an input. lines are all that its region had, open or not.
func (x *Fixed) GiveAll(lines []int, withEmergency bool) {
	var in grid.Inputs
	give := func(id int) {
		b := x.Equipment.Branch(id)
		in.Outages = append(in.Outages, grid.Outage{Branch: id, InService: b != nil && b.InService})
		if b == nil {
			return
		}
		rating := grid.Rating{Branch: id, RateA: new(b.LimitMW)}
		if withEmergency || b.EmergencyMW != 0 {
			rating.RateC = new(b.EmergencyMW)
		}
		in.Ratings = append(in.Ratings, rating)
	}
	for _, id := range lines {
		give(id)
	}
	for _, tie := range x.Equipment.Ties {
		give(tie.ID)
	}
	for _, f := range x.Equipment.Interfaces {
		in.Interfaces = append(in.Interfaces, grid.InterfaceLimit{Interface: f.ID, MinMW: &f.MinMW, MaxMW: &f.MaxMW})
	}
	x.Given = grid.Given{}.With(in)
}
