package protocol_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestAMessageIsHeldToTheRosterAndToItsOwnRegion(t *testing.T) {
	p := pooltest.New(4, 3)
	for want, m := range map[string]protocol.Message{
		"Head.OpenedMs is":                        &protocol.Content{Head: protocol.Head{OpenedMs: 1 << 50}},
		"Need.Digests has 41":                     &protocol.Need{Digests: make([]protocol.Hash, 41)},
		"Regions[1] is":                           &protocol.Lack{Regions: []int{1, 1 << 40}},
		"Reason has":                              &protocol.Proposal{Refusal: &protocol.Refusal{Reason: string(make([]byte, 2000))}},
		"Headers[1].Leader is 4":                  &protocol.Proof{Headers: [2]protocol.Header{1: {Leader: 4}}},
		"Prices is beyond":                        &protocol.Update{Slice: admm.Slice{Prices: []float64{1, -1e200}}},
		"Eps is beyond":                           &protocol.Update{Slice: admm.Slice{Signals: admm.Signals{Eps: 1e200}}},
		"Case is -":                               &protocol.Update{Slice: admm.Slice{Pricing: admm.Pricing{Sums: []admm.PricedSum{{Sum: admm.Sum{Case: -1 << 63}}}}}},
		"Slopes[0] has 6 entries":                 &protocol.Report{Region: 1, Values: admm.Report{Slopes: [][]float64{make([]float64, 6)}}},
		"Buses has 1 entries, and its bound is 0": &protocol.Report{Region: 9, Result: &protocol.Result{StandIn: admm.StandIn{Equivalent: admm.Equivalent{Region: 1, Buses: []int{1}}}}},
	} {
		expect(t, want, protocol.CheckBounds(p.Pool, m), want)
		expect(t, want+", on a link", protocol.PrecheckFrame(p.Pool, protocol.Encode(&protocol.Need{}), withRoster(m, p)), want)
	}
}

func withRoster(m protocol.Message, p *pooltest.Pool) protocol.Message {
	if rep, ok := m.(*protocol.Report); ok {
		rep.Roster = p.Pool.Current().Hash
	}
	return m
}

func TestBoundsWaitForAnAmendmentAndNeverShrink(t *testing.T) {
	p := pooltest.New(4, 3)
	before := p.Pool
	p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Territory.Buses = append(slices.Clone(m.Territory.Buses), 100) })
	rep := &protocol.Report{Roster: p.Pool.Current().Hash, Region: 1, Values: admm.Report{BaseMW: make([]float64, 6)}}
	if err := protocol.CheckBounds(before, rep); !errors.Is(err, pool.ErrUnknownRoster) {
		t.Errorf("a report that has overtaken its amendment: %v", err)
	}
	if err := protocol.CheckBounds(before, &protocol.Materials{Reports: []*protocol.Report{{Roster: rep.Roster}, {Interval: 1 << 60}}}); !errors.Is(err, pool.ErrUnknownRoster) {
		t.Errorf("a list that holds such a report: %v", err)
	}
	p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Territory.Buses = m.Territory.Buses[:3] })
	if err := protocol.CheckBounds(p.Pool, rep); err != nil {
		t.Errorf("a report from before its region shrank: %v", err)
	}
}

func TestAFrameIsHeldToItsKindAndItsSender(t *testing.T) {
	r := pooltest.New(4, 3).Pool.Current()
	kind := func(m protocol.Message) byte { return protocol.Encode(m)[0] }
	agent, replica := pool.Agent(1), pool.Replica(1)
	for _, c := range []struct {
		m     protocol.Message
		from  pool.Party
		bytes int
		fits  bool
	}{
		{&protocol.Share{}, agent, 500, true},
		{&protocol.Share{}, agent, 5000, false},
		{&protocol.Share{}, replica, 500, false},
		{&protocol.Report{}, agent, 1 << 20, true},
		{&protocol.Report{}, agent, 3 << 20, false},
		{&protocol.Proof{}, agent, 1 << 20, false},
		{&protocol.Proof{}, replica, 10 << 20, true},
		{&protocol.Materials{}, replica, 10 << 20, false},
	} {
		if err := protocol.CheckFrame(r, kind(c.m), c.bytes, c.from, pool.ReplicaRole); (err == nil) != c.fits {
			t.Errorf("a %s of %d bytes from %s: %v", protocol.Name(c.m), c.bytes, c.from, err)
		}
	}
	if room, proof := protocol.UnfinishedBytes(r), protocol.ProofLimit(r).Bytes; room < proof+protocol.FetchBytes || room >= 2*proof {
		t.Error("a link has room for a proof and a batch of history, and not for two proofs")
	}
	for want, frame := range map[string][]byte{"unknown kind": nil, "over its limit": append(protocol.Encode(&protocol.Share{}), make([]byte, 5000)...)} {
		_, err := protocol.Read(r, frame, agent, pool.ReplicaRole)
		expect(t, want, err, want)
	}
	// A zero takes one byte in a frame, and eight in memory.
	bids := &admm.Bids{Offers: slices.Repeat([]admm.Bid{{Footprint: make([]float64, 10_000)}}, 100)}
	_, err := protocol.Read(r, protocol.Encode(&protocol.Report{Values: admm.Report{Bids: bids}}), agent, pool.ReplicaRole)
	expect(t, "a megabyte of zeros", err, "too much memory")
	expect(t, "the same from a replica", protocol.CheckRelayed(r, &protocol.Report{Region: 1, Values: admm.Report{Bids: bids}}), "could not have sent")
}

func TestAMessageTakesTheRoomThatItIsMeasuredAt(t *testing.T) {
	proof := pooltest.New(4, 3).Miscomputation()
	cost, data := wire.Measure(proof), wire.Encode(proof)
	if cost.Bytes != len(data) || wire.DecodeWithin(data, new(protocol.Proof), cost.Memory) != nil || wire.DecodeWithin(data, new(protocol.Proof), cost.Memory-1) == nil {
		t.Errorf("a proof of %d bytes is measured at %+v", len(data), cost)
	}
}

// However large the reports that agents have sent, a replica can lend them all.
func TestALongListIsSentInPartsThatFit(t *testing.T) {
	r, replica := pooltest.New(4, 3).Pool.Current(), pool.Replica(1)
	var all protocol.Materials
	for i := range 16 {
		all.Reports = append(all.Reports, &protocol.Report{Region: i, Values: admm.Report{BaseMW: make([]float64, i%2*(2<<20)/8)}})
	}
	all.StandIns = []*admm.StandIn{admm.EmptyStandIn(1)}
	var out protocol.Output
	out.Post(pool.Replica(2), &all)
	var got protocol.Materials
	for _, e := range out.Send {
		m, err := protocol.Read(r, protocol.Encode(e.Message), replica, pool.ReplicaRole)
		if err != nil {
			t.Fatal(err)
		}
		got.Reports, got.StandIns = append(got.Reports, m.(*protocol.Materials).Reports...), append(got.StandIns, m.(*protocol.Materials).StandIns...)
	}
	if !slices.Equal(wire.Encode(&got), wire.Encode(&all)) {
		t.Error("the parts are not the whole, in order")
	}
}

func TestOneSendersOlderMessagesAreKeptByCountAndByWeight(t *testing.T) {
	r := pooltest.New(4, 3).Pool.Current()
	weighing := func(mb int) protocol.Message {
		return &protocol.Update{Slice: admm.Slice{Prices: make([]float64, mb<<20/8)}}
	}
	for want, list := range [][]int{{0, 3, 3, 16}, {0, 0, 0, 0, 0}, {0, 5, 5, 0}} {
		if got := protocol.Excess(r, list, 4, weighing); got != want {
			t.Errorf("of messages of %v MB, %d go", list, got)
		}
	}
}

// BenchmarkBounds sets the check of a message's bounds beside its decoding.
func BenchmarkBounds(b *testing.B) {
	p := pooltest.New(40, 225)
	run := p.Open()
	for _, m := range []protocol.Message{&protocol.Share{Header: run.Round().Header}, run.Reports[0], run.Finish().Final()} {
		frame := protocol.Encode(m)
		b.Run(protocol.Name(m)+"/decode", func(b *testing.B) {
			for b.Loop() {
				_ = wire.Decode(frame[1:], reflect.New(reflect.TypeOf(m).Elem()).Interface().(protocol.Message))
			}
		})
		b.Run(protocol.Name(m)+"/check", func(b *testing.B) {
			for b.Loop() {
				_ = protocol.CheckBounds(p.Pool, m)
			}
		})
	}
}
