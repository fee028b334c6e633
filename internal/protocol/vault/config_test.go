package vault_test

import (
	"crypto/rand"
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// amend sends an amendment through both of its encodings, with every agent's consent.
func amend(p *pooltest.Pool, a pool.Amendment) (*pool.Pool, error) {
	now := p.Pool.Newest()
	a.Version, a.Parent = now.Version+1, now.Hash
	for _, m := range now.Agents {
		a.Add(pool.Consent{Region: m.Party.ID, Signature: p.Secret(m.Party).Sign(a.Digest())})
	}
	var decoded, parsed pool.Amendment
	if err := wire.Decode(wire.Encode(&a), &decoded); err != nil {
		return nil, err
	}
	text, _ := json.Marshal(decoded)
	if err := json.Unmarshal(text, &parsed); err != nil {
		return nil, err
	}
	return p.Pool.Amend(&parsed)
}

func TestOnlyAnAgentsNewKeysCanNameAnEntryAndOnlyAnEarlierOne(t *testing.T) {
	p := pooltest.New(4, 2)
	agent, entry := pool.Agent(1), pool.VaultStart{Run: 0xabc, Seq: 7, Digest: pool.Hash{1}}
	fresh, _ := pool.NewSecret(rand.Reader)
	for name, c := range map[string]struct {
		party  pool.Party
		secret *pool.Secret
		start  pool.VaultStart
		valid  bool
	}{
		"an entry":          {agent, fresh, entry, true},
		"none":              {agent, fresh, pool.VaultStart{}, true},
		"the same keys":     {agent, p.Secret(agent), entry, false},
		"a replica":         {pool.Replica(1), fresh, entry, false},
		"the new key's run": {agent, fresh, pool.VaultStart{Run: 1 << pool.EraShift, Seq: 7}, false},
		"a claim":           {agent, fresh, pool.VaultStart{Run: 1}, false},
		"too high to send":  {agent, fresh, pool.VaultStart{Run: 1, Seq: 1 << 53}, false},
	} {
		m := pool.EnrolFrom("Example", *p.Pool.Newest().Member(c.party), c.secret, &c.start)
		next, err := amend(p, pool.Amendment{Enrol: []*pool.Member{m}})
		if (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
		if err != nil {
			continue
		}
		if tenure := vault.NewConfig(next, agent, 0, nil).Tenures[1]; tenure.Era != 1 || tenure.Entry.String() != c.start.String() {
			t.Errorf("%s: the tenure is %+v", name, tenure)
		}
		if pool.Enrol("Example", *m, fresh).Vault != nil {
			t.Error("the next rotation would take the vault back again")
		}
	}
}

func TestARotationKeepsAVaultButARegionThatComesBackStartsEmpty(t *testing.T) {
	p := pooltest.New(4, 2)
	p.Rotate(pool.Agent(1))
	left, _ := amend(p, pool.Amendment{Remove: []int{2}})
	cfg := vault.NewConfig(left, pool.Agent(1), 0, nil)
	stayed := func(keys ...int) (all []pool.Voter) {
		for i, region := range []int{1, 3, 4} {
			all = append(all, pool.Voter{Party: pool.Agent(region), Key: keys[i], Halves: pool.WholeVote})
		}
		return all
	}
	want := []pool.Voters{{All: stayed(0, 2, 3), Needed: 2 * pool.WholeVote}, {All: stayed(0, 1, 2), Needed: 3 * pool.WholeVote}}
	if q := cfg.Quorums(2); !reflect.DeepEqual(q, want) || !slices.Equal(cfg.Former, []int{2}) {
		t.Errorf("the quorums are %v, and %v have left", q, cfg.Former)
	}
	p.Readmit(2)
	cfg = vault.NewConfig(p.Pool, pool.Agent(1), 0, nil)
	if want := (map[int]vault.Tenure{2: {Since: 4, Era: 1}}); !reflect.DeepEqual(cfg.Tenures, want) || cfg.Former != nil || cfg.Era != 1 {
		t.Errorf("the config is %+v", cfg)
	}
	signature := p.Secret(pool.Agent(1)).Sign(pool.Hash{})
	for era := range uint64(3) {
		if cfg.Verify(pool.Agent(1), era, pool.Hash{}, signature) != (era == 1) {
			t.Errorf("the second key is misjudged in era %d", era)
		}
	}
}

func TestThePoolSetsThePeriodAndTheQuota(t *testing.T) {
	p := pooltest.New(4, 2)
	settings := p.Pool.Newest().Settings
	settings.Vault = pool.VaultSettings{Days: 2, QuotaMiB: 100}
	next, err := amend(p, pool.Amendment{Settings: &settings})
	if err != nil {
		t.Fatal(err)
	}
	if cfg := vault.NewConfig(next, pool.Agent(1), 0, nil); cfg.Period.Hours() != 48 || cfg.QuotaBytes != 100<<20 {
		t.Errorf("the period is %v, and the quota %d", cfg.Period, cfg.QuotaBytes)
	}
	for _, settings.Vault = range []pool.VaultSettings{{Days: -1}, {Days: 1e6}, {QuotaMiB: 1}, {QuotaMiB: 1e9}} {
		if _, err := amend(p, pool.Amendment{Settings: &settings}); err == nil {
			t.Errorf("%+v is taken", settings.Vault)
		}
	}
}

func TestANoteThatALinkHasCheckedVouchesForNoOther(t *testing.T) {
	p, agent := pooltest.New(4, 2), pool.Agent(1)
	genuine, forged := vault.Note{Region: 1, Stamp: vault.Stamp{Run: 1, Seq: 1}}, vault.Note{Region: 1, Stamp: vault.Stamp{Run: 1, Seq: 2}}
	genuine.Signature = p.Secret(agent).Sign(vault.Digest(p.Pool.Fingerprint(), genuine))
	forged.Signature = genuine.Signature
	for _, tip := range []vault.Note{genuine, forged} {
		keeper, err := vault.NewKeeper(new(vault.NewConfig(p.Pool, pool.Replica(1), 0, func(vault.Signed) (s pool.Signature) { return s })),
			1, volumes.Open(disktest.New()), nil)
		if err != nil {
			t.Fatal(err)
		}
		offer := &vault.Offer{Notes: []vault.Note{genuine, forged}, Tip: vault.Ref{Stamp: tip.Stamp}}
		offer.Prepare(p.Pool)
		keeper.Receive(time.Now(), agent, offer)
		if out, _ := keeper.Step(time.Now()); vault.StoredHead(p.Pool, 1, out.Store).Stamp != genuine.Stamp {
			t.Errorf("with a tip of %v, the genuine note is not the one stored", tip.Stamp)
		}
	}
}
