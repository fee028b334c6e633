// Package statement adds dispatches up into MWh and dollars, as docs/settlement.md describes.
//
// Each region's lines are a balance: what its units and ties bring, what its loads take, and the congestion
// rent that is left. So they add up to zero, and so do the ties and exchanges of all the regions.
//
//	statement.go  the lines, and their kinds
//	book.go       one interval's figures, added to the sums
//	prices.go     a price for a bus that a dispatch gives none
//	closing.go    the sums, rounded so that they add up
//	span.go       reading a span of the ledger
//	write.go      CSV
//	revised.go    the same with the revisions, beside the first figures
package statement

import (
	"encoding/json"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A Statement is the account of a span of intervals.
type Statement struct {
	Pool   pool.Hash `json:"pool"`
	Region int       `json:"region,omitempty"` // 0 if it has every region
	From   uint64    `json:"from"`
	To     uint64    `json:"to"`
	// Start and End are in UTC. A pool that runs on demand has neither.
	Start string `json:"start,omitempty"`
	End   string `json:"end,omitempty"`
	// Each interval is saved, or is settled on the dispatch that was carried over, or came before the first dispatch.
	Saved       uint64 `json:"saved"`
	CarriedOver uint64 `json:"carried_over"`
	Unsettled   uint64 `json:"unsettled"`
	// Digest is that of the last dispatch in force, which commits to all before it.
	Digest  pool.Hash `json:"digest,omitzero"`
	Regions []Account `json:"regions"`
	Totals  []Total   `json:"totals"` // of all the regions listed
}

// An Account is one region's part of a statement. It counts intervals.
type Account struct {
	Region       int     `json:"region"`
	Name         string  `json:"name,omitempty"`
	Held         uint64  `json:"held"`
	Undispatched uint64  `json:"undispatched"`
	Itemised     uint64  `json:"itemised"` // in which its load is shown by bus
	Totals       []Total `json:"totals"`
	Lines        []Line  `json:"lines"`

	BidsLacking uint64 `json:"-"` // see Entry.LacksBid
}

// A Total is the sum of the lines of one kind, exactly as they are rounded.
type Total struct {
	Kind    Kind        `json:"kind"`
	MWh     json.Number `json:"mwh"`
	Dollars json.Number `json:"dollars"`
}

// A Line is what one thing brought to its region's grid, and was paid for that. Both are negative if it took and paid.
type Line struct {
	Item
	Name string `json:"name,omitempty"`
	// MWh has three decimals and Dollars two. A bus has neither unless its operator has shown its loads.
	MWh     json.Number `json:"mwh,omitempty"`
	Dollars json.Number `json:"dollars,omitempty"`
	// MeanPrice is a bus's, over time and in $/MWh.
	MeanPrice json.Number `json:"mean_price,omitempty"`
	// These count the intervals in which a bus had a substitute price, and in which it was dead.
	Substituted uint64 `json:"substituted,omitempty"`
	Dead        uint64 `json:"dead,omitempty"`
}

// An Item says what a line is about. A unit that an amendment moves to another bus or region has a line for each.
type Item struct {
	Kind      Kind `json:"kind"`
	Gen       int  `json:"gen,omitempty"`
	Bus       int  `json:"bus,omitempty"`
	Neighbour int  `json:"neighbour,omitempty"`
	Branch    int  `json:"branch,omitempty"`
	Zone      int  `json:"zone,omitempty"`
	Product   int  `json:"product,omitempty"`
}

// A Kind is a kind of line. A new one needs a place in kinds, and an entry in Book.Add.
type Kind string

const (
	Unit      Kind = "unit"
	Bus       Kind = "bus"       // its load, served or not
	Load      Kind = "load"      // the region's load that no line of a bus has
	Shortage  Kind = "shortage"  // gives back to a bus what it was charged for load that was not served
	Surplus   Kind = "surplus"   // output that had nowhere to go
	Losses    Kind = "losses"    // what the region's buses took of those; the prices have paid for them, so this has no dollars
	Curtailed Kind = "curtailed" // how far a held region's exchange gave way at a bus
	Tie       Kind = "tie"       // the import over one branch, and what the neighbour is owed for it
	Exchange  Kind = "exchange"  // the same with a neighbour, as far as no line of a tie has it
	// Reserve brings no power, so these three have only dollars.
	Award      Kind = "award"      // what a unit earns for one product
	Obligation Kind = "obligation" // what the region pays for its part of a requirement
	Reserve    Kind = "reserve"    // what the other regions are owed, which balances those
	Rent       Kind = "rent"       // what the region is left with, which balances its lines
)

// kinds is the order of the lines.
var kinds = []Kind{Unit, Bus, Load, Shortage, Surplus, Losses, Curtailed, Tie, Exchange, Award, Obligation, Reserve, Rent}
