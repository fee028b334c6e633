package replica

import (
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
)

// previews are what a replica keeps of one interval's briefs, so that it can send the next one's lines and parts
// early if some region switches: see contingency/preview.go. The witnesses do that, since their lines are idle.
type previews struct {
	outlines []contingency.Outline // by index, or nil once they have been used
	networks []*signed.Equivalent  // likewise: those that the briefs were made on
	sentTo   []pool.Party          // to which one may still be on its way
}

// previewsAfter takes an interval that is over, and the networks of its last reports.
func previewsAfter(last *interval, networks []*signed.Equivalent) previews {
	for _, rd := range slices.Backward(last.roundStore.All()) {
		if rd.Briefs != nil && rd.Certificate != nil {
			p := previews{networks: networks}
			for _, b := range rd.Briefs {
				p.outlines = append(p.outlines, b.Outline())
			}
			return p
		}
	}
	return previews{}
}

// sendPreviews is called when the reports show a network. It sends them only once in an interval.
func (s *surveyor) sendPreviews() {
	it, p := s.it, s.previews
	s.previews = previews{sentTo: p.sentTo}
	turn, witnesses := s.self.turnsAfter(s.self.leader()), len(it.roster.Replicas)-1
	if turn == 0 || p.networks == nil {
		return
	}
	switched, skeleton := map[int]signed.Topology{}, s.skeleton
	for index, e := range s.networks {
		if was := p.networks[index]; e != nil && (was == nil || was.Lines != e.Lines) {
			if t := it.reports.Newest(index).Topology(); t.Lines != nil {
				switched[index] = t
			}
		}
	}
	var readers []int
	for index := turn - 1; index < len(p.outlines); index += witnesses {
		if s.networks[index] != nil {
			readers = append(readers, index)
		}
	}
	if len(switched) == 0 {
		return
	}
	s.out.start(Surveying, func() (func(), time.Duration) { // the first solve needs the same parts, and whichever is first makes them
		made := make([]*contingency.Brief, len(readers))
		_ = survive(func() { // that solve will meet the same fault, and report it
			previewer := newPreviewer(skeleton, switched, it.roster.Settings.Market.Contingencies)
			for i, index := range readers {
				made[i] = previewer.Preview(p.outlines[index])
			}
		})
		return func() {
			for i, preview := range made {
				if preview != nil && s.it == it && !s.hasFinalRound() {
					s.postPreview(readers[i], preview)
				}
			}
		}, 0
	})
}

func (s *surveyor) postPreview(index int, preview *contingency.Brief) {
	s.out.Post(s.it.agent(index), &message.Forecast{Skeleton: s.skeleton.Digest(), Preview: preview})
	s.previews.sentTo = append(s.previews.sentTo, s.it.agent(index))
}

// firstReaders is this replica's share of the agents, if no dispatch has been solved on the skeleton that it has forecast.
func (s *surveyor) firstReaders() (readers []int) {
	roster := s.it.roster
	for index := s.self.party.ID - 1; s.isNew && index < len(roster.Agents); index += len(roster.Replicas) {
		readers = append(readers, index)
	}
	return readers
}

// sendFirstPreviews sends each once its reader has the skeleton, which it needs sooner. They are of no use after a dispatch.
func (s *surveyor) sendFirstPreviews() {
	f := s.forecaster
	if len(f.previews) == 0 {
		return
	}
	if !s.isNew || f.roster != s.it.roster || s.hasFinalRound() {
		f.previews = nil
	}
	for _, index := range slices.Sorted(maps.Keys(f.previews)) {
		if l := s.library.link(s.it.roster.Region(index)); l.connected && slices.Contains(l.agentStatus.Skeletons, s.skeleton.Digest()) {
			s.postPreview(index, f.previews[index])
			delete(f.previews, index)
		}
	}
}

// newPreviewer takes the topologies of the regions that have switched, by index.
func newPreviewer(skeleton *message.Skeleton, switched map[int]signed.Topology, c grid.Contingencies) *contingency.Previewer {
	regions, views := make([]contingency.Equivalent, len(skeleton.Equivalents)), make([]contingency.View, len(skeleton.Equivalents))
	for index := range regions {
		regions[index] = skeleton.Equivalents[index].ForScreening()
	}
	for index, t := range switched {
		e := &t.Equivalent.Network
		views[index].Sheet, views[index].Network = t.Sheet(), interior.NetworkOf(&model.Input{Region: e.Region, Equivalent: e, Wiring: t.Lines.Wiring})
	}
	return contingency.NewPreviewer(regions, views, c)
}

func (s *surveyor) hasFinalRound() bool {
	return slices.ContainsFunc(s.it.roundStore.All(), func(rd *rounds.Round) bool { return rd.Header.Final })
}

// withdrawPreviews clears the agents' lines for a dispatch. A preview that has yet to arrive would only
// halve the speed of the brief, which no time limit allows for. A forecast without one ends its sending.
func (s *surveyor) withdrawPreviews() {
	if len(s.previews.sentTo) == 0 || !s.hasFinalRound() {
		return
	}
	for _, agent := range s.previews.sentTo {
		s.out.Post(agent, &message.Forecast{Skeleton: s.skeleton.Digest()})
	}
	s.previews.sentTo = nil
}
