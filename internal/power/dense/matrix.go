package dense

// A Matrix has its rows one after another, each Stride cells from the last.
type Matrix struct {
	Cells  []float64
	Stride int
}

// Padded rounds a length up to a multiple of CombineWidth.
func Padded(n int) int { return (n + CombineWidth - 1) / CombineWidth * CombineWidth }

// StrideFor is a stride for rows of that length. It is an odd multiple of CombineWidth, or a column would fill only a few of the cache's sets.
func StrideFor(n int) int { return Padded(n) | CombineWidth }

// From returns the part of a matrix that starts at a cell. It shares the memory.
func (m Matrix) From(row, column int) Matrix { return Matrix{m.Cells[row*m.Stride+column:], m.Stride} }

// Row returns the cells of a row from one column up to another.
func (m Matrix) Row(row, from, to int) []float64 { return m.Cells[row*m.Stride+from : row*m.Stride+to] }

// TileRows is how many rows AddProducts works on at once.
const TileRows = 4

// AddProducts adds a[k][i] times b[k][j] to sum[i][j], for each k below count in that order. It does so for the first
// TileRows rows of sum, and its first width columns, which must be Padded.
func AddProducts(sum, a, b Matrix, count, width int) {
	if count == 0 || width == 0 {
		return
	}
	_, _, _ = sum.Cells[(TileRows-1)*sum.Stride+width-1], a.Cells[(count-1)*a.Stride+TileRows-1], b.Cells[(count-1)*b.Stride+width-1]
	switch vectors := hasVectors && width%CombineWidth == 0; {
	case vectors && hasLongVectors:
		longAddProducts(&sum.Cells[0], &a.Cells[0], &b.Cells[0], sum.Stride, a.Stride, b.Stride, count, width)
	case vectors:
		vectorAddProducts(&sum.Cells[0], &a.Cells[0], &b.Cells[0], sum.Stride, a.Stride, b.Stride, count, width)
	default:
		for k := range count {
			for i, scale := range a.Row(k, 0, TileRows) {
				AddScaled(sum.Row(i, 0, width), scale, b.Row(k, 0, width))
			}
		}
	}
}

// AddUpperProducts is AddProducts for the upper half of a square of some size, on several cores. It also
// changes cells that are near the diagonal, and those up to the Padded size. All three need room for that.
// It skips the tiles of a that are all zeros.
func AddUpperProducts(sum, a, b Matrix, count, size int) {
	const depth, productsPerNs = 128, 30 // so many rows of a strip of b stay in the first cache
	strips := Padded(size) / CombineWidth
	used := make([][]int, (count+depth-1)/depth)
	InRuns(len(used), size, func(from, to int) {
		for n := from; n < to; n++ {
			used[n] = a.From(n*depth, 0).usedTiles(min(depth, count-n*depth), size)
		}
	})
	InRuns(strips, count*size*CombineWidth/2/productsPerNs, func(from, to int) {
		for k := 0; k < count; k += depth {
			for strip := from; strip < to; strip++ {
				j := (strips - 1 - strip) * CombineWidth // the longest first
				for _, i := range used[k/depth] {
					if i >= j+CombineWidth {
						break
					}
					AddProducts(sum.From(i, j), a.From(k, i), b.From(k, j), min(depth, count-k), CombineWidth)
				}
			}
		}
	})
}

// usedTiles returns the first column of each run of TileRows, up to a width, that has anything but zeros in so many rows.
func (m Matrix) usedTiles(rows, width int) (columns []int) {
	for i := 0; i < width; i += TileRows {
		for k := range rows {
			if [TileRows]float64(m.Row(k, i, i+TileRows)) != [TileRows]float64{} {
				columns = append(columns, i)
				break
			}
		}
	}
	return columns
}
