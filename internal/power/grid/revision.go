package grid

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// A Revision is one figure that differs between two versions of a region, as it bears on a third.
type Revision struct {
	Name string // such as "pmax of generator 5"
	// Make puts the new figure in a clone of the third. It is nil unless that has the old one.
	Make func(*Region)
	Made bool // the third has the new one
}

// Revisions lists how is differs from was. The third may have other equipment, and other numbers.
// Equipment that only one of was and is has is no figure, but an interface is, since no enrolment lists it.
func Revisions(was, is, third *Region) []Revision {
	v := versions{was, is, third}
	branch := allBranches.identify
	link := func(l Link) identity { return identity{id: l.ID, place: fmt.Sprint(l.From, l.To)} }
	return slices.Concat(
		allBuses.revisions(v),
		generators.revisions(v),
		equipment[Branch]{"branch", func(r *Region) []Branch { return r.Lines }, branch}.revisions(v),
		equipment[Tie]{"branch", func(r *Region) []Tie { return r.Ties },
			func(r *Region, t Tie) identity { return branch(r, t.Branch) }}.revisions(v),
		equipment[Link]{"link", func(r *Region) []Link { return r.Links },
			func(_ *Region, l Link) identity { return link(l) }}.revisions(v),
		equipment[OutsideLink]{"link", func(r *Region) []OutsideLink { return r.OutsideLinks },
			func(_ *Region, l OutsideLink) identity { return link(l.Link) }}.revisions(v),
		equipment[Outside]{"network", func(r *Region) []Outside { return r.Outside },
			func(_ *Region, o Outside) identity { return identity{id: o.ID, place: fmt.Sprint(o.ID)} }}.revisions(v),
		equipment[LimitedInterface]{"interface", func(r *Region) []LimitedInterface { return r.Interfaces },
			func(_ *Region, f LimitedInterface) identity {
				return identity{id: f.ID, place: fmt.Sprint(f.Branches)}
			}}.revisions(v),
		v.interfaceRevisions(),
		v.reserveRevisions(),
		allBuses.renamings(v, func(r *Region) *NameList { return &r.Names.Buses }),
		generators.renamings(v, func(r *Region) *NameList { return &r.Names.Gens }),
		allBranches.renamings(v, func(r *Region) *NameList { return &r.Names.Branches }),
	)
}

// versions are the region before an edit, after it, and a third.
type versions [3]*Region

// An identity is what tells a piece of equipment from others of its kind. Any part may change between versions.
type identity struct {
	id          int
	name, place string
}

// equipment is one of a region's lists.
type equipment[T any] struct {
	noun     string
	of       func(*Region) []T
	identify func(*Region, T) identity
}

var allBuses = equipment[Bus]{"bus", func(r *Region) []Bus { return r.Buses },
	func(_ *Region, b Bus) identity { return identity{id: b.ID, place: fmt.Sprint(b.ID)} }}

var generators = equipment[Gen]{"generator", func(r *Region) []Gen { return r.Gens },
	func(r *Region, g Gen) identity { return identity{g.ID, r.Names.Gens.Of(g.ID), fmt.Sprint(g.Bus)} }}

var allBranches = equipment[Branch]{"branch",
	func(r *Region) []Branch {
		all := slices.Clone(r.Lines)
		for _, t := range r.Ties {
			all = append(all, t.Branch)
		}
		return all
	},
	func(r *Region, b Branch) identity {
		return identity{b.ID, r.Names.Branches.Of(b.ID), fmt.Sprint(b.From, b.To)}
	}}

// A census has the identities of a list, and their indices by name and by place.
type census struct {
	all           []identity
	named, placed map[string][]int
}

func (e equipment[T]) census(r *Region) census {
	c := census{named: map[string][]int{}, placed: map[string][]int{}}
	for i, piece := range e.of(r) {
		its := e.identify(r, piece)
		c.all = append(c.all, its)
		c.named[its.name], c.placed[its.place] = append(c.named[its.name], i), append(c.placed[its.place], i)
	}
	return c
}

// find returns the index in another version of what has an index in this one, or -1.
func (c census) find(i int, other census) int {
	its := c.all[i]
	if its.name != "" && len(c.named[its.name]) == 1 && len(other.named[its.name]) == 1 {
		return other.named[its.name][0]
	}
	here, there := c.placed[its.place], other.placed[its.place]
	// A new row in a case moves all the later numbers alike.
	movedAlike := func(a, b int) bool {
		sameStep := other.all[b].id-c.all[a].id == other.all[there[0]].id-c.all[here[0]].id
		return sameStep && other.all[b].name == c.all[a].name
	}
	if slices.EqualFunc(here, there, movedAlike) {
		return there[slices.Index(here, i)]
	}
	for _, at := range there {
		renamed := other.all[at].name == its.name || c.named[other.all[at].name] == nil
		if other.all[at].id == its.id && renamed {
			return at
		}
	}
	return -1
}

func (e equipment[T]) revisions(v versions) (all []Revision) {
	was, is, third := e.census(v[0]), e.census(v[1]), e.census(v[2])
	figures := figuresOf(reflect.TypeFor[T]())
	for i := range was.all {
		edited, at := was.find(i, is), was.find(i, third)
		if edited < 0 || reflect.DeepEqual(e.of(v[0])[i], e.of(v[1])[edited]) {
			continue
		}
		for _, f := range figures {
			before, after := f.get(e.of(v[0])[i]), f.get(e.of(v[1])[edited])
			if reflect.DeepEqual(before, after) {
				continue
			}
			r := Revision{Name: fmt.Sprintf("%s of %s %d", f.name, e.noun, is.all[edited].id)}
			if at >= 0 {
				theirs := f.get(e.of(v[2])[at])
				r.Made = reflect.DeepEqual(theirs, after)
				if reflect.DeepEqual(theirs, before) {
					r.Make = func(to *Region) { f.set(e.numbered(to, third.all[at].id, at), after) }
				}
			}
			all = append(all, r)
		}
	}
	return all
}

func (e equipment[T]) renamings(v versions, names func(*Region) *NameList) (all []Revision) {
	was, is, third := e.census(v[0]), e.census(v[1]), e.census(v[2])
	for i, its := range was.all {
		edited, at := was.find(i, is), was.find(i, third)
		if edited < 0 || at < 0 {
			continue
		}
		id, before, after := third.all[at].id, names(v[0]).Of(its.id), names(v[1]).Of(is.all[edited].id)
		if before == after {
			continue
		}
		r := Revision{Name: fmt.Sprintf("name of %s %d", e.noun, is.all[edited].id), Made: names(v[2]).Of(id) == after}
		if names(v[2]).Of(id) == before {
			r.Make = func(to *Region) {
				list := slices.DeleteFunc(slices.Clone(*names(to)), func(n Name) bool { return n.ID == id })
				if after != "" {
					list = append(list, Name{id, after})
				}
				slices.SortFunc(list, func(a, b Name) int { return a.ID - b.ID })
				*names(to) = list
			}
		}
		all = append(all, r)
	}
	return all
}

// numbered finds a piece that was at an index, before other revisions added to its list or took from it.
func (e equipment[T]) numbered(r *Region, id, at int) *T {
	list := e.of(r)
	for i := range list {
		if piece := &list[(at+i)%len(list)]; e.identify(r, *piece).id == id {
			return piece
		}
	}
	return new(T)
}

// interfaceRevisions has the interfaces that come, go or get other branches.
func (v versions) interfaceRevisions() (all []Revision) {
	var of [3]map[int]*LimitedInterface
	for i, r := range v {
		of[i] = map[int]*LimitedInterface{}
		for _, f := range r.Interfaces {
			of[i][f.ID] = &f
		}
	}
	edited, third := allBranches.census(v[1]), allBranches.census(v[2])
	numbers := map[int]int{} // in the third, with their signs
	for i, b := range edited.all {
		// Under a new number, one with other ends may have been turned round.
		if at := edited.find(i, third); at >= 0 && (third.all[at].id == b.id || third.all[at].place == b.place) {
			numbers[b.id], numbers[-b.id] = third.all[at].id, -third.all[at].id
		}
	}
	renumbered := func(f *LimitedInterface) *LimitedInterface {
		if f == nil {
			return nil
		}
		there := *f
		there.Branches = slices.Clone(f.Branches)
		for i, branch := range f.Branches {
			there.Branches[i] = numbers[branch]
		}
		return &there
	}
	either := maps.Clone(of[0])
	maps.Copy(either, of[1])
	for _, id := range slices.Sorted(maps.Keys(either)) {
		was, is, theirs := of[0][id], of[1][id], of[2][id]
		if was != nil && is != nil && slices.Equal(was.Branches, is.Branches) {
			continue
		}
		was, is = renumbered(was), renumbered(is)
		r := Revision{Name: fmt.Sprint("interface ", id), Made: reflect.DeepEqual(theirs, is)}
		if reflect.DeepEqual(theirs, was) && (is == nil || !slices.Contains(is.Branches, 0)) {
			r.Make = func(to *Region) {
				to.Interfaces = slices.DeleteFunc(to.Interfaces, func(f LimitedInterface) bool { return f.ID == id })
				if is != nil {
					to.Interfaces = append(to.Interfaces, *is)
				}
				slices.SortFunc(to.Interfaces, func(a, b LimitedInterface) int { return a.ID - b.ID })
			}
		}
		all = append(all, r)
	}
	return all
}

// A figure is some fields of a piece of equipment that mean something only together.
type figure struct {
	name   string
	fields [][]int
}

// partOfFigure has the keys of region.json that are no figure by themselves.
var partOfFigure = map[string]string{"c2": "cost", "c1": "cost", "curve": "cost", "needs_offer": "cost", "needs_limits": "pmax"}

func figuresOf(piece reflect.Type) (all []figure) {
	for _, field := range reflect.VisibleFields(piece) {
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		isNumber := field.Name == "ID"
		if field.Anonymous || key == "-" || isNumber {
			continue
		}
		name := cmp.Or(partOfFigure[key], key)
		at := slices.IndexFunc(all, func(f figure) bool { return f.name == name })
		if at < 0 {
			at, all = len(all), append(all, figure{name: name})
		}
		all[at].fields = append(all[at].fields, field.Index)
	}
	return all
}

func (f figure) get(piece any) (values []any) {
	for _, field := range f.fields {
		values = append(values, reflect.ValueOf(piece).FieldByIndex(field).Interface())
	}
	return values
}

func (f figure) set(piece any, values []any) {
	for i, field := range f.fields {
		reflect.ValueOf(piece).Elem().FieldByIndex(field).Set(reflect.ValueOf(values[i]))
	}
}

func (v versions) reserveRevisions() []Revision {
	var offers [3]map[ReserveOffer]ReserveOffer
	var obligations [3]map[Obligation]Obligation
	third := generators.census(v[2])
	for i, r := range v {
		offers[i], obligations[i] = map[ReserveOffer]ReserveOffer{}, map[Obligation]Obligation{}
		own, numbers := generators.census(r), map[int]int{}
		for k, g := range r.Gens {
			if at := own.find(k, third); at >= 0 {
				numbers[g.ID] = third.all[at].id
			}
		}
		for _, o := range r.Reserves {
			if number, stays := numbers[o.Gen]; stays {
				o.Gen = number
				offers[i][ReserveOffer{Gen: o.Gen, Product: o.Product}] = o
			}
		}
		for _, o := range r.Obligations {
			obligations[i][Obligation{Requirement: o.Requirement}] = o
		}
	}
	return append(
		sparseRevisions(offers, func(r *Region) *[]ReserveOffer { return &r.Reserves },
			func(a, b ReserveOffer) int { return cmp.Or(a.Gen-b.Gen, a.Product-b.Product) },
			func(o ReserveOffer) string { return fmt.Sprintf("product %d of generator %d", o.Product, o.Gen) }),
		sparseRevisions(obligations, func(r *Region) *[]Obligation { return &r.Obligations },
			func(a, b Obligation) int { return cmp.Or(a.Zone-b.Zone, a.Product-b.Product) },
			func(o Obligation) string { return fmt.Sprint("obligation for ", o.Requirement) })...)
}

// sparseRevisions is for a sorted list whose entries come and go. Each is keyed by itself without its figures.
func sparseRevisions[T comparable](entries [3]map[T]T, list func(*Region) *[]T, order func(a, b T) int,
	name func(T) string) (all []Revision) {
	was, is, third := entries[0], entries[1], entries[2]
	keys := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(is))
	slices.SortFunc(keys, order)
	for _, key := range slices.Compact(keys) {
		if was[key] == is[key] {
			continue
		}
		r := Revision{Name: name(key), Made: third[key] == is[key]}
		if third[key] == was[key] {
			r.Make = func(to *Region) {
				at, had := slices.BinarySearchFunc(*list(to), key, order)
				if had {
					*list(to) = slices.Delete(*list(to), at, at+1)
				}
				if entry, has := is[key]; has {
					*list(to) = slices.Insert(*list(to), at, entry)
				}
			}
		}
		all = append(all, r)
	}
	return all
}
