// Package crypto times the signing and verifying that one round has to wait for.
package crypto

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/folder"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/synth"
)

const (
	agents        = 400
	boundaryBuses = 10
)

// A cast is a pool's keys, and a roster for each role, so that no role profits
// from what another has already checked.
type cast struct {
	*testing.B
	secrets                map[pool.Party]*pool.Secret
	leader, witness, agent *pool.Roster
	links                  []chan *protocol.Report // to goroutines that last, as those of links do
	checked                chan error
	spent                  map[string]time.Duration
}

// BenchmarkCriticalPath takes one round through the protocol's own functions,
// one step after another. Agents sign on their own machines, so one agent's
// time counts. The leader checks each report on its link's goroutine, and here
// they all arrive at once. The witness's check of the round's content is left
// out of the total, since it runs while updates and shares are on the wire.
func BenchmarkCriticalPath(b *testing.B) {
	c := newCast(b)
	for number := uint64(1); b.Loop(); number++ {
		c.certify(c.update(number, c.report(number)))
	}
	var total time.Duration
	for step, spent := range c.spent {
		if b.ReportMetric(spent.Seconds()*1000/float64(b.N), step+"-ms"); step != "off-path" {
			total += spent
		}
	}
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "total-ms")
	b.ReportMetric(0, "ns/op")
}

func newCast(b *testing.B) *cast {
	c, dir := &cast{B: b, secrets: map[pool.Party]*pool.Secret{}, spent: map[string]time.Duration{}}, filepath.Join(b.TempDir(), "pool")
	w, err := synth.Generate(synth.Options{Regions: agents, Intervals: 1})
	c.check(err)
	_, err = folder.Init(dir, folder.InitOptions{Name: "bench", Regions: w.Base(), Replicas: 3, Settings: pool.Settings{DeadlineMs: 60_000}})
	c.check(err)
	for _, roster := range []**pool.Roster{&c.leader, &c.witness, &c.agent} {
		p, err := folder.OpenPool(dir)
		c.check(err)
		*roster = p.Current()
		_, err = p.Current().RoundGroup() // a node does this as it starts
		c.check(err)
	}
	for _, m := range c.leader.Members() {
		party, err := folder.Open(folder.Dir(dir, m.Party))
		c.check(err)
		c.secrets[m.Party] = party.Keys.For(c.leader, m.Party)
	}
	c.checked = make(chan error, agents)
	for range agents {
		link := make(chan *protocol.Report, 1)
		c.links = append(c.links, link)
		b.Cleanup(func() { close(link) })
		go func() {
			for rep := range link {
				c.checked <- rep.Verify(c.leader)
			}
		}()
	}
	return c
}

func (c *cast) check(err error) {
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cast) time(step string, do func() error) {
	start := time.Now()
	c.check(do())
	c.spent[step] += time.Since(start)
}

func (c *cast) report(number uint64) []*protocol.Report {
	values := admm.Report{BaseMW: make([]float64, boundaryBuses)}
	for i := range boundaryBuses {
		values.Slopes = append(values.Slopes, make([]float64, boundaryBuses-i))
	}
	reports := make([]*protocol.Report, agents)
	for i, m := range c.leader.Agents {
		reports[i] = &protocol.Report{Roster: c.leader.Hash, Interval: 1, Region: m.Party.ID, Round: number - 1, Values: values}
		rand.Read(reports[i].Answers[:])
		reports[i].Sign(c.secrets[m.Party])
	}
	c.time("sign-report", func() error {
		reports[0].Sign(c.secrets[c.leader.Agents[0].Party])
		return nil
	})
	c.time("check-reports", func() (err error) {
		for i, rep := range reports {
			c.links[i] <- rep
		}
		for range reports {
			err = errors.Join(err, <-c.checked)
		}
		return err
	})
	return reports
}

func (c *cast) update(number uint64, reports []*protocol.Report) (first *protocol.Update) {
	round := &protocol.Round{Header: protocol.Header{Roster: c.leader.Hash, Interval: 1, Round: number, Leader: 1}, Update: &admm.Update{}}
	values := make([]float64, boundaryBuses)
	for _, rep := range reports {
		round.Inputs = append(round.Inputs, protocol.Input{Digest: rep.Digest()})
		round.Update.Slices = append(round.Update.Slices, admm.Slice{Prices: values, Angles: values, TieShadows: values})
	}
	c.time("sign-header", func() error {
		round.Sign(c.secrets[pool.Replica(1)])
		cut := round.Updates()
		for i := agents - 1; i >= 0; i-- {
			first = cut(i)
		}
		return nil
	})
	c.time("off-path", func() error { return round.Verify(c.witness) })
	return first
}

func (c *cast) certify(u *protocol.Update) {
	digest, shares, cert := u.Header.Digest(), map[int]bls.Share{}, &protocol.Certificate{Header: u.Header}
	for i, m := range c.leader.Agents[1:] {
		shares[i+1] = c.secrets[m.Party].Round.Sign(digest[:])
	}
	c.time("share", func() error {
		if !u.Opens(c.agent, 0) {
			return errors.New("the slice is not under the header")
		}
		shares[0] = c.secrets[c.agent.Agents[0].Party].Round.Sign(digest[:])
		return u.Header.Verify(c.agent)
	})
	c.time("countersign", func() error {
		cert.Witnesses = append(cert.Witnesses, *protocol.Countersign(digest, 2, c.secrets[pool.Replica(2)]))
		return cert.Witnesses[0].Verify(c.leader)
	})
	c.time("aggregate", func() error {
		group, err := c.leader.RoundGroup()
		cert.Agents.Signature, cert.Agents.Signers, _ = group.Aggregate(digest[:], shares)
		return err
	})
	c.time("check-certificate", func() error { return cert.Verify(c.agent) })
}
