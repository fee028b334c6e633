package document

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Contrast sets a proof's two statements side by side, for people. It is no
// part of the proof: its figures may differ in their last digits from one
// processor to another. Making one clears no market.
type Contrast struct {
	Finding string `json:"finding"`
	Left    string `json:"left"`
	Right   string `json:"right"`
	Rows    []Row  `json:"rows"`
}

// A Row is one field of both statements.
type Row struct {
	Field   string `json:"field"`
	Left    string `json:"left"`
	Right   string `json:"right"`
	Differs bool   `json:"differs"`
}

// maxGaps is how many of the numbers that differ most are shown.
const maxGaps = 8

func (c *Contrast) add(field string, left, right any) {
	l, r := fmt.Sprint(left), fmt.Sprint(right)
	c.Rows = append(c.Rows, Row{field, l, r, l != r})
}

// NewContrast explains a proof that has been verified.
func NewContrast(p *pool.Pool, proof *signed.Proof) (*Contrast, error) {
	hash, interval, round := proof.When()
	r, err := p.Roster(hash)
	if err != nil {
		return nil, err
	}
	c := &Contrast{}
	deed := ""
	switch {
	case proof.Past() != nil:
		deed = c.past(r, proof.Past())
	case proof.Offence == signed.Equivocation:
		deed = "two different headers"
		if proof.Headers[0].Round != proof.Headers[1].Round {
			deed = "two headers on one parent"
		}
		c.headers(&proof.Headers[0], &proof.Headers[1])
	case proof.Offence == signed.DoubleReport:
		deed = "two different reports"
		a, b := showReport(proof.Reports[0]), showReport(proof.Reports[1])
		a.BaseMW, b.BaseMW = proof.Reports[0].Values.BaseMW, proof.Reports[1].Values.BaseMW // all of them
		c.reports(a, b)
	case proof.Offence == signed.Contradiction:
		deed = "a report whose figures contradict one another"
		c.Left, c.Right = "the agent signed", "an honest report has"
		if rep, err := proof.Reports[0].Whole(r, signed.Topology{Equivalent: proof.Equivalent, Lines: proof.Lines}); err == nil {
			c.add("figures", rep.Consistent(r, proof.Equivalent), "figures that agree")
		}
	case len(proof.Excerpts) > 0:
		deed = "prices that contradict the other figures that it sent the agents"
		err = c.update(r, proof)
	case proof.Pair != nil || len(proof.Sheets) > 0:
		deed = "a round that is wrong about a contingency"
		if err := c.update(r, proof); err != nil {
			return nil, err
		}
	case proof.Round.Header.Final && proof.Round.Draft.CheckEndorsements(r) == nil:
		deed = "a dispatch that does not follow from the regions' signed parts"
		err = c.update(r, proof)
	case proof.Round.Header.Final:
		deed = "a dispatch with a part that its region never signed"
		c.draft(r, proof.Round.Draft)
	default:
		deed = "an update that does not follow from the signed reports that it names"
		err = c.update(r, proof)
	}
	c.Finding = fmt.Sprintf("%s signed %s, in round %d of interval %d.", proof.Accused(), deed, round, interval)
	return c, err
}

func (c *Contrast) headers(a, b *signed.Header) {
	c.Left, c.Right = "one header", "the other"
	c.add("leader", pool.Replica(a.Leader), pool.Replica(b.Leader))
	c.add("interval", a.Interval, b.Interval)
	c.add("round", a.Round, b.Round)
	c.add("turn", a.Turn, b.Turn)
	c.add("roster", a.Roster, b.Roster)
	c.add("final", a.Final, b.Final)
	c.add("refuses", a.Refuses, b.Refuses)
	c.add("previous dispatch", a.Previous, b.Previous)
	c.add("parent round", a.Parent, b.Parent)
	c.add("reports used", a.Inputs, b.Inputs)
	c.add("update", a.Update, b.Update)
	if a.Final || b.Final {
		c.add("nonces of the seal", fmt.Sprintf("%x", a.Nonces), fmt.Sprintf("%x", b.Nonces))
	}
	c.add("signature", fmt.Sprintf("%x", a.Signature), fmt.Sprintf("%x", b.Signature))
}

func (c *Contrast) reports(a, b Report) {
	c.Left, c.Right = "one report", "the other"
	c.add("agent", pool.Agent(a.Region), pool.Agent(b.Region))
	c.add("interval", a.Interval, b.Interval)
	c.add("round", a.Round, b.Round)
	c.add("answers header", a.Answers, b.Answers)
	c.addWidest(gaps(a.BaseMW, b.BaseMW, func(i int) string { return fmt.Sprintf("boundary value %d, MW", i+1) }))
	c.add("whole report", a.Digest, b.Digest)
	c.add("signature", fmt.Sprintf("%x", a.Signature), fmt.Sprintf("%x", b.Signature))
}

// draft can show only one side. The proof holds no genuine part to compare.
func (c *Contrast) draft(r *pool.Roster, d *dispatch.Draft) {
	c.Left, c.Right = "the leader signed", "the region signed"
	for i := range d.Parts {
		p := &d.Parts[i]
		if len(c.Rows) < maxGaps && d.Head.Covers(p.Region) && p.Leaf().Endorsed(r, d.Endorsements[i]) != nil {
			c.add(fmt.Sprintf("region %d's outputs", p.Region), p.Leaf().Outputs, "not these")
		}
	}
}

// update shows which of the market's conditions the update breaks.
func (c *Contrast) update(r *pool.Roster, proof *signed.Proof) error {
	c.Left, c.Right = "the leader signed", "its other figures give"
	flaw, err := proof.Flaw(r)
	if err != nil {
		return err
	}
	var prices []gap
	for _, p := range flaw.Prices {
		field := func(int) string { return fmt.Sprintf("region %d, bus %d, $/MWh", p.Region, p.Bus) }
		prices = append(prices, gaps([]float64{p.Signed}, []float64{p.Implied}, field)...)
	}
	c.addWidest(prices)
	c.add("the market's conditions", flaw.What, "all of them hold")
	return nil
}

// A gap is a number on which the two statements differ visibly.
type gap struct {
	field       string
	left, right float64
}

const shownDecimals = 6

func gaps(left, right []float64, name func(int) string) (found []gap) {
	for i := range min(len(left), len(right)) {
		if math.Abs(left[i]-right[i]) >= math.Pow10(-shownDecimals) {
			found = append(found, gap{name(i), left[i], right[i]})
		}
	}
	return found
}

func (c *Contrast) addWidest(all []gap) {
	slices.SortStableFunc(all, func(a, b gap) int { return cmp.Compare(math.Abs(b.left-b.right), math.Abs(a.left-a.right)) })
	for _, g := range all[:min(len(all), maxGaps)] {
		c.add(g.field, strconv.FormatFloat(g.left, 'f', shownDecimals, 64), strconv.FormatFloat(g.right, 'f', shownDecimals, 64))
	}
	if more := len(all) - maxGaps; more > 0 {
		c.add(fmt.Sprintf("and %d more that differ", more), "", "")
	}
}
