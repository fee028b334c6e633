package document

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Inputs are all that a region bid in one interval, as its operator exports them. Nobody signs the file:
// the commitment in the region's part of a dispatch covers the text, and the text the region's file.
type Inputs struct {
	Kind       string    `json:"kind"`
	Salt       pool.Hash `json:"salt"`
	Text       string    `json:"text"`
	RegionFile []byte    `json:"region_file"`
}

// A BidText is the text of a commitment.
type BidText struct {
	Region     int         `json:"region"`
	Interval   uint64      `json:"interval"`
	RegionFile pool.Hash   `json:"region_file"`
	Inputs     grid.Inputs `json:"inputs"`
}

// ParseBidText verifies nothing. It takes only the one spelling that an agent writes, so that a region cannot
// commit to a text which two programs would read in two ways.
func ParseBidText(text string) (*BidText, error) {
	t := new(BidText)
	if err := unmarshal([]byte(text), t); err != nil {
		return nil, err
	}
	if again, _ := json.Marshal(t); string(again) != text {
		return nil, errors.New("its text is not as an agent writes it")
	}
	return t, nil
}

// ParseRegionFile reads a region.json as its agent does.
func ParseRegionFile(file []byte) (*grid.Region, error) {
	r := new(grid.Region)
	if err := unmarshal(file, r); err != nil {
		return nil, err
	}
	if err := r.Validate(); err != nil {
		return nil, err
	}
	grid.DropPlaceholders(r.Gens)
	return r, nil
}

// A Bid is what an export claims. Only Check shows that it is true.
type Bid struct {
	Region     int
	Interval   uint64
	Commitment pool.Hash
	Data       *grid.Region // the region's file, with the inputs applied
}

// ParseInputs reads an export.
func ParseInputs(data []byte) (*Bid, error) {
	var in Inputs
	err := unmarshal(data, &in)
	in.Kind = KindInputs
	genuine, _ := json.Marshal(in) // it has only text and bytes
	if err := cmp.Or(err, same(data, genuine)); err != nil {
		return nil, fmt.Errorf("it is not as 'tieline export inputs' writes it: %w", err)
	}
	text, err := ParseBidText(in.Text)
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(in.RegionFile) != text.RegionFile {
		return nil, errors.New("its region_file is not the one that its text names")
	}
	base, err := ParseRegionFile(in.RegionFile)
	if err != nil {
		return nil, fmt.Errorf("its region_file: %w", err)
	}
	b := &Bid{Region: text.Region, Interval: text.Interval, Commitment: dispatch.Commit(in.Salt, []byte(in.Text))}
	b.Data, err = base.With(text.Inputs)
	if err == nil && base.ID != text.Region {
		err = errors.New("its region_file is another region's")
	}
	return b, err
}

// Check sees that a verified dispatch rests on the bid. That may be a later one, in which the region is held.
func (b *Bid) Check(p *pool.Pool, o *signed.Outcome) error {
	i := slices.IndexFunc(o.Parts, func(part dispatch.Part) bool { return part.Region == b.Region })
	if i < 0 || o.Parts[i].Covered != b.Interval {
		return fmt.Errorf("the outcome of interval %d rests on no bid that region %d made in interval %d", o.Last(), b.Region, b.Interval)
	}
	part, territory := &o.Parts[i], pool.TerritoryOf(b.Data)
	if part.Commitment != b.Commitment {
		return fmt.Errorf("it is not what region %d committed to in interval %d", b.Region, b.Interval)
	}
	enrolled := p.Enrolments(pool.Agent(b.Region))
	roster, err := o.Roster(p)
	if err == nil && o.Last() == b.Interval {
		enrolled = []*pool.Member{roster.Member(pool.Agent(b.Region))}
	}
	if !slices.ContainsFunc(enrolled, func(m *pool.Member) bool { return m.Territory.Equal(&territory) }) {
		return fmt.Errorf("region %d committed to it, but had enrolled other equipment", b.Region)
	}
	if err == nil && o.Last() == b.Interval {
		if err := b.checkStores(part, roster.Settings.StoreRules()); err != nil {
			return fmt.Errorf("region %d committed to it, but %w", b.Region, err)
		}
	}
	if err != nil || o.Last() == b.Interval {
		return b.checkSums(part, false, 0, 0)
	}
	lessMW, moreMW := b.otherLinksMW(p, roster, part)
	return b.checkSums(part, hadOtherProducts(p, roster), lessMW, moreMW)
}

// otherLinksMW bounds how far a region's held load may have moved since it bid, with the links from the outside that
// its later enrolments have retired or built.
func (b *Bid) otherLinksMW(p *pool.Pool, r *pool.Roster, part *dispatch.Part) (lessMW, moreMW float64) {
	if len(b.Data.Outside) > 0 {
		return 0, 0
	}
	bid, gone, built := pool.LinkLoads(b.Data.Trade().On(part.Outputs.Ruled)), map[int]bool{}, map[pool.LinkLoad]bool{}
	for _, m := range b.laterModels(p, r) {
		for _, l := range bid {
			gone[l.Link] = gone[l.Link] || !listsLink(m.OutsideLinks, l.Link)
		}
		for _, l := range m.OutsideLinks {
			if gone[l.Link] || !listsLink(bid, l.Link) {
				built[l] = true
			}
		}
	}
	widen := func(mw float64) { lessMW, moreMW = lessMW+max(-mw, 0), moreMW+max(mw, 0) }
	for _, l := range bid {
		if gone[l.Link] {
			widen(-l.MW)
		}
	}
	for l := range built {
		widen(l.MW)
		for _, ruled := range part.Outputs.Ruled {
			if ruled.Network == grid.LinkFigures+l.Link { // no roster says which way the link runs
				widen(ruled.ExportMW)
				widen(-ruled.ExportMW)
			}
		}
	}
	return lessMW, moreMW
}

func listsLink(list []pool.LinkLoad, link int) bool {
	return slices.ContainsFunc(list, func(l pool.LinkLoad) bool { return l.Link == link })
}

// laterModels lists the enrolments of other network models that a region has made since the bid's, up to a roster.
func (b *Bid) laterModels(p *pool.Pool, r *pool.Roster) (later []*pool.Member) {
	register, had := pool.RegisterOf(b.Data), false
	for version := 1; version <= r.Version; version++ {
		then, _ := p.Version(version)
		switch m := then.Member(pool.Agent(b.Region)); {
		case m == nil:
		case m.Register == register:
			had = true
		case had && !m.Register.IsZero():
			later = append(later, m)
		}
	}
	return later
}

// hadOtherProducts reports whether a region that is held under a roster may have lost awards to an amendment, and kept
// their cost. It has only if it signed them before format 5.
func hadOtherProducts(p *pool.Pool, r *pool.Roster) bool {
	first, _ := p.Version(1)
	for version := 1; first.IsPast() && version < r.Version; version++ {
		then, _ := p.Version(version)
		next, _ := p.Version(version + 1)
		if had := then.Settings.Market.Products; len(had) > 0 && !reflect.DeepEqual(had, next.Settings.Market.Products) {
			return true
		}
	}
	return false
}

// checkSums catches a region that committed to one story, and signed the load or the cost of another.
// One that mayLackAwards may have a cost that is more by as much as was offered of those.
// Its load may be less or more than the bid's by so many MW.
func (b *Bid) checkSums(part *dispatch.Part, mayLackAwards bool, lessMW, moreMW float64) error {
	var loadMW, sizeMW float64
	costPerH, sizePerH := part.Outputs.AdderPerH, math.Abs(part.Outputs.AdderPerH)
	for _, bus := range b.Data.Buses {
		loadMW, sizeMW = loadMW+(bus.LoadMW+bus.ShuntMW), sizeMW+math.Abs(bus.LoadMW)
	}
	setMW := part.Outputs.SetPointsMW()
	for _, g := range b.Data.Gens {
		if g.InService {
			cost := g.CostPerH(setMW[g.ID])
			costPerH, sizePerH = costPerH+cost, sizePerH+math.Abs(cost)
		}
	}
	for _, a := range part.Outputs.Awards {
		at, offered := slices.BinarySearchFunc(b.Data.Reserves, grid.ReserveOffer{Gen: a.Gen, Product: a.Product}, grid.ReserveOffer.Compare)
		if offered {
			cost := a.MW * b.Data.Reserves[at].Price
			costPerH, sizePerH = costPerH+cost, sizePerH+cost
		}
	}
	lostPerH := 0.0
	for _, offer := range b.Data.Reserves {
		if mayLackAwards && !slices.ContainsFunc(part.Outputs.Awards, func(a model.Award) bool { return a.Product == offer.Product }) {
			lostPerH += offer.MW * offer.Price
		}
	}
	costPerH = min(max(part.Outputs.CostPerH, costPerH), costPerH+lostPerH)
	own := b.Data.Trade()
	loadMW += own.On(part.Outputs.Ruled).LoadMW() - own.LoadMW()
	loadMW = min(max(part.Outputs.LoadMW, loadMW-lessMW), loadMW+moreMW)
	differs := func(a, b, size float64) bool { return !(math.Abs(a-b) <= 1e-3+1e-12*size) }
	if out := &part.Outputs; differs(loadMW, out.LoadMW, sizeMW) || differs(costPerH, out.CostPerH, sizePerH) {
		return fmt.Errorf("region %d committed to it, with %.3f MW of load at a cost of $%.2f/h, but signed for %.3f MW at $%.2f/h",
			b.Region, loadMW, costPerH, out.LoadMW, out.CostPerH)
	}
	return nil
}
