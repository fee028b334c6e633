package cgmes

const hours = 12

// checkClocks sees that the transformers' vector groups change no flow. They do not so long as their shifts cancel round every loop.
// Otherwise the answer depends on whether the operator's own program counts them, and some do.
func (b *builder) checkClocks() {
	behind := map[*bus]int{} // by how many hours each lags the first bus of its island
	for _, island := range b.islands() {
		for _, line := range island.branches { // each starts or ends at a bus that has been met
			from, fromKnown := behind[line.from]
			to, toKnown := behind[line.to]
			switch {
			case !toKnown:
				behind[line.from], behind[line.to] = from, from+line.clock
			case !fromKnown:
				behind[line.from] = to - line.clock
			case (from+line.clock-to)%hours != 0:
				b.refuse(line.object, clockTable, "it closes a loop round which the transformers' phaseAngleClocks do not cancel. They are not modelled",
					"takes them all for 0")
			}
		}
	}
}
