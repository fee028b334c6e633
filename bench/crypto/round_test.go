// Package crypto times the signing and verifying that one round has to wait for.
package crypto

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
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
	pool                   *pool.Pool // the leader's
	leader, witness, agent *pool.Roster
	links                  []chan arrival // to goroutines that last, as those of links do
	checked                chan error
	jitter                 time.Duration
	spent                  map[string]time.Duration
}

// An arrival is a report, and the frame that it was decoded from.
type arrival struct {
	frame  []byte
	report message.Message
}

// BenchmarkCriticalPath takes one round through the protocol's own functions,
// one step after another. Agents sign on their own machines, so one agent's
// time counts. The leader checks each report on its link's goroutine, and here
// they all arrive at once, each with a result, as in a warm interval. The
// witness that countersigns also aggregates, as one of three replicas does.
// The witness's check of the round's content is left
// out of the total, since it runs while updates and shares are on the wire.
func BenchmarkCriticalPath(b *testing.B) { play(b, 0) }

// BenchmarkWithJitter spreads the reports over the 5 ms of jitter that the other benchmarks
// have. Their check counts from when the last was due, since the leader could not go on before.
func BenchmarkWithJitter(b *testing.B) { play(b, 5*time.Millisecond) }

func play(b *testing.B, jitter time.Duration) {
	c := newCast(b)
	c.jitter = jitter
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
		if *roster = p.Current(); c.pool == nil {
			c.pool = p
		}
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
		link := make(chan arrival, 1)
		c.links = append(c.links, link)
		b.Cleanup(func() { close(link) })
		go func() {
			for a := range link {
				c.checked <- message.PrecheckFrame(c.pool, a.frame, a.report)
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

func (c *cast) report(number uint64) []*signed.Report {
	reports, arrivals := make([]*signed.Report, agents), make([]arrival, agents)
	for i, m := range c.leader.Agents {
		reports[i] = &signed.Report{Roster: c.leader.Hash, Interval: 1, Region: m.Party.ID, Round: number - 1, Values: values(&m.Territory)}
		rand.Read(reports[i].Answers[:])
		reports[i].Result = result(&m.Territory, number)
		c.check(c.sign(reports[i]))
		frame := message.Encode(reports[i])
		decoded, err := message.Decode(frame, pool.AgentRole, pool.ReplicaRole)
		c.check(err)
		arrivals[i] = arrival{frame, decoded}
	}
	c.time("sign-report", func() error { return c.sign(reports[0]) })
	c.time("check-reports", func() (err error) {
		start := time.Now()
		c.spent["check-reports"] -= c.jitter
		for i, a := range arrivals {
			for time.Since(start) < c.jitter*time.Duration(i+1)/agents { // a sleep is too coarse
			}
			c.links[i] <- a
		}
		for range reports {
			err = errors.Join(err, <-c.checked)
		}
		return err
	})
	for i, a := range arrivals {
		reports[i] = a.report.(*signed.Report)
	}
	return reports
}

// values are for as many boundary buses as a usual region has, or as this one may have.
func values(t *pool.Territory) model.Report {
	buses := min(boundaryBuses, len(t.Buses), len(t.Ties))
	v := model.Report{BaseMW: make([]float64, buses)}
	for i := range buses {
		v.Slopes = append(v.Slopes, make([]float64, buses-i))
	}
	return v
}

// result differs from round to round, so that no check of it is remembered.
func result(t *pool.Territory, round uint64) *signed.Result {
	res := new(signed.Result)
	for _, gen := range t.Gens {
		res.Outputs.Gens = append(res.Outputs.Gens, model.Output{Gen: gen})
	}
	for _, bus := range t.Buses {
		res.Outputs.Prices = append(res.Outputs.Prices, model.Price{Bus: bus, LMP: float64(round)})
	}
	return res
}

func (c *cast) sign(rep *signed.Report) error {
	secret := c.secrets[pool.Agent(rep.Region)]
	nonce, err := musig.NewNonce(rand.Reader, secret.Seal)
	if err == nil {
		rep.Result.Nonce = nonce.Public()
		rep.Sign(secret)
	}
	return err
}

func (c *cast) update(number uint64, reports []*signed.Report) (first *signed.Update) {
	round := &signed.Round{Header: signed.Header{Roster: c.leader.Hash, Interval: 1, Turn: 1, Round: number, Leader: 1}, Update: &model.Update{}}
	values := make([]float64, boundaryBuses)
	for _, rep := range reports {
		round.Inputs = append(round.Inputs, signed.Input{Digest: rep.Digest()})
		round.Update.Slices = append(round.Update.Slices, model.Slice{Prices: values, Angles: values, TieShadows: values})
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

func (c *cast) certify(u *signed.Update) {
	digest, shares, cert := u.Header.Digest(), map[int]bls.Share{}, &signed.Certificate{Header: u.Header, Agents: new(signed.Aggregate)}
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
		cert.Witnesses = append(cert.Witnesses, *signed.Countersign(digest, 2, c.secrets[pool.Replica(2)]))
		return nil
	})
	c.time("aggregate", func() error {
		group, err := c.witness.RoundGroup()
		cert.Agents.Signature, cert.Agents.Signers, _ = group.Aggregate(digest[:], shares)
		return err
	})
	c.time("check-certificate", func() error { return cert.Verify(c.agent) })
}
