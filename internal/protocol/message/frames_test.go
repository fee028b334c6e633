package message_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func TestAMessageIsHeldToTheRosterAndToItsOwnRegion(t *testing.T) {
	p := pooltest.New(4, 3)
	for want, m := range map[string]message.Message{
		"Head.OpenedMs is":                        &dispatch.Body{Head: dispatch.Head{OpenedMs: 1 << 50}},
		"GetByDigest.Digests has 41":              &message.GetByDigest{Digests: make([]pool.Hash, 41)},
		"Regions[1] is":                           &message.GetAnswers{Regions: []int{1, 1 << 40}},
		"Reason has":                              &signed.Proposal{Refusal: &signed.Refusal{Reason: string(make([]byte, 2000))}},
		"Headers[1].Leader is 4":                  &signed.Proof{Headers: [2]signed.Header{1: {Leader: 4}}},
		"Prices is beyond":                        &signed.Update{Slice: model.Slice{Prices: []float64{1, -1e200}}},
		"SlopeScale is beyond":                    &signed.Update{Slice: model.Slice{Signals: model.Signals{SlopeScale: 1e200}}},
		"Case is -":                               &signed.Update{Slice: model.Slice{Pricing: model.Pricing{Sums: []model.PricedSum{{Sum: model.Sum{Case: -1 << 63}}}}}},
		"Slopes[0] has 6 entries":                 &signed.Report{Region: 1, Values: model.Report{Slopes: [][]float64{make([]float64, 6)}}},
		"Buses has 1 entries, and its bound is 0": &signed.Report{Region: 9, Result: &signed.Result{StandIn: model.StandIn{Frozen: model.Frozen{Equivalent: model.Equivalent{Region: 1, Buses: []int{1}}}}}},
	} {
		pooltest.Expect(t, want, bounds.Check(p.Pool, m), want)
		pooltest.Expect(t, want+", on a link", message.PrecheckFrame(p.Pool, message.Encode(&message.GetByDigest{}), withRoster(m, p)), want)
	}
}

func withRoster(m message.Message, p *pooltest.Pool) message.Message {
	if rep, ok := m.(*signed.Report); ok {
		rep.Roster = p.Pool.Current().Hash
	}
	return m
}

func TestBoundsWaitForAnAmendmentAndNeverShrink(t *testing.T) {
	p := pooltest.New(4, 3)
	before := p.Pool
	p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Territory.Buses = append(slices.Clone(m.Territory.Buses), 100) })
	rep := &signed.Report{Roster: p.Pool.Current().Hash, Region: 1, Values: model.Report{BaseMW: make([]float64, 6)}}
	if err := bounds.Check(before, rep); !errors.Is(err, pool.ErrUnknownRoster) {
		t.Errorf("a report that has overtaken its amendment: %v", err)
	}
	if err := bounds.Check(before, &signed.Objects{Reports: []*signed.Report{{Roster: rep.Roster}, {Interval: 1 << 60}}}); !errors.Is(err, pool.ErrUnknownRoster) {
		t.Errorf("a list that holds such a report: %v", err)
	}
	p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Territory.Buses = m.Territory.Buses[:3] })
	if err := bounds.Check(p.Pool, rep); err != nil {
		t.Errorf("a report from before its region shrank: %v", err)
	}
}

func TestAFrameIsHeldToItsKindAndItsSender(t *testing.T) {
	r := pooltest.New(4, 3).Pool.Current()
	kind := func(m message.Message) byte { return message.Encode(m)[0] }
	agent, replica := pool.Agent(1), pool.Replica(1)
	for _, c := range []struct {
		m     message.Message
		from  pool.Party
		bytes int
		fits  bool
	}{
		{&message.Share{}, agent, 500, true},
		{&message.Share{}, agent, 5000, false},
		{&message.Share{}, replica, 500, false},
		{&signed.Report{}, agent, 1 << 20, true},
		{&signed.Report{}, agent, 3 << 20, false},
		{&signed.Proof{}, agent, 1 << 20, false},
		{&signed.Proof{}, replica, 10 << 20, true},
		{&signed.Objects{}, replica, 10 << 20, false},
	} {
		if err := message.CheckFrame(r, kind(c.m), c.bytes, c.from, pool.ReplicaRole); (err == nil) != c.fits {
			t.Errorf("a %s of %d bytes from %s: %v", message.Name(c.m), c.bytes, c.from, err)
		}
	}
	if room, proof := limits.UnfinishedBytes(r), limits.ProofLimit(r).Bytes; room < proof+limits.FetchBytes || room >= 2*proof {
		t.Error("a link has room for a proof and a batch of history, and not for two proofs")
	}
	for want, frame := range map[string][]byte{"unknown kind": nil, "over its limit": append(message.Encode(&message.Share{}), make([]byte, 5000)...)} {
		_, err := message.Read(r, frame, agent, pool.ReplicaRole)
		pooltest.Expect(t, want, err, want)
	}
	// A zero takes one byte in a frame, and eight in memory.
	bids := &model.Bids{Offers: slices.Repeat([]model.Bid{{ShiftFactors: make([]float64, 10_000)}}, 100)}
	_, err := message.Read(r, message.Encode(&signed.Report{Values: model.Report{Bids: bids}}), agent, pool.ReplicaRole)
	pooltest.Expect(t, "a megabyte of zeros", err, "too much memory")
	pooltest.Expect(t, "the same from a replica", signed.CheckRelayed(r, &signed.Report{Region: 1, Values: model.Report{Bids: bids}}), "could not have sent")
}

func TestAMessageTakesTheRoomThatItIsMeasuredAt(t *testing.T) {
	proof := pooltest.New(4, 3).Miscomputation()
	cost, data := wire.Measure(proof), wire.Encode(proof)
	if cost.Bytes != len(data) || wire.DecodeWithin(data, new(signed.Proof), cost.Memory) != nil || wire.DecodeWithin(data, new(signed.Proof), cost.Memory-1) == nil {
		t.Errorf("a proof of %d bytes is measured at %+v", len(data), cost)
	}
}

// However large the reports that agents have sent, a replica can lend them all.
func TestALongListIsSentInPartsThatFit(t *testing.T) {
	r, replica := pooltest.New(4, 3).Pool.Current(), pool.Replica(1)
	var all signed.Objects
	for i := range 16 {
		all.Reports = append(all.Reports, &signed.Report{Region: i, Values: model.Report{BaseMW: make([]float64, i%2*(2<<20)/8)}})
	}
	all.StandIns = []*model.Frozen{&model.EmptyStandIn(1).Frozen}
	var out machine.Output
	out.Post(pool.Replica(2), &all)
	var got signed.Objects
	for _, e := range out.Send {
		m, err := message.Read(r, message.Encode(e.Message), replica, pool.ReplicaRole)
		if err != nil {
			t.Fatal(err)
		}
		got.Reports, got.StandIns = append(got.Reports, m.(*signed.Objects).Reports...), append(got.StandIns, m.(*signed.Objects).StandIns...)
	}
	if !slices.Equal(wire.Encode(&got), wire.Encode(&all)) {
		t.Error("the parts are not the whole, in order")
	}
}

func TestOneSendersOlderMessagesAreKeptByCountAndByWeight(t *testing.T) {
	r := pooltest.New(4, 3).Pool.Current()
	weighing := func(mb int) message.Message {
		return &signed.Update{Slice: model.Slice{Prices: make([]float64, mb<<20/8)}}
	}
	for want, list := range [][]int{{0, 3, 3, 7}, {0, 0, 0, 0, 0}, {0, 5, 5, 0}, {0, 3, 3, 16}} {
		if got := message.Excess(r, list, 4, weighing); got != want {
			t.Errorf("of messages of %v MB, %d go", list, got)
		}
	}
}

// BenchmarkBounds sets the check of a message's bounds beside its decoding.
func BenchmarkBounds(b *testing.B) {
	p := pooltest.New(40, 225)
	run := p.Open()
	for _, m := range []message.Message{&message.Share{Header: run.Round().Header}, run.Reports[0], run.Finish().Final()} {
		frame := message.Encode(m)
		b.Run(message.Name(m)+"/decode", func(b *testing.B) {
			for b.Loop() {
				_ = wire.Decode(frame[1:], reflect.New(reflect.TypeOf(m).Elem()).Interface().(message.Message))
			}
		})
		b.Run(message.Name(m)+"/check", func(b *testing.B) {
			for b.Loop() {
				_ = bounds.Check(p.Pool, m)
			}
		})
	}
}
