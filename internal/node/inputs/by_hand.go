package inputs

import "tieline.dev/tieline/internal/power/grid"

// A file is written whole, so an entry that was there before keeps its claim. But an operator may put the figures
// under their products' new numbers, and one of them may happen to equal the figure that had its number.

// renumberedByHand marks the offers of reserve, and the obligations, that a file has under a stage's own numbers.
// It takes what the file says now of one interval, what it said before, and the claims of that under the stage.
func (st *stage) renumberedByHand(now, earlier grid.Inputs, claimOf func(entry) claim) map[topic]bool {
	marked, stated := map[topic]bool{}, map[topic]bool{}
	for _, e := range entriesOf(0, ofReserves(now)) {
		stated[e.topic], marked[e.topic] = true, !e.isAmong(earlier)
	}
	follows := map[topic][]topic{} // if one is gone or under the new numbers, these are under them too
	var open []topic
	for _, e := range entriesOf(0, ofReserves(earlier)) {
		c := claimOf(e)
		if c.Standing != moved {
			continue
		}
		from, to := e.topic, c.numbersNow(e.topic)
		var there grid.Inputs
		e.appendAs(&there, to.IDs)
		if entriesOf(0, there)[0].isAmong(now) { // the file has the figure where it belongs
			follows[from] = append(follows[from], to)
		}
		// No file gives a figure twice. But one that names a product beyond the last has not been renumbered.
		if st.of(subject{"product", from.IDs[1]}) != nil {
			follows[to] = append(follows[to], from)
		}
		if marked[from] || !stated[from] {
			open = append(open, from)
		}
		if marked[to] {
			open = append(open, to)
		}
	}
	for i := 0; i < len(open); i++ {
		for _, t := range follows[open[i]] {
			if !marked[t] {
				marked[t], open = true, append(open, t)
			}
		}
	}
	return marked
}
