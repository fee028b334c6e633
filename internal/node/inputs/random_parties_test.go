package inputs_test

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

func orPanic[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A dataDisk is a party's data folder.
type dataDisk struct {
	stored map[string][]byte
	files  *disktest.FS
}

func newDataDisk() dataDisk { return dataDisk{map[string][]byte{}, disktest.New()} }

func (d dataDisk) clone() dataDisk { return dataDisk{maps.Clone(d.stored), d.files.Clone()} }

// A site is one of the folders in which the agent can run.
type site struct {
	data        dataDisk
	dir         string
	kept, marks *disktest.FS
}

func (s *site) openCount() (disk.File, error) {
	file, err := s.marks.Open("count")
	if errors.Is(err, fs.ErrNotExist) {
		return s.marks.Create("count")
	}
	return file, err
}

// parties are an agent's store, spool and vault, and three replicas' part in that, on a network that a test steps.
type parties struct {
	*inputs.Store
	test    *testing.T
	spool   *spool.Spool
	site    *site
	writer  *vault.Writer
	written uint64
	waiting map[uint64]vault.Stamp // by request

	disks   [3]dataDisk
	keepers [3]*vault.Keeper
	cut     bool // the vault's messages are lost
	random  *rand.ChaCha8
}

const randomRegion = 7

func vaultConfig() *vault.Config {
	regions := []int{randomRegion}
	alone := pool.Voters{All: []pool.Voter{{Party: pool.Agent(randomRegion), Halves: pool.WholeVote}}, Needed: pool.WholeVote}
	return &vault.Config{
		Version: 1, Replicas: []int{1, 2, 3}, Regions: regions, Beat: time.Second, Period: 30 * 24 * time.Hour, QuotaBytes: 64 << 20,
		Quorums: func(int) []pool.Voters { return []pool.Voters{alone} },
		Sign:    func(vault.Signed) pool.Signature { return pool.Signature{} },
		Verify:  func(pool.Party, uint64, pool.Hash, pool.Signature) bool { return true },
	}
}

func (p *parties) startReplicas() {
	for i, d := range p.disks {
		p.keepers[i] = orPanic(vault.NewKeeper(vaultConfig(), i+1, volumes.Open(d.files), d.stored))
	}
}

// startAgent kills any run, and begins one that has read its vault.
func (p *parties) startAgent(o *inputs.Outlook, rules inputs.Rules) {
	p.Store = orPanic(inputs.New(o.Present.Region, rules))
	entries := volumes.Open(p.site.data.files)
	archive := vault.Archive{Files: entries, Key: rules.Key, Region: randomRegion}
	p.UseHistory(&vault.Reader{Archive: archive, Volumes: entries.Volumes}, p.site.data.files)
	p.UseCountFile(inputs.CountFile{Pool: pool.Hash{1}, Open: p.site.openCount})
	p.spool = orPanic(spool.Open(spool.Config{Dir: p.site.dir, Kept: p.site.kept}, p.Store))
	p.Follow(o)
	p.NoteFormat(pool.NewestFormat)

	p.writer = orPanic(vault.NewWriter(vaultConfig(), archive, p.random, p.site.data.stored))
	p.written, p.waiting, p.cut = 0, map[uint64]vault.Stamp{}, false
	p.until(func() bool {
		if p.writer.Phase() == vault.Idle {
			p.writer.Claim(time.Now())
		}
		return p.writer.Phase() == vault.Writing
	})
	p.Restore(p.writer.All())
	p.NoteVault(p.writer.Status())
}

// step has the agent write what it has accepted, and lets each party act once.
func (p *parties) step() {
	time.Sleep(100 * time.Millisecond)
	now := time.Now()
	for changes, request := p.Unwritten(); request > p.written; changes, request = p.Unwritten() {
		p.written, p.waiting[request] = request, orPanic(p.writer.Write(now, changes...)).Stamp
	}
	if entry := p.Wanted(); !entry.IsZero() {
		p.writer.Fetch(now, entry)
	}
	p.deliver(pool.Agent(randomRegion), p.site.data, p.writer.Step(now))
	for i, k := range p.keepers {
		out, save := k.Step(now)
		if save != nil {
			save()()
		}
		p.deliver(pool.Replica(i+1), p.disks[i], out)
	}
	var confirmed uint64
	for request, write := range p.waiting {
		if p.writer.Confirmed().Includes(write) {
			confirmed = max(confirmed, request)
			delete(p.waiting, request)
		}
	}
	if confirmed > 0 {
		p.Confirm(confirmed)
	}
	p.NoteVault(p.writer.Status())
}

func (p *parties) deliver(from pool.Party, own dataDisk, out vault.Output) {
	maps.Copy(own.stored, out.Store)
	for _, e := range out.Send {
		switch {
		case p.cut:
		case e.To.IsReplica():
			p.keepers[e.To.ID-1].Receive(time.Now(), from, e.Message)
		default:
			p.writer.Receive(from.ID, e.Message)
		}
	}
}

func (p *parties) until(done func() bool) {
	for steps := 0; !done(); steps++ {
		if steps > 2000 {
			p.test.Fatalf("the vault makes no progress in phase %d: %+v", p.writer.Phase(), p.writer.Status())
		}
		p.step()
	}
}

// settle waits until every write is confirmed or, if the agent is cut off, is on its own disk.
func (p *parties) settle() {
	p.step()
	p.until(func() bool { return p.cut || !p.Writing() && !p.writer.Busy() })
}
