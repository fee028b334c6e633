package mirror

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/sleep"
)

// A docket is the proofs that one replica has shown. An honest replica lists one
// for each convicted key, and the docket holds no more. So a liar can neither fill
// the mirror with proofs against itself, nor displace the one that others hold.
type docket struct {
	cases  []*incident
	asking bool
	asked  time.Time
	listed time.Time // when its whole list was last read
}

// An incident has a verified proof. When it was detected is a replica's word.
type incident struct {
	evidence.Incident
	digest string
	lie    lie
}

// A lie may have several proofs, since each replica makes its own.
type lie struct {
	key             pool.Key
	interval, round uint64
}

// SyncIncidents returns once a majority of replicas have listed their proofs, since
// it was called or within proofsEvery before.
func (m *Mirror) SyncIncidents(ctx context.Context) error {
	for since := time.Now().Add(-proofsEvery); !m.listedSince(since); {
		if !sleep.For(ctx, snapshotEvery/10) {
			return ctx.Err()
		}
	}
	return nil
}

func (m *Mirror) listedSince(since time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	listed := 0
	for _, r := range m.replicas {
		if r.docket.listed.After(since) {
			listed++
		} else {
			m.askForProofs(r)
		}
	}
	return listed >= m.pool.Current().Majority()
}

// askForProofs reads a replica's list again, unless it has just been read. A proof
// may be large, so the answer to Sync does not wait for this.
func (m *Mirror) askForProofs(r *upstream) {
	d := &r.docket
	if d.asking || time.Since(d.asked) < proofsEvery {
		return
	}
	d.asking = true
	c, cases := m.client, slices.Clone(d.cases)
	go func() {
		cases, err := parallel.Contain(func() ([]*incident, error) { return m.readProofs(c, r.source, cases) })
		m.mu.Lock()
		defer m.mu.Unlock()
		d.cases, d.asking, d.asked = cases, false, time.Now()
		if err == nil {
			d.listed = d.asked
		}
	}()
}

// readProofs adds a replica's new proofs to those that it has shown before.
func (m *Mirror) readProofs(c *client.Client, source client.Source, cases []*incident) ([]*incident, error) {
	has := func(digest string) bool {
		return slices.ContainsFunc(cases, func(in *incident) bool { return in.digest == digest })
	}
	for shown, err := range source.Proofs(m.ctx, has) {
		if err == nil {
			err = m.follow(c)
		}
		if err != nil {
			return cases, err
		}
		p := m.Pool()
		proof, err := document.ReadProof(p, shown.Raw)
		if err != nil {
			return cases, err
		}
		in := &incident{digest: shown.Digest, lie: lie{proof.Key(p), shown.Interval, shown.Round}}
		in.Incident = evidence.NewIncident(proof)
		in.DetectedRound, in.DetectedMs = shown.DetectedRound, shown.DetectedMs
		// A replica that has lost its disk may come to hold another proof against a key.
		if i := slices.IndexFunc(cases, func(old *incident) bool { return old.lie.key == in.lie.key }); i >= 0 {
			cases[i] = in
			break
		}
		cases = append(cases, in)
	}
	return cases, nil
}

// Incidents has one proof of each lie that any replica has shown, oldest first. A
// liar will not show the proof against itself, but the others do.
func (m *Mirror) Incidents() []evidence.Incident {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.incidents()
}

func (m *Mirror) incidents() []evidence.Incident {
	// A liar's proofs against itself come last. It could make up a second proof of a
	// real lie, with headers that nobody was sent, and so hide who was told what.
	var all, own []*incident
	for _, r := range m.replicas {
		for _, in := range r.docket.cases {
			if in.Proof.Accused() == pool.Replica(r.number) {
				own = append(own, in)
			} else {
				all = append(all, in)
			}
		}
	}
	all = append(all, own...)
	slices.SortStableFunc(all, func(a, b *incident) int {
		return cmp.Or(cmp.Compare(a.lie.interval, b.lie.interval), cmp.Compare(a.lie.round, b.lie.round))
	})
	var incidents []evidence.Incident
	seen := map[lie]bool{}
	for _, in := range all {
		if !seen[in.lie] {
			seen[in.lie], incidents = true, append(incidents, in.Incident)
		}
	}
	return incidents
}

// Recipients asks the replicas each time, since they have no shares until the
// lie's interval is committed.
func (m *Mirror) Recipients(ctx context.Context, proof *signed.Proof) (regions [2][]int, err error) {
	raw, err := document.WriteProof(m.Pool(), proof)
	if err != nil {
		return regions, err
	}
	return m.currentClient().Recipients(ctx, raw)
}

// barred lists the parties whose present keys have been convicted.
func (m *Mirror) barred() []pool.Party {
	barred := []pool.Party{}
	for _, in := range m.incidents() {
		if in.Proof.Bars(m.pool, m.pool.Current()) {
			barred = append(barred, in.Proof.Accused())
		}
	}
	slices.SortFunc(barred, pool.Party.Compare)
	return slices.Compact(barred)
}
