package agent

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// told writes down what the agent says of its inputs. The tests of packages node and sim have the real store.
type told struct {
	newest  signed.Revision
	version int
	lost    []signed.Revision
	vouched bool
	author  uint64
}

func (d *told) Newest() signed.Revision      { return d.newest }
func (d *told) Number(version int, _ uint64) { d.version = version }
func (d *told) Lose(r signed.Revision)       { d.lost = append(d.lost, r) }
func (d *told) Vouch(signed.Revision)        { d.vouched = true }

func (d *told) Lineage() signed.Lineage {
	return signed.Lineage{Newest: d.newest, Runs: []signed.Stretch{{Run: d.author}}}
}

// restartedAtRevision5 returns an agent that has caught up, and has yet to hear of its notes.
func restartedAtRevision5(t *testing.T) (*bench, *told) {
	b, disk := started(t), &told{newest: signed.Revision{Version: 1, Count: 5}}
	b.revisions = disk
	b.restart()
	b.admit()
	return b, disk
}

// atRevision5 is the same, but the other agents have said that they keep nothing which its disk lacks.
func atRevision5(t *testing.T) (*bench, *told) {
	b, disk := restartedAtRevision5(t)
	b.link(1, 2)
	b.send(1, b.agree(b.asked(), 2, 3))
	return b, disk
}

// shown is a replica's answer, with a note that a region's agent signed in an earlier run.
func (b *bench) shown(region int, count uint64) *message.Note {
	roster := b.p.Pool.Current()
	n := &signed.RevisionNote{Region: region, Revision: signed.Revision{Version: roster.Version, Count: count}}
	n.Signature = b.p.Secret(pool.Agent(region)).Sign(n.Digest(roster))
	return &message.Note{Signed: n, Stored: true}
}

func TestAnAgentBidsNothingUntilAMajorityHaveShownTheirNotes(t *testing.T) {
	b, disk := atRevision5(t)
	b.send(1, new(message.Note), new(message.Note))
	if b.Status().Open != 0 || b.Status().Rejoined || disk.version != 0 {
		t.Fatal("the agent went by one replica's word")
	}
	b.send(2, b.shown(1, 4))
	if sent[signed.Report](b) == nil || disk.version != 1 || disk.lost != nil || disk.vouched {
		t.Fatalf("the agent should bid, with nothing lost and nothing vouched for: %+v", disk)
	}
	if b.send(3, b.shown(1, 5)); !disk.vouched || disk.lost != nil {
		t.Errorf("two replicas have vouched for the disk: %+v", disk)
	}
}

func TestOneReplicaCanShowALossThoughTheOthersHideIt(t *testing.T) {
	b, disk := atRevision5(t)
	b.send(1, b.shown(1, 5))
	b.send(2, new(message.Note))
	disk.newest.Count = 9 // it has counted past the note since
	b.send(3, b.shown(1, 6), b.shown(1, 7))
	if want := []signed.Revision{{Version: 1, Count: 6}}; !slices.Equal(disk.lost, want) {
		t.Errorf("the losses are %v, want %v", disk.lost, want)
	}
}

// The disk's revision 4 is not the one that the note is of.
func TestANoteThatAnotherRunCountedShowsALossThoughTheDiskIsAhead(t *testing.T) {
	for name, answer := range map[string]func(n *signed.RevisionNote) *message.Note{
		"the newest": func(n *signed.RevisionNote) *message.Note { return &message.Note{Signed: n} },
		"displaced":  func(n *signed.RevisionNote) *message.Note { return &message.Note{Displaced: n} },
	} {
		t.Run(name, func(t *testing.T) {
			b, disk := atRevision5(t)
			disk.author = 7
			n := b.shown(1, 4).Signed
			n.Author = 8
			if b.send(1, answer(n)); disk.lost != nil || !b.notes(machine.Rejected) {
				t.Fatal("a replica has changed the author of a note")
			}
			for _, author := range []uint64{7, 8} {
				n.Author = author
				n.Signature = b.p.Secret(pool.Agent(1)).Sign(n.Digest(b.p.Pool.Current()))
				if b.send(1, answer(n)); (disk.lost != nil) != (author == 8) {
					t.Errorf("after a note by run %d the losses are %v", author, disk.lost)
				}
			}
			disk.author, disk.lost, b.noted.found = 0, nil, disk.newest
			if b.send(1, answer(n)); disk.lost != nil {
				t.Error("a revision whose author the disk has forgotten is taken for another's")
			}
		})
	}
}

func TestAReplicaCannotInventALoss(t *testing.T) {
	b, disk := atRevision5(t)
	raised := b.shown(1, 5)
	raised.Signed.Count++
	unversioned := b.shown(1, 9)
	unversioned.Signed.Version = 0
	for _, m := range []*message.Note{raised, b.shown(2, 9)} {
		if b.send(1, m); !b.notes(machine.Rejected) {
			t.Errorf("the agent took %+v", m.Signed)
		}
	}
	b.send(1, unversioned)
	b.send(2, new(message.Note))
	disk.newest.Count = 9
	b.send(1)
	own := sent[message.Note](b)
	if b.send(1, own, &message.Note{Displaced: own.Signed}); own.Signed.Count != 9 || disk.lost != nil {
		t.Errorf("the agent has lost %v", disk.lost)
	}
}

func TestANoteOfAnUnknownRosterIsJudgedOnceThatIsKnown(t *testing.T) {
	b, disk := atRevision5(t)
	amendment := b.p.Rotate(pool.Agent(2))
	b.send(1, new(message.Note))
	if b.send(2, b.shown(1, 1)); b.Status().Compared || b.notes(machine.Rejected) {
		t.Fatal("an answer that cannot be judged yet must neither count nor be rejected")
	}
	if b.send(2, &message.Amendments{List: []*pool.Amendment{amendment}}); len(disk.lost) != 1 || !b.Status().Compared {
		t.Errorf("the agent should have found its loss: %+v", disk)
	}
}

func TestANoteIsOfferedUntilItIsStoredAndAgainOnANewLink(t *testing.T) {
	b, _ := atRevision5(t)
	b.send(2, new(message.Note))
	b.send(1, new(message.Note))
	own := sent[message.Note](b).Signed
	offers := func(answers ...message.Message) bool {
		b.now = b.now.Add(time.Second)
		b.send(1, answers...)
		return sent[message.Note](b) != nil && sent[message.Note](b).Signed != nil
	}
	if !offers(&message.Note{Signed: own}) || offers(&message.Note{Signed: own, Stored: true}) {
		t.Error("only a replica that has not stored the note is to be offered it")
	}
	if offers(b.shown(1, 4)) {
		t.Error("an older answer, which a detour has delayed, undoes a newer one")
	}
	b.Connected(b.now, 1)
	if offers() || !offers(new(message.Note)) {
		t.Error("a replica that is back is first asked what it has, and then refilled")
	}
}

func TestAnAgentWithNoStoreOfInputsIgnoresNotes(t *testing.T) {
	b := ready(t)
	b.send(1, b.shown(1, 9))
}

// The replicas have dropped the region's notes, and so show none.
func TestARegionThatHasBeenOutOfThePoolDoesNotTrustAFolderFromBeforeItsReturn(t *testing.T) {
	for name, c := range map[string]struct {
		found signed.Revision
		lost  []signed.Revision
	}{
		"an old folder":           {signed.Revision{Version: 1, Count: 5}, []signed.Revision{{Version: 3}}},
		"an empty folder":         {signed.Revision{}, []signed.Revision{{Version: 3}}},
		"a folder that is as new": {signed.Revision{Version: 3, Count: 1}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			b, disk := started(t), &told{newest: c.found}
			b.revisions = disk
			b.restart()
			lapsed := b.shown(1, 9) // a note from before it left shows nothing, and a thief may have its key by now
			lapsed.Displaced = lapsed.Signed
			b.send(1, &message.Amendments{List: b.p.Readmit(1)}, lapsed)
			b.restart()
			b.admit()
			b.send(1, lapsed)
			b.send(2, new(message.Note))
			b.send(1, b.agree(b.asked(), 2, 3))
			if !b.Status().Compared || !slices.Equal(disk.lost, c.lost) {
				t.Errorf("the losses are %v, want %v, and the status is %+v", disk.lost, c.lost, b.Status())
			}
		})
	}
}

func TestAnAgentLeavesTheOpenIntervalWhenALateNoteShowsALoss(t *testing.T) {
	b, _ := atRevision5(t)
	b.send(1, new(message.Note))
	if b.send(2, new(message.Note)); b.Status().Open == 0 {
		t.Fatal("the agent has not bid")
	}
	if b.Receive(b.now, 3, b.shown(1, 6)); b.Status().Open != 0 {
		t.Error("the agent would still seal the interval")
	}
}

// The change came while no replica was in reach. Were the bid to leave first, it could be saved though no replica knew of the change.
func TestANoteLeavesAheadOfTheBidThatIsMadeFromItsInputs(t *testing.T) {
	b, disk := atRevision5(t)
	b.Receive(b.now, 1, b.shown(1, 4))
	b.Receive(b.now, 2, b.shown(1, 4))
	noted, bids := map[pool.Party]bool{}, 0
	for _, p := range b.Step(b.now).Send {
		switch m := p.Message.(type) {
		case *message.Note:
			noted[p.To] = m.Signed != nil && m.Signed.Revision == disk.newest
		case *signed.Report:
			bids++
			if p.To.ID != 3 && !noted[p.To] { // replica 3 is still to be asked what it has
				t.Errorf("%s is sent the bid before the note", p.To)
			}
		}
	}
	if bids == 0 {
		t.Error("the agent has not bid")
	}
}

func TestAReplicaThatHasYetToRefillItsDiskMakesNoMajority(t *testing.T) {
	for name, last := range map[string]int{"it is refilled": 1, "all have answered": 3} {
		t.Run(name, func(t *testing.T) {
			b, disk := atRevision5(t)
			unsure := b.shown(1, 5)
			unsure.Unsure = true
			b.send(2, b.shown(1, 5))
			b.Connected(b.now, 2)
			if b.send(1, unsure); b.Status().Compared || disk.vouched {
				t.Fatal("the agent went by an emptied disk, which may have had the only other note")
			}
			b.now = b.now.Add(time.Second)
			if !slices.ContainsFunc(b.Step(b.now).Send, func(e message.Envelope) bool {
				_, asks := e.Message.(*message.Note)
				return asks && e.To.ID == 1
			}) {
				t.Error("the replica is not asked again")
			}
			if b.send(last, &message.Note{Unsure: last == 3}); !b.Status().Compared {
				t.Error("the agent still waits")
			}
		})
	}
}

func TestAReplicaCanTellOfAnEarlierRunsBidOnlyUntilTheAgentHasRejoined(t *testing.T) {
	b := started(t)
	b.restart()
	if b.send(1, &message.StatusToAgent{}); b.Status().BidBefore != 0 {
		t.Fatal("no replica holds a report")
	}
	if b.send(1, &message.StatusToAgent{BornMs: 1}); b.Status().BidBefore != 1 {
		t.Fatal("the agent has passed over its earlier bid")
	}
	b.restart()
	b.admit()
	if b.send(1, &message.StatusToAgent{BornMs: 1}); b.Status().BidBefore != 0 {
		t.Error("a liar could say so of every interval")
	}
}

// The agent has opened the interval both times, and the dispatch covers its region.
func TestAnAgentTakesNoEarlierRunsBidForItsOwn(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		b := ready(t).close()
		saved := b.run.Save()
		if restarted {
			b.restart()
			b.admit()
		}
		if b.commit(saved); b.Status().Committed != 1 || (b.Status().SavedOwn == 1) == restarted {
			t.Errorf("restarted: %t, and the status is %+v", restarted, b.Status())
		}
	}
}
