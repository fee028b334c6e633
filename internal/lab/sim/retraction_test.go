package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// retraction sends everyone a skewed round under the number that the honest core chose, and in the same
// instant the true one under the next number.
func retraction(final bool) Harm {
	return treachery("takes a lie back at once", pool.ReplicaRole, func(t traitor) plot {
		told := false
		return func(p packet) []packet {
			genuine := t.whole(p.Message)
			if told || genuine == nil || genuine.Header.Final != final || p.From != t.party {
				return []packet{p}
			}
			told = true
			lie, cover := skewed(genuine, 0), clone(genuine)
			lie.Bind()
			cover.Header.Round, cover.Header.Parent = lie.Header.Round+1, lie.Header.Digest()
			var packets []packet
			for _, r := range []*signed.Round{lie, cover} {
				r.Sign(t.secret(r.Header.Roster))
				t.forged(r)
				packets = append(packets, t.to(t.w.replicas, r)...)
				for _, n := range t.w.agents {
					packets = append(packets, t.to([]*node{n}, cut(t.roster(r.Header.Roster), r, n.party))...)
				}
			}
			t.w.hatch(func(p packet) []packet { // the core's own rounds would be second headers for those numbers
				if p.From == t.party && opensRound(p.Message) && headerOf(p.Message).Digest() != lie.Header.Digest() && headerOf(p.Message).Digest() != cover.Header.Digest() {
					return nil
				}
				return []packet{p}
			})
			return packets
		}
	})
}

func TestLieThatIsTakenBackAtOnceIsNamed(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, final := range []bool{false, true} {
			s := audited(replicas, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: retraction(final)})
			s.SlowJobs, s.Jitter = 0, 0
			play(t, s, allSaved, namesTheLiars)
		}
	})
}

// The victims turn the forged dispatch away, so they hold no round to show. They must keep its header.
func TestEquivocationIsNamedThoughEveryReplicaCrashesBesideIt(t *testing.T) {
	longtest.Medium(t)
	lie := forgery("a forged dispatch, and then the crash", func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		if genuine.Draft == nil {
			return nil
		}
		f.w.after(f.w.Latency/2+time.Millisecond, func() {
			for _, n := range f.w.replicas {
				f.w.after(2*time.Second, Crash(Killed, KeptDisk).begin(f.w, n))
			}
		})
		return toAll(f.w.agents[:1], f.sign(skewed(genuine, 0)))
	})
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, audited(replicas, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: lie}), allSaved, namesTheLiars)
	})
}
