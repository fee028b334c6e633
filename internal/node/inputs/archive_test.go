package inputs_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// An operator keeps its own account, while its agent restarts, loses its disk and misses intervals.
func TestAnAgentBidsAndReadsBackWhatItWasTold(t *testing.T) {
	type account struct {
		given      *grid.Inputs
		data       *grid.Region
		commitment pool.Hash // zero if the region was absent
	}
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		f.Rules.Key = vault.Key{byte(seed)}
		f.Restart()
		fault := func() {
			switch random.IntN(12) {
			case 0:
				f.Restart()
			case 1:
				f.Folder, f.Kept, f.Data = t.TempDir(), disktest.New(), disktest.New()
				f.Restart()
			}
		}
		accounts := []account{{data: TwoBuses()}}
		for n := uint64(1); n <= 60; n++ {
			mw, a := float64(n), account{data: accounts[n-1].data}
			a.data, _ = a.data.With(grid.Inputs{})
			if random.IntN(3) == 0 { // a feed that keeps only its newest row
				f.Expect(f.WriteLoads(fmt.Sprintf("%d,2,%[1]d\n%s", n, strings.Repeat("\n", int(n)))), nil)
				a.data, _ = a.data.With(Load(2, mw))
			}
			if i := random.IntN(7); i < 5 {
				a.given = &[]grid.Inputs{
					Load(1, mw), {}, {Outages: []grid.Outage{{Branch: 1, InService: n%2 == 0}}},
					{Telemetry: []grid.Telemetry{{Gen: 1, MW: mw}}, Ratings: []grid.Rating{}},
					{Offers: []grid.Offer{{Gen: 1, Polynomial: &grid.Polynomial{C1: mw}}}},
				}[i]
				f.Expect(f.Put(n, 0, *a.given), nil)
				a.data, _ = a.data.With(*a.given)
			}
			fault()
			if random.IntN(5) > 0 {
				if data, _ := f.Open(n, false); !reflect.DeepEqual(data, a.data) {
					t.Fatalf("seed %d: interval %d is bid as %+v, want %+v (%s)", seed, n, data, a.data, f.Status().Problem)
				}
				a.commitment = f.Commitment(n)
				fault()
			}
			accounts = append(accounts, a)
			covered := n
			for covered > 0 && accounts[covered].commitment.IsZero() {
				covered--
			}
			f.Passed(n, covered)
		}
		for n := uint64(1); n <= 60; n++ {
			read, err := f.Read(n)
			f.Expect(err, nil)
			data, _ := TwoBuses().With(read.InForce)
			if a := accounts[n]; !reflect.DeepEqual(read.Given, a.given) || !reflect.DeepEqual(data, a.data) {
				t.Fatalf("seed %d: interval %d reads %+v, want %+v and %+v", seed, n, read, a.given, a.data)
			}
			if want := accounts[n].commitment; !want.IsZero() {
				checkOpening(t, read, want)
			}
		}
	}
}

// checkOpening goes by docs/inputs.md.
func checkOpening(t *testing.T, read *inputs.Interval, commitment pool.Hash) {
	t.Helper()
	hashed := sha256.Sum256([]byte(read.Opening.Text))
	opened := sha256.Sum256(slices.Concat([]byte("tieline/v1/inputs-commitment\x00"), read.Opening.Salt[:], hashed[:]))
	var text struct{ Inputs grid.Inputs }
	err := json.Unmarshal([]byte(read.Opening.Text), &text)
	if err != nil || opened != commitment || !reflect.DeepEqual(text.Inputs, read.InForce) {
		t.Errorf("%+v does not open the commitment %v (%v)", read.Opening, commitment, err)
	}
}

// Dispatches commit to this text, and vaults keep these bytes, for years.
func TestTheEncodingsOfABidNeverChange(t *testing.T) {
	const lists = `{"loads":[{"bus":1,"mw":0}],"offers":[{"gen":1,"pmin":1e-7,"pmax":90.5,"status":true}],` +
		`"curves":[{"gen":1,"points":[{"mw":1,"price":2}]}],"ramps":[{"gen":1,"up":3,"down":4}],` +
		`"telemetry":[{"gen":1,"mw":5}],"outages":[{"branch":1,"status":true}],"ratings":[{"branch":1,"rate_c":6}],` +
		`"interfaces":[{"interface":5,"min_mw":"-Inf","max_mw":7}]}`
	f := newFixture(t)
	var given grid.Inputs
	f.Expect(json.Unmarshal([]byte(strings.Replace(lists, `"mw":0`, `"mw":-0`, 1)), &given), nil)
	f.Expect(f.Put(1, 0, given), nil)
	f.Dispatch(1)
	commitment := f.Commitment(1)
	f.Restart()
	read, err := f.Read(1)
	f.Expect(err, nil)
	checkOpening(t, read, commitment)
	file, _ := json.Marshal(TwoBuses())
	want := fmt.Sprintf(`{"region":7,"interval":1,"region_file":"%x","inputs":%s}`, sha256.Sum256(file), lists)
	if read.Opening.Text != want {
		t.Errorf("the text is %s, want %s", read.Opening.Text, want)
	}
	stored := f.Vault.Map()
	maps.DeleteFunc(stored, func(key string, _ []byte) bool { return !strings.HasPrefix(key, "api/") })
	if got := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, stored))); got != "ac3d60cf7576df94" {
		t.Errorf("the vault has %v, whose digest begins %s", stored, got)
	}
}

func TestOpeningOneIntervalGivesAwayNoOthersSalt(t *testing.T) {
	salts := map[pool.Hash]bool{}
	for key := range byte(2) {
		f := newFixture(t)
		f.Rules.Key = vault.Key{key}
		f.Restart()
		for n := uint64(1); n <= 2; n++ {
			f.Dispatch(n)
			read, err := f.Read(n)
			f.Expect(err, nil)
			salts[read.Opening.Salt] = true
		}
	}
	if len(salts) != 4 {
		t.Errorf("two keys and two intervals have %d salts", len(salts))
	}
}

func withLongHistory(t *testing.T) *fixture {
	f := newFixture(t)
	for n := uint64(1); n <= 100; n++ {
		f.Expect(f.Put(n, 0, Load(1, float64(n))), nil)
		f.Dispatch(n)
		f.Flush()
		f.NoteVault(f.Vault.Status())
	}
	return f
}

func TestAnOldIntervalIsFoundWithoutReadingAllThatCameAfter(t *testing.T) {
	f := withLongHistory(t)
	f.Vault.Reads = 0
	const untilPruned = 14 // any write up to the one that prunes the interval may hold its bid
	if read, err := f.Read(3); err != nil || read.InForce.Loads[0].MW != 3 || f.Vault.Reads > untilPruned {
		t.Errorf("%d writes were read for %+v (%v)", f.Vault.Reads, read, err)
	}
}

func TestAnIntervalThatTheDiskLacksIsNotAnsweredWithTheBaseCase(t *testing.T) {
	f := withLongHistory(t)
	f.Data, f.Vault.Lacks = disktest.New(), 50
	f.Restart()
	status := f.Vault.Status()
	for _, status.Recalled = range []bool{false, true} {
		f.NoteVault(status)
		_, err := f.Store.Read(3)
		f.Expect(err, inputs.ErrUnsure)
	}
	if status.Unobtainable = f.Wanted(); status.Unobtainable.Seq != 50 {
		t.Fatalf("the agent is to fetch %v", status.Unobtainable)
	}
	f.NoteVault(status)
	_, err := f.Store.Read(3)
	f.Expect(err, inputs.ErrGone)
}

func TestAnOldIntervalWhoseBidWasLostStillHasWhatCameBefore(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, LineOut), nil)
	f.Dispatch(1)
	for n := uint64(2); n < 40; n++ {
		f.SaveAnotherBid(n)
	}
	read, err := f.Read(20)
	if err != nil || !read.BidLost || !reflect.DeepEqual(read.InForce.Outages, LineOut.Outages) {
		t.Fatalf("it reads back as %+v: %v", read, err)
	}
}
