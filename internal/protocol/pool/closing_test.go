package pool_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestASwitchListsAnyNumberOfRefusals(t *testing.T) {
	const refusals = 200_000 // two years without a quorum
	p := pooltest.New(4, 2).InFormat(2)
	for interval := range uint64(refusals) {
		refusal := &signed.Refusal{First: interval + 1, Last: interval + 1}
		p.Records = append(p.Records, &machine.Record{Outcome: signed.Outcome{Refusal: refusal}})
	}
	before := p.Pool
	p.Upgrade()
	filed, err := pool.Parse(p.Pool.Marshal())
	if err != nil || len(filed.Closing().Refused) != refusals {
		t.Fatalf("pool.json does not read back: %v", err)
	}
	var out machine.Output
	out.PutPool(filed)
	if stored, err := machine.StoredPool(before, out.Store); err != nil || len(stored.Closing().Refused) != refusals {
		t.Fatalf("a party's store does not read back: %v", err)
	}
}

func TestTheConsentsToASwitchCoverItsClosing(t *testing.T) {
	p := pooltest.New(4, 2).InFormat(2)
	p.Save()
	p.Refuse(2, "the pool was down")
	p.Save()
	before := p.Pool
	rotation := p.Fork().Rotate(pool.Agent(1))
	genuine := p.Upgrade()
	for name, change := range map[string]func(*pool.Amendment){
		"an earlier end":    func(a *pool.Amendment) { a.Closes-- },
		"one more key":      func(a *pool.Amendment) { a.Convicted = []pool.Key{{1}} },
		"no refusals":       func(a *pool.Amendment) { a.Refused = nil },
		"another amendment": func(a *pool.Amendment) { *a = *rotation; a.Closes = 1 },
	} {
		changed := *genuine
		change(&changed)
		if _, err := before.Amend(&changed); err == nil {
			t.Errorf("it passes with %s", name)
		}
	}
	overlapping := *genuine
	overlapping.Refused = append(overlapping.Refused, pool.Refused{First: 3, Last: 4})
	overlapping.Reason = overlapping.Tag()
	if _, err := before.Preview(&overlapping); err == nil {
		t.Error("two refusals may cover one interval")
	}
}

func TestWithNoEnrolledStandInTiesCountAsOpenOnlyAfterFormat1Or2(t *testing.T) {
	for format, open := range map[int]bool{2: true, 3: false} {
		p := pooltest.New(4, 2).InFormat(format)
		p.Save()
		p.Upgrade()
		if p.Pool.Current().DeclaresTiesOpen(1) != open {
			t.Errorf("after format %d, whether they count as open should be %v", format, open)
		}
	}
}
