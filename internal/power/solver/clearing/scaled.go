package clearing

import (
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// Let a be a row's shift factors (PTDFs), and R'R the regions' supply slopes. Its scaledFactors are Ra. So the
// dot product of two rows' is an entry of the dual Hessian: how far one's flow moves with the other's multiplier.
type scaledFactors struct {
	values []float64
	// Outside these bounds the values are zero. Many lines that bind are radial,
	// so that nothing outside their own region moves their flow.
	start, end int
}

// All the scaled factors together are far larger than a processor's cache, so they are
// multiplied in blocks that fit it: so many scaled factors by as many, and so many values of each.
const blockRows, blockValues = 32, 512

// scaleFactors returns the scaled factors of some rows, given their shift factors.
func scaleFactors(m *market.Problem, rows []int, factors [][]float64) []scaledFactors {
	first := make([]int, len(m.In)+1) // each region's first value
	for i := range m.In {
		first[i+1] = first[i] + len(m.In[i].Slopes())
	}
	scaled := make([]scaledFactors, len(rows))
	dense.InParallel((len(rows)+3)/4, func(batch int) {
		var x, values [4][]float64 // the last row fills any that are missing
		for k := range 4 {
			x[k], values[k] = factors[min(4*batch+k, len(rows)-1)], make([]float64, first[len(m.In)])
		}
		applySlopes(m, values, x)
		for k, j := range rows[4*batch : min(4*batch+4, len(rows))] {
			if j >= m.FirstLine[0] { // part of a region's own line's flow does not pass through the boundary
				i := m.Rows[j].Input
				for n, v := range m.In[i].Slopes() {
					if at := len(v) - (m.FirstLine[i+1] - j); at >= 0 {
						values[k][first[i]+n] += v[at]
					}
				}
			}
			scaled[4*batch+k] = newScaledFactors(values[k])
		}
	})
	return scaled
}

// applySlopes multiplies four lists by bus with every row of every region's
// slopes. Most rows are so short that finding them costs more than using them once.
func applySlopes(m *market.Problem, values, x [4][]float64) {
	n := 0
	for i := range m.In {
		end, lines := m.Start[i+1], m.FirstLine[i+1]-m.FirstLine[i]
		for _, v := range m.In[i].Slopes() {
			v = v[:max(0, len(v)-lines)]
			x0, x1, x2, x3 := x[0][end-len(v):end], x[1][end-len(v):end], x[2][end-len(v):end], x[3][end-len(v):end]
			var s0, s1, s2, s3 float64
			for k, slope := range v {
				s0, s1, s2, s3 = s0+slope*x0[k], s1+slope*x1[k], s2+slope*x2[k], s3+slope*x3[k]
			}
			values[0][n], values[1][n], values[2][n], values[3][n] = s0, s1, s2, s3
			n++
		}
	}
}

func newScaledFactors(values []float64) scaledFactors {
	start, end := 0, len(values)
	for start < end && values[start] == 0 {
		start++
	}
	for start < end && values[end-1] == 0 {
		end--
	}
	return scaledFactors{values, start, end}
}

// extendResponse adds to a dual's response the rows and columns of the scaled factors
// that it lacks, which are the last ones.
func extendResponse(response [][]float64, scaled []scaledFactors) [][]float64 {
	old := len(response)
	response = append(response, make([][]float64, len(scaled)-old)...)
	for i := range response {
		response[i] = append(response[i], make([]float64, len(scaled)-len(response[i]))...)
	}
	across, down := (len(scaled)-old+blockRows-1)/blockRows, (len(scaled)+blockRows-1)/blockRows
	dense.InParallel(across*down, func(block int) {
		top, left := block/across*blockRows, old+block%across*blockRows
		if top < left+blockRows { // otherwise it lies under the diagonal
			multiplyBlock(response[top:], left, scaled[top:min(top+blockRows, len(scaled))], scaled[left:min(left+blockRows, len(scaled))])
		}
	})
	for j := old; j < len(scaled); j++ {
		for i := range j {
			response[j][i] = response[i][j]
		}
		response[j][j] += damping(response[j][j])
	}
	return response
}

// multiplyBlock adds the dot product of rows[i] and columns[j] to sums[i][left+j].
func multiplyBlock(sums [][]float64, left int, rows, columns []scaledFactors) {
	for from := 0; from < len(rows[0].values); from += blockValues {
		for j := 0; j < len(columns); j += 4 {
			var four [4][]float64 // the last column fills any that are missing
			start, end := len(rows[0].values), 0
			for k := range four {
				c := &columns[min(j+k, len(columns)-1)]
				four[k], start, end = c.values, min(start, c.start), max(end, c.end)
			}
			for i, r := range rows {
				a, b := max(from, start, r.start), min(from+blockValues, end, r.end)
				if a >= b {
					continue
				}
				var d [4]float64
				d[0], d[1], d[2], d[3] = dense.Dot4(r.values[a:b], four[0][a:], four[1][a:], four[2][a:], four[3][a:])
				for k := range min(4, len(columns)-j) {
					sums[i][left+j+k] += d[k]
				}
			}
		}
	}
}
