package folder

import (
	"bytes"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

var settings = pool.Settings{PeriodMs: 300_000, DeadlineMs: 60_000, MaxAbsent: 1}

func must[T any](v T, err error) T {
	ok(err)
	return v
}

func ok(err error) {
	if err != nil {
		panic(err)
	}
}

func refused(t *testing.T, err error, because string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), because) {
		t.Fatalf("got %v, want an error about %q", err, because)
	}
}

func smallGrid() *workload.Workload {
	return must(synth.Generate(synth.Options{Buses: 60, Regions: 4, Intervals: 3}))
}

func wholePool(t testing.TB) (string, *pool.Pool) {
	dir, w := t.TempDir(), smallGrid()
	return dir, must(Init(dir, InitOptions{Name: "trial", Regions: w.Base(), Schedule: w.Schedule, Replicas: 3, Settings: settings}))
}

func stored(p *Party) map[string][]byte {
	dir := must(disk.Open(p.DataDir()))
	defer dir.Close()
	return must(disk.OpenStore(dir)).All()
}

func TestInitGivesEachPartyItsOwnAndNothingElse(t *testing.T) {
	dir, p := wholePool(t)
	w := smallGrid()
	for _, r := range w.Base() {
		party := must(Open(Dir(dir, pool.Agent(r.ID))))
		files := map[string][]byte{}
		for _, name := range schedule.Files() {
			files[name], _ = os.ReadFile(filepath.Join(party.InputsDir(), name)) // any may be missing
		}
		// ParseSchedule refuses any row about another region's equipment.
		own := must(schedule.Parse(files, party.Region))
		if !reflect.DeepEqual(must(party.Region.With(own.Inputs(party.Region, 3))), must(r.With(w.Inputs(r.ID, 3)))) {
			t.Errorf("region %d's folder does not give its data", r.ID)
		}
	}
	for _, m := range p.Current().Members() {
		party := must(Open(Dir(dir, m.Party)))
		if len(party.Keys) != 1 || party.Keys.For(must(party.LoadPool()).Current(), m.Party) == nil || must(os.Stat(party.Dir)).Mode().Perm() != privateDir {
			t.Errorf("%s lacks its key, or its folder is open", m.Party)
		}
		if m.Party.IsReplica() && !reflect.DeepEqual(stored(party), replica.Founded()) {
			t.Errorf("%s is not founded", m.Party)
		}
	}
	_, err := Init(dir, InitOptions{Name: "trial", Regions: w.Base(), Replicas: 3, Settings: settings})
	refused(t, err, "not empty")
}

func TestOpenRefusesAFolderThatIsUnsafeOrMixedUp(t *testing.T) {
	dir, _ := wholePool(t)
	own, other := Dir(dir, pool.Agent(1)), Dir(dir, pool.Agent(2))
	for _, name := range []string{KeysFile, TokenFile, RegionFile} {
		ok(os.Chmod(filepath.Join(own, name), 0o640))
		_, err := Open(own)
		refused(t, err, "chmod 600")
		ok(os.Chmod(filepath.Join(own, name), private))
	}
	ok(os.Rename(filepath.Join(other, RegionFile), filepath.Join(own, RegionFile)))
	_, err := Open(own)
	refused(t, err, "describes region 2")

	ok(os.WriteFile(filepath.Join(own, KeysFile), []byte(`{"secret_seeds": ["5ec4e7"]}`), private))
	if _, err = Open(own); err == nil || strings.Contains(err.Error(), "5ec4e7") {
		t.Errorf("a damaged key file gave %v", err)
	}
}

func TestSwappedPoolFileIsNoticed(t *testing.T) {
	dir, _ := wholePool(t)
	_, other := wholePool(t)
	path := filepath.Join(dir, PoolFile)
	refused(t, SavePool(path, other), "another pool")
	ok(os.WriteFile(path, other.Marshal(), public))
	_, err := must(Open(Dir(dir, pool.Agent(1)))).LoadPool()
	refused(t, err, "not the confirmed")
}

func TestPoolFileNeitherGoesBackNorChangesSides(t *testing.T) {
	dir, first := wholePool(t)
	path := filepath.Join(dir, PoolFile)
	a := must(Readmit(dir, pool.Agent(2), pool.Replica(1), pool.Agent(2)))
	ok(SavePool(path, first))
	now := must(OpenPool(dir)).Current()
	party := must(Open(Dir(dir, pool.Agent(2))))
	if now.Hash != a.Digest() || len(party.Keys) != 2 || party.Keys.For(now, pool.Agent(2)) != party.Keys[1] {
		t.Fatal("the readmission is not in force")
	}
	fork := proposal(first, "a fork")
	fork.Consents = must(everyConsent(dir, first, fork))
	refused(t, SavePool(path, must(first.Amend(fork))), "a different version 2")
}

func proposal(p *pool.Pool, reason string) *pool.Amendment {
	return &pool.Amendment{Version: p.Current().Version + 1, Parent: p.Current().Hash, Reason: reason}
}

func TestOperatorConsentsToOneAmendmentForAVersion(t *testing.T) {
	dir, p := wholePool(t)
	own := Dir(dir, pool.Agent(1))
	signed := make([]*Consent, 8)
	var wg sync.WaitGroup
	for i := range signed {
		wg.Go(func() { signed[i], _ = must(Open(own)).Consent(p, proposal(p, fmt.Sprint(i))) })
	}
	wg.Wait()
	ok(os.RemoveAll(filepath.Join(own, dataDir)))
	count := 0
	for i, c := range signed {
		again, err := must(Open(own)).Consent(p, proposal(p, fmt.Sprint(i)))
		if c == nil {
			refused(t, err, "already consented")
		} else if count++; err != nil || *again != *c {
			t.Errorf("repeating a consent gave %v", err)
		}
	}
	if count != 1 {
		t.Errorf("it consented to %d amendments", count)
	}
}

func TestNobodyConsentsToAnAmendmentTooLargeForAClientToFollow(t *testing.T) {
	dir, p := wholePool(t)
	newcomer := pool.Member{Party: pool.Agent(900)}
	for bus := range 900_000 {
		newcomer.Territory.Buses = append(newcomer.Territory.Buses, 100_000+bus)
	}
	a := proposal(p, "a newcomer")
	a.Enrol = []*pool.Member{pool.Enrol(p.Founding.Name, newcomer, pool.SecretFromSeed(pool.Hash{9}))}
	_, err := must(Open(Dir(dir, pool.Agent(1)))).Consent(p, a)
	refused(t, err, "could not take")
}

// separate enrols a pool whose parties share nothing, and confirms none of them.
func separate(t *testing.T) (root string, p *pool.Pool) { return separateAt(t, "one.example.net:7111") }

func separateAt(t *testing.T, address string) (root string, p *pool.Pool) {
	root = t.TempDir()
	var members []*pool.Member
	var standIns []*StandIn
	for _, r := range smallGrid().Base() {
		m := pool.Member{Party: pool.Agent(r.ID)}
		e := must(Enrol(Dir(root, m.Party), "trial", m, Config{}, r))
		members, standIns = append(members, e.Member), append(standIns, e.StandIn)
	}
	m := pool.Member{Party: pool.Replica(1), Address: address}
	members = append(members, must(Enrol(Dir(root, m.Party), "trial", m, Config{}, nil)).Member)
	return root, must(Assemble("trial", settings, members, standIns...))
}

func TestPartyJoinsOnlyAPoolThatHoldsItsEnrolment(t *testing.T) {
	root, p := separate(t)
	_, impostors := separate(t)
	party := must(Open(Dir(root, pool.Agent(1))))
	_, err := party.LoadPool()
	refused(t, err, "has not joined")
	refused(t, party.Confirm(impostors, Unstated), "does not hold this folder's enrolment")
	// A roster is public, so anyone can assemble a second pool from it.
	twin := must(Assemble("trial", settings, p.Founding.Members))
	refused(t, party.Confirm(twin, Unstated), "lacks the stand-in")
	ok(party.Confirm(p, Unstated))
	refused(t, must(Open(party.Dir)).Confirm(twin, Unstated), "this is another")
}

func TestHistoryIsFoundedOnceAndNeverByAReplacement(t *testing.T) {
	root, p := separate(t)
	dir := Dir(root, pool.Replica(1))
	refused(t, must(Open(dir)).Confirm(p, Unstated), "add --found")
	ok(must(Open(dir)).Confirm(p, Found))
	if !reflect.DeepEqual(stored(must(Open(dir))), replica.Founded()) {
		t.Error("the history was not founded")
	}
	ok(os.RemoveAll(filepath.Join(dir, dataDir)))
	refused(t, must(Open(dir)).Confirm(p, Found), "only once")

	a, dir := proposal(p, "a new site"), filepath.Join(root, "new-site")
	a.Enrol = append(a.Enrol, must(Enrol(dir, "trial", *p.Current().Replicas[0], Config{}, nil)).Member)
	a.Consents = must(everyConsent(root, p, a))
	p = must(p.Amend(a))
	refused(t, must(Open(dir)).Confirm(p, Found), "must not found")
	ok(must(Open(dir)).Confirm(p, Unstated))
	if len(stored(must(Open(dir)))) > 0 {
		t.Error("the replacement has a history of its own")
	}
}

func TestSecretsStayInPrivateFiles(t *testing.T) {
	root, p := separate(t)
	party := must(Open(Dir(root, pool.Agent(1))))
	ok(party.Confirm(p, Unstated))
	must(party.Rotate("trial", *p.Current().Agents[0]))
	must(party.Consent(p, proposal(p, "anything")))
	ok(filepath.WalkDir(party.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || must(entry.Info()).Mode() == private {
			return err
		}
		for _, secret := range []string{pool.Hash(party.Keys[0].Seed).String(), pool.Hash(party.Keys[1].Seed).String(), party.Token, "load_mw", "pmax"} {
			if bytes.Contains(must(os.ReadFile(path)), []byte(secret)) {
				t.Errorf("%s is public, and holds %s", path, secret)
			}
		}
		return nil
	}))
}

// FuzzPublicFiles feeds what other parties send to the functions that read it.
func FuzzPublicFiles(f *testing.F) {
	dir, p := wholePool(f)
	path := filepath.Join(dir, "received.json")
	a := must(Readmit(dir, pool.Agent(1)))
	for _, v := range []any{a, Enrolment{Pool: "trial", Member: a.Enrol[0]}, Consent{Amendment: a.Digest(), Consent: a.Consents[0]}} {
		ok(writeJSON(path, v, public))
		f.Add(must(os.ReadFile(path)))
	}
	f.Add([]byte(`{"version": 2, "enrol": [null]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		ok(os.WriteFile(path, data, public))
		if e, err := ReadEnrolment(path); err == nil && e.Member.Verify(e.Pool) != nil {
			t.Fatal("an unsigned enrolment was accepted")
		}
		if got, err := ReadAmendment(path); err == nil {
			p.Preview(got)
		}
		if _, err := Collect(p.Current(), proposal(p, "never consented to"), []string{path}); err == nil {
			t.Fatal("a forged consent was accepted")
		}
	})
}

func BenchmarkInit4000Regions(b *testing.B) {
	w := must(synth.Generate(synth.Options{Buses: 16000, Regions: 4000, Intervals: 1}))
	for b.Loop() {
		dir := b.TempDir()
		p := must(Init(dir, InitOptions{Name: "big", Regions: w.Base(), Replicas: 3, Settings: settings}))
		if must(OpenPool(dir)).Fingerprint() != p.Fingerprint() {
			b.Fatal("the pool does not read back")
		}
	}
}

// A field that is left out would read as a line out of service, a free unit or no load.
func TestARegionsFileMustStateWhatHasNoDefault(t *testing.T) {
	path := filepath.Join(t.TempDir(), RegionFile)
	ok(WriteRegion(path, smallGrid().Base()[0]))
	whole := string(must(os.ReadFile(path)))
	must(ReadRegion(path))
	for _, field := range []string{"in_service", "c1", "pmin", "load_mw"} {
		line := regexp.MustCompile(`,\n *"` + field + `": [^,\n]+`)
		for _, instead := range []string{"", `, "` + field + `": null`} {
			ok(os.WriteFile(path, []byte(strings.Replace(whole, line.FindString(whole), instead, 1)), 0o600))
			_, err := ReadRegion(path)
			refused(t, err, `lacks "`+field+`"`)
		}
	}
}

func TestARotationByRootLeavesTheKeysToTheirService(t *testing.T) {
	const service = 990
	dir, _ := wholePool(t)
	party := must(Open(Dir(dir, pool.Agent(1))))
	if os.Chown(party.Path(KeysFile), service, service) != nil {
		t.Skip("only root can give a file away")
	}
	must(party.NewKeys())
	if owner := must(os.Stat(party.Path(KeysFile))).Sys().(*syscall.Stat_t).Uid; owner != service {
		t.Errorf("the keys now belong to user %d", owner)
	}
}

func TestADraftIsAbandonedOnlyByNameAndWhileThePoolIsStopped(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	root, p := separateAt(t, listener.Addr().String())
	party, first, second := must(Open(Dir(root, pool.Agent(1)))), proposal(p, "first"), proposal(p, "second")
	abandon := func(rival pool.Hash) error { _, err := party.Abandon(p, rival, second); return err }

	must(party.Consent(p, first))
	ok(os.RemoveAll(party.Path(consentsDir)))
	_, err := party.Consent(p, second)
	refused(t, err, "already consented")
	refused(t, abandon(first.Digest()), "replica-1 is running")
	listener.Close()
	running := must(disk.Open(party.DataDir()))
	refused(t, abandon(first.Digest()), "beginning with this agent")
	running.Close()
	refused(t, abandon(pool.Hash{1}), "already consented")

	ok(party.CheckSettled(p))
	ok(abandon(first.Digest()))
	if must(party.Consent(p, second)).Abandons != first.Digest() {
		t.Error("a repeated consent hides that it abandons a draft")
	}
	refused(t, party.CheckSettled(p), "start it only after")
	second.Consents = must(everyConsent(root, p, second))
	ok(party.CheckSettled(must(p.Amend(second))))
}

func TestAFolderOfAnEarlierReleaseRemembersItsConsent(t *testing.T) {
	dir, p := wholePool(t)
	party := must(Open(Dir(dir, pool.Agent(1))))
	must(party.Consent(p, proposal(p, "first")))
	ok(os.Remove(party.Path(givenFile)))
	_, err := party.Consent(p, proposal(p, "second"))
	refused(t, err, "already consented")
}
