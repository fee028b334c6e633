package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// mixedHistory has several batches of dispatches, refusals of many intervals, and new keys for replicas.
var mixedHistory = map[int]func() *pooltest.Pool{
	3: sync.OnceValue(func() *pooltest.Pool { return mixed(3) }),
	5: sync.OnceValue(func() *pooltest.Pool { return mixed(5) }),
}

func mixed(replicas int) *pooltest.Pool {
	p := pooltest.NewWithReplicas(replicas, 4, 2)
	for i := range 300 {
		if p.Save(); i%7 == 0 {
			p.Refuse(uint64(1+i%5*i), "late")
		}
		if i%100 == 50 {
			p.Rotate(pool.Replica(1 + i/100))
		}
	}
	return p
}

// forgedHistory has a batch of records, and an answer whose interval is near the truth, or extreme.
func forgedHistory(random *rand.Rand, last uint64, records []*machine.Record) (*message.Records, *message.Learned) {
	number := func() uint64 {
		return []uint64{0, 1, 2, 3, random.Uint64N(last + 2), last, last + 1, last + 2, 1 << 63, 1<<64 - 1}[random.IntN(10)]
	}
	return offer(records...), &message.Learned{Committed: number()}
}

// Replica 1 forges answers to everybody, with genuine records out of order. The
// others restart, replica 2 with an old or empty disk, and replica 3 has a damaged record.
func TestForgedAnswersAndStrayRecordsKeepNoReplicaFromCatchingUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) { catchUpAmidForgeries(t, replicas) })
	}
}

func catchUpAmidForgeries(t *testing.T, replicas int) {
	p := mixedHistory[replicas]()
	count, last := len(p.Records), p.Latest().Last()
	for seed := range longtest.Choose[uint64](4, 100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			y := newYard(t, p, []int{count, 0, count, random.IntN(count), random.IntN(count)}[:replicas]...)
			y.hosts[2].rate, y.hosts[2].jobTime = (5+random.IntN(95))*megabit, time.Duration(random.IntN(300))*time.Millisecond
			y.damage(3, p.Records[random.IntN(count)].Outcome.Last())
			y.plot = func(from, _ int, m message.Message) message.Message {
				if from == 1 {
					return claiming(m, []uint64{0, 0, 0, 1<<64 - 1}[seed%4])
				}
				return m
			}
			y.every(yardTick, func() {
				to, at := 2+random.IntN(replicas-1), random.IntN(count)
				records := slices.Clone(p.Records[at:min(count, at+random.IntN(3))])
				if next := p.Record(y.hosts[to].Last() + 1); next != nil && random.IntN(4) == 0 {
					records = slices.Insert(records, random.IntN(len(records)+1), next)
				}
				batch, answer := forgedHistory(random, last, records)
				y.send(1, to, answer)
				y.send(1, to, batch)
			})
			old := []*disktest.FS{disktest.New()}
			for range 6 {
				y.run(time.Duration(random.IntN(700))*time.Millisecond, nil)
				h := y.hosts[2]
				old = append(old, h.disk.Clone())
				h.disk = old[random.IntN(len(old))].Clone()
				h.ledger = must(ledger.Open(h.disk))
				y.start(2)
				y.start(replicas - random.IntN(2))
			}
			for id := 2; id <= replicas; id++ {
				if y.catchUp(id, 10*time.Second); y.hosts[id].Last() != last {
					t.Fatalf("replica %d has reached only %d of %d", id, y.hosts[id].Last(), last)
				}
				for _, want := range p.Records {
					if got, _, err := y.record(id, want.Outcome.Last()); id != 3 && (err != nil || got.Outcome.Digest() != want.Outcome.Digest()) {
						t.Fatalf("replica %d has another record of interval %d: %v", id, want.Outcome.Last(), err)
					}
				}
			}
		})
	}
}
