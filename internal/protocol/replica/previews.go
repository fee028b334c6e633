package replica

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
)

// previews are what a replica keeps of one interval's briefs, so that it can send the next one's lines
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
	sheets := make([][]contingency.Line, len(s.networks))
	for index, e := range s.networks {
		if was := p.networks[index]; e != nil && (was == nil || was.Lines != e.Lines) {
			if t := it.reports.Newest(index).Topology(); t.Lines != nil {
				sheets[index] = t.Sheet()
			}
		}
	}
	for index := turn - 1; index < len(p.outlines); index += witnesses {
		m := &message.Forecast{Skeleton: s.skeleton.Digest(), Preview: p.outlines[index].Preview(sheets)}
		if s.networks[index] != nil && len(m.Preview.Excerpts) > 0 {
			s.out.Post(it.agent(index), m)
			s.previews.sentTo = append(s.previews.sentTo, it.agent(index))
		}
	}
}

// withdrawPreviews clears the agents' lines for a dispatch. A preview that has yet to arrive would only
// halve the speed of the brief, which no time limit allows for. A forecast without one ends its sending.
func (s *surveyor) withdrawPreviews() {
	if len(s.previews.sentTo) == 0 || !slices.ContainsFunc(s.it.roundStore.All(), func(rd *rounds.Round) bool { return rd.Header.Final }) {
		return
	}
	for _, agent := range s.previews.sentTo {
		s.out.Post(agent, &message.Forecast{Skeleton: s.skeleton.Digest()})
	}
	s.previews.sentTo = nil
}
