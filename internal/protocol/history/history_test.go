package history

import (
	"maps"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// written returns a ledger of the pool's history.
func written(t *testing.T, p *pooltest.Pool) *ledger.Ledger {
	l, err := ledger.Open(disktest.New())
	var c Chain
	for i := 0; err == nil && i < len(p.Records); i++ {
		err = l.Append(c.Append(p.Pool, p.Records[i]))
	}
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestARefusalLeavesTheLastDispatchInForceAcrossARestart(t *testing.T) {
	p := pooltest.New(4, 2)
	saved := p.Save()
	p.Refuse(3, "down")
	var c Chain
	c.Load(written(t, p), p.Pool)
	n := c.Decision(2)
	if n.Latest.Last() != 4 || n.InForce.Digest() != saved.Digest() || !n.Part.Leaf().In(p.Pool.Current(), c.Head(), n.Path) || c.Part(9) != nil {
		t.Errorf("region 2 is told %+v", n)
	}
}

func TestOnlyTheNextOutcomeIsAccepted(t *testing.T) {
	p := pooltest.New(4, 2)
	fork := p.Fork()
	first := p.Save()
	var c Chain
	c.Load(written(t, p), p.Pool)
	fork.Save()
	next := p.Refuse(1, "late")
	if c.Accepts(p.Pool, first) || c.Accepts(p.Pool, fork.Save()) || c.Accepts(p.Pool, p.Refuse(1, "late")) || !c.Accepts(p.Pool, next) {
		t.Error("a repeat, a fork or a gap is accepted, or the next outcome is not")
	}
}

func TestAChainThatCannotReadItsEndDoesNotStartOver(t *testing.T) {
	p := pooltest.New(4, 2)
	founded, first := p.Pool, p.Fork().Save()
	p.Rotate(pool.Replica(1))
	p.Save()
	var c Chain
	if c.Load(written(t, p), founded); c.Unread() != 1 || c.Accepts(founded, first) {
		t.Fatal("a replica that has lost an amendment takes its ledger to be empty")
	}
	if c.Load(written(t, p), p.Pool); c.Unread() != 0 || c.Latest().Last() != 1 {
		t.Error("it does not recover")
	}
}

func TestAShownOutcomeIsKeptWithoutItsUncheckedParts(t *testing.T) {
	p := pooltest.New(4, 2)
	var c Chain
	first, second := p.Save(), p.Save()
	c.Show(second)
	if c.Show(first); c.Ahead().Last() != 2 || c.Ahead().Parts != nil {
		t.Errorf("it holds %+v", c.Ahead())
	}
	for _, record := range p.Records {
		c.Append(p.Pool, record)
	}
	if c.Ahead() != nil {
		t.Error("it is still behind")
	}
}

func TestTheDispatchStoreKeepsOnDiskWhatMayYetBeNeededAndNoMore(t *testing.T) {
	p, out := pooltest.New(4, 2), new(machine.Output)
	reload := func() *DispatchStore {
		maps.DeleteFunc(out.Store, func(_ string, value []byte) bool { return value == nil })
		s, err := LoadDispatchStore(out.Store)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	store := func(s *DispatchStore, region int) *signed.Outcome {
		standIn := &model.EmptyStandIn(region).Frozen
		o := p.SaveAltered(func(parts []dispatch.Part) { parts[0].StandIn = dispatch.StandInDigest(standIn) })
		s.Put(&dispatch.Body{Head: *o.Head, Parts: o.Parts})
		s.PutStandIn(o.Parts[0].StandIn, standIn)
		s.Store(o.Digest(), out)
		return o
	}
	old, inForce, open := store(reload(), 1), store(reload(), 2), store(reload(), 3)
	s := reload()
	s.Tidy(2, inForce)
	store(s, 4)
	s = reload()
	if s.Dispatch(open.Digest()) == nil || s.StandIn(open.Parts[0].StandIn) == nil || s.StandIn(inForce.Parts[0].StandIn) == nil {
		t.Error("a dispatch that voters may be locked on, or a stand-in that cannot be made again, is lost")
	}
	if s.Dispatch(inForce.Digest()) != nil || s.StandIn(old.Parts[0].StandIn) != nil {
		t.Error("the disk fills up")
	}
	if missing := s.Gather(open.Parts, func(*dispatch.Part) *signed.Report { return nil }); len(missing) != 3 {
		t.Errorf("it lacks three stand-ins, and lists %d", len(missing))
	}
}

func TestATopologyIsWrittenOnceAndOutlastsTheStandInThatBroughtIt(t *testing.T) {
	p, disk := pooltest.New(4, 12), map[string][]byte{}
	s, _ := LoadDispatchStore(disk)
	for interval := uint64(1); interval <= 3; interval++ {
		c, out := p.Close(), new(machine.Output)
		rep := c.Answers.Reports[0]
		rep.Result.StandIn.Angles[0] += float64(interval)
		rep.Sign(p.Secret(pool.Agent(1)))
		rep, err := rep.Whole(p.Pool.Current(), c.Topologies[0])
		if err != nil {
			t.Fatal(err)
		}
		o := p.SaveAltered(func(parts []dispatch.Part) { parts[0].StandIn = rep.Part().StandIn })
		s.Put(&dispatch.Body{Head: *o.Head, Parts: o.Parts})
		s.PutResult(rep)
		s.Store(o.Digest(), out)
		s.Tidy(interval, o)
		if _, written := out.Store[linesPrefix+c.Topologies[0].Lines.Digest().String()]; written != (interval == 1) {
			t.Errorf("in interval %d, the lines are written or deleted: %t", interval, written)
		}
		maps.Copy(disk, out.Store)
		maps.DeleteFunc(disk, func(_ string, value []byte) bool { return value == nil })
		if again, err := LoadDispatchStore(disk); err != nil || again.StandIn(rep.Part().StandIn) == nil || len(again.Topologies()) == 0 {
			t.Fatalf("after interval %d, a restart loses the stand-in: %v", interval, err)
		}
	}
}

func TestWhatIsInTheDispatchStoreGetsAPeersChecks(t *testing.T) {
	p := pooltest.New(4, 3)
	good := p.NextDispatch()
	s, _ := LoadDispatchStore(nil)
	s.Put(&dispatch.Body{Head: *good.Head, Parts: good.Parts})
	s.PutStandIn(pool.Hash{1}, &model.EmptyStandIn(1).Frozen)
	if failures := s.Vet(p.Pool); failures != nil {
		t.Fatal(failures)
	}
	good.Parts[0].Inputs++
	pooltest.WantError(t, s.PutStandIn(pool.Hash{2}, &model.EmptyStandIn(0).Frozen), "needs a number")
	tooLarge := &pooltest.New(4, 12).Close().Answers.Reports[0].Result.StandIn.Frozen
	pooltest.Expect(t, "another pool's stand-in", s.PutStandIn(pool.Hash{2}, tooLarge), "")
	if failures := s.Vet(p.Pool); len(failures) != 2 || s.Dispatch(good.Digest()) != nil || s.StandIn(pool.Hash{2}) != nil || s.StandIn(pool.Hash{1}) == nil {
		t.Errorf("of a false part and a malformed stand-in, it finds %v", failures)
	}
}

// The disk has a stand-in abridged, and a peer then lends the same one whole, which needs no topology.
func TestAStandInThatComesBackFromAPeerLeavesADiskThatCanBeRead(t *testing.T) {
	p, out := pooltest.New(4, 12), new(machine.Output)
	c := p.Close()
	rep, err := c.Answers.Reports[0].Whole(p.Pool.Current(), c.Topologies[0])
	if err != nil {
		t.Fatal(err)
	}
	digest := rep.Part().StandIn
	repeating := func(parts []dispatch.Part) { parts[0].StandIn = digest }
	s, _ := LoadDispatchStore(nil)
	s.PutResult(rep)
	s.StoreStandIns(p.SaveAltered(repeating).Parts, out)
	s.Tidy(2, p.Save())
	s.Tidy(3, p.SaveAltered(repeating))
	s.PutStandIn(digest, &rep.Result.StandIn.Frozen)
	s.Tidy(4, p.SaveAltered(repeating))
	s.StoreStandIns(p.Latest().Parts, out)
	maps.DeleteFunc(out.Store, func(_ string, value []byte) bool { return value == nil })
	if again, err := LoadDispatchStore(out.Store); err != nil || again.StandIn(digest) == nil {
		t.Errorf("a restart loses the stand-in: %v", err)
	}
}
