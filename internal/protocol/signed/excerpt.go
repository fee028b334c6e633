package signed

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// An Excerpt is what a round's header commits to for one region. An agent hands it back to
// the replicas, if they may never have had that round. A few excerpts can be a proof of Miscomputation.
type Excerpt struct {
	Header Header
	Slice  *SliceExcerpt // unless the header is final
	Part   *PartExcerpt  // if it is
}

// A SliceExcerpt is an Update without its survey.
type SliceExcerpt struct {
	BasedOn, Skeleton pool.Hash
	Slice             model.Slice
	Path              dispatch.Path
}

// A PartExcerpt has a region's own figures in a new dispatch.
type PartExcerpt struct {
	Head     dispatch.Head
	Leaf     dispatch.Leaf
	Outputs  model.Outputs
	Boundary model.Boundary
	Path     dispatch.Path
}

// Excerpt is the update as it is handed back.
func (u *Update) Excerpt() *Excerpt {
	return &Excerpt{Header: u.Header, Slice: &SliceExcerpt{u.BasedOn, u.Skeleton, u.Slice, u.Path}}
}

// Light reports whether a replica can afford to keep a few such excerpts from every agent.
func (x *Excerpt) Light() bool {
	return wire.Measure(x).Within(limits.Limit{Bytes: limits.SmallProofBytes, Memory: 4 * limits.SmallProofBytes})
}

// Opens reports whether the excerpt has the slice that its header holds for an index.
func (x *Excerpt) Opens(r *pool.Roster, index int) bool {
	s := x.Slice
	return s != nil && (&Update{Header: x.Header, BasedOn: s.BasedOn, Slice: s.Slice, Path: s.Path, Skeleton: s.Skeleton}).Opens(r, index)
}

// ProvePart holds up one region's part of a dispatch.
func ProvePart(x *Excerpt) *Proof { return &Proof{Offence: Miscomputation, Excerpts: []*Excerpt{x}} }

// ProveSlices takes some slices of one round, in order, with the reports that they are based on and their equivalents.
// It returns a proof with as few as it needs, or nil if they agree.
func ProveSlices(excerpts []*Excerpt, m Objects) *Proof {
	flaw, regions := disproveSlices(excerpts, m)
	if flaw == nil {
		return nil
	}
	p := &Proof{Offence: Miscomputation}
	for k, rep := range m.Reports {
		if slices.Contains(regions, rep.Region) {
			p.Excerpts = append(p.Excerpts, excerpts[k])
			p.Objects.Reports, p.Objects.Equivalents = append(p.Objects.Reports, rep), append(p.Objects.Equivalents, m.Equivalents[k])
		}
	}
	return p
}

func disproveSlices(excerpts []*Excerpt, m Objects) (flaw *check.Flaw, regions []int) {
	in, told := make([]model.Input, len(excerpts)), make([]model.Slice, len(excerpts))
	for k, rep := range m.Reports {
		in[k], told[k] = model.Input{Region: rep.Region, Equivalent: &m.Equivalents[k].Network, Report: &rep.Values}, excerpts[k].Slice.Slice
	}
	return examine.DisproveSlices(in, told)
}

var errNotCommitted = errors.New("the excerpt is not what its header commits to")

// excerptFlaw relies only on what the header commits to: it names each slice, that names its report, and that its equivalent.
func (p *Proof) excerptFlaw(r *pool.Roster) (*check.Flaw, error) {
	m, first := p.Objects, p.Excerpts[0]
	if first.Part != nil {
		if len(p.Excerpts)+len(m.Reports)+len(m.Equivalents)+len(m.StandIns) > 1 {
			return nil, errSpare
		}
		return first.Part.flaw(r, &first.Header)
	}
	if len(m.Reports) != len(p.Excerpts) || len(m.Equivalents) != len(p.Excerpts) || len(m.StandIns) > 0 {
		return nil, errors.New("there must be a report and an equivalent for each slice, and no more")
	}
	for k, x := range p.Excerpts {
		rep := m.Reports[k]
		if err := rep.Verify(r); err != nil {
			return nil, err
		}
		if index, _ := r.Index(rep.Region); x.Header != first.Header || !x.Opens(r, index) || x.Slice.BasedOn != rep.Digest() {
			return nil, errNotCommitted
		}
		if err := rep.Fits(r, m.Equivalents[k]); err != nil {
			return nil, err
		}
	}
	flaw, _ := disproveSlices(p.Excerpts, m)
	if flaw == nil {
		return nil, errFollows
	}
	return flaw, nil
}

func (x *PartExcerpt) flaw(r *pool.Roster, h *Header) (*check.Flaw, error) {
	if err := x.Head.Check(r); err != nil {
		return nil, err
	}
	if !h.Proposes(&Outcome{Head: &x.Head}) || !h.AsksForSeal() || !x.Leaf.In(r, &x.Head, x.Path) || !x.Head.Covers(x.Leaf.Region) {
		return nil, errNotCommitted
	}
	if x.Leaf.Outputs != dispatch.QuantitiesDigest(&x.Outputs) || x.Leaf.Prices != dispatch.PricesDigest(&x.Outputs) ||
		x.Leaf.Boundary != dispatch.BoundaryDigest(&x.Boundary) {
		return nil, errNotCommitted
	}
	flaw := examine.DisprovePart(&x.Outputs, &x.Boundary)
	if flaw == nil {
		return nil, errors.New("that part's prices are those of its boundary values")
	}
	return flaw, nil
}

// ofExcerpts begins a proof of Miscomputation that has Excerpts in the place of a Round.
const ofExcerpts Offence = 12

func (p *Proof) codeExcerpts(c *wire.Coder) {
	wire.Each(c, &p.Excerpts, pool.MaxAgents, wire.Ref[Excerpt])
	if len(p.Excerpts) == 0 {
		c.Fail("a proof announces excerpts, and has none")
	}
	p.Objects.Code(c)
}

func (x *Excerpt) Code(c *wire.Coder) {
	x.Header.Code(c)
	if x.Header.Final {
		wire.Ref(c, &x.Part)
	} else {
		wire.Ref(c, &x.Slice)
	}
}

func (x *SliceExcerpt) Code(c *wire.Coder) {
	x.BasedOn.Code(c)
	x.Slice.Code(c)
	x.Path.Code(c)
	dispatch.CodeRare(c, &x.Skeleton)
}

func (x *PartExcerpt) Code(c *wire.Coder) {
	x.Head.Code(c)
	x.Leaf.Code(c)
	x.Outputs.Code(c)
	x.Boundary.Code(c)
	x.Path.Code(c)
}
