package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/sleep"
)

// proofTimeout is how long a proof that has been seen on a link may take to be
// served by the API.
const proofTimeout = 3 * time.Second

// A charge is against one party in one interval, however many proofs there are.
type charge struct {
	party    pool.Party
	interval uint64
}

func (s *stage) rounds(interval int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sight(uint64(interval)).rounds.sent()
}

func (s *stage) detections(interval uint64) map[pool.Party]detection {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.sight(interval).proofs)
}

// proofs reads every proof that the API serves, and waits for those that were
// seen on the links. With no majority up, it leaves them for a later interval.
func (c *cluster) proofs(ctx context.Context, interval int) (proofs []*client.Proof) {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	for c.majorityUp() {
		served, err := c.client.Proofs(ctx)
		if err == nil {
			proofs = served
		}
		missing := c.stage.detections(uint64(interval))
		maps.DeleteFunc(missing, func(party pool.Party, _ detection) bool {
			return slices.ContainsFunc(proofs, func(p *client.Proof) bool { return p.Interval == uint64(interval) && p.Party == party.String() })
		})
		if err == nil && len(missing) == 0 {
			break
		}
		if !sleep.For(ctx, retryPause) {
			c.warn(fmt.Errorf("interval %d: the API does not serve all proofs (%d missing): %v", interval, len(missing), err))
			break
		}
	}
	return proofs
}

// convict returns whom a verified proof names, and whether it still bars them.
func (c *cluster) convict(p *client.Proof) (party pool.Party, barred bool, err error) {
	var proof document.Proof
	if err := json.Unmarshal(p.Raw, &proof); err != nil {
		return party, false, err
	}
	return proof.Party, c.roster().Member(proof.Party).Keys.Message == proof.Key, nil
}

// accuse files each new proof under the interval of its lie, which may be an
// earlier one, and returns the parties that are barred.
func (r *run) accuse(ctx context.Context, interval int) (barred []pool.Party, err error) {
	// Reading every proof again takes a long run ever more time. Any that no link has shown is filed at its end.
	if r.options.Sparse && interval < r.scenario.Intervals && !r.unfiled(interval) {
		return nil, nil
	}
	for _, p := range r.proofs(ctx, interval) {
		party, bars, err := r.convict(p)
		if err != nil {
			return nil, err
		}
		if bars && !slices.Contains(barred, party) {
			barred = append(barred, party)
		}
		if c := (charge{party, p.Interval}); !r.filed[c] && p.Interval <= uint64(interval) {
			r.filed[c] = true
			if err := r.file(party, p); err != nil {
				return nil, err
			}
		}
	}
	return barred, nil
}

// unfiled reports whether the links have shown a proof that is not yet filed, of this interval or a recent one.
func (r *run) unfiled(interval int) bool {
	for n := uint64(max(1, interval-sightsKept+1)); n <= uint64(interval); n++ {
		for party := range r.stage.detections(n) {
			if !r.filed[charge{party, n}] {
				return true
			}
		}
	}
	return false
}

// file writes a proof to the result folder, and adds it to the report.
func (r *run) file(party pool.Party, p *client.Proof) (err error) {
	a := workload.Accusation{Party: p.Party, Round: int(p.Round), DetectedRound: int(p.DetectedRound)}
	if d, ok := r.stage.detections(p.Interval)[party]; ok {
		a.DetectedRound = int(d.round)
	}
	if a.Proof, err = r.results.WriteProof(int(p.Interval), int(p.Round), p.Party, p.Raw); err != nil {
		return err
	}
	r.record.write("proof", fields{"party": party, "interval": p.Interval, "round": p.Round, "offence": p.Offence, "digest": p.Digest, "file": a.Proof})
	fmt.Fprintf(r.options.Progress, "interval %d: %s is named for its %s in round %d, detected in round %d: %s\n",
		p.Interval, party, p.Offence, a.Round, a.DetectedRound, a.Proof)
	return r.results.Revise(func(report *workload.Report) {
		entry := &report.Intervals[p.Interval-1]
		entry.Accused = append(entry.Accused, a)
	})
}
