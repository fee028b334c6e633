package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
)

// About 1e-15 of a transfer goes round a closed breaker, so the gains of a trip that opens one are about 1e15, and its factors are what
// is left when such products cancel. The whole formula of trip.go is therefore worked out to 32 digits, and only the factors are rounded.
// Nearly every such trip is tame, and needs less: see tame_trip.go. For the others, the searches take those factors for H, with gains of I.

// A wideTrip has what such a trip needs beside its angles.
type wideTrip struct {
	gains [][]sparse.Wide // (I - Φ)⁻¹
}

// solveWide is solve for a trip that opens a stiff branch.
func (t *trip) solveWide() bool {
	n := len(t.opened)
	for _, k := range t.opened {
		if k.lacksDigits() {
			return false
		}
		t.angles = append(t.angles, t.skeleton.wideAngles(k))
	}
	t.wide = t.invert(t.amongOpened)
	for i := 0; t.wide != nil && i < n; i++ {
		t.gains = append(t.gains, make([]float64, n))
		t.gains[i][i] = 1
	}
	return t.wide != nil
}

// lacksDigits reports whether a member is a stiff line of a region that cannot be solved alone.
func (k lost) lacksDigits() bool {
	return sparse.Stiff(k.branch.mwPerRad) && !k.branch.tie && len(k.FineCouplings) == 0
}

// invert takes the rows of Φ. It returns nil if the trip leaves no power flow.
func (t *trip) invert(among func(i int) []sparse.Wide) *wideTrip {
	n := len(t.opened)
	rows := make([][]sparse.Wide, n) // I - Φ, and then I
	for i := range rows {
		rows[i] = make([]sparse.Wide, 2*n)
		rows[i][i].Coarse, rows[i][n+i].Coarse = 1, 1
		for j, share := range among(i) {
			rows[i][j] = rows[i][j].Minus(share)
		}
	}
	for i, row := range rows {
		hasDigits := sparse.Stiff(t.opened[i].branch.mwPerRad) || math.Abs(row[i].Coarse) > leastRoundShare
		if !hasDigits || !t.goesRound(i, row[i].Coarse) {
			return nil
		}
		pivot(rows, i)
	}
	w := new(wideTrip)
	for _, row := range rows {
		w.gains = append(w.gains, row[n:])
	}
	return w
}

// wideAngles are those when a member's weight is sent along it.
func (s *Skeleton) wideAngles(k lost) sparse.Vector {
	angles := s.whole.angles(k.branch.terms)
	if k.branch.tie || len(k.FineTerms) == 0 {
		return angles
	}
	fine := slices.Clone(k.FineTerms)
	for i := range fine {
		fine[i].Bus += s.start[k.branch.regionIndex]
	}
	angles.Add(s.whole.angles(fine))
	return angles
}

// hasFineTerms reports whether a line is a breaker whose terms may be vast, and can be corrected.
func (in *Inside) hasFineTerms(k int) bool {
	n := in.knotOf(k)
	return n != nil && !n.closed() && in.alone() != nil && in.linked() != nil
}

// fineTerms are what a stiff line's terms lack, for the links to give the very angles that the region's own lines do. When all
// the breakers at a bus open, their terms cancel, and the gains would turn what rounding had left into flows of any size.
func (in *Inside) fineTerms(k int, alone sparse.Vector) (fine []Term) {
	terms := in.interior.Terms(k)
	left := in.linked().leftOver(in.atBoundary(alone), terms)
	for bus, mw := range left.Coarse {
		if mw != 0 {
			fine = append(fine, Term{bus, -mw})
		}
	}
	return fine
}

// atBoundary picks those out from the angles of the region's lines alone.
func (in *Inside) atBoundary(own sparse.Vector) sparse.Vector {
	byBus := sparse.NewVector(make([]float64, in.paths.Nodes()), true)
	for l, e := range in.alone().edges {
		byBus.Set(in.paths.Edges()[l].From, own.At(e.From))
		byBus.Set(in.paths.Edges()[l].To, own.At(e.To))
	}
	boundary := sparse.NewVector(make([]float64, len(in.equivalent.Buses)), true)
	for at, bus := range in.paths.Factor().Kept {
		boundary.Set(at, byBus.At(bus))
	}
	return boundary
}

// pivot is the i-th step of Gauss-Jordan elimination.
func pivot(rows [][]sparse.Wide, i int) {
	row, inverse := rows[i], rows[i][i].Inverse()
	for at := range row {
		row[at] = row[at].Product(inverse)
	}
	for j, other := range rows {
		if j == i {
			continue
		}
		times := other[i]
		for at := range other {
			other[at] = other[at].Minus(row[at].Product(times))
		}
	}
}

// widelyCarriedBy is carriedBy with fine parts, for a trip that has angles.
func (t *trip) widelyCarriedBy(l *branch) []sparse.Wide {
	shares := make([]sparse.Wide, len(t.opened))
	for j := range shares {
		shares[j] = wideFlowMW(l.terms, t.angles[j], 0).Over(t.opened[j].branch.mwPerRad)
	}
	return shares
}

// amongOpened returns a row of Φ with fine parts, for a trip that has angles.
func (t *trip) amongOpened(i int) []sparse.Wide {
	return t.withCouplings(i, t.widelyCarriedBy(&t.opened[i].branch))
}

// withCouplings completes a row of Φ, given what comes by way of the skeleton.
func (t *trip) withCouplings(i int, shares []sparse.Wide) []sparse.Wide {
	l := &t.opened[i]
	for j := range shares {
		if k := &t.opened[j]; k.part == l.part {
			shares[j] = shares[j].Plus(sparse.Wide{Coarse: entryOr(k.Couplings, l.at, 0), Fine: entryOr(k.FineCouplings, l.at, 0)})
		}
	}
	return shares
}

// factorsFrom takes what a branch carries of 1 MW sent along each that opens.
func (w *wideTrip) factorsFrom(shares []sparse.Wide) []float64 {
	factors := make([]float64, len(shares))
	for k := range factors {
		var factor sparse.Wide
		for j, share := range shares {
			factor = factor.Plus(share.Product(w.gains[j][k]))
		}
		if !within(noFactor, factor.Coarse) {
			factors[k] = factor.Coarse
		}
	}
	return factors
}

// wideColumns has every target's factor, for each branch that a wide trip opens.
func (x *exposure) wideColumns(t *trip) [][]float64 {
	columns, couplings := make([][]float64, len(t.opened)), make([]func(int) sparse.Wide, len(t.opened))
	for j := range t.opened {
		columns[j], couplings[j] = make([]float64, len(x.targets)), x.wideCouplings(t.opened[j].Branch)
	}
	for at, target := range x.targets {
		line := new(branch)
		moves, coupled := x.movable(at)
		if moves {
			line = &x.branches[target.index]
		}
		shares := t.widelyCarriedBy(line)
		for j, coupling := range couplings {
			if coupled && coupling != nil {
				shares[j] = shares[j].Plus(coupling(at))
			}
		}
		for j, factor := range t.wide.factorsFrom(shares) {
			columns[j][at] = factor
		}
	}
	return columns
}

// wideCouplings gives what each of the region's lines carries of 1 MW sent along one of them, apart from
// what comes by way of the skeleton. It is nil for any other branch.
func (x *exposure) wideCouplings(branch int) func(l int) sparse.Wide {
	if x.inside.sending(branch) == nil {
		return nil
	}
	k, _ := x.inside.line(branch)
	shareOf := x.inside.wideTransfer(k, x.inside.sentAlone(k))
	return func(l int) sparse.Wide {
		switch index := x.targets[l].index; {
		case shareOf == nil: // so the branch is not stiff
			return sparse.Wide{Coarse: x.inside.paths.Carried(k, []int{l}, true)[0]}
		case index < 0:
			return shareOf(l, nil)
		default:
			return shareOf(l, x.sheet[index].Terms)
		}
	}
}
