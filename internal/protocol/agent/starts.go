package agent

import (
	"errors"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/storage"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
)

// A generator or a link ramps from its set point in the dispatch in force, whoever owned it then. If an amendment has
// since moved it to this region, that set point is in another region's part. The agent asks every replica for that
// part, and bids nothing until it has it. The rosters say which parts it needs, and the dispatch's head
// what is in them, so a replica can only withhold one. They are not stored, since they can be asked for again.

var errLacksStarts = errors.New("it has yet to learn the set points of the generators that it has taken over")

// lackedOwners lists the regions whose parts the agent still needs.
func (a *Agent) lackedOwners() []int {
	head := a.inForce()
	if head == nil || head.Roster == a.pool.Current().Hash {
		return nil
	}
	then, _ := a.pool.Roster(head.Roster) // the decision has been checked under it
	return slices.DeleteFunc(a.pool.Current().FormerOwners(then, a.self.ID), func(owner int) bool { return a.inbox.former[owner] != nil })
}

func (a *Agent) lacksStarts() bool { return len(a.lackedOwners()) > 0 }

// onFormerPart takes a part that the agent has asked for.
func (a *Agent) onFormerPart(m *message.FormerPart) error {
	if m.Interval != a.inbox.number || !slices.Contains(a.lackedOwners(), m.Part.Region) {
		return nil
	}
	head := a.inForce()
	then, _ := a.pool.Roster(head.Roster)
	if !m.Part.Leaf().In(then, head, m.Path) {
		return errors.New("the former owner's part is not that of the dispatch in force")
	}
	if a.inbox.former == nil {
		a.inbox.former = map[int]*dispatch.Part{}
	}
	a.inbox.former[m.Part.Region] = &m.Part
	return nil
}

// signedStores has each store as the last dispatch that covered it left it. An absent region's part repeats that one's,
// so the dispatch in force is all that an agent needs, however long it was away. It may have other regions' too.
func (a *Agent) signedStores() map[int]storage.Signed {
	last := map[int]storage.Signed{}
	for _, part := range a.inbox.former {
		part.NoteStores(last)
	}
	if a.decision != nil && a.decision.Part != nil {
		a.decision.Part.NoteStores(last)
	}
	return last
}

// startsMW has the set points in force, as Part.SetPointsMW does. It may have other regions' too.
func (a *Agent) startsMW() (map[int]float64, error) {
	if a.lacksStarts() {
		return nil, errLacksStarts
	}
	mw := map[int]float64{}
	if a.inForce() != nil {
		mw = a.pool.Current().Member(a.self).Territory.LinksAtRest()
	}
	for _, part := range a.inbox.former {
		maps.Copy(mw, part.SetPointsMW())
	}
	if a.decision != nil && a.decision.Part != nil {
		maps.Copy(mw, a.decision.Part.SetPointsMW())
	}
	return mw, nil
}
