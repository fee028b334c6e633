package revisions

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func open(p *pooltest.Pool, d *disktest.FS) *Shelf {
	return must(Open(d, func() *pool.Pool { return p.Pool }))
}

func TestOnlyAWholeRevisionWithItsConsentsIsKeptAndItOutlastsThePower(t *testing.T) {
	p := pooltest.NewSaved()
	v := p.Revise(1)
	pooltest.WantError(t, open(p, disktest.New()).Add(p.Agree(v, 1, 2)), "needs 3")
	for writes, err := 0, errors.ErrUnsupported; err != nil; writes++ {
		d := disktest.New()
		d.FailAfter(writes)
		err = open(p, d).Add(v)
		d.PowerLoss(rand.New(rand.NewPCG(1, uint64(writes))))
		if _, read := open(p, d).Get(v.Key(p.Pool)); read != nil && (err == nil || read != ErrNotKept) {
			t.Errorf("after %d writes Add gave %v, and then Get %v", writes, err, read)
		}
	}
}

func TestARevisionThatIsKeptIsNotWrittenAgain(t *testing.T) {
	p, d := pooltest.NewSaved(), disktest.New()
	v := p.Revise(1)
	must(0, open(p, d).Add(v))
	d.FailAfter(0)
	pooltest.Expect(t, "with other consents", open(p, d).Add(p.Agree(v, 2, 3, 4)), "")
}

// A trio is three or five replicas' keepers, of which the third may be played by a liar.
type trio struct {
	t       *testing.T
	p       *pooltest.Pool
	keepers [6]atomic.Pointer[Keeper]
	liar    func(*message.GetRevisions) *message.Revisions
	lies    atomic.Int64
}

func (c *trio) start(id int, d *disktest.FS) (k *Keeper, stop func()) {
	k = NewKeeper(open(c.p, d), id, func(to int, m message.Message) bool {
		if q, asks := m.(*message.GetRevisions); asks && to == 3 && c.liar != nil {
			a := c.liar(q)
			a.Nonce += q.Nonce
			c.lies.Add(1)
			return k.Receive(pool.Replica(3), a)
		}
		peer := c.keepers[to].Load()
		return peer != nil && peer.Receive(pool.Replica(id), m)
	})
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx, func(int, error) {}) })
	c.keepers[id].Store(k)
	c.t.Cleanup(running.Wait)
	return k, func() {
		c.keepers[id].Store(nil)
		cancel()
		running.Wait()
	}
}

const settle = 10 * time.Second

func spreads(k *Keeper, v *signed.Revision) bool {
	ctx, cancel := context.WithTimeout(context.Background(), settle)
	defer cancel()
	return k.AwaitSpread(ctx, v.Key(k.pool())) == nil
}

func TestAReplicaThatMayHaveLostARevisionVouchesForNoList(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := &trio{t: t, p: pooltest.NewSaved()}
		v, second := c.p.Revise(1), disktest.New()
		first, stopFirst := c.start(1, disktest.New())
		if must(0, first.Add(v)); spreads(first, v) {
			t.Error("a revision on one disk counts as saved")
		}
		_, stopSecond := c.start(2, second)
		if !spreads(first, v) {
			t.Fatal("it has not reached the second")
		}
		stopFirst()
		stopSecond()
		first, _ = c.start(1, disktest.New())
		third, _ := c.start(3, disktest.New())
		if time.Sleep(settle); first.Complete() || third.Complete() {
			t.Error("a majority that lacks the revision says that there is none")
		}
		c.start(2, second.Durable())
		time.Sleep(settle)
		for _, k := range []*Keeper{first, third} {
			if _, err := k.Get(v.Key(c.p.Pool)); err != nil || !k.Complete() {
				t.Errorf("with its holder back: %v", err)
			}
		}
	})
}

func TestReplicasThatHaveLostTheirDisksDoNotVouchForOneAnother(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c, holder := &trio{t: t, p: pooltest.NewWithReplicas(5, 4, 2)}, disktest.New()
		c.p.Save()
		v := c.p.Revise(1)
		must(0, open(c.p, holder).Add(v)) // as were the disks that replicas 1 and 2 have lost
		var stop [6]func()
		for _, id := range []int{1, 2, 4, 5} {
			_, stop[id] = c.start(id, disktest.New())
		}
		if time.Sleep(settle); c.keepers[1].Load().Complete() || c.keepers[4].Load().Complete() {
			t.Error("four replicas that lack the revision say that there is none")
		}
		_, stop[3] = c.start(3, holder)
		time.Sleep(settle)
		stop[3]()
		stop[1]()
		first, _ := c.start(1, disktest.New())
		time.Sleep(settle)
		if _, err := first.Get(v.Key(c.p.Pool)); err != nil || !first.Complete() {
			t.Errorf("three peers that vouch for their lists are not enough: %v", err)
		}
	})
}

func TestADamagedRevisionIsNotServedAndIsFetchedAgain(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c, d := &trio{t: t, p: pooltest.NewSaved()}, disktest.New()
		v := c.p.Revise(1)
		first, _ := c.start(1, d)
		c.start(2, disktest.New())
		c.start(3, disktest.New())
		must(0, first.Add(v))
		time.Sleep(settle)
		d.FlipBit(rand.New(rand.NewPCG(1, 1)))
		if err := first.Scrub(); !errors.Is(err, ErrDamaged) {
			t.Errorf("the scrub found %v", err)
		}
		time.Sleep(settle)
		if _, err := first.Get(v.Key(c.p.Pool)); err != nil || !first.Complete() {
			t.Errorf("it is not mended: %v", err)
		}
	})
}

func TestALyingPeerPlantsNothingAndStopsNoOther(t *testing.T) {
	p := pooltest.NewSaved()
	v, forged := p.Revise(1), p.Agree(p.DraftOf(1), 1, 2)
	offering := func(k Key, sent *signed.Revision) func(*message.GetRevisions) *message.Revisions {
		return func(*message.GetRevisions) *message.Revisions {
			return &message.Revisions{Keys: []Key{k}, Encoding: wire.Encode(sent)}
		}
	}
	for name, liar := range map[string]func(*message.GetRevisions) *message.Revisions{
		"too few consents": offering(forged.Key(p.Pool), forged),
		"another's key":    offering(forged.Key(p.Pool), v),
		"an old answer":    func(*message.GetRevisions) *message.Revisions { return &message.Revisions{Nonce: 1, Same: true} },
		"no answer for one": func(q *message.GetRevisions) *message.Revisions {
			return &message.Revisions{Nonce: map[bool]uint64{true: 1}[q.Fetch], Keys: []Key{forged.Key(p.Pool)}}
		},
		"one page for ever": func(*message.GetRevisions) *message.Revisions {
			return &message.Revisions{Keys: slices.Repeat([]Key{v.Key(p.Pool)}, limits.RevisionsListed), Encoding: wire.Encode(v)}
		},
		"no end": func(q *message.GetRevisions) *message.Revisions {
			a := new(message.Revisions)
			for i := range uint64(limits.RevisionsListed) {
				a.Keys = append(a.Keys, Key{Interval: q.Key.Interval + 1 + i})
			}
			return a
		},
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			c := &trio{t: t, p: p, liar: liar}
			first, _ := c.start(1, disktest.New())
			second, _ := c.start(2, disktest.New())
			must(0, second.Add(v))
			const watched = fetchTimeout + settle
			const mostAsked = int64(2 * (1 + mostMisses) * watched / listTimeout) // by the two, in comparisons that fail
			time.Sleep(watched)
			if keys, _ := first.Keys(); !slices.Equal(keys, []Key{v.Key(p.Pool)}) || first.Complete() || c.lies.Load() > mostAsked {
				t.Errorf("after %d lies it has %v, and is complete: %t", c.lies.Load(), keys, first.Complete())
			}
		})
	}
}

func TestAReplicaThatCannotStoreARevisionVouchesForNoList(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c, full, holding := &trio{t: t, p: pooltest.NewSaved()}, disktest.New(), disktest.New()
		v := c.p.Revise(1)
		must(0, open(c.p, holding).Add(v))
		c.liar = func(*message.GetRevisions) *message.Revisions { return &message.Revisions{Same: true} }
		full.SetCapacity(1)
		first, _ := c.start(1, full)
		second, _ := c.start(2, holding)
		if time.Sleep(settle); first.Complete() {
			t.Error("it lacks a revision that a peer has shown it, and vouches for its list")
		}
		if !spreads(second, v) {
			t.Error("a peer that has the same list does not count as having the revision")
		}
	})
}

func TestAListOfSeveralPagesIsComparedToItsEnd(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c, d := &trio{t: t, p: pooltest.NewSaved()}, disktest.New()
		for i := range uint64(limits.RevisionsListed + 1) {
			must(d.Create(nameOf(Key{After: 1 + i}))) // both have these, so neither reads one
		}
		v, ahead := c.p.Revise(1), d.Clone()
		must(0, open(c.p, ahead).Add(v))
		behind, _ := c.start(1, d)
		c.start(2, ahead)
		time.Sleep(settle)
		must(behind.Get(v.Key(c.p.Pool)))
	})
}

// A peer that becomes complete between two pages may have gained a revision that belongs on the first.
func TestAPeerVouchesForAListOnlyIfItDoesOnEveryPage(t *testing.T) {
	for _, onFirstPage := range []bool{false, true} {
		fakeclock.Run(t, fmt.Sprint(onFirstPage), func(t *testing.T) {
			c, d := &trio{t: t, p: pooltest.NewSaved()}, disktest.New()
			var keys []Key
			for i := range uint64(limits.RevisionsListed + 1) {
				keys = append(keys, Key{After: 1 + i})
				must(d.Create(nameOf(keys[i])))
			}
			c.liar = func(q *message.GetRevisions) *message.Revisions {
				return &message.Revisions{Keys: KeysAfter(keys, q.Key), Complete: onFirstPage || q.Key != Key{}}
			}
			k, _ := c.start(1, d)
			time.Sleep(settle)
			if got := k.count(func(p *peer) bool { return p.heard && p.vouched == onFirstPage }); got != 1 {
				t.Error("the peer is not heard, or only its last page counts")
			}
		})
	}
}

func TestABackupKeepsWhatItHasAndSaysWhatItLacks(t *testing.T) {
	p, data, backup := pooltest.NewSaved(), disktest.New(), disktest.New()
	v := p.Revise(1)
	must(0, open(p, data).Add(v))
	keys := must(Copy(data, backup, nil))
	backup.FlipBit(rand.New(rand.NewPCG(1, 1)))
	pooltest.WantError(t, Check(backup, keys), "damaged or missing: 1, of which the first is of interval 1")
	pooltest.Expect(t, "mended", Check(backup, must(Copy(data, backup, keys))), "")
	pooltest.Expect(t, "from an empty disk", Check(backup.Durable(), must(Copy(disktest.New(), backup, keys))), "")

	must(0, backup.Remove(nameOf(v.Key(p.Pool))))
	pooltest.WantError(t, Check(backup, keys), "damaged or missing")
	restored := disktest.New()
	must(Copy(backup, restored, keys))
	if err := open(p, restored).Scrub(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a replica that is restored from it does not know what it lacks: %v", err)
	}
}
