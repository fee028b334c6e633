package agent

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/timer"
)

const keptPrefix = "note of "

func keptKey(region int) string { return keptPrefix + strconv.Itoa(region) }

// keeping holds one note for each other region that has asked, and replies to their queries. It signs no reply until that
// region's note is on the disk, and never gives up a note for one from a disk that lacks it.
//
// It replies even while the agent is recovering. After a blackout every agent is, and they must not wait for one another.
type keeping struct {
	signer *signer.Agent
	clock  *timer.Clock
	out    *machine.Output

	notes    map[int]*signed.RevisionNote // by region
	unstored map[int]bool                 // the regions whose notes the disk lacks
	last     map[int]replied              // by region, since each replica brings the same query
	version  int                          // of the roster whose regions those are
	write    timer.Timer                  // paces the writes that are made for notes alone
	replicas [pool.MaxReplicas + 1]carrier
}

type replied struct {
	query pool.Hash
	reply *signed.Reply
}

// A carrier is a replica, as it brings queries and takes replies.
type carrier struct {
	ration  timer.Ration
	checks  timer.Ration          // see mayWait
	brought map[int]pool.Hash     // by region: the last query that it brought
	owed    map[int]*signed.Reply // by region
	lacks   bool                  // it may lack some of the notes
	share   timer.Timer           // when it may next be sent them
}

// newKeeping passes over a note that cannot be read. To have lost it is a fault, which two quorums allow for.
func newKeeping(s *signer.Agent, clock *timer.Clock, out *machine.Output, stored map[string][]byte) *keeping {
	k := &keeping{signer: s, clock: clock, out: out, notes: map[int]*signed.RevisionNote{}, unstored: map[int]bool{}, last: map[int]replied{}}
	for key := range stored {
		if n := new(signed.RevisionNote); strings.HasPrefix(key, keptPrefix) && machine.Load(stored, key, n) == nil {
			k.notes[n.Region] = n
		}
	}
	for id := range k.replicas {
		k.replicas[id].owed, k.replicas[id].brought = map[int]*signed.Reply{}, map[int]pool.Hash{}
	}
	return k
}

// onQueries gives a replica twice the ration that a correct one uses, so that none can fill the agent's line with replies.
func (k *keeping) onQueries(id int, m *message.Queries) error {
	k.followRoster()
	c, roster := &k.replicas[id], k.signer.Pool().Current()
	for _, q := range m.List {
		if q.Version != roster.Version || !c.ration.Take(k.clock.Running, limits.PerQuery/2, 2*limits.QueriesAtOnce(len(roster.Agents))) {
			continue // it is sent again
		}
		if digest := q.Digest(roster); k.last[q.Region].query != digest {
			again := c.brought[q.Region] == digest
			if roster.Member(pool.Agent(q.Region)) != nil {
				c.brought[q.Region] = digest
			}
			if !k.vouchedFor(q, digest) {
				if !again && k.mayWait(c, q) {
					continue
				}
				if err := q.Verify(k.signer.Pool()); err != nil {
					return err
				}
			}
			reply, err := k.reply(q)
			if err != nil {
				return nil // the agent lacks its key
			}
			k.last[q.Region] = replied{digest, reply}
		}
		c.owed[q.Region] = k.last[q.Region].reply
	}
	return nil
}

// vouchedFor reports whether a majority of the replicas have brought a query. One of them is correct, and has checked
// its two signatures, which would be most of the agent's work. Until it has rejoined, those replicas may be retired ones.
func (k *keeping) vouchedFor(q *signed.Query, digest pool.Hash) bool {
	roster, bringers := k.signer.Pool().Current(), 0
	for _, m := range roster.Replicas {
		if k.replicas[m.Party.ID].brought[q.Region] == digest {
			bringers++
		}
	}
	return bringers >= roster.Majority() && k.signer.Rejoined()
}

// mayWait reports whether a query is left for the other replicas to bring too, since the agent has checked many of late.
// If none does, it is checked when it comes again.
func (k *keeping) mayWait(c *carrier, q *signed.Query) bool {
	agents := len(k.signer.Pool().Current().Agents)
	return q.Note != nil && k.signer.Rejoined() && !c.checks.Take(k.clock.Running, limits.PerCheck(agents), limits.ChecksAtOnce)
}

func (k *keeping) reply(q *signed.Query) (*signed.Reply, error) {
	held := k.notes[q.Region]
	if held != nil && q.Lacks(held) && held.Verify(k.signer.Pool()) != nil {
		held = nil // a majority of the replicas made it up, and it must not keep the region out once they are replaced
	}
	if held != nil && q.Lacks(held) {
		return &signed.Reply{Region: q.Region, Keeper: k.signer.Party().ID, Serial: q.Serial, Lacked: held}, nil
	}
	if q.Note != nil && (held == nil || held.Before(q.Note.Revision)) {
		k.notes[q.Region], k.unstored[q.Region] = q.Note, true
	}
	return k.signer.Reply(q)
}

// linked has a replica sent all the notes, once no interval is open. It may have missed some, and those that had them may lie or be gone. The
// replicas outlast the agents that an amendment removes, and so they are all sent the notes after one of those too.
func (k *keeping) linked(id int) {
	c := &k.replicas[id]
	c.lacks, c.share = true, max(c.share, timer.Timer(k.clock.Running+limits.IdleHeartbeat))
}

func (k *keeping) followRoster() {
	p := k.signer.Pool()
	if k.version == p.Current().Version {
		return
	}
	k.version = p.Current().Version
	clear(k.last)
	for id := range k.replicas {
		clear(k.replicas[id].owed)
		clear(k.replicas[id].brought)
		k.linked(id)
	}
	for region, n := range k.notes {
		if n.Lapsed(p) {
			delete(k.notes, region)
			delete(k.unstored, region)
			k.out.Put(keptKey(region), nil)
		}
	}
}

// step must come after all else that may have something to store. open says that the agent is working on an interval.
func (k *keeping) step(open bool) {
	k.followRoster()
	if len(k.unstored) > 0 && (len(k.out.Store) > 0 || k.write.Due(k.clock.Running, limits.PauseAfterKeeping(open))) {
		for region := range k.unstored {
			k.out.Put(keptKey(region), k.notes[region])
		}
		clear(k.unstored)
	}
	for _, m := range k.signer.Pool().Current().Replicas {
		c := &k.replicas[m.Party.ID]
		k.sendReplies(m.Party, c)
		c.lacks = c.lacks && len(k.notes) > 0
		if c.lacks && !open && c.share.Due(k.clock.Running, limits.ShareNotes) {
			c.lacks = false
			k.out.Post(m.Party, message.NotesOf(k.notes))
		}
	}
}

func (k *keeping) sendReplies(to pool.Party, c *carrier) {
	if len(c.owed) == 0 {
		return
	}
	var list []*signed.Reply
	for _, region := range slices.Sorted(maps.Keys(c.owed)) {
		if !k.unstored[region] {
			list = append(list, c.owed[region])
			delete(c.owed, region)
		}
	}
	if list != nil {
		k.out.Post(to, &message.Replies{List: list})
	}
}
