package message_test

import (
	"reflect"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// eachNumber calls try with every number that can be reached from v.
func eachNumber(v reflect.Value, try func(reflect.Value)) {
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		eachNumber(v.Elem(), try)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			eachNumber(v.Field(i), try)
		}
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			eachNumber(v.Index(i), try)
		}
	case v.CanSet() && (v.CanInt() || v.CanFloat() || v.Kind() == reflect.Uint64):
		try(v)
	}
}

// A replica takes an amendment from a clerk on the roster's checks alone. If a link's bounds were
// any tighter, it could then never pass that amendment on.
func TestWhateverARosterTakesALinkCarries(t *testing.T) {
	p := pooltest.New(4, 2).Pool
	settings := p.Current().Settings
	settings.Market = grid.DefaultMarket()
	settings.Market.Contingencies.Branches, settings.Market.Interfaces = []int{7}, []grid.Interface{{ID: 1, Branches: []int{7}}}
	newcomer := pool.Member{Party: pool.Agent(90), Names: grid.Names{Buses: grid.NameList{{ID: 9000, Name: "Harbour"}}}, Territory: pool.Territory{
		Buses: []int{9000, 9001}, Gens: []int{9000}, Lines: []int{9000}, Outline: grid.Outline{GenBuses: []int{9000}},
		Ties: []pool.Tie{{Branch: 9001, From: 9000, To: 9900, Neighbour: 99, MWPerRad: 100}},
	}}
	a := &pool.Amendment{Version: 2, Parent: p.Fingerprint(), Settings: &settings}
	accepted := func() bool {
		a.Enrol = []*pool.Member{pool.Enrol(p.Founding.Name, newcomer, pool.SecretFromSeed(pool.Hash{90}))}
		_, err := p.Preview(a)
		return err == nil
	}
	if !accepted() {
		t.Fatal("the amendment is not valid to begin with")
	}
	for _, part := range []any{&settings, &newcomer} {
		eachNumber(reflect.ValueOf(part), func(number reflect.Value) {
			defer number.Set(reflect.ValueOf(number.Interface()))
			for _, large := range []any{1 << 31, -1 << 31, 1 << 44, 1 << 60, 1e200} {
				number.Set(reflect.ValueOf(large).Convert(number.Type()))
				if !accepted() {
					continue
				}
				if err := bounds.Check(p, &message.Amendments{List: []*pool.Amendment{a}}); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

// A visit carries a switch of format in such a frame, to a program of any format.
func TestNoFormatRenumbersTheFrameOfAnAmendment(t *testing.T) {
	if kind := message.Encode(new(message.Amendments))[0]; kind != 17 {
		t.Errorf("its kind is now %d: add a new kind of message at the end", kind)
	}
}
