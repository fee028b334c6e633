package upgrade

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// oldPool has five intervals of format 2, with a refusal of each kind.
func oldPool() *pooltest.Pool {
	p := pooltest.New(4, 2).InFormat(2)
	p.Save()
	p.Refuse(2, "the pool was down")
	p.RefuseWithoutAgents("too few agents were up")
	p.Save()
	return p
}

func ledgerOf(replica int, p *pooltest.Pool) *Summary {
	s := &Summary{Replica: replica}
	for _, r := range p.Records {
		s.Outcomes = append(s.Outcomes, *r.Outcome.Summary())
	}
	return s
}

// lockOn is a lock on an outcome that so many agents have certified.
func lockOn(p *pooltest.Pool, o *signed.Outcome, agents int) *signed.Lock {
	first, _ := o.Span()
	h := signed.Header{
		Roster: o.Voters, Interval: first, Turn: 1, Round: 5, Leader: 1,
		Final: true, Refuses: !o.Saved(), Previous: o.Previous(), Update: o.Digest(),
	}
	h.Sign(p.Secret(pool.Replica(1)))
	return &signed.Lock{Certificate: *p.Certify(h, agents, 2, 3), Head: o.Head, Seal: o.Seal, Refusal: o.Refusal}
}

func draft(p *pooltest.Pool, ledgers ...*Summary) (*pool.Amendment, error) {
	now := p.Pool.Current()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Format: pool.OldestLiveFormat}
	return a, Draft(p.Pool, a, ledgers)
}

// oldStore is that of an agent with this newest outcome and this lock.
func oldStore(latest *signed.Outcome, lock *signed.Lock) map[string][]byte {
	var out machine.Output
	out.Put(decisionKey, &message.Decision{Latest: latest.Summary()})
	out.Put(voterKey, pool.Fields(func(c *wire.Coder) {
		c.Fixed([]byte{byte(latest.Last() + 1), 1, 5})
		wire.Optional(c, &lock)
	}))
	out.Store["piece 1"], out.Store["proof/1"] = []byte("gone"), []byte("kept")
	return out.Store
}

// agentOf makes agent 1's folder, with a store.
func agentOf(t *testing.T, p *pooltest.Pool, stored map[string][]byte) *folder.Party {
	party := &folder.Party{Dir: t.TempDir(), Region: p.Regions[0], Keys: pool.Keyring{p.Secret(pool.Agent(1))}}
	party.Config = folder.Config{Party: pool.Agent(1), Pool: folder.PoolFile, Fingerprint: p.Pool.Fingerprint()}
	data := must(disk.Open(party.DataDir()))
	defer data.Close()
	return must(party, must(disk.OpenStore(data)).Write(disk.Changes(stored)))
}

func consent(party *folder.Party, p *pool.Pool, a *pool.Amendment, ledgers []*Summary) error {
	_, err := Consent(party, p, a, ledgers, func() (*folder.Consent, error) { return party.Consent(p, a) })
	return err
}

func isFenced(party *folder.Party) bool {
	_, err := os.Stat(filepath.Join(party.DataDir(), "format-5"))
	return err == nil
}

func expect(t *testing.T, what string, err error, words string) {
	t.Helper()
	if (err == nil) != (words == "") || err != nil && !strings.Contains(err.Error(), words) {
		t.Errorf("%s: got %v, and expected %q", what, err, words)
	}
}

func TestTheSwitchIsDraftedOnlyFromLedgersThatLeaveNoDoubt(t *testing.T) {
	p := oldPool()
	want := p.Fork().Upgrade().Closing
	after := func(replica int, more func(*pooltest.Pool)) *Summary {
		ahead := p.Fork()
		more(ahead)
		return ledgerOf(replica, ahead)
	}
	with := func(replica int, change func(*Summary)) *Summary {
		s := ledgerOf(replica, p)
		change(s)
		return s
	}
	accuses := func(s *Summary) { s.Convicted = []pool.Hash{{1}, {1}} }
	if a := must(draft(p, ledgerOf(1, p), with(2, accuses), with(3, accuses))); !slices.Equal(a.Convicted, []pool.Key{{1}}) {
		t.Errorf("a majority hold a proof, and it lists %v", a.Convicted)
	}
	ahead := p.Fork()
	next, refusing := lockOn(p, ahead.Save(), 3), lockOn(p, p.NextRefusal(1, "too few"), 0)
	later := lockOn(p, ahead.Save(), 3)
	rival := p.Fork()
	rival.Records = rival.Records[:3]
	rival.RefuseWithoutAgents("stolen keys")
	for name, c := range map[string]struct {
		others []*Summary
		says   string
	}{
		"a majority":                {[]*Summary{ledgerOf(2, p)}, ""},
		"one alone":                 {nil, "at least 2 replicas"},
		"a stranger":                {[]*Summary{ledgerOf(4, p)}, "no such replica"},
		"an old lock":               {[]*Summary{with(2, func(s *Summary) { s.Lock = lockOn(p, p.Latest(), 3) })}, ""},
		"refusing later, all given": {[]*Summary{with(2, func(s *Summary) { s.Lock = lockOn(p, ahead.NextRefusal(1, ""), 0) }), ledgerOf(3, p)}, ""},
		"one twice":                 {[]*Summary{ledgerOf(1, p)}, "given twice"},
		"a power cut":               {[]*Summary{after(2, func(p *pooltest.Pool) { p.Save() })}, ""},
		"one lags":                  {[]*Summary{ledgerOf(2, ahead)}, "holds interval 7, and a majority only 5"},
		"the third is empty":        {[]*Summary{ledgerOf(2, p), {Replica: 3}}, ""},
		"a lone refusal":            {[]*Summary{after(2, func(p *pooltest.Pool) { p.RefuseWithoutAgents("") })}, "holds interval 6"},
		"another history":           {[]*Summary{ledgerOf(2, rival)}, "differ on interval 5"},
		"a refusal left out":        {[]*Summary{with(2, func(s *Summary) { s.Outcomes = slices.Delete(s.Outcomes, 1, 2) })}, "does not follow"},
		"a forged refusal":          {[]*Summary{with(2, func(s *Summary) { s.Outcomes[2].Receipts = nil })}, "interval 4"},
		"a forged end":              {[]*Summary{with(2, func(s *Summary) { s.Outcomes[3].Seal[0]++ })}, "interval 5"},
		"one holds a proof":         {[]*Summary{with(2, accuses)}, "only some of those replicas hold a proof"},
		"it alone does":             {[]*Summary{with(2, accuses), ledgerOf(3, p)}, ""},
		"a lock":                    {[]*Summary{with(2, func(s *Summary) { s.Lock, s.Holds = next, []pool.Hash{next.Digest()} })}, ""},
		"a lock on no body":         {[]*Summary{with(2, func(s *Summary) { s.Lock = next })}, "none of those replicas holds"},
		"a later lock":              {[]*Summary{with(2, func(s *Summary) { s.Lock = later })}, "has voted in interval 7"},
		"a forged lock":             {[]*Summary{with(2, func(s *Summary) { s.Lock = lockOn(p, p.NextDispatch(), 1) })}, "its lock"},
		"refusing":                  {[]*Summary{with(2, func(s *Summary) { s.Lock = refusing })}, "another replica may have committed"},
		"refusing, all given":       {[]*Summary{with(2, func(s *Summary) { s.Lock = refusing }), ledgerOf(3, p)}, ""},
	} {
		a, err := draft(p, append(c.others, ledgerOf(1, p))...)
		if expect(t, name, err, c.says); err == nil && (!reflect.DeepEqual(a.Closing, want) || must(p.Pool.Preview(a)).Format != pool.OldestLiveFormat) {
			t.Errorf("%s: it closes with %+v", name, a.Closing)
		}
	}
}

// A liar has cut its ledger back to that of a replica which lags, so the two agree.
func TestAnAgentConsentsOnlyToASwitchThatReachesAllThatItHolds(t *testing.T) {
	p := oldPool()
	ahead, rival := p.Fork(), p.Fork()
	sixth, seventh := ahead.Save(), ahead.Save()
	rival.Records = rival.Records[:3]
	otherFifth, otherSixth := rival.Save(), rival.Save()
	ledgers := []*Summary{ledgerOf(1, p), ledgerOf(2, p)}
	ledgers[1].Holds = []pool.Hash{sixth.Digest()}
	a := must(draft(p, ledgers...))
	for name, c := range map[string]struct {
		latest *signed.Outcome
		lock   *signed.Lock
		says   string
	}{
		"level":                 {p.Latest(), nil, ""},
		"behind":                {&p.Records[1].Outcome, nil, ""},
		"locked on the next":    {p.Latest(), lockOn(p, sixth, 3), ""},
		"one ahead":             {sixth, nil, ""},
		"locked after the next": {sixth, lockOn(p, seventh, 3), "has voted in interval 7"},
		"a lone refusal":        {p.Fork().RefuseWithoutAgents(""), nil, "do not lead to"},
		"two ahead":             {seventh, nil, "interval 7 that those ledgers do not lead to"},
		"another outcome":       {otherFifth, nil, "do not lead to"},
		"after another outcome": {otherSixth, nil, "do not lead to"},
	} {
		party := agentOf(t, p, oldStore(c.latest, c.lock))
		expect(t, name, consent(party, p.Pool, a, ledgers), c.says)
		if isFenced(party) != (c.says == "") {
			t.Errorf("%s: the old program must be shut out just if the agent may consent", name)
		}
	}
	expect(t, "an empty disk", consent(agentOf(t, p, nil), p.Pool, a, ledgers), "")
	party := agentOf(t, p, oldStore(p.Latest(), nil))
	expect(t, "an empty closing", consent(party, p.Pool, &pool.Amendment{Format: pool.OldestLiveFormat}, ledgers), "not what those ledgers give")
	must(party.Consent(p.Pool, &pool.Amendment{Version: a.Version, Parent: a.Parent}))
	if expect(t, "another draft under way", consent(party, p.Pool, a, ledgers), "already consented"); isFenced(party) {
		t.Error("a consent that was refused has shut the old program out")
	}
	running := must(disk.Open(party.DataDir()))
	defer running.Close()
	expect(t, "a running agent", consent(party, p.Pool, a, ledgers), "stop it first")

	p.Upgrade()
	expect(t, "the dispatch that the liar hid", sixth.Verify(p.Pool), "")
	expect(t, "a later one", seventh.Verify(p.Pool), "when the format was switched")
}

func TestAFolderIsNotConvertedIfTheSwitchVoidsWhatItHolds(t *testing.T) {
	p := oldPool()
	ahead, unswitched := p.Fork(), p.Pool
	ahead.Save()
	party := agentOf(t, p, oldStore(ahead.Save(), nil))
	p.Upgrade()
	for says, given := range map[string]*pool.Pool{
		"would void it": p.Pool, "still in format 2": unswitched, "another pool": pooltest.New(4, 2).Pool,
	} {
		_, err := Folder(party, given)
		if expect(t, "upgrade", err, says); isFenced(party) {
			t.Error("the folder has been changed")
		}
	}
}

func TestWhatTheReplicasAloneSignedBeyondTheClosingIsForgotten(t *testing.T) {
	p := oldPool()
	ahead := p.Fork()
	refusal := ahead.RefuseWithoutAgents("too few")
	certified, alone := oldStore(p.Latest(), lockOn(p, refusal, 3)), oldStore(refusal, lockOn(p, refusal, 0))
	p.Upgrade()
	if keys := slices.Sorted(maps.Keys(changesTo(certified, p.Pool).Store)); !slices.Equal(keys, []string{amendmentsKey, "piece 1"}) {
		t.Errorf("with the agents' signatures, it changes %v", keys)
	}
	if keys := slices.Sorted(maps.Keys(changesTo(alone, p.Pool).Store)); !slices.Equal(keys, []string{amendmentsKey, decisionKey, "piece 1", voterKey}) {
		t.Errorf("without them, it changes %v", keys)
	}
}

func TestAPowerCutAtAnyStepLeavesAFolderThatCanBeConvertedAgain(t *testing.T) {
	p := oldPool()
	old := oldStore(p.Latest(), lockOn(p, p.NextDispatch(), 3))
	party := agentOf(t, p, old)
	p.Upgrade()
	storeOf := func(data disk.FS) map[string][]byte { return must(disk.OpenStore(data)).All() }
	for steps, finished := 0, false; !finished; steps++ {
		for seed := range uint64(8) {
			data := disktest.New()
			must(0, must(disk.OpenStore(data)).Write(disk.Changes(old)))
			data.FailAfter(steps)
			_, err := convert(party, p.Pool, data)
			finished = err == nil
			data.PowerLoss(rand.New(rand.NewPCG(seed, 0)))
			untouched := reflect.DeepEqual(storeOf(data), old)
			if starts := CheckCurrent(party, p.Pool, storeOf(data)) == nil; starts == untouched || finished && !starts {
				t.Fatalf("after %d steps, it is %v that the party starts on %q", steps, starts, storeOf(data))
			}
			if !untouched && must(disk.FormatOf(data)) != pool.OldestLiveFormat {
				t.Fatalf("after %d steps, the old program would start on a converted store", steps)
			}
			must(convert(party, p.Pool, data))
			now := storeOf(data)
			if len(now) != len(old) || now["piece 1"] != nil || !bytes.Equal(now[voterKey], old[voterKey]) {
				t.Fatalf("after %d steps and a second run, the store is %q", steps, now)
			}
			must(0, must(disk.OpenStore(data)).Write(disk.Changes(map[string][]byte{"piece 1": []byte("new")})))
			if must(convert(party, p.Pool, data)); storeOf(data)["piece 1"] == nil {
				t.Fatal("a third run deletes what the new program has stored")
			}
		}
	}
}

func TestRootLeavesNoFileThatTheServiceCannotUse(t *testing.T) {
	p := oldPool()
	party := agentOf(t, p, oldStore(p.Latest(), nil))
	if os.Chown(party.Dir, os.Geteuid()+1, -1) != nil {
		t.Skip("only root can give a folder away")
	}
	p.Upgrade()
	_, err := Folder(party, p.Pool)
	expect(t, "upgrade", err, "run this as the user who owns")
}

func TestAnUpgradedRegionWatchesTheLinesThatANewOneWould(t *testing.T) {
	p := oldPool()
	party := agentOf(t, p, oldStore(p.Latest(), nil))
	party.Region.Lines[0].LimitMW, party.Region.Ties[0].LimitMW = 40, 50
	party.Region.Ties[1].LimitMW, party.Region.Ties[1].EmergencyMW = 50, 60
	path := party.Path(folder.RegionFile)
	must(0, folder.WriteRegion(path, party.Region))
	p.Upgrade()
	if notes := fmt.Sprint(must(Folder(party, p.Pool))); !strings.Contains(notes, "2 rated branches") {
		t.Errorf("the operator is told %s", notes)
	}
	r := must(folder.ReadRegion(path))
	if got := [3]float64{r.Lines[0].EmergencyMW, r.Ties[0].EmergencyMW, r.Ties[1].EmergencyMW}; got != [3]float64{40, 50, 60} {
		t.Errorf("the emergency ratings are %v", got)
	}
}

func TestEveryCopyOfAFolderIsUpgradedToTheSameVaultKey(t *testing.T) {
	p := oldPool()
	first, second := agentOf(t, p, oldStore(p.Latest(), nil)), agentOf(t, p, oldStore(p.Latest(), nil))
	p.Upgrade()
	must(Folder(first, p.Pool))
	must(Folder(second, p.Pool))
	if must(first.VaultKey()) != must(second.VaultKey()) {
		t.Error("the second key could not read the first one's vault")
	}
}

func TestOnlyAReplicaThatStoppedForTheSwitchHasNoVaultsToFetch(t *testing.T) {
	for p, level := range map[*pooltest.Pool]bool{pooltest.New(4, 2).InFormat(2): true, oldPool(): false} {
		party := agentOf(t, p, map[string][]byte{"founded": {1}})
		party.Config.Party, party.Region = pool.Replica(1), nil
		p.Upgrade()
		must(Folder(party, p.Pool))
		data := must(disk.Open(party.DataDir()))
		if marked := must(disk.OpenStore(data)).All()["vault/caught-up"] != nil; marked != level {
			t.Errorf("level: %v, but marked: %v", level, marked)
		}
		data.Close()
	}
}

func TestNoSummaryClosesALedgerOfFormat4(t *testing.T) {
	p := pooltest.New(4, 2).InFormat(4)
	p.Save()
	a, err := draft(p, ledgerOf(1, p), ledgerOf(2, p), ledgerOf(3, p))
	if err != nil || a.Closes != 0 {
		t.Errorf("the switch closes at %d: %v", a.Closes, err)
	}
}
