package agent

import (
	"bytes"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
	"tieline.dev/tieline/internal/wire"
)

const dossierKey = "dossier"

// A dossier is what the agent holds against the replicas: its proofs, and each header that it was sent and has not
// seen certified. Such a header may be the only trace of a lie, and its victim may be paused, cut off or restarted
// before anyone hears of it. So the dossier is on disk, and keeps a header until a dispatch has covered the region.
type dossier struct {
	proofs [pool.MaxReplicas + 1]*signed.Proof // by the replica that each bars
	// Headers are kept by sender, so that no replica can displace what another has sent.
	headers [pool.MaxReplicas + 1][]exhibit

	stored  []byte
	changed bool
	urgent  bool // it has a proof that is not on disk

	shown  [pool.MaxReplicas + 1]int // in this second, by sender
	second timer.Timer
}

// An exhibit is a header whose signature has been checked.
type exhibit struct {
	signed.Header
	since  time.Duration
	shown  bool // since the last link came up
	stored bool
}

// loadDossier passes over what it cannot read, since a dossier is no promise.
func loadDossier(stored map[string][]byte, p *pool.Pool) *dossier {
	d := new(dossier)
	if machine.Load(stored, dossierKey, d) != nil {
		d = new(dossier)
	}
	d.stored = wire.Encode(d)
	for id, proof := range d.proofs {
		if proof != nil && proof.Verify(p) != nil {
			d.proofs[id] = nil
		}
	}
	d.review(p)
	return d
}

func (d *dossier) Code(c *wire.Coder) {
	for id := range d.proofs {
		wire.Optional(c, &d.proofs[id])
		wire.List(c, &d.headers[id], limits.UncertifiedKept)
	}
}

// bars reports whether the agent has caught a replica lying.
func (d *dossier) bars(replica int) bool { return d.proofs[replica] != nil }

func (d *dossier) convict(proof *signed.Proof) {
	d.proofs[proof.Accused().ID] = proof
	d.changed, d.urgent = true, true
}

// review forgets the proofs against keys that the roster no longer lists.
func (d *dossier) review(p *pool.Pool) {
	for id, proof := range d.proofs {
		if proof != nil && !proof.Bars(p, p.Current()) {
			d.proofs[id], d.changed = nil, true
		}
	}
}

// add keeps a header that a replica has sent with a round.
func (d *dossier) add(from int, h *signed.Header, now time.Duration) {
	list := d.headers[from]
	if slices.ContainsFunc(list, func(e exhibit) bool { return e.Header == *h }) {
		return
	}
	list = append(list, exhibit{Header: *h, since: now})
	d.headers[from], d.changed = slices.Delete(list, 0, max(len(list)-limits.UncertifiedKept, 0)), true
}

func (d *dossier) drop(needless func(exhibit) bool) {
	for from, list := range d.headers {
		d.headers[from] = slices.DeleteFunc(list, needless)
		d.changed = d.changed || len(d.headers[from]) < len(list)
	}
}

// certified forgets a header that a majority of the replicas have signed.
func (d *dossier) certified(h *signed.Header) {
	d.drop(func(e exhibit) bool { return e.Header == *h })
}

// covered is called when a dispatch that the agent has sealed is saved. The replicas were hearing the agent, so they
// have had that interval's headers, and whatever else it has shown them.
func (d *dossier) covered(interval uint64) {
	d.drop(func(e exhibit) bool { return e.shown || e.Interval == interval })
}

// before lists the newest few headers of a round's interval and roster, up to its number.
func (d *dossier) before(round *signed.Header) (list []signed.Header) {
	for _, e := range slices.Concat(d.headers[:]...) {
		earlier := e.Roster == round.Roster && e.Interval == round.Interval && e.Round <= round.Round
		if earlier && !slices.Contains(list, e.Header) {
			list = append(list, e.Header)
		}
	}
	return list[max(len(list)-limits.UncertifiedReported, 0):]
}

// showAgain is called when a link comes up, since the last one may have lost anything.
func (d *dossier) showAgain() {
	for _, list := range d.headers {
		for i := range list {
			list[i].shown = false
		}
	}
}

// due returns the headers to show now, within each sender's ration. It passes over those that the inbox shows.
func (d *dossier) due(now time.Duration, inInbox func(*signed.Header) bool) (due []signed.Header) {
	if d.second.Due(now, time.Second) {
		clear(d.shown[:])
	}
	for from, list := range d.headers {
		for i := 0; i < len(list) && d.shown[from] < limits.MaxShownPerSecond; i++ {
			if e := &list[i]; !e.shown && !inInbox(&e.Header) {
				e.shown, due = true, append(due, e.Header)
				d.shown[from]++
			}
		}
	}
	return due
}

// store has a proof written before it is sent. A header goes with the next write, or by itself once it has waited
// for a second. Nearly all are certified sooner, and a write for each would put every agent's disk in every round.
func (d *dossier) store(now time.Duration, out *machine.Output) {
	writing := d.urgent || len(out.Store) > 0
	if !d.changed || !writing && !d.overdue(now) {
		return
	}
	d.changed, d.urgent = false, false
	for _, list := range d.headers {
		for i := range list {
			list[i].stored = true
		}
	}
	before := d.stored
	d.stored = wire.Encode(d)
	switch {
	case bytes.Equal(d.stored, before):
	case writing:
		out.Put(dossierKey, d)
	case out.Prepare == nil:
		out.Prepare = map[string][]byte{dossierKey: d.stored}
	default:
		out.Prepare[dossierKey] = d.stored
	}
}

func (d *dossier) overdue(now time.Duration) bool {
	waits := func(e exhibit) bool { return !e.stored && now-e.since > limits.IdleHeartbeat }
	return slices.ContainsFunc(d.headers[:], func(list []exhibit) bool { return slices.ContainsFunc(list, waits) })
}
