package grid

// RivalReferences returns two reference buses that share an island, if the case has any.
// MATPOWER would fix the angle of each, which forces a flow between them. Tieline fixes none.
func (c *Case) RivalReferences() (first, second int, found bool) {
	isolated := map[int]bool{}
	for _, b := range c.Buses {
		isolated[b.ID] = b.Isolated
	}
	neighbours := map[int][]int{}
	for _, b := range c.Branches {
		if b.InService && !isolated[b.From] && !isolated[b.To] {
			neighbours[b.From] = append(neighbours[b.From], b.To)
			neighbours[b.To] = append(neighbours[b.To], b.From)
		}
	}
	referenceOf := map[int]int{}
	for _, reference := range c.References {
		if other, reached := referenceOf[reference]; reached {
			return other, reference, true
		}
		for queue := []int{reference}; len(queue) > 0; queue = queue[1:] {
			if bus := queue[0]; referenceOf[bus] == 0 {
				referenceOf[bus] = reference
				queue = append(queue, neighbours[bus]...)
			}
		}
	}
	return 0, 0, false
}
