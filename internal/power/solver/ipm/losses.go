package ipm

import "tieline.dev/tieline/internal/power/sparse"

// Losses are a load that many buses share, and that must equal a sum of many flows. As an offer and a limit they would join
// all those buses to one another, and fill the factor. So they have a node, whose angle is the load and whose price is the
// sum's shadow price. It is joined to each bus as by a line that has another weight each way.
type Losses struct {
	node     int
	rise     float64
	priceCap float64
	shares   []term // what each MW of the load takes from each node's balance
	flow     []term // what each node's angle adds to the sum
	// Gaps are how far the load is under the sum, and how far over it.
	Gaps [2]Response
}

// A Share is a bus's, of some losses.
type Share struct {
	Bus   int
	Share float64
}

// AddLosses adds a load that costs rise x for one more MW at x MW, and is a flow plus fixedMW. It gives way by up to spanMW,
// at priceCap. Losses must be added before the first step.
func (p *Problem) AddLosses(shares []Share, flow Flow, fixedMW sparse.Wide, rise, priceCap, spanMW float64) *Losses {
	x := &Losses{node: len(p.nodes), rise: rise, priceCap: priceCap, flow: p.termsOf(flow)}
	for _, s := range shares {
		for _, t := range p.busTerms(s.Bus) {
			x.shares = append(x.shares, term{t.node, exactly(s.Share)})
		}
	}
	x.shares = merged(append(x.shares, term{int32(x.node), exactly(-1)}))
	p.nodes, p.losses = append(p.nodes, node{load: pair{price: negative(fixedMW)}}), append(p.losses, x)
	for side, sign := range []float64{-1, 1} {
		signal := p.addSignal(price, []term{{int32(x.node), exactly(-sign)}})
		x.Gaps[side] = p.respond(signal, response{side: 1, high: spanMW, threshold: priceCap})
	}
	return x
}

// LossesOf returns the load, and the shadow price. That is exactly at its cap if the load gives way.
func (p *Problem) LossesOf(x *Losses) (mw, shadow float64) {
	value := p.nodes[x.node].value
	switch {
	case p.Value(x.Gaps[0]) > 0:
		return value[angle].Coarse, x.priceCap
	case p.Value(x.Gaps[1]) > 0:
		return value[angle].Coarse, 0 - x.priceCap
	}
	return value[angle].Coarse, min(max(value[price].Coarse, 0-x.priceCap), x.priceCap)
}

// LossesOf returns the changes of those in the last solve.
func (l *Linear) LossesOf(x *Losses) (mw, shadow float64) {
	value := l.change.nodes[x.node].value
	return value[angle].Coarse, value[price].Coarse
}

// links calls do with each weight that the losses have in the Laplacian's place: that of one node's angle in another's balance.
func (x *Losses) links(do func(balanceOf, angleOf int32, weight wide)) {
	for _, t := range x.shares {
		do(t.node, int32(x.node), t.times)
	}
	for _, t := range x.flow {
		do(int32(x.node), t.node, t.times)
	}
}

// subtractLosses takes their terms from what each node's equations lack.
func (p *Problem) subtractLosses(lacks []pair) {
	for _, x := range p.losses {
		x.links(func(balanceOf, angleOf int32, weight wide) {
			lacks[balanceOf][price] = addProduct(lacks[balanceOf][price], negative(weight), p.nodes[angleOf].value[angle])
			lacks[angleOf][angle] = addProduct(lacks[angleOf][angle], negative(weight), p.nodes[balanceOf].value[price])
		})
		lacks[x.node][angle] = addProduct(lacks[x.node][angle], exactly(-x.rise), p.nodes[x.node].value[angle])
	}
}

// A constant is a number of the matrix that is neither a line's nor a signal's.
type constant struct {
	row                 int32
	rowKind, columnKind int
	value               wide
}

// placeLosses enters them in the columns.
func (f *factor) placeLosses(p *Problem, columnOf []int32) {
	for _, x := range p.losses {
		own := &f.columns[columnOf[x.node]]
		own.fixed, own.constants = [2]bool{}, append(own.constants, constant{columnOf[x.node], angle, angle, exactly(x.rise)})
		x.links(func(balanceOf, angleOf int32, weight wide) {
			i, j := columnOf[balanceOf], columnOf[angleOf]
			if i >= j {
				f.columns[j].constants = append(f.columns[j].constants, constant{i, price, angle, weight})
			}
			if i <= j {
				f.columns[i].constants = append(f.columns[i].constants, constant{j, angle, price, weight})
			}
		})
	}
}
