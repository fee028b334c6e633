package dispatch_test

import (
	"crypto/rand"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func rosterOf(agents, quorum int) *pool.Roster {
	r := new(pool.Roster)
	r.Agents, r.Settings.Quorum = make([]*pool.Member, agents), quorum
	return r
}

func TestAuditsAreSmallAndSeldomMissARegion(t *testing.T) {
	for _, n := range []int{4, 5, 16, 40, 400, 4000} {
		for _, quorum := range []int{0, n/2 + 1, n - 1} {
			r := rosterOf(n, quorum)
			for absent := 1; absent <= n-r.Quorum(); absent++ {
				honest := n - absent - (2*r.Quorum() - n - 1)
				for try, most := range map[int]int{1: 14, 10: 19, limits.MaxRounds: 30} {
					size := dispatch.AuditSize(r, absent, try)
					if miss := math.Pow(1-float64(size)/float64(absent), float64(honest)); size > most || miss > 1e-6/float64(try*try) {
						t.Fatalf("with %d of %d absent, try %d audits %d and misses with a chance of %g", absent, n, try, size, miss)
					}
				}
			}
		}
	}
}

func TestNobodyIsAuditedInAnOutlook(t *testing.T) {
	p := pooltest.New(4, 3).WithOutlook(2)
	advisory := p.Outlook(p.Save()).Pool.Current()
	for r, want := range map[*pool.Roster]int{p.Pool.Current(): 1, advisory: 0} {
		drawn, read := dispatch.DrawAudit(r, []int{2}, 1, rand.Reader), dispatch.WorthReading(r, 1)
		if len(drawn) != want || read != (want > 0) {
			t.Errorf("in an outlook: %t; an agent draws %v, and reads the absent: %t", r.IsAdvisory(), drawn, read)
		}
	}
}

func TestEveryAbsentRegionIsAsLikelyToBeDrawn(t *testing.T) {
	const draws = 4000
	r, absent, drawn := pooltest.New(100, 2).Pool.Current(), []int{2, 3, 5, 7, 11, 13, 17, 19, 23, 29}, map[int]float64{}
	size := dispatch.AuditSize(r, len(absent), 1)
	for range draws {
		regions := dispatch.DrawAudit(r, absent, 1, rand.Reader)
		for _, region := range slices.Compact(slices.Sorted(slices.Values(regions))) {
			drawn[region]++
		}
	}
	want := float64(draws*size) / float64(len(absent))
	for _, region := range absent {
		if math.Abs(drawn[region]-want) > 7*math.Sqrt(want) {
			t.Errorf("region %d is drawn %v times, and should be about %v", region, drawn[region], want)
		}
	}
}

func TestLargeRegionsAreAuditedOftenEnoughAndNoMore(t *testing.T) {
	const draws, agents = 4000, 100
	r, absent, drawn := pooltest.New(agents, 2).Pool.Current(), []int{2, 3, 5, 7, 11, 13, 17, 19, 23, 29}, map[int]float64{}
	total := 0
	for i, region := range absent {
		r.Member(pool.Agent(region)).Territory.Lines = make([]int, 3000<<(i%5))
		total += dispatch.AuditReplyBytes(r, region)
	}
	honest := agents - len(absent) - (2*r.Quorum() - agents - 1)
	share := 1 - math.Pow(1e-6, 1/float64(honest))
	for range draws {
		bytes := 0
		for _, region := range dispatch.DrawAudit(r, absent, 1, rand.Reader) {
			drawn[region]++
			bytes += dispatch.AuditReplyBytes(r, region)
		}
		if most := int(share*float64(total)) + dispatch.AuditReplyBytes(r, 11); bytes > most {
			t.Fatalf("an audit draws %d bytes, and should draw at most %d", bytes, most)
		}
	}
	for _, region := range absent {
		if want := share * draws; math.Abs(drawn[region]-want) > 7*math.Sqrt(want) {
			t.Errorf("region %d is drawn %v times, and should be about %v", region, drawn[region], want)
		}
	}
}

func TestTheAbsentTravelAsABitmap(t *testing.T) {
	var third []int
	for region := 1; region <= 4000; region += 3 {
		third = append(third, region)
	}
	empty := len(wire.Encode(new(dispatch.Head)))
	for _, absent := range [][]int{{1}, {7, 8, 1000, math.MaxInt32}, third} {
		head := &dispatch.Head{Absent: absent}
		if got := pooltest.Copy(head).Absent; !slices.Equal(got, absent) || len(wire.Encode(head))-empty > 2*(4000/8+1)+1 {
			t.Errorf("%d regions take %d bytes, and come back as %d", len(absent), len(wire.Encode(head))-empty, len(got))
		}
	}
	frame := wire.Encode(&dispatch.Head{Absent: []int{1}})
	if frame[len(frame)-len(pool.Hash{})-2] = 0; wire.Decode(frame, new(dispatch.Head)) == nil {
		t.Error("nobody absent has a second encoding")
	}
}

func TestAnAuditAsksForEachInclusionOnce(t *testing.T) {
	r := pooltest.New(10, 2).Pool.Current() // a ring
	var shown [][]int
	whole := func(region int) *dispatch.AuditRequest { return dispatch.RequestOf(r, pool.Hash{}, region) }
	for _, q := range (dispatch.Neighbourhood{3: new(dispatch.Inclusion)}).Shorten([]*dispatch.AuditRequest{whole(4), whole(5), whole(7)}) {
		shown = append(shown, q.Show)
	}
	if want := [][]int{{4, 5}, {6}, {7, 8}}; !slices.EqualFunc(shown, want, slices.Equal) {
		t.Errorf("it asks for %v, and should for %v", shown, want)
	}
}
