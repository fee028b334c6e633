package interior

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// A Bundle is the lines whose flows move in proportion, as those in series or
// in parallel do. At most one of them can bind each way.
type Bundle struct {
	terms []model.Term // of its first line
	Lines []bundled
}

type bundled struct {
	Line  int
	Terms []model.Term
	Ratio float64 // of its flow's changes to the first line's
}

// Bundles sorts the lines that the boundary's angles can move, whether or not they have a rating now.
func (n *Network) Bundles() []*Bundle {
	if n.bundled != nil {
		return n.bundled
	}
	type ends struct{ first, last, count int }
	alike := map[ends][]*Bundle{}
nextLine:
	for l := range n.Lines {
		terms := n.Terms(l)
		if terms == nil {
			continue
		}
		key := ends{terms[0].Bus, terms[len(terms)-1].Bus, len(terms)}
		for _, b := range alike[key] {
			if ratio, ok := proportion(terms, b.terms); ok {
				b.Lines = append(b.Lines, bundled{l, terms, ratio})
				continue nextLine
			}
		}
		b := &Bundle{terms, []bundled{{l, terms, 1}}}
		alike[key], n.bundled = append(alike[key], b), append(n.bundled, b)
	}
	return n.bundled
}

// proportion finds the ratio by which a is a multiple of b, to within a watt
// for each radian. They have equal lengths.
func proportion(a, b []model.Term) (ratio float64, ok bool) {
	top := 0
	for i := range b {
		if math.Abs(b[i].MWPerRad) > math.Abs(b[top].MWPerRad) {
			top = i
		}
	}
	ratio = a[top].MWPerRad / b[top].MWPerRad
	for i := range a {
		if a[i].Bus != b[i].Bus || !dense.Within(1e-6, a[i].MWPerRad-ratio*b[i].MWPerRad) {
			return 0, false
		}
	}
	return ratio, true
}
