package ipm

import "tieline.dev/tieline/internal/power/sparse"

// A Budget limits a weighted sum of outputs. It is a bus with no lines: outputs draw on it, what they leave is thrown
// away for nothing, and more may be bought at a cap. So its price is the limit's shadow price.
type Budget struct {
	node     int
	priceCap float64
	Unused   Response  // minus what is left
	Bought   *Response // nil if no more can be
}

// A Draw is what each MW of an output takes from a budget.
type Draw struct {
	Budget *Budget
	PerMW  float64
}

// AddBudget adds one of so many MW, which is hard if priceCap is 0. No outputs can leave it, or pass it, by as much as spanMW.
// Budgets must be added before the first step.
func (p *Problem) AddBudget(mw sparse.Wide, spanMW, priceCap float64) *Budget {
	b := &Budget{node: len(p.nodes), priceCap: priceCap}
	p.nodes = append(p.nodes, node{load: pair{price: mw}, isBudget: true})
	signal := p.addSignal(price, []term{{int32(b.node), exactly(1)}})
	b.Unused = p.respond(signal, response{side: 1, low: -spanMW})
	if priceCap > 0 {
		b.Bought = new(p.respond(signal, response{side: 1, high: spanMW, threshold: priceCap}))
	}
	return b
}

// Spend takes from some budgets what a fixed output draws.
func (p *Problem) Spend(draws []Draw, mw float64) {
	for _, d := range draws {
		load := &p.nodes[d.Budget.node].load[price]
		*load = addProduct(*load, exactly(-d.PerMW), exactly(mw))
	}
}

// AddDrawing is AddOffer for an output that injects so much of each MW at a bus, and draws on some budgets.
func (p *Problem) AddDrawing(bus int, injects float64, draws []Draw, lowMW, highMW, atZero, rise float64) Response {
	var terms []term
	for _, t := range p.busTerms(bus) {
		if injects != 0 {
			terms = append(terms, term{t.node, exactly(injects)})
		}
	}
	for _, d := range draws {
		terms = append(terms, term{int32(d.Budget.node), exactly(-d.PerMW)})
	}
	return p.respond(p.addSignal(price, merged(terms)), response{side: 1, low: lowMW, high: highMW, threshold: atZero, rise: rise})
}

// BoughtMW is how far a budget is passed.
func (p *Problem) BoughtMW(b *Budget) float64 {
	if b.Bought == nil {
		return 0
	}
	return p.Value(*b.Bought)
}

// Shadow returns a budget's price. It is exactly 0 if some is left, and exactly the cap if more is bought.
func (p *Problem) Shadow(b *Budget) float64 {
	shadow := max(0, p.nodes[b.node].value[price].Coarse)
	switch {
	case -p.Value(b.Unused) > min(exact, mostMagnified*shadow): // as in miss, since a few watts of a free offer cost next to nothing
		return 0
	case b.priceCap > 0 && (p.BoughtMW(b) > 0 || shadow > b.priceCap):
		return b.priceCap
	}
	return shadow
}
