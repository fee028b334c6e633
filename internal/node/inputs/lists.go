package inputs

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A list is one of those that make up grid.Inputs. Different desks feed different lists, so a
// request replaces only those that it states. A list that is empty is stated, and a nil one is not.
type list struct {
	name, noun string // as in JSON, and what its entries are about
	stated     func(*grid.Inputs) bool
	ids        func(*grid.Inputs) []int
	// So many entries may have one ID, and about tells those apart.
	perID  int
	about  func(in *grid.Inputs, entry int) string
	copy   func(to, from *grid.Inputs)
	encode func(*grid.Inputs) []byte
	decode func(into *grid.Inputs, encoded []byte) error

	// An entry's topic is a number for each of the nouns.
	nouns  []string
	topics func(*grid.Inputs) [][2]int
	keep   func(in *grid.Inputs, wanted func(topic [2]int) bool)
	join   func(to, from *grid.Inputs)
	// has reports whether some inputs have an entry that is equal to one of others'.
	has func(in, others *grid.Inputs, entry int) bool
}

const listCount = schedule.FileCount

// lists are in the order of schedule.Files, and of the tags in a mark.
var lists = [listCount]list{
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
}

func listOf[T any](name, noun string, code func(*wire.Coder, *T), field func(*grid.Inputs) *[]T, id func(T) int) list {
	return listAbout(name, noun, code, field, id, []string{noun}, func(entry T) [2]int { return [2]int{id(entry)} })
}

// listAbout is listOf for entries that are each about several things.
func listAbout[T any](name, noun string, code func(*wire.Coder, *T), field func(*grid.Inputs) *[]T, id func(T) int,
	nouns []string, topic func(T) [2]int) list {
	encoded := func(entry T) []byte { return wire.Encode(pool.Fields(func(c *wire.Coder) { code(c, &entry) })) }
	value := func(in *grid.Inputs) wire.Value {
		return pool.Fields(func(c *wire.Coder) { wire.Each(c, field(in), grid.MaxID, code) })
	}
	return list{
		name: name, noun: noun,
		perID: 1, about: func(*grid.Inputs, int) string { return "" },
		stated: func(in *grid.Inputs) bool { return *field(in) != nil },
		copy:   func(to, from *grid.Inputs) { *field(to) = *field(from) },
		nouns:  nouns,
		topics: func(in *grid.Inputs) (all [][2]int) {
			for _, entry := range *field(in) {
				all = append(all, topic(entry))
			}
			return all
		},
		keep: func(in *grid.Inputs, wanted func([2]int) bool) {
			*field(in) = slices.DeleteFunc(slices.Clone(*field(in)), func(entry T) bool { return !wanted(topic(entry)) })
		},
		join: func(to, from *grid.Inputs) { *field(to) = append(slices.Clip(*field(to)), *field(from)...) },
		has: func(in, others *grid.Inputs, entry int) bool {
			other := (*field(others))[entry]
			return slices.ContainsFunc(*field(in), func(e T) bool { return topic(e) == topic(other) && bytes.Equal(encoded(e), encoded(other)) })
		},
		ids: func(in *grid.Inputs) (ids []int) {
			for _, entry := range *field(in) {
				ids = append(ids, id(entry))
			}
			return ids
		},
		encode: func(in *grid.Inputs) []byte { return wire.Encode(value(in)) },
		decode: func(into *grid.Inputs, encoded []byte) error {
			err := wire.DecodeOwn(encoded, value(into))
			if *field(into) == nil {
				*field(into) = []T{}
			}
			return err
		},
	}
}

func (l list) several(perID int, about func(*grid.Inputs, int) string) list {
	l.perID, l.about = perID, about
	return l
}

func listIndex(name string) (int, error) {
	var names []string
	for i, l := range lists {
		if l.name == name {
			return i, nil
		}
		names = append(names, l.name)
	}
	return 0, fmt.Errorf("%w: there is no list called %.40q, but only %s", ErrInvalid, name, strings.Join(names, ", "))
}

// MaxEntries is how many things a region has, or has had, that a list could be about. No valid list is longer.
func MaxEntries(r *grid.Region, list string) int {
	i, err := listIndex(list)
	if err != nil {
		return 0
	}
	retired := 0
	if k, registered := (subject{noun: lists[i].noun}).kind(); registered {
		for _, e := range *r.Register.Of(k) {
			if e.Retired != nil {
				retired++
			}
		}
	}
	return (retired + map[string]int{
		"bus": len(r.Buses), "generator": len(r.Gens), "branch": len(r.Lines) + len(r.Ties),
		"interface": len(r.Interfaces), "network": len(r.Outside), "link": len(r.InputLinks()), "region": 1,
	}[lists[i].noun]) * lists[i].perID
}

// statedLists names the lists that are stated.
func statedLists(in *grid.Inputs) (names []string) {
	for _, l := range lists {
		if l.stated(in) {
			names = append(names, l.name)
		}
	}
	return names
}

// replaceLists returns old with each list that changes states in place of its own.
func replaceLists(old, changes grid.Inputs) grid.Inputs {
	for _, l := range lists {
		if l.stated(&changes) {
			l.copy(&old, &changes)
		}
	}
	return old
}

// onlyLists returns those lists of all that are stated in like.
func onlyLists(all, like grid.Inputs) (some grid.Inputs) {
	for _, l := range lists {
		if l.stated(&like) {
			l.copy(&some, &all)
		}
	}
	return some
}

func countEntries(in grid.Inputs) (count int) {
	for _, l := range lists {
		count += len(l.ids(&in))
	}
	return count
}

// checkChanges checks all that does not depend on other inputs.
func checkChanges(base *grid.Region, changes grid.Inputs) error {
	for _, l := range lists {
		type subject struct {
			id    int
			about string
		}
		placeOf := map[subject]int{}
		for i, id := range l.ids(&changes) {
			s := subject{id, l.about(&changes, i)}
			if earlier, twice := placeOf[s]; twice { // nobody can tell which was meant, or if both were
				return fmt.Errorf("%s[%d] gives %s %d%s again, after %s[%d]", l.name, i, l.noun, id, s.about, l.name, earlier)
			}
			placeOf[s] = i
		}
	}
	// Whether one limit of an interface crosses the other depends on the inputs before it.
	unlimited := *base
	unlimited.Interfaces = slices.Clone(base.Interfaces)
	for i, f := range base.Interfaces {
		unlimited.Interfaces[i] = f.Unlimited()
	}
	unlimited.Links, unlimited.OutsideLinks = slices.Clone(base.Links), slices.Clone(base.OutsideLinks) // likewise
	for _, link := range base.InputLinks() {
		l := unlimited.InputLink(link.ID)
		l.MinMW, l.MaxMW = -grid.MaxMW, grid.MaxMW
		if l.Loss1 > 0 { // its file says whether it may run backwards
			l.MinMW = min(link.MinMW, 0)
		}
	}
	_, err := unlimited.With(withoutRetired(base, changes))
	return cmp.Or(err, checkRetired(base, changes))
}
