package protocol

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Draft is a dispatch that is not yet sealed, with all that its agents need
// to check it. The lists are by position, but for Held.
type Draft struct {
	Head         Head
	Parts        []Part
	Boundaries   []admm.Boundary
	Endorsements []pool.Signature // zero for an absent region
	Held         []Held           // one for each of Head.Absent
}

// A Final is one agent's share of the final round.
type Final struct {
	Header      Header
	Head        Head
	Outputs     admm.Outputs // the agent's own
	Endorsement pool.Signature
	// Openings are for the agent's region, the absent regions, and the
	// neighbours of both. Every agent checks every absent region, or a
	// coordinator could draw power from one that has no honest neighbour.
	Openings []Opening
	Held     []Held
}

// An Opening shows one region's boundary values under a dispatch's digest.
type Opening struct {
	Leaf     Leaf
	Boundary admm.Boundary
	Path     Path
}

func (d *Draft) verifyShape(r *pool.Roster) error {
	if err := d.Head.Check(r); err != nil {
		return err
	}
	if err := d.Head.CheckParts(r, d.Parts); err != nil {
		return err
	}
	if len(d.Boundaries) != len(d.Parts) || len(d.Endorsements) != len(d.Parts) {
		return errors.New("the draft's lists differ in length")
	}
	for i := range d.Parts {
		if BoundaryDigest(&d.Boundaries[i]) != d.Parts[i].Boundary {
			return fmt.Errorf("region %d's boundary values are not those of its part", d.Parts[i].Region)
		}
	}
	return nil
}

// CheckEndorsements sees that each present region's part is its own work.
func (d *Draft) CheckEndorsements(r *pool.Roster) error {
	for i := range d.Parts {
		if p := &d.Parts[i]; d.Head.Covers(p.Region) {
			if err := p.Leaf().Endorsed(r, d.Endorsements[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// Finals cuts a final round into what each agent is sent.
func (r *Round) Finals(roster *pool.Roster) func(position int) *Final {
	d, tree := r.Draft, PartsTree(r.Draft.Parts)
	openings := make([]Opening, len(d.Parts))
	for i := range d.Parts {
		openings[i] = Opening{d.Parts[i].Leaf(), d.Boundaries[i], tree.Path(i)}
	}
	return func(i int) *Final {
		f := &Final{Header: r.Header, Head: d.Head, Outputs: d.Parts[i].Outputs, Endorsement: d.Endorsements[i], Held: d.Held}
		for _, j := range surroundings(roster, append([]int{roster.Region(i)}, d.Head.Absent...)) {
			f.Openings = append(f.Openings, openings[j])
		}
		return f
	}
}

// surroundings lists the positions of some regions and of their neighbours.
func surroundings(r *pool.Roster, regions []int) []int {
	near := map[int]bool{}
	for _, region := range regions {
		i, _ := r.Position(region)
		near[i] = true
		for _, tie := range r.Agents[i].Territory.Ties {
			if j, ok := r.Position(tie.Neighbour); ok {
				near[j] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(near))
}

// Open checks that the final round's header commits to this head, and the head
// to these outputs and boundary values, and returns the openings by region.
// None that the region needs is missing.
func (f *Final) Open(r *pool.Roster, region int) (map[int]*Opening, error) {
	h, head := &f.Header, &f.Head
	if !h.Proposes(&Outcome{Head: head}) {
		return nil, errors.New("the dispatch is not the one that the header commits to")
	}
	if err := head.Check(r); err != nil {
		return nil, err
	}
	want := surroundings(r, append([]int{region}, head.Absent...))
	if len(want) != len(f.Openings) || len(f.Held) != len(head.Absent) {
		return nil, errors.New("a neighbour or an absent region is not shown")
	}
	opened := map[int]*Opening{}
	for k, i := range want {
		o := &f.Openings[k]
		if o.Leaf.Region != r.Region(i) || o.Leaf.Boundary != BoundaryDigest(&o.Boundary) || !o.Leaf.In(r, head, o.Path) {
			return nil, fmt.Errorf("region %d's boundary values are not those of the dispatch", r.Region(i))
		}
		opened[o.Leaf.Region] = o
	}
	own := opened[region].Leaf
	if !head.Covers(region) || own.Covered != head.Interval || own.Outputs != OutputsDigest(&f.Outputs) {
		return nil, errors.New("the region's outputs are not those of the dispatch")
	}
	return opened, own.Endorsed(r, f.Endorsement)
}

// Neighbours picks out the boundary values of a region's neighbours.
func Neighbours(r *pool.Roster, region int, boundary func(position int) *admm.Boundary) map[int]*admm.Boundary {
	near := map[int]*admm.Boundary{}
	for _, tie := range r.Member(pool.Agent(region)).Territory.Ties {
		if j, ok := r.Position(tie.Neighbour); ok {
			near[tie.Neighbour] = boundary(j)
		}
	}
	return near
}

func (d *Draft) Code(c *wire.Coder) {
	d.Head.Code(c)
	wire.List(c, &d.Parts, pool.MaxAgents)
	wire.List(c, &d.Boundaries, pool.MaxAgents)
	wire.List(c, &d.Endorsements, pool.MaxAgents)
	wire.List(c, &d.Held, pool.MaxAgents)
}

func (f *Final) Code(c *wire.Coder) {
	f.Header.Code(c)
	f.Head.Code(c)
	f.Outputs.Code(c)
	f.Endorsement.Code(c)
	wire.List(c, &f.Openings, pool.MaxAgents)
	wire.List(c, &f.Held, pool.MaxAgents)
}

func (o *Opening) Code(c *wire.Coder) {
	o.Leaf.Code(c)
	o.Boundary.Code(c)
	o.Path.Code(c)
}
