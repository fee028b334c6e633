package signed_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// correctable has saved three intervals, the second without region 4.
func correctable() (p *pooltest.Pool, first *signed.Outcome) {
	p = pooltest.New(4, 2)
	p.Save()
	first = p.Save(4)
	p.Save()
	return p, first
}

// withLeaves returns a changed copy of a correction, signed afresh by some regions.
func withLeaves(p *pooltest.Pool, c signed.Correction, change func(*signed.Correction), regions ...int) *signed.Correction {
	c.Leaves = nil
	change(&c)
	for _, region := range regions {
		c.AddLeave(pool.Consent{Region: region, Signature: p.Secret(pool.Agent(region)).Sign(c.Digest())})
	}
	return &c
}

func asItIs(*signed.Correction) {}

func TestACorrectionNeedsItsOwnRegionAndAQuorumsLeave(t *testing.T) {
	p, _ := correctable()
	good := p.DraftOf(2).Correction
	second, _ := p.DraftOf(2).Under(p.Pool)
	edited := func(edit func(*signed.Correction)) *signed.Correction {
		c := withLeaves(p, good, asItIs, 1, 2, 3)
		edit(c)
		return c
	}
	signedAs := func(change func(*signed.Correction)) *signed.Correction { return withLeaves(p, good, change, 1, 2, 3) }
	if err := signedAs(asItIs).Verify(p.Pool); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]*signed.Correction{
		"too few leaves":           withLeaves(p, good, asItIs, 1, 2),
		"none from the proposer":   withLeaves(p, good, asItIs, 2, 3, 4),
		"one leave twice":          edited(func(c *signed.Correction) { c.Leaves[2] = c.Leaves[1] }),
		"a stranger's leave":       edited(func(c *signed.Correction) { c.Leaves[2].Region = 9 }),
		"other inputs since":       edited(func(c *signed.Correction) { c.Commitment[0]++ }),
		"another reason since":     edited(func(c *signed.Correction) { c.Reason = "none" }),
		"another dispatch since":   edited(func(c *signed.Correction) { c.First.Dispatch[0]++ }),
		"an unknown roster":        signedAs(func(c *signed.Correction) { c.Roster[0]++ }),
		"a rerun's roster":         signedAs(func(c *signed.Correction) { c.Roster = second.Current().Hash }),
		"no reason":                signedAs(func(c *signed.Correction) { c.Reason = "" }),
		"a reason that is no text": signedAs(func(c *signed.Correction) { c.Reason = "\xff" }),
		"no commitment":            signedAs(func(c *signed.Correction) { c.Commitment = pool.Hash{} }),
		"no time":                  signedAs(func(c *signed.Correction) { c.ProposedMs = 0 }),
		"a time beyond all":        signedAs(func(c *signed.Correction) { c.ProposedMs = 1 << 60 }),
	} {
		if c.Verify(second) == nil {
			t.Error("a correction verifies with", name)
		}
	}
	good.Reason = strings.Repeat("x", signed.MaxCorrectionReason+1)
	if err := good.Verify(p.Pool); err == nil || !strings.Contains(err.Error(), "a reason, of at most") {
		t.Error("of a long reason it says:", err)
	}
}

func TestACorrectionFitsOnlyItsOwnDispatchAndARegionThatBidThere(t *testing.T) {
	p, first := correctable()
	good := p.DraftOf(2).Correction
	if err := good.Fits(p.Pool, first); err != nil {
		t.Fatal(err)
	}
	if good.Fits(p.Pool, p.Latest()) == nil || good.Fits(p.Pool, p.NextRefusal(1, "none")) == nil {
		t.Error("it fits another outcome")
	}
	for name, change := range map[string]func(*signed.Correction){
		"an absent region's":           func(c *signed.Correction) { c.Region = 4 },
		"a stranger's":                 func(c *signed.Correction) { c.Region = 9 },
		"without the proposer":         func(c *signed.Correction) { c.Without = []int{1} },
		"without a quorum":             func(c *signed.Correction) { c.Without = []int{2} },
		"without one that did not bid": func(c *signed.Correction) { c.Without = []int{4} },
		"another pool's":               func(c *signed.Correction) { c.Roster[0]++ },
	} {
		if withLeaves(p, good, change).Fits(p.Pool, first) == nil {
			t.Error("it fits, though it is", name)
		}
	}
	unamended := p.Pool
	for _, c := range []struct {
		leaves int
		fits   bool
	}{{4, true}, {3, false}} { // only one of them has a bid in that interval
		p.Remove(c.leaves)
		if good.Roster = p.Pool.Current().Hash; (good.Fits(p.Pool, first) == nil) != c.fits {
			t.Errorf("once region %d has left: %v", c.leaves, good.Fits(p.Pool, first))
		}
	}
	later := &signed.Outcome{Head: &dispatch.Head{Roster: good.Roster, Interval: 4}}
	good.Roster, good.First = unamended.Current().Hash, later.Base()
	if good.Fits(unamended, later) == nil {
		t.Error("it fits a dispatch of an unknown roster")
	}
}

func TestARerunIsBoundToTheInputsAndTheRegionsOfTheFirstDispatch(t *testing.T) {
	p, first := correctable()
	good := &p.DraftOf(2).Rerun
	if good.Verify(p.Pool) != nil || good.BoundTo(p.Pool, first) != nil {
		t.Fatal(good.Verify(p.Pool), good.BoundTo(p.Pool, first))
	}
	for name, alter := range map[string]func(*dispatch.Head, []dispatch.Part){
		"a region bids again":             func(_ *dispatch.Head, parts []dispatch.Part) { parts[1].Commitment[0]++ },
		"the proposer bids again":         func(_ *dispatch.Head, parts []dispatch.Part) { parts[0].Commitment = first.Parts[0].Commitment },
		"it ramps from another dispatch":  func(h *dispatch.Head, _ []dispatch.Part) { h.Previous[0]++ },
		"it leaves out another region":    func(h *dispatch.Head, _ []dispatch.Part) { h.Absent = []int{3} },
		"it covers one that was left out": func(h *dispatch.Head, _ []dispatch.Part) { h.Absent = nil },
	} {
		if p.DraftOf(2, alter).BoundTo(p.Pool, first) == nil {
			t.Error("a rerun is bound to its first dispatch, though", name)
		}
	}
	for name, edit := range map[string]func(*signed.Rerun){
		"no leave":               func(d *signed.Rerun) { d.Correction.Leaves = d.Correction.Leaves[:1] },
		"the first dispatch":     func(d *signed.Rerun) { d.Outcome = *first },
		"the dispatch before":    func(d *signed.Rerun) { d.Outcome = p.Record(1).Outcome },
		"a refusal":              func(d *signed.Rerun) { d.Outcome = *p.NextRefusal(1, "none") },
		"another try's dispatch": func(d *signed.Rerun) { d.After = first.Base() },
		"another roster":         func(d *signed.Rerun) { d.After.Roster[0]++ },
		"a try before its time":  func(d *signed.Rerun) { d.After = p.Record(1).Outcome.Base() },
		"no seal":                func(d *signed.Rerun) { d.Outcome.Seal[0]++ },
		"fewer parts":            func(d *signed.Rerun) { d.Outcome.Parts = d.Outcome.Parts[:1] },
	} {
		d := *good
		edit(&d)
		if d.Verify(p.Pool) == nil {
			t.Error("a rerun verifies with", name)
		}
	}
	binding, short, lapsed := *good, *good, *good
	binding.Outcome, short.Outcome.Parts, lapsed.After.Roster = *first, good.Outcome.Parts[:1], pool.Hash{1}
	if _, err := binding.Under(p.Pool); err == nil || short.BoundTo(p.Pool, first) == nil || lapsed.Verify(p.Pool) != signed.ErrLapsed {
		t.Error("the first dispatch is read as its rerun, or one with few parts is bound to it, or one has not lapsed")
	}
	good.Correction.First.Dispatch[0]++
	if good.BoundTo(p.Pool, first) == nil {
		t.Error("a rerun is bound to a dispatch that it does not name")
	}
}

func TestNoAgentSealsARerunThatLeavesOutOtherRegionsThanAtFirst(t *testing.T) {
	p, _ := correctable()
	draft := p.DraftOf(2)
	second, _ := draft.Under(p.Pool)
	for _, absent := range [][]int{nil, {3}, {3, 4}} {
		head := *draft.Outcome.Head
		if head.Absent = absent; head.Check(second.Current()) == nil {
			t.Error("its head passes without regions", absent)
		}
	}
}

func TestNothingOfTheBindingRunCountsInARerunFromItsIntervalOnNorTheReverse(t *testing.T) {
	p := pooltest.New(4, 2)
	before, notice := p.Save(), p.Notice(1)
	first := p.Save()
	lock := p.Lock(first, first.Ballot)
	if first.Verify(p.Pool) != nil || lock.Verify(p.Pool) != nil || notice.Verify(p.Pool) != nil { // and their checks are remembered
		t.Fatal("the binding run is at fault")
	}
	draft := p.DraftOf(2)
	second, _ := draft.Under(p.Pool)
	if err := before.Verify(second); err != nil {
		t.Error("the dispatch that it ramps from does not count:", err)
	}
	if first.Verify(second) == nil || lock.Verify(second) == nil || notice.Verify(second) == nil {
		t.Error("the first dispatch, its lock or a notice counts in the rerun")
	}
	if superseded, _ := second.Version(1); lock.Certificate.Header.Verify(superseded) == nil {
		t.Error("a header of the binding run counts in the rerun")
	}
	other, _ := p.DraftOf(2).Under(p.Pool)
	if draft.Outcome.Verify(p.Pool) == nil || draft.Outcome.Verify(other) == nil {
		t.Error("a rerun's dispatch counts in the binding run, or in another rerun")
	}
}

func TestARerunTakesOnlyTheKeysThatAreInForce(t *testing.T) {
	p, first := correctable()
	retired, lapsed := p.Secret(pool.Replica(2)), p.DraftOf(2).Correction
	p.Rotate(pool.Replica(2))
	if _, err := lapsed.Terms(p.Save().Base(), first.Head.Absent); err == nil {
		t.Error("a correction outlasts an amendment")
	}
	second, _ := p.DraftOf(2).Under(p.Pool)
	for secret, counts := range map[*pool.Secret]bool{retired: false, p.Secret(pool.Replica(2)): true} {
		h := signed.Header{Roster: second.Current().Hash, Interval: 2, Turn: second.Current().FirstTurn + 2, Round: 1, Leader: 2}
		if h.Sign(secret); (h.Verify(second.Current()) == nil) != counts {
			t.Errorf("a key that is in force (%t): %v", counts, h.Verify(second.Current()))
		}
	}
}

func TestARerunHoldsJustTheRegionsThatItsLeavesName(t *testing.T) {
	p := pooltest.New(7, 2)
	p.Save()
	first := p.Save()
	d := p.DraftOf(2).Rerun
	asked := d.Correction.Digest()
	for _, held := range [][]int{{3, 2}, {1}} {
		d.Correction.Without = held
		if d.Correction.Fits(p.Pool, first) == nil || d.Correction.Digest() == asked {
			t.Error("it may go without regions", held, "or its leaves do not cover those")
		}
	}
	if d.Correction.Without = []int{2}; d.BoundTo(p.Pool, first) == nil {
		t.Error("it covers a region that was to be held")
	}
	d.Outcome.Head.Absent, d.Outcome.Parts[1].Commitment = []int{2}, p.Record(1).Outcome.Parts[1].Commitment
	if d.Outcome.Parts[1].Commitment[0]++; d.BoundTo(p.Pool, first) != nil {
		t.Error("a held region must repeat the commitment of a bid that was not used")
	}
}

func TestAPoolThatBeganTogetherHoldsNoRegionInARerunOfItsFirstDispatch(t *testing.T) {
	p := pooltest.New(4, 2)
	founding := p.Pool.Founding
	founding.Settings.BeginTogether = true
	p.Pool, _ = pool.Found(founding)
	for interval, fits := range []bool{false, true} {
		first := p.Save()
		c := p.DraftOf(first.Last()).Correction
		c.Without = []int{4}
		if err := c.Fits(p.Pool, first); (err == nil) != fits {
			t.Errorf("interval %d: %v", interval+1, err)
		}
	}
}
