package replica

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Unless a test says otherwise, its liar is replica 1.

const all = yardRecords

func allocated(do func()) float64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return float64(after.TotalAlloc - before.TotalAlloc)
}

func liveHeap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only marks what is in a sync.Pool
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// The liar says that its disk is empty, again and again, and acknowledges what it has not been sent.
func TestHistoryIsNotResentWithoutLimit(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		t.Parallel()
		y := newYard(t, longHistory[replicas](), all, all, all)
		y.plot = func(from, _ int, m message.Message) message.Message {
			if _, status := m.(*message.ReplicaStatus); from == 1 && !status {
				return nil
			} else if from == 1 {
				return claiming(m, 0)
			}
			return m
		}
		next := uint64(0)
		y.every(20*time.Millisecond, func() {
			next = next%(all-200) + 1
			for _, m := range demand(next) {
				y.send(1, 2, m)
			}
		})
		const seconds = 10
		y.run(seconds*time.Second, nil)
		l := y.pipe(2, 1)
		t.Logf("in %d s, %d kB of requests made a replica read %.0f MB, send %.0f MB and queue %.0f MB",
			seconds, y.pipe(1, 2).sent/1000, float64(l.from.read)/megabyte, float64(l.sent)/megabyte, float64(l.peak)/megabyte)
		if l.peak > 8*limits.FetchBytes || l.from.read > 2*seconds*l.from.rate {
			t.Error("that is far more than the line can carry")
		}
	})
}

// The liar asks for a repair of every record, and reads slowly.
func TestHistoryRepairsAreNotQueuedWithoutLimit(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		y := newYard(t, longHistory[replicas](), all, all, all)
		y.hosts[1].rate = megabit
		next := uint64(0)
		y.every(2*yardTick, func() {
			next++
			y.send(1, 2, &message.Fetch{Interval: next})
		})
		if y.run(all*2*yardTick, nil); y.pipe(2, 1).peak > 4*limits.FetchBytes {
			t.Errorf("a replica has queued %.0f MB, which is nearly all its history", float64(y.pipe(2, 1).peak)/megabyte)
		}
	})
}

// A check takes long, and meanwhile the liar sends more to a replica that lacks nothing. Its batches
// are of 11 MB, or as large as a batch may be, and their zeros take many times that in memory.
func TestHistoryThatWaitsForItsCheckTakesLittleMemory(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		p := pooltest.NewWithReplicas(replicas, 4, 2000)
		p.Save()
		y := newYard(t, p, 1, 1, 1)
		y.hosts[2].jobTime = 20 * time.Second
		y.plot = func(from, _ int, m message.Message) message.Message {
			if from == 1 {
				return claiming(m, 1000)
			}
			return m
		}
		y.run(time.Second, nil)
		before, bulky := liveHeap(), &machine.Record{Outcome: *p.NextDispatch()}
		for _, part := range bulky.Outcome.Parts {
			for i := range part.Outputs.Prices {
				part.Outputs.Prices[i].LMP = 0
			}
		}
		fitting := limits.FetchBytes / message.Size(&bulky.Outcome)
		y.every(time.Second, func() {
			if bulky.Outcome.Ballot.Round++; y.now <= 13*time.Second {
				for _, count := range []int{limits.FetchMemory / wire.Measure(offer(bulky)).Memory, fitting - 1, 3 * fitting} {
					y.send(1, 2, offer(slices.Repeat([]*machine.Record{bulky}, min(count, limits.FetchRecords))...))
				}
			}
		})
		y.run(15*time.Second, nil)
		grown := liveHeap() - before
		if t.Logf("the replica has grown by %.0f MB", grown/megabyte); grown > 300*megabyte {
			t.Fail()
		}
		if y.hosts[2].jobs == 0 {
			t.Error("no batch was taken in, so none had to wait")
		}
		runtime.KeepAlive(y)
	})
}

// Decoding promises 64 MB and three times the frame. One byte of a bitmap is eight regions.
func TestHistoryDecodesWithinItsRoom(t *testing.T) {
	longtest.Medium(t)
	p := pooltest.New(4, 2)
	record := &machine.Record{Outcome: *p.NextDispatch()}
	for region := range pool.MaxAgents {
		record.Outcome.Head.Absent = append(record.Outcome.Head.Absent, region)
	}
	for _, count := range []int{limits.FetchBytes/message.Size(&record.Outcome) - 1, 4000} {
		frame := message.Encode(offer(slices.Repeat([]*machine.Record{record}, count)...))
		before := liveHeap()
		m, _ := message.Decode(frame, pool.ReplicaRole, pool.ReplicaRole)
		if grown := liveHeap() - before; grown > 2*float64(64<<20+3*len(frame)) {
			t.Errorf("a frame of %.0f MB decodes to %.0f MB", float64(len(frame))/megabyte, grown/megabyte)
		}
		runtime.KeepAlive(m)
	}
}

// No replica lies. One is away, one is behind, and the third has a damaged record.
func TestHistoryThatCannotBeUsedIsNotSentForEver(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		y := newYard(t, longHistory[replicas](), -1, all, 1)
		y.damage(2, 100)
		y.run(10*time.Second, nil)
		before := y.received(3)
		y.run(20*time.Second, nil)
		rate := float64(y.received(3)-before) / 20 / megabit
		if t.Logf("the replica is stuck at %d, and is sent %.1f Mbit/s", y.hosts[3].Last(), rate); rate > 1 {
			t.Fail()
		}
	})
}

// No replica lies. The clocks have leapt a century, so one refusal covers ten million intervals.
func TestHistoryOfOneLongRefusalIsCheap(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		p := pooltest.NewWithReplicas(replicas, 4, 2)
		p.Save()
		p.Refuse(100*365*288, "late")
		y := newYard(t, p, 2, 2, 1)
		began := time.Now()
		taken := allocated(func() { y.catchUp(3, 5*time.Second) })
		if t.Logf("one record took %.0f MB and %v", taken/megabyte, time.Since(began)); taken > 100*megabyte || y.hosts[3].Last() != p.Latest().Last() {
			t.Fail()
		}
	})
}

// withThreeAndFive leaves five to the long tests, since four peers then send a long history.
func withThreeAndFive(t *testing.T, test func(t *testing.T, replicas int)) {
	for _, replicas := range longtest.Choose([]int{3}, []int{3, 5}) {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) { test(t, replicas) })
	}
}

// withEitherLiar runs a test with each of two liars, so that one is heard first. The victim is replica 3.
func withEitherLiar(t *testing.T, test func(t *testing.T, replicas, liar int)) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, liar := range []int{1, 2} {
			t.Run(fmt.Sprint("liar ", liar), func(t *testing.T) { test(t, replicas, liar) })
		}
	})
}

// offering has a liar send replica 3 nothing but its next records, altered, so many at a time.
func (y *yard) offering(liar, count int, period time.Duration, alter func(*machine.Record)) {
	y.plot = func(from, _ int, m message.Message) message.Message {
		if _, history := m.(*message.Records); history && from == liar {
			return nil
		}
		return m
	}
	y.every(period, func() {
		var batch []*machine.Record
		for next := y.hosts[3].Last() + 1; next <= y.p.Latest().Last() && len(batch) < count; next++ {
			batch = append(batch, with(y.p.Record(next), alter))
		}
		if y.pipe(liar, 3).queued < limits.FetchBytes/4 {
			y.send(liar, 3, offer(batch...))
		}
		if len(batch) > 0 && !bytes.Equal(wire.Encode(batch[0]), wire.Encode(y.p.Record(batch[0].Outcome.Last()))) {
			y.sendFrame(liar, 3, padded(offer(batch[0]), batch[0]), outbox.Route{Lane: outbox.Bulk})
		}
	})
}

// No client can read the dispatch in force from a replica whose note says 2^64-1 rounds.
func TestHistoryDoesNotKeepALiarsNotes(t *testing.T) {
	longtest.Medium(t)
	withEitherLiar(t, func(t *testing.T, replicas, liar int) {
		y := newYard(t, longHistory[replicas](), all, all, all-100)
		y.offering(liar, 45, 50*time.Millisecond, func(r *machine.Record) { r.Rounds = math.MaxUint64 })
		y.catchUp(3, time.Minute)
		count := 0
		for interval := uint64(all - 99); interval <= all; interval++ {
			if r, _, err := y.record(3, interval); err != nil || r.Rounds > limits.MaxRounds {
				count++
			}
		}
		if count > 0 {
			t.Errorf("%d of 100 records have the liar's note", count)
		}
	})
}

// A replica was convicted, and then given new keys. The liar leaves that proof out of what it sends.
func TestHistoryDoesNotLoseAProof(t *testing.T) {
	withEitherLiar(t, func(t *testing.T, replicas, liar int) {
		p := pooltest.NewWithReplicas(replicas, 4, 2)
		p.Save()
		incident := evidence.Incident{Proof: p.Equivocation()}
		p.Save()
		p.File(2, incident.Proof)
		p.Rotate(pool.Replica(1))
		p.Save()
		y := newYard(t, p, 3, 3, 1)
		y.hosts[3-liar].evidenceStore.File(p.Pool, incident, new(machine.Output))
		y.offering(liar, 2, 50*time.Millisecond, func(r *machine.Record) { r.Proofs = nil })
		if y.run(20*time.Second, nil); y.hosts[3].Last() != 3 || len(y.hosts[3].Incidents()) == 0 {
			t.Errorf("the replica holds %d records, and %d proofs", y.hosts[3].Last(), len(y.hosts[3].Incidents()))
		}
	})
}

// The liar supplies the last of the history in one generous batch, and then sends forgeries for ever.
func TestHistoryIsNotCheckedWithoutEnd(t *testing.T) {
	longtest.Medium(t)
	withEitherLiar(t, func(t *testing.T, replicas, liar int) {
		y := newYard(t, longHistory[replicas](), all, all, all-50)
		y.offering(liar, 50, 50*time.Millisecond, func(*machine.Record) {})
		y.catchUp(3, time.Minute)
		y.run(time.Second, nil)
		forged := &machine.Record{Outcome: *y.p.Fork().NextRefusal(1, "forged")}
		forged.Outcome.Confirmed = y.p.Latest().Confirmed
		y.every(2*yardTick, func() {
			forged.Outcome.Ballot.Round++
			y.send(liar, 3, offer(slices.Repeat([]*machine.Record{forged}, 16)...))
		})
		before := y.hosts[3].jobs
		y.run(3*time.Second, nil)
		if checked := (y.hosts[3].jobs - before) / 3; checked > 100 {
			t.Errorf("a replica that lacks nothing checks %d forged signatures a second", checked)
		}
	})
}

// repairedByLiar damages the newest record of replica 2. The liar answers with a frame of its own making,
// and then with its true answer. The others are slow to answer, since the liar is not always asked first.
func repairedByLiar(t *testing.T, p *pooltest.Pool, forge func(*message.Repair) []byte) *yard {
	y := newYard(t, p, 1)
	for _, h := range y.hosts[3:] {
		h.jobTime = 3 * time.Second
	}
	y.hosts[1].rate, y.hosts[2].rate = 1000*megabit, 1000*megabit
	y.plot = func(from, _ int, m message.Message) message.Message {
		if answer, ok := m.(*message.Repair); ok && from == 1 {
			y.sendFrame(1, 2, forge(answer), outbox.RouteOf(m))
		}
		return m
	}
	y.run(time.Second, nil)
	y.damage(2, 1)
	y.hosts[2].Repair(1)
	y.run(10*time.Second, nil)
	return y
}

// The liar pads its answer with many megabytes of digests and proofs.
func TestHistoryCannotHaveAVastRecordPlanted(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		p := pooltest.NewWithReplicas(replicas, 4, 2)
		p.Save()
		vast := with(p.Record(1), func(r *machine.Record) { r.Proofs = make([]pool.Hash, machine.MaxProofsPerRecord) })
		y := repairedByLiar(t, p, func(m *message.Repair) []byte {
			return padded(m, vast, slices.Repeat([]*signed.Proof{p.Equivocation()}, 30_000)...)
		})
		genuine := len(wire.Encode(p.Record(1)))
		if _, size, err := y.record(2, 1); err != nil || size > 10*genuine {
			t.Errorf("a record of %d bytes is replaced by one of %d: %v", genuine, size, err)
		}
	}
}

// The liar's answer has proofs with more zeros than wire.Decode has room for. If the ledger held
// an intact record that cannot be read, it would never take another repair.
func TestHistoryCannotHaveAnUnreadableRecordPlanted(t *testing.T) {
	longtest.Medium(t)
	for _, replicas := range []int{3, 5} {
		p := pooltest.NewWithReplicas(replicas, 4, 2)
		p.Save()
		proof := p.Miscomputation()
		proof.Round.Update.Slices[0].LineShadows = make([]float64, 10_000)
		proof.Round.Sign(p.Secret(pool.Replica(1)))
		y := repairedByLiar(t, p, func(m *message.Repair) []byte {
			return padded(m, p.Record(1), slices.Repeat([]*signed.Proof{proof}, 1500)...)
		})
		if _, _, err := y.record(2, 1); err != nil {
			t.Errorf("the repaired record cannot be served: %v", err)
		}
		y.plot = nil
		if y.start(2); y.run(8*time.Second, func() bool { return !y.hosts[2].Recovering() }) == 8*time.Second {
			t.Error("after a restart the replica is still recovering, though the liar has stopped")
		}
	}
}

// The liar sends just enough new history to look generous, just before it would be given up on.
func TestHistoryIsNotDoledOutInHalfBatches(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	honest := map[int]time.Duration{}
	withEitherLiar(t, func(t *testing.T, replicas, liar int) {
		if honest[replicas] == 0 {
			honest[replicas] = newYard(t, longHistory[replicas](), all, all, 1).catchUp(3, time.Minute)
		}
		y := newYard(t, longHistory[replicas](), all, all, 1)
		y.offering(liar, limits.FetchBytes/2/len(wire.Encode(y.p.Record(1)))+2, 1850*time.Millisecond, func(*machine.Record) {})
		took := y.catchUp(3, time.Minute)
		if t.Logf("catching up takes %v, and %v with no liar", took, honest[replicas]); took > 2*honest[replicas] {
			t.Fail()
		}
	})
}

// No replica lies. Each line has the time to catch up, and the bytes sent for each that was needed.
func TestHistoryOnThinLinesAndSlowMachines(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, replicas := range longtest.Choose([]int{3}, []int{3, 5}) {
		for _, c := range []struct {
			mbits, behind int
			jobTime       time.Duration
		}{{100, all - 1, 0}, {100, all - 1, 150 * time.Millisecond}, {100, all - 1, 1500 * time.Millisecond}, {10, 288, 0}, {2, 100, 0}} {
			t.Run(fmt.Sprintf("%d replicas, %d Mbit/s, checks of %v, %d records", replicas, c.mbits, c.jobTime, c.behind), func(t *testing.T) {
				t.Parallel()
				held := slices.Repeat([]int{all}, replicas)
				held[1] = all - c.behind
				y := newYard(t, longHistory[replicas](), held...)
				y.hosts[2].rate, y.hosts[2].jobTime = c.mbits*megabit, c.jobTime
				took := y.catchUp(2, 280*time.Second)
				needed := float64(c.behind * len(wire.Encode(y.p.Record(1))))
				if t.Logf("%v, %.1f times the bytes", took, float64(y.received(2))/needed); y.hosts[2].Last() != all {
					t.Errorf("it has reached only %d", y.hosts[2].Last())
				}
			})
		}
	}
}
