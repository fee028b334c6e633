package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// withTangledRegion is withLargeRegion, but for an idle tangle of lines that hangs from one of that region's buses. No report may
// hold such a mesh, so the region writes out its shift factors. Once prices jump, a whole report is then as long as one can be.
func withTangledRegion(replicas int, intervals uint64, faults ...Fault) Scenario {
	const first, buses, linesEach = 100_000, 450, 5
	s := withLargeRegion(replicas, intervals, faults...)
	plain := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		data, random := plain(interval), rand.New(rand.NewPCG(1, 1))
		r := data[0]
		r.Buses, r.Lines = slices.Clip(r.Buses), slices.Clip(r.Lines)
		for n := range buses {
			r.Buses = append(r.Buses, grid.Bus{ID: first + n})
			for k := range linesEach {
				to := r.Buses[0].ID
				if n > 0 {
					to = first + random.IntN(n)
				}
				r.Lines = append(r.Lines, grid.Branch{ID: first + n*linesEach + k, From: first + n, To: to, InService: true, MWPerRad: 1000})
			}
		}
		return data
	}
	return s
}

// With its mesh the region needs few rounds, and the replicas restart in each.
func TestAReportWithAMeshOutlivesTheReplicasThatHeldTheMesh(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, round := range []uint64{4, 10, 13} { // the last follows the disclosure
		restart := Fault{At: Moment{Interval: 2, Message: "Update", Round: round}, Whom: AllReplicas, For: 100 * time.Millisecond, What: Crash(Killed, KeptDisk)}
		s, meshes := withLargeRegion(3, 2, from2(5, phantomLoad), restart), 0
		s.Tap = func(from, _ pool.Party, frame []byte) {
			m, _ := message.Decode(frame, from.Role, pool.ReplicaRole)
			if rep, ok := m.(*signed.Report); ok && from == largeRegion && rep.Values.Placing() != nil {
				meshes++
			}
		}
		if it := play(t, s).Intervals[2]; !it.Outcome.Saved() || !it.Outcome.Head.Covers(largeRegion.ID) || meshes == 0 {
			t.Errorf("after %d reports with a mesh, the outcome is %+v", meshes, it.Outcome.Head)
		}
	}
}

// restartAll has every replica lose the large region's earlier reports, so that each asks for the whole of its newest.
func restartAll(t *testing.T, replicas, afterUpdates int, seed uint64) {
	all := Replicas([]int{1, 2, 3, 4, 5}[:replicas]...)
	restart := Fault{At: Moment{Interval: 2, Message: "Update", Skip: afterUpdates}, Whom: all, For: 100 * time.Millisecond, What: Crash(Killed, KeptDisk)}
	s := withTangledRegion(replicas, 2, from2(5, phantomLoad), restart)
	s.Seed = seed
	play(t, s)
}

// The whole report takes 3 s on the line. Three copies at once would outlast the patience.
func TestReplicasThatAllRestartDoNotEachGetAWholeReportAtOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, seed := range []uint64{6, 10} {
		restartAll(t, 3, 30, seed)
	}
}

func TestALargeRegionOnAThinLineStaysInWhenFiveReplicasAllRestart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if *plainFlag {
		t.Skip("ADMM rounds have no abridged reports")
	}
	for seed := uint64(37); seed <= 56; seed++ { // about one in three once showed it
		restartAll(t, 5, 10+int(seed)*7%40, seed)
	}
}

// The liar asks for the whole report first, just as both honest replicas restart, and passes nothing on.
func TestALargeRegionOnAThinLineStaysInThoughALiarTakesItsFirstWholeReport(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if *plainFlag {
		t.Skip("ADMM rounds have no abridged reports")
	}
	hog := treachery("hog", pool.ReplicaRole, func(tr traitor) plot {
		var last pool.Hash
		return func(p packet) []packet {
			switch m := p.Message.(type) {
			case *signed.Objects:
				if p.From == tr.party {
					return nil
				}
			case *signed.Report:
				if p.From == largeRegion {
					last = m.Answers
				}
			case *signed.Certificate:
				last = m.Header.Digest()
			}
			if p.From != largeRegion {
				return []packet{p}
			}
			return append(carrying(packet{From: tr.party, To: largeRegion}, &message.GetByDigest{Digests: []pool.Hash{last}}), p)
		}
	})
	// Which moment shows it changes with the sizes of messages.
	for _, skip := range []int{17, 12, 22, 27} {
		at := Moment{Interval: 2, Message: "Update", Skip: skip}
		s := withTangledRegion(3, 2, from2(5, phantomLoad), Fault{At: at, Whom: Replicas(3), What: hog},
			Fault{At: at, Whom: Replicas(1, 2), For: 100 * time.Millisecond, What: Crash(Killed, KeptDisk)})
		s.Seed = 1
		play(t, s)
	}
}
