package sparse

// While the kept nodes are all held at zero, they are as good as one. Most of the factor of a network
// with a long boundary is its shares at those nodes, so a solve that merges them is many times quicker.

// grounded returns a factor in which the first kept node stands for them all.
func (p *Paths) grounded() *Factor {
	f := p.factor
	g := &Factor{Kept: f.Kept[:min(1, len(f.Kept))], fronts: f.fronts, removals: make([]removal, len(f.removals))}
	for k, r := range f.removals {
		to, share := f.star(k)
		kept, borders := Wide{}, false
		for i, node := range to {
			if p.removal[node] < 0 {
				kept, borders = kept.Gather(Wide{Coarse: share[i]}), true
			} else {
				g.to, g.share = append(g.to, node), append(g.share, share[i])
			}
		}
		if borders {
			g.to, g.share = append(g.to, int32(g.Kept[0])), append(g.share, kept.Coarse+kept.Fine)
		}
		g.removals[k] = removal{r.node, int32(len(g.to)), r.inverse}
	}
	return g
}

// send adds to some injections an amount that is sent along an edge. The kept nodes take none.
func (p *Paths) send(x Vector, edge int, amount Wide) {
	e := p.edges[edge]
	if p.removal[e.From] >= 0 {
		x.Set(e.From, x.At(e.From).Plus(amount))
	}
	if p.removal[e.To] >= 0 {
		x.Set(e.To, x.At(e.To).Minus(amount))
	}
}

// clearRemoved zeroes the nodes that a factor removes.
func (v Vector) clearRemoved(f *Factor) {
	for _, r := range f.removals {
		v.Set(int(r.node), Wide{})
	}
}

// Carried returns what some edges carry of a unit sent along one, while the kept nodes are held at zero. It works with fine
// parts if wide is set. An edge's flow has the same bits whatever else is asked for.
func (p *Paths) Carried(along int, edges []int, wide bool) []float64 {
	return p.carried(along, edges, wide, func(x Vector) { p.send(x, along, Wide{Coarse: 1}) })
}

// CarriedFrom is Carried for a unit that is put in at the start of an edge, and comes out at the kept nodes.
func (p *Paths) CarriedFrom(edge int, edges []int, wide bool) []float64 {
	return p.carried(edge, edges, wide, func(x Vector) {
		if from := p.edges[edge].From; p.removal[from] >= 0 {
			x.Coarse[from] = 1
		}
	})
}

// carried is given a function that puts in something at the ends of one edge.
func (p *Paths) carried(along int, edges []int, wide bool, inject func(x Vector)) []float64 {
	w := p.begin([]int{along}, edges)
	defer p.end(w)
	part, x := p.held().restrict(p, w), w.zeros(p.Nodes())
	if !wide {
		x.Fine = nil
	}
	inject(x)
	x.Solve(part, Vector{})
	flows := make([]float64, len(edges))
	for i, edge := range edges {
		e := p.edges[edge]
		flows[i] = e.Weight * x.Between(e.From, e.To)
	}
	x.clearRemoved(part)
	return flows
}

// CarriedFinely is Carried to about 30 digits, along a stiff edge. It takes the nodes that stiff edges join to that one, and all
// the edges that end at those. A solve leaves much over only at those nodes, so one more solve for just that makes up for it.
func (p *Paths) CarriedFinely(along int, edges, knot, around []int) []Wide {
	w := p.begin(around, edges)
	defer p.end(w)
	part, x := p.held().restrict(p, w), w.zeros(p.Nodes())
	flowsOn := func(edges []int) (flows []Wide) {
		for _, edge := range edges {
			e := p.edges[edge]
			flows = append(flows, x.At(e.From).Minus(x.At(e.To)).Times(e.Weight))
		}
		return flows
	}
	sent := Wide{Coarse: p.edges[along].Weight}
	p.send(x, along, sent)
	x.Solve(part, Vector{})
	flows, drained := flowsOn(edges), flowsOn(around)
	x.clearRemoved(part)

	p.send(x, along, sent)
	for i, edge := range around {
		p.send(x, edge, Wide{}.Minus(drained[i]))
	}
	left := make([]Wide, len(knot))
	for i, node := range knot {
		left[i] = x.At(node)
	}
	x.clearRemoved(part)
	for i, node := range knot {
		x.Set(node, left[i])
	}
	x.Solve(part, Vector{})
	for i, more := range flowsOn(edges) {
		flows[i] = flows[i].Plus(more).Over(sent.Coarse)
	}
	x.clearRemoved(part)
	return flows
}
