package document_test

import (
	"crypto/sha256"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fieldfuzz"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// A story is what a region commits to, signs and then shows.
type story struct {
	region *grid.Region
	text   document.BidText
	spell  func(string) string
	part   *dispatch.Part
	shown  func(*document.Inputs)
}

func TestAnExportIsOnlyWhatItsRegionCommittedToAndSignedFor(t *testing.T) {
	for _, c := range []struct {
		want  string
		spoil func(*story)
	}{
		{"", func(*story) {}},
		{"not what region 1 committed to", func(s *story) { s.shown = func(in *document.Inputs) { in.Salt[0]++ } }},
		{"not the one that its text names", func(s *story) { s.shown = func(in *document.Inputs) { in.RegionFile = append(in.RegionFile, ' ') } }},
		{"is not as 'tieline export inputs'", func(s *story) { s.shown = func(in *document.Inputs) { in.Kind = "proof" } }},
		{"not as an agent writes it", func(s *story) {
			s.spell = func(text string) string { return strings.Replace(text, "{", `{"region":2,`, 1) }
		}},
		{"not Tieline's JSON", func(s *story) { s.spell = func(text string) string { return text[1:] } }},
		{"its region_file: ", func(s *story) { s.region.Gens[0].Bus = 999 }},
		{"999", func(s *story) { s.region.ID, s.text.Inputs.Loads = 3, []grid.Load{{Bus: 999, MW: 1}} }},
		{"rests on no bid", func(s *story) { s.text.Interval = 2 }},
		{"another region's", func(s *story) { s.region.ID = 3 }},
		{"other equipment", func(s *story) { s.region.Gens[0].Bus = 5 }},
		{"but signed for", func(s *story) { s.text.Inputs.Loads = []grid.Load{{Bus: 1, MW: 11}} }},
		{"but signed for", func(s *story) { s.part.Outputs.CostPerH++ }},
	} {
		p := pooltest.New(4, 3)
		o, export := tell(p, c.spoil)
		pooltest.Expect(t, c.want, checkExport(p.Pool, o, export), c.want)
	}
}

func TestOnlyARegionThatIsHeldInAnUpgradedPoolAfterAChangeOfProductsMayCostMoreThanItsAwards(t *testing.T) {
	for i := range 4 {
		p, amended, upgraded := pooltest.New(4, 3), i&1 != 0, i&2 != 0
		if upgraded {
			p = p.InFormat(4)
			p.Upgrade()
		}
		unaware := p.Pool
		p.AddReserves()
		if amended {
			m := p.Pool.Current().Settings.Market
			m.Products = nil
			p.SetMarket(m)
		}
		covered, export := tell(p, func(s *story) { s.part.Outputs.CostPerH += 10 }) // it offers 15 MW at $1
		held, want := p.Save(1), "but signed for"
		pooltest.Expect(t, "in the bid's own interval", checkExport(p.Pool, covered, export), want)
		pooltest.Expect(t, "under an unknown roster", checkExport(unaware, held, export), want)
		if amended && upgraded {
			want = ""
		}
		pooltest.Expect(t, "held", checkExport(p.Pool, held, export), want)
	}
}

// tell saves a dispatch in which region 1 tells a story, and returns that region's export too.
func tell(p *pooltest.Pool, spoil func(*story)) (o *signed.Outcome, export []byte) {
	o = p.SaveAltered(func(parts []dispatch.Part) {
		s := story{p.Regions[0].Clone(), document.BidText{Region: 1, Interval: 1}, strings.Clone, &parts[0], func(*document.Inputs) {}}
		s.part.Outputs.LoadMW, s.part.Outputs.CostPerH = 30, s.region.Gens[0].CostPerH(s.part.Outputs.Gens[0].MW)
		spoil(&s)
		file, _ := json.Marshal(s.region)
		s.text.RegionFile = sha256.Sum256(file)
		text, _ := json.Marshal(s.text)
		in := document.Inputs{Kind: document.KindInputs, Text: s.spell(string(text)), RegionFile: file}
		s.part.Commitment = dispatch.Commit(in.Salt, []byte(in.Text))
		s.shown(&in)
		export, _ = json.Marshal(in)
	})
	return o, export
}

func checkExport(p *pool.Pool, o *signed.Outcome, export []byte) error {
	bid, err := document.ParseInputs(export)
	if err != nil {
		return err
	}
	return bid.Check(p, o)
}

func TestAnExportThatCouldBeReadInTwoWaysIsRefused(t *testing.T) {
	p := pooltest.New(4, 3)
	o, export := tell(p, func(*story) {})
	edited := func(old, new string) string { return strings.Replace(string(export), old, new, 1) }
	for _, text := range []string{
		string(export) + string(export), edited("{", `{"loads":[],`),
		edited(`"text":`, `"text":"false","text":`), edited(`"text":`, `"text":"false","Text":`), edited(`"salt"`, `"Salt"`),
	} {
		pooltest.WantError(t, checkExport(p.Pool, o, []byte(text)), "is not as 'tieline export inputs'")
	}
}

func TestAnExportIsHeldToTheEquipmentOfItsOwnInterval(t *testing.T) {
	p := pooltest.New(4, 3)
	o, export := tell(p, func(*story) {})
	p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Territory.Shifters = true })
	amended := p.Pool.Current().Hash
	for _, c := range []struct {
		want     string
		interval uint64
		roster   pool.Hash
	}{
		{"other equipment", 1, amended},
		{"", 2, amended},     // the region is held on a bid from before its phase shifter
		{"", 1, pool.Hash{}}, // a roster that the reader lacks
	} {
		other, head := *o, *o.Head
		other.Head, head.Interval, head.Roster = &head, c.interval, c.roster
		pooltest.Expect(t, c.want, checkExport(p.Pool, &other, export), c.want)
	}
	o.Parts = o.Parts[1:]
	pooltest.WantError(t, checkExport(p.Pool, o, export), "rests on no bid")
}

// A region chooses what it commits to, so its file and its inputs are a stranger's even once they verify.
func FuzzFieldsOfAnExport(f *testing.F) {
	p := pooltest.New(4, 3)
	o, genuine := tell(p, func(*story) {})
	fields, u := fieldfuzz.NewJSON(genuine), fieldfuzz.NewMutator(nil)
	var regions []*grid.Region
	for _, market := range pooltest.EachMarket() {
		regions = append(regions, market.Regions[0])
	}
	u.Collect(reflect.ValueOf(regions))
	fieldfuzz.Run(f, 100, func(t *testing.T, rng *rand.Rand) {
		var want, got map[string]any
		mutant := fields.Mutate(rng, genuine)
		if json.Unmarshal(genuine, &want); checkExport(p.Pool, o, mutant) == nil {
			if json.Unmarshal(mutant, &got); !reflect.DeepEqual(got, want) {
				t.Errorf("this verifies: %s", mutant)
			}
		}
		u.Rand = rng
		region := fieldfuzz.DeepCopy(reflect.ValueOf(regions[rng.IntN(len(regions))]))
		text := document.BidText{Region: 1, Interval: 1}
		for range rng.IntN(3) {
			u.Mutate(region.Elem())
		}
		for range rng.IntN(12) {
			u.Mutate(reflect.ValueOf(&text.Inputs).Elem())
		}
		file, _ := json.Marshal(region.Interface())
		text.RegionFile = sha256.Sum256(file)
		written, _ := json.Marshal(text)
		export, _ := json.Marshal(document.Inputs{Kind: document.KindInputs, Text: string(written), RegionFile: file})
		if bid, err := document.ParseInputs(export); err == nil {
			bid.Commitment = o.Parts[0].Commitment
			_ = bid.Check(p.Pool, o) // which must not panic
		}
	})
}
