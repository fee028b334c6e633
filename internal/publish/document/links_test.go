package document

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// enrolLink gives regions 1 and 3, which have no tie, a link that loses 1 MW. It is changed for each member first.
func enrolLink(change func(m *pool.Member, l *grid.LinkOutline)) func(*pool.Member) {
	return func(m *pool.Member) {
		l := grid.LinkOutline{ID: 4, From: 1, To: 3, FromRegion: 1, ToRegion: 3, Loss0MW: 1, Curve: grid.Curve{{MW: 5, Price: 2}}}
		change(m, &l)
		if m.Party == pool.Agent(l.FromRegion) || m.Party == pool.Agent(l.ToRegion) {
			m.Territory.Links = []grid.LinkOutline{l}
		}
	}
}

func linkedPool() *pooltest.Pool {
	p := pooltest.New(4, 2, enrolLink(func(*pool.Member, *grid.LinkOutline) {}))
	p.SetMarket(grid.DefaultMarket())
	return p
}

// runLink has the link carry a third of a MW, for which its From bus is short twice over.
func runLink(parts []dispatch.Part) {
	l := model.LinkMW{Link: 4, Buses: [2]int{1, 3}, Regions: [2]int{1, 3}, InService: true, MW: 1.0 / 3, ReliefMW: [2]float64{0.25, 0.5}, CostPerH: 0.6667}
	parts[0].Listing.HVDC, parts[2].Listing.HVDC = model.LinksMW{l}, model.LinksMW{l}
	parts[0].Outputs.LoadMW = model.Rounded(parts[0].Outputs.LoadMW-0.25, model.StepsPerUnit)
	parts[0].Exchanges = append(parts[0].Exchanges, model.Exchange{Neighbour: 3, ImportMW: 1, PaymentPerH: 2, LinksMW: 1, LinksPerH: 2})
	parts[2].Exchanges = model.Exchanges{{Neighbour: 1, ImportMW: -1, PaymentPerH: -2, LinksMW: -1, LinksPerH: -2}}
}

func TestADispatchWithLinksIsReadBackWhole(t *testing.T) {
	for name, alter := range map[string]func([]dispatch.Part){
		"in service": runLink,
		"known to one end": func(parts []dispatch.Part) {
			parts[2].Listing.HVDC = model.LinksMW{{Link: 4, Buses: [2]int{1, 3}, Regions: [2]int{1, 3}}}
		},
	} {
		p := linkedPool()
		o := p.SaveAltered(alter)
		read, err := ReadOutcome(p.Pool, writeOutcome(t, p, o))
		if err != nil || !bytes.Equal(wire.Encode(read.Outcome), wire.Encode(o)) || len(read.Dispatch.Links)+len(read.Dispatch.Unpaired) != 1 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALinkWithAnUndispatchedEndIsNotAmongTheLinks(t *testing.T) {
	p := linkedPool()
	o := p.SaveAltered(func(parts []dispatch.Part) {
		parts[0].Listing.HVDC = model.LinksMW{{Link: 4, Buses: [2]int{1, 3}, Regions: [2]int{1, 3}}}
	}, 3)
	text := writeOutcome(t, p, o)
	read, err := ReadOutcome(p.Pool, text)
	if err != nil || len(read.Dispatch.Links) != 0 || read.Dispatch.Unpaired[0].OnlyIn != 1 {
		t.Fatalf("%v: %s", err, text)
	}
	if _, err := ReadOutcome(p.Pool, bytes.Replace(text, []byte("unpaired_links"), []byte("links"), 1)); err == nil {
		t.Error("it may be listed among them")
	}
}

func writeOutcome(t *testing.T, p *pooltest.Pool, o *signed.Outcome) []byte {
	d, err := NewDispatch(p.Pool, o)
	if err != nil {
		t.Fatal(err)
	}
	text, err := d.marshal()
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestAReaderRejectsLinksThatDoNotAddUp(t *testing.T) {
	both := func(change func(*model.LinkMW)) func([]dispatch.Part) {
		return func(parts []dispatch.Part) {
			change(&parts[0].Listing.HVDC[0])
			change(&parts[2].Listing.HVDC[0])
		}
	}
	for want, lie := range map[string]func([]dispatch.Part){
		"link 5, which is not its own": both(func(l *model.LinkMW) { l.Link++ }),
		"link 4, which is not its own": both(func(l *model.LinkMW) { l.Buses[1] = 7 }),
		"generation less its load":     both(func(l *model.LinkMW) { l.ReliefMW[1]++ }),
		"if they are out of service":   both(func(l *model.LinkMW) { l.InService = false }),
		"with sane figures":            both(func(l *model.LinkMW) { l.CostPerH = 1.0 / 3 }),
		"the cost of its MW":           both(func(l *model.LinkMW) { l.CostPerH = 0.6666 }),
		"not listed alike":             func(parts []dispatch.Part) { parts[2].Listing.HVDC[0].MW++ },
		"signs reversed":               func(parts []dispatch.Part) { parts[2].Exchanges[0].LinksPerH++ },
		"with region 3 over links": func(parts []dispatch.Part) {
			idle := model.LinksMW{{Link: 4, Buses: [2]int{1, 3}, Regions: [2]int{1, 3}}}
			parts[0].Listing.HVDC, parts[2].Listing.HVDC = idle, idle
			parts[0].Exchanges[1].LinksMW, parts[2].Exchanges[0].LinksMW = 0, 0
		},
		"with region 2 over links": func(parts []dispatch.Part) {
			parts[0].Exchanges[0].LinksMW, parts[1].Exchanges[0].LinksMW = 1, -1
		},
	} {
		p := linkedPool()
		o := p.SaveAltered(func(parts []dispatch.Part) {
			runLink(parts)
			lie(parts)
		})
		r := p.Pool.Current()
		if err := cmp.Or(o.Head.CheckParts(r, o.Parts), o.Head.CheckSums(r, o.Parts)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("wanted %q, but got %v", want, err)
		}
	}
}

func TestBothEndsMustEnrolALinkAlike(t *testing.T) {
	for want, change := range map[string]func(*pool.Member, *grid.LinkOutline){
		"otherwise than another":   func(m *pool.Member, l *grid.LinkOutline) { l.Loss0MW = float64(m.Party.ID) },
		"at a bus that is agent-3": func(_ *pool.Member, l *grid.LinkOutline) { l.ToRegion = 9 },
		"name the right regions":   func(_ *pool.Member, l *grid.LinkOutline) { l.From = 2 },
		"LOSS1 is":                 func(_ *pool.Member, l *grid.LinkOutline) { l.Loss1 = 1 },
	} {
		func() {
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, want) {
					t.Errorf("wanted %q, but got %s", want, got)
				}
			}()
			pooltest.New(4, 2, enrolLink(change))
		}()
	}
}

func TestALinkToARegionOutsideThePoolIsNeverInService(t *testing.T) {
	p := pooltest.New(4, 2, enrolLink(func(_ *pool.Member, l *grid.LinkOutline) { l.To, l.ToRegion = 99, 9 }))
	o := p.SaveAltered(func(parts []dispatch.Part) {
		parts[0].Listing.HVDC = model.LinksMW{{Link: 4, Buses: [2]int{1, 99}, Regions: [2]int{1, 9}, InService: true}}
	})
	pooltest.WantError(t, o.Head.CheckSums(p.Pool.Current(), o.Parts), "not listed alike")
}
