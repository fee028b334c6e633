package replica

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An inquest has the slices that agents have handed back, by index, of rounds of the open interval that this replica
// has not judged. It may have restarted since they were issued, or their leader may have sent them only to the agents.
type inquest map[int][]*handedBack

type handedBack struct {
	*signed.Excerpt
	basedOn *rounds.Report // nil until the replica holds it
	judged  bool
}

// askForSlices is for a round that the leader does not show the witness.
func (w *witness) askForSlices(rd *rounds.Round) {
	if w.queried == rd || w.objection != nil || rd.Header.Final {
		return
	}
	w.queried = rd
	for index := range w.it.roster.Agents {
		if rd.Shown.Has(index) {
			w.out.Post(w.it.agent(index), &message.GetByDigest{Digests: []pool.Hash{rd.Digest}})
		}
	}
}

func (in *receiver) onExcerpt(index int, x *signed.Excerpt) error {
	if x.Part != nil {
		return in.court.convict(signed.ProvePart(x))
	}
	rd, err := in.observe(&x.Header)
	if rd == nil || rd.Checked || rd.Certificate != nil {
		return err
	}
	if !x.Light() || !x.Opens(in.it.roster, index) {
		return errors.New("it hands back a slice that is not its own")
	}
	held := in.inquest[index]
	if !slices.ContainsFunc(held, func(old *handedBack) bool { return old.Header == x.Header }) {
		in.inquest[index] = append(held[max(len(held)+1-limits.ExcerptsKept, 0):], &handedBack{Excerpt: x})
	}
	return nil
}

// holdInquest judges each round of which another slice has met its report. A replica that has just started waits until
// it has heard the agents, who may hold two headers. Those are a better proof, since they publish no report.
func (in *receiver) holdInquest() {
	var due []signed.Header
	for index := 0; len(in.inquest) > 0 && index < len(in.it.roster.Agents); index++ {
		for _, x := range in.inquest[index] {
			if rep := in.it.reports.Find(x.Slice.BasedOn); rep != nil && rep.Index == index {
				x.basedOn = rep
			}
			if x.judged || x.basedOn == nil || !in.self.active() {
				continue
			}
			x.judged = true
			if !slices.Contains(due, x.Header) && !in.evidenceStore.Bars(pool.Replica(x.Header.Leader)) {
				due = append(due, x.Header)
			}
		}
	}
	for _, h := range due {
		if proof := signed.ProveSlices(in.inquest.of(&h, len(in.it.roster.Agents))); proof != nil {
			_ = in.court.convict(proof) // all its parts have been checked
		}
	}
}

// of returns those of a round's slices that have their reports, in order.
func (q inquest) of(h *signed.Header, agents int) (excerpts []*signed.Excerpt, m signed.Objects) {
	for index := range agents {
		for _, x := range q[index] {
			if x.Header == *h && x.basedOn != nil {
				excerpts = append(excerpts, x.Excerpt)
				m.Reports, m.Equivalents = append(m.Reports, x.basedOn.Report), append(m.Equivalents, x.basedOn.Network)
			}
		}
	}
	return excerpts, m
}
