// Package lists describes the lists that make up grid.Inputs, so that the store can treat them all alike.
// It says what each entry is about, and how each list is encoded for the vault.
package lists

import (
	"bytes"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A List is one of those that make up grid.Inputs. Different desks feed different lists, so a
// request replaces only those that it states. A list that is empty is stated, and a nil one is not.
type List struct {
	Name, Noun string // as in JSON, and what its entries are about
	Stated     func(*grid.Inputs) bool
	IDs        func(*grid.Inputs) []int
	// So many entries may have one ID, and about tells those apart.
	PerID  int
	About  func(in *grid.Inputs, entry int) string
	Copy   func(to, from *grid.Inputs)
	Encode func(*grid.Inputs) []byte
	Decode func(into *grid.Inputs, encoded []byte) error

	// An entry's topic is a number for each of the nouns.
	Nouns  []string
	Topics func(*grid.Inputs) [][2]int
	Keep   func(in *grid.Inputs, wanted func(topic [2]int) bool)
	Join   func(to, from *grid.Inputs)
	// Has reports whether some inputs have an entry that is equal to one of others'.
	Has func(in, others *grid.Inputs, entry int) bool
}

// Count is how many lists there are.
const Count = schedule.FileCount

// CountBeforeStores is how many there were in formats 3 and 4.
const CountBeforeStores = 13

// IsMeasured reports whether a list's entries hold for their own interval alone.
func IsMeasured(name string) bool { return name == "telemetry" || name == "energy" }

// All are in the order of schedule.Files, and of the tags in a mark.
var All = [Count]List{
	listOf("loads", "bus", codeLoad,
		func(in *grid.Inputs) *[]grid.Load { return &in.Loads },
		func(l grid.Load) int { return l.Bus }),
	listOf("offers", "generator", codeOffer,
		func(in *grid.Inputs) *[]grid.Offer { return &in.Offers },
		grid.Offer.Generator),
	listOf("curves", "generator", codeCurve,
		func(in *grid.Inputs) *[]grid.OfferCurve { return &in.Curves },
		grid.OfferCurve.Generator),
	listOf("ramps", "generator", codeRamp,
		func(in *grid.Inputs) *[]grid.Ramp { return &in.Ramps },
		grid.Ramp.Generator),
	listOf("telemetry", "generator", codeTelemetry,
		func(in *grid.Inputs) *[]grid.Telemetry { return &in.Telemetry },
		grid.Telemetry.Generator),
	listOf("outages", "branch", codeOutage,
		func(in *grid.Inputs) *[]grid.Outage { return &in.Outages },
		func(o grid.Outage) int { return o.Branch }),
	listOf("ratings", "branch", codeRating,
		func(in *grid.Inputs) *[]grid.Rating { return &in.Ratings },
		func(r grid.Rating) int { return r.Branch }),
	listOf("interfaces", "interface", codeInterfaceLimit,
		func(in *grid.Inputs) *[]grid.InterfaceLimit { return &in.Interfaces },
		func(l grid.InterfaceLimit) int { return l.Interface }),
	listOf("interchange", "network", codeInterchange,
		func(in *grid.Inputs) *[]grid.Interchange { return &in.Interchange },
		func(x grid.Interchange) int { return x.Network }),
	listOf("links", "link", codeLinkSetting,
		func(in *grid.Inputs) *[]grid.LinkSetting { return &in.Links },
		func(s grid.LinkSetting) int { return s.Link }),
	listAbout("reserves", "generator", codeReserveSetting,
		func(in *grid.Inputs) *[]grid.ReserveSetting { return &in.Reserves },
		func(s grid.ReserveSetting) int { return s.Gen },
		[]string{"generator", "product"}, func(s grid.ReserveSetting) [2]int { return [2]int{s.Gen, s.Product} },
	).several(grid.MaxProducts, func(in *grid.Inputs, i int) string { return fmt.Sprintf("'s product %d", in.Reserves[i].Product) }),
	listAbout("obligations", "region", codeObligationSetting,
		func(in *grid.Inputs) *[]grid.ObligationSetting { return &in.Obligations },
		func(s grid.ObligationSetting) int { return s.Region },
		[]string{"zone", "product"}, func(s grid.ObligationSetting) [2]int { return [2]int{s.Zone, s.Product} },
	).several(grid.MaxRequirements, func(in *grid.Inputs, i int) string { return fmt.Sprintf("'s %v", in.Obligations[i].Requirement) }),
	listOf("flows", "branch", codeFlow,
		func(in *grid.Inputs) *[]grid.Flow { return &in.Flows },
		func(f grid.Flow) int { return f.Branch }),
	listOf("stores", "generator", codeStoreSetting,
		func(in *grid.Inputs) *[]grid.StoreSetting { return &in.Stores },
		func(s grid.StoreSetting) int { return s.Gen }),
	listOf("energy", "generator", codeReading,
		func(in *grid.Inputs) *[]grid.Reading { return &in.Energy },
		func(r grid.Reading) int { return r.Gen }),
	listOf("worth", "generator", codeWorth,
		func(in *grid.Inputs) *[]grid.Worth { return &in.Worth },
		func(w grid.Worth) int { return w.Gen }),
}

func listOf[T any](name, noun string, code func(*wire.Coder, *T), field func(*grid.Inputs) *[]T, id func(T) int) List {
	return listAbout(name, noun, code, field, id, []string{noun}, func(entry T) [2]int { return [2]int{id(entry)} })
}

// listAbout is listOf for entries that are each about several things.
func listAbout[T any](name, noun string, code func(*wire.Coder, *T), field func(*grid.Inputs) *[]T, id func(T) int,
	nouns []string, topic func(T) [2]int) List {
	encoded := func(entry T) []byte { return wire.Encode(pool.Fields(func(c *wire.Coder) { code(c, &entry) })) }
	value := func(in *grid.Inputs) wire.Value {
		return pool.Fields(func(c *wire.Coder) { wire.Each(c, field(in), grid.MaxID, code) })
	}
	return List{
		Name: name, Noun: noun,
		PerID: 1, About: func(*grid.Inputs, int) string { return "" },
		Stated: func(in *grid.Inputs) bool { return *field(in) != nil },
		Copy:   func(to, from *grid.Inputs) { *field(to) = *field(from) },
		Nouns:  nouns,
		Topics: func(in *grid.Inputs) (all [][2]int) {
			for _, entry := range *field(in) {
				all = append(all, topic(entry))
			}
			return all
		},
		Keep: func(in *grid.Inputs, wanted func([2]int) bool) {
			*field(in) = slices.DeleteFunc(slices.Clone(*field(in)), func(entry T) bool { return !wanted(topic(entry)) })
		},
		Join: func(to, from *grid.Inputs) { *field(to) = append(slices.Clip(*field(to)), *field(from)...) },
		Has: func(in, others *grid.Inputs, entry int) bool {
			other := (*field(others))[entry]
			return slices.ContainsFunc(*field(in), func(e T) bool { return topic(e) == topic(other) && bytes.Equal(encoded(e), encoded(other)) })
		},
		IDs: func(in *grid.Inputs) (ids []int) {
			for _, entry := range *field(in) {
				ids = append(ids, id(entry))
			}
			return ids
		},
		Encode: func(in *grid.Inputs) []byte { return wire.Encode(value(in)) },
		Decode: func(into *grid.Inputs, encoded []byte) error {
			err := wire.DecodeOwn(encoded, value(into))
			if *field(into) == nil {
				*field(into) = []T{}
			}
			return err
		},
	}
}

func (l List) several(perID int, about func(*grid.Inputs, int) string) List {
	l.PerID, l.About = perID, about
	return l
}

// Stated names the lists that are stated.
func Stated(in *grid.Inputs) (names []string) {
	for _, l := range All {
		if l.Stated(in) {
			names = append(names, l.Name)
		}
	}
	return names
}

// Replace returns old with each list that changes states in place of its own.
func Replace(old, changes grid.Inputs) grid.Inputs {
	for _, l := range All {
		if l.Stated(&changes) {
			l.Copy(&old, &changes)
		}
	}
	return old
}

// Only returns those lists of all that are stated in like.
func Only(all, like grid.Inputs) (some grid.Inputs) {
	for _, l := range All {
		if l.Stated(&like) {
			l.Copy(&some, &all)
		}
	}
	return some
}

// CountEntries counts those of all the lists.
func CountEntries(in grid.Inputs) (count int) {
	for _, l := range All {
		count += len(l.IDs(&in))
	}
	return count
}
