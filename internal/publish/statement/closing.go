package statement

import (
	"cmp"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// An amount is in whole kWh and cents. A region may sign for more dollars than 64 bits hold,
// and that must spoil no other region's lines.
type amount struct{ kWh, cents big.Int }

const mwhDecimals, dollarDecimals, priceDecimals = 3, 2, 6

// amountOf rounds x and -x alike, so that the two ends of a tie cancel.
func amountOf(s *sum, hours float64) *amount {
	a := new(amount)
	a.kWh.SetString(digits(s.mw*hours, mwhDecimals), 10)
	a.cents.SetString(digits(s.perH*hours, dollarDecimals), 10)
	return a
}

func digits(x float64, decimals int) string {
	return strings.Replace(strconv.FormatFloat(x, 'f', decimals, 64), ".", "", 1)
}

func (a *amount) add(b *amount) {
	a.kWh.Add(&a.kWh, &b.kWh)
	a.cents.Add(&a.cents, &b.cents)
}

func (a *amount) subtract(b *amount) {
	a.kWh.Sub(&a.kWh, &b.kWh)
	a.cents.Sub(&a.cents, &b.cents)
}

func (a *amount) text() (mwh, dollars json.Number) {
	return json.Number(new(big.Rat).SetFrac(&a.kWh, big.NewInt(1000)).FloatString(mwhDecimals)),
		json.Number(new(big.Rat).SetFrac(&a.cents, big.NewInt(100)).FloatString(dollarDecimals))
}

// A tally adds amounts up by kind.
type tally map[Kind]*amount

func (t tally) add(kind Kind, a *amount) {
	if t[kind] == nil {
		t[kind] = new(amount)
	}
	t[kind].add(a)
}

func (t tally) totals() []Total {
	totals := []Total{}
	for _, kind := range kinds {
		if a := t[kind]; a != nil {
			mwh, dollars := a.text()
			totals = append(totals, Total{kind, mwh, dollars})
		}
	}
	return totals
}

// Close rounds the sums of intervals that each last so many hours. It returns each region's account, and their totals.
func (b *Book) Close(hours float64) ([]Account, []Total) {
	accounts, all := []Account{}, tally{}
	for _, region := range slices.Sorted(maps.Keys(b.regions)) {
		accounts = append(accounts, b.regions[region].close(hours, all))
	}
	return accounts, all.totals()
}

// partOf has the kinds that break a signed total down. The line of that total keeps the rest, so no rounding changes it.
var partOf = map[Kind]Kind{Bus: Load, Tie: Exchange, Award: Reserve, Obligation: Reserve}

func (r *sums) close(hours float64, all tally) Account {
	r.of(Item{Kind: Rent})
	account, own := r.account, tally{}
	rent := new(amount)
	itemised := map[Item]*amount{} // what the lines so far take out of a later one
	reused, redrawn := r.reusedNumbers(), r.redrawnZones()
	for _, about := range slices.SortedFunc(maps.Keys(r.items), subject.compare) {
		item, s := about.Item, r.items[about]
		line := Line{Item: item, Name: s.name}
		if reused[item.Product] && s.name != about.product.name {
			line.Name = strings.TrimSpace(s.name + " (" + about.product.name + ")")
		}
		if redrawn[item.Zone] {
			line.Name += " (zone of version " + strconv.Itoa(about.zoneSince) + ")"
		}
		line.Substituted, line.Dead = s.substituted, s.dead
		if s.priced > 0 {
			line.MeanPrice = json.Number(strconv.FormatFloat(s.prices/float64(s.priced), 'f', priceDecimals, 64))
		}
		if item.Kind != Bus || s.itemised {
			a := amountOf(s, hours)
			if kind, isPart := partOf[item.Kind]; isPart {
				whole := Item{Kind: kind, Neighbour: item.Neighbour}
				itemised[whole] = cmp.Or(itemised[whole], new(amount))
				itemised[whole].add(a)
			}
			a.subtract(cmp.Or(itemised[item], new(amount)))
			if item.Kind == Rent {
				a.add(rent)
			}
			rent.subtract(a)
			own.add(item.Kind, a)
			all.add(item.Kind, a)
			line.MWh, line.Dollars = a.text()
		}
		account.Lines = append(account.Lines, line)
	}
	account.Totals = own.totals()
	return account
}

// reusedNumbers marks those that stand for more than one product in the region's lines.
func (r *sums) reusedNumbers() map[int]bool {
	first, reused := map[int]product{}, map[int]bool{}
	for s := range r.items {
		if s.product != (product{}) {
			first[s.Product] = cmp.Or(first[s.Product], s.product)
			reused[s.Product] = reused[s.Product] || first[s.Product] != s.product
		}
	}
	return reused
}

// redrawnZones marks the numbers that stand for more than one zone in the region's lines.
func (r *sums) redrawnZones() map[int]bool {
	first, redrawn := map[int]int{}, map[int]bool{}
	for s := range r.items {
		first[s.Zone] = cmp.Or(first[s.Zone], s.zoneSince)
		redrawn[s.Zone] = redrawn[s.Zone] || first[s.Zone] != s.zoneSince
	}
	return redrawn
}

func (a subject) compare(b subject) int {
	return cmp.Or(a.Compare(b.Item), cmp.Compare(a.product.name, b.product.name),
		cmp.Compare(a.product.direction, b.product.direction), a.zoneSince-b.zoneSince)
}

// Compare gives the order of a region's lines.
func (a Item) Compare(b Item) int {
	if a.Kind != b.Kind {
		return slices.Index(kinds, a.Kind) - slices.Index(kinds, b.Kind)
	}
	return cmp.Or(a.Gen-b.Gen, a.Bus-b.Bus, a.Neighbour-b.Neighbour, a.Branch-b.Branch, a.Zone-b.Zone, a.Product-b.Product)
}
