package inputs

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

var format4Stores = flag.String("format-4-stores", "testdata/format-4-stores.jsonl.gz", "stores that e9d505af has written")

// A format4Store is what e9d505af held as an interval opened, in one of its tests of amendments, and what it then bid.
// journal/decisions/inputs-by-permanent-numbers.md says how they were made. Never update them.
type format4Store struct {
	Vault map[string][]byte
	Terms []struct {
		Version  int
		From     uint64
		Text     string
		StandIn  bool
		Reserves grid.ReserveRules
	}
	ReserveHistory     []grid.ReserveRules
	Enrolments, Others []struct {
		Territory    pool.Territory
		OutsideModel string
	}
	Interval uint64
	Bid      *grid.Inputs // nil if the region sat out
	Why      string
}

func (old *format4Store) outlook(t *testing.T) *Outlook {
	o := &Outlook{ReserveHistory: old.ReserveHistory}
	for i, was := range old.Terms {
		v, err := folder.ParseRegionVersion([]byte(was.Text))
		if err != nil {
			t.Fatal(err)
		}
		terms := TermsOf(v)
		terms.Version, terms.From, terms.StandIn, terms.Reserves = was.Version, was.From, was.StandIn, was.Reserves
		o.Markets = append(o.Markets, grid.Market{ReserveRules: was.Reserves})
		if o.Coming = append(o.Coming, terms); i == 0 {
			o.Present, o.Coming = terms, nil
		}
	}
	for _, m := range old.Enrolments {
		o.Enrolments = append(o.Enrolments, &pool.Member{Territory: m.Territory, OutsideModel: m.OutsideModel})
	}
	for _, m := range old.Others {
		o.Others = append(o.Others, &pool.Member{Territory: m.Territory})
	}
	return o
}

// bought leaves out the figures for products and zones that a pool lacks, and those of 0 MW. Neither buys anything.
func bought(r *grid.Region, rules grid.ReserveRules, in grid.Inputs) string {
	data, err := r.With(in)
	if err != nil {
		return err.Error()
	}
	data.Reserves = slices.DeleteFunc(data.Reserves, func(o grid.ReserveOffer) bool { return o.MW == 0 || !rules.HasProduct(o.Product) })
	data.Obligations = slices.DeleteFunc(data.Obligations, func(o grid.Obligation) bool {
		return o.MW == 0 || !rules.HasRequirement(o.Requirement)
	})
	text, _ := json.Marshal(data)
	return string(text)
}

func TestAStoreOfFormat4BidsTheSameOnceConvertedOrAsksWhereThatSatOut(t *testing.T) {
	file, err := os.Open(*format4Stores)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	bids, asks := 0, 0
	for lines, line := json.NewDecoder(unzipped), 1; ; line++ {
		var old format4Store
		if err := lines.Decode(&old); err == io.EOF {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		o := old.outlook(t)
		read := func(values map[string][]byte) *Store {
			h, err := HoldingsOf(values, func(uint64) *Outlook { return o })
			if err != nil {
				t.Fatalf("line %d: %v", line, err)
			}
			return h.s
		}
		converted := read(old.Vault)
		stored := union(converted.values(), rowValues(converted.filed))
		if i := slices.IndexFunc(earlierNotes, func(key string) bool { return stored[key] != nil }); i >= 0 {
			t.Fatalf("line %d: the note %q is still there", line, earlierNotes[i])
		}
		for _, s := range []*Store{converted, read(stored)} {
			_, why := s.awaited(old.Interval)
			got := s.inForce(s.base, old.Interval)
			switch rules := o.Present.Reserves; {
			case old.Bid == nil && why == "" && strings.Contains(strings.Join(s.aside.Dropped, ""), "no waiting file has"):
				// Format 4 could only discard everything, for an input whose equipment never came.
			case old.Bid == nil && why == "":
				t.Errorf("line %d: it bids, where format 4 said: %s", line, old.Why)
			case old.Bid == nil:
				asks++
				if strings.Contains(why, "give those figures anew") && len(s.questionWarnings()) == 0 {
					t.Errorf("line %d: the dry run asks nothing, though %s", line, why)
				}
			case why != "":
				t.Errorf("line %d: format 4 bid, but now %s", line, why)
			case bought(s.base, rules, got) != bought(s.base, rules, *old.Bid):
				t.Errorf("line %d: it bids %s, want %s", line, bought(s.base, rules, got), bought(s.base, rules, *old.Bid))
			default:
				bids++
			}
		}
	}
	if bids < 100 || asks < 100 {
		t.Errorf("only %d stores bid, and %d sat out", bids/2, asks/2)
	}
}
