package operator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/power/grid"
)

// A dispatch shows a loss only once it is saved (see loss.go). Until then a folder that was copied after its
// last bid cannot be told from a whole one. So after any start the agent vouches for nothing that came later than that
// bid: neither that it has sealed no further interval, nor that it holds all the requests that it has confirmed.

const heardKey = "heard"

// MayHaveSealed gives the agent's way to tell the last interval that it may have sealed before it started.
func (in *Inputs) MayHaveSealed(last func() uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.inDoubt = last
}

// checkUnsealed sees that no inputs are confirmed for an interval which is about to be saved with others.
// A change for an interval that has passed without the region would hold for that one too.
func (in *Inputs) checkUnsealed(interval uint64) error {
	if interval > max(in.kept.Bid, in.covered) && max(interval, in.committed+1) <= in.inDoubt() {
		return fmt.Errorf("%w; try again once it has caught up and the interval has an outcome", ErrUnsure)
	}
	return in.checkNotOutbid(interval)
}

// spokenFor names the lists that a request states. One that states none says that the loads have not changed.
func spokenFor(changes *grid.Inputs) []string {
	if names := statedLists(changes); len(names) > 0 {
		return names
	}
	return []string{"loads"}
}

// checkBuildsOn tells a feed of changes that it must send everything again. While the region sits out, each such
// feed is told, since it may be the only one that anybody watches. It is not enough that the agent holds something
// for the interval after: that may be another desk's, or a request that this desk has since corrected.
func (in *Inputs) checkBuildsOn(interval, after uint64, names []string) error {
	if after == 0 {
		return nil
	}
	if awaited := in.awaited(max(interval, in.past()+1)); len(awaited) > 0 { // the loads of the past are older than those last bid
		return fmt.Errorf("%w: %s", ErrGap, in.describeLoss(awaited))
	}
	if _, held := in.given[after]; !held {
		return fmt.Errorf("%w, those of interval %d; send all inputs again, without \"after\"", ErrGap, after)
	}
	for _, name := range names {
		if !in.vouchesFor(name, interval, after) && name != "telemetry" { // which builds on nothing
			return fmt.Errorf("%w: it has started since, and cannot be sure that it has the last %s of interval %d; send all inputs again, without \"after\"", ErrGap, name, after)
		}
	}
	return nil
}

// vouchesFor reports whether the disk is sure to have what a change to a list builds on. Once the list has come as a whole,
// no earlier request matters, but only to later intervals. A change for that very interval takes the whole list's place.
func (in *Inputs) vouchesFor(name string, interval, after uint64) bool {
	whole, came := in.whole[name]
	return came && whole < interval || after <= in.heard[name] && !in.progress.Lost
}

// noteHeard notes a request that was accepted. Word that no load has changed is no whole list, though it may take the place of one.
func (in *Inputs) noteHeard(interval, after uint64, names []string) {
	for _, name := range names {
		if after == 0 && slices.Contains(in.given[interval].Restates, name) {
			in.whole[name] = min(cmp.Or(in.whole[name], interval), interval)
			continue
		}
		in.heard[name] = max(in.heard[name], interval)
		if in.whole[name] == interval {
			delete(in.whole, name)
		}
	}
}

// keepHeard is written with a bid, and goes no further. Later intervals can still change, so a copy of the disk may miss that.
func (in *Inputs) keepHeard() disk.Change {
	final := map[string]uint64{}
	for name, interval := range in.heard {
		final[name] = min(interval, in.opened)
	}
	for name, interval := range in.whole {
		if interval <= in.opened {
			final[name] = in.opened
		}
	}
	encoded, _ := json.Marshal(final)
	return disk.Change{Key: heardKey, Value: encoded}
}

// restoreHeard takes a store that says nothing to vouch for nothing.
func restoreHeard(stored []byte) map[string]uint64 {
	var heard map[string]uint64
	if json.Unmarshal(stored, &heard) != nil || heard == nil {
		return map[string]uint64{}
	}
	return heard
}
