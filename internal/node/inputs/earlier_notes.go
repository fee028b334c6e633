package inputs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// This file reads what formats 1 to 4 noted of their numbers. Only the conversion needs it.

const (
	numberingKey = "numbering" // formats 1 to 3: the meanings of generators and branches, even of those that had left
	outsideKey   = "outside"   // formats 2 to 4: the model of the outside, and its gateways
	equipmentKey = "equipment" // formats 2 to 4: what the file had, and what it had taken over since the last bid
	meaningsKey  = "meanings"  // format 4: those of the last enrolled file
	fittingKey   = "fitting"   // format 4: the file on which it last ran
)

// claimsKeys are format 4's notes of the inputs that did not simply count, by source.
var claimsKeys = map[string]string{fromRequest: "claims/api", fromFile: "claims/file", fromRegion: "claims/region"}

var earlierNotes = append(slices.Collect(maps.Values(claimsKeys)),
	numberingKey, outsideKey, equipmentKey, meaningsKey, fittingKey, "unclaimed", "own-figures", "names-settled")

// A meaning is what a number stood for.
type meaning struct {
	Name string `json:"name"` // empty unless it is unique
	At   []int  `json:"at"`   // a generator's bus, a branch's ends in order, or a link's From and To
	Kind string `json:"kind"` // a gateway's model of the outside
	From int    `json:"from"` // a branch's, or 0 if that was not noted

	figures string // as its file has them, if that is at hand
}

// meanings are by noun, and then by number.
type meanings map[string]map[int]*meaning

func (all meanings) of(s lists.Subject) *meaning { return all[s.Noun][s.ID] }

func meaningsOf(r *grid.Region) meanings {
	all, gateways := meanings{}, r.Gateways()
	for _, k := range grid.Kinds {
		numbers, uses := map[int]*meaning{}, map[string]int{}
		for _, p := range r.Places(k) {
			m := &meaning{Name: r.Names.Of(k).Of(p.ID), figures: figuresOf(r, k, p.ID)}
			switch k {
			case grid.BusKind:
				if gateways[p.ID] {
					m.Kind = r.OutsideModel()
				}
			case grid.GenKind:
				m.At = p.At[:1]
			case grid.BranchKind:
				m.At, m.From = []int{min(p.At[0], p.At[1]), max(p.At[0], p.At[1])}, p.At[0]
			case grid.LinkKind:
				m.At = p.At[:]
			}
			numbers[p.ID] = m
			uses[m.Name]++
		}
		for _, m := range numbers {
			if uses[m.Name] > 1 {
				m.Name = ""
			}
		}
		all[k.String()] = numbers
	}
	all["interface"] = map[int]*meaning{}
	for _, f := range r.Interfaces {
		all["interface"][f.ID] = &meaning{At: f.Branches}
	}
	return all
}

// figuresOf is what tells a piece of equipment from a twin in the same place.
func figuresOf(r *grid.Region, k grid.Kind, id int) string {
	switch k {
	case grid.GenKind:
		g := r.Gen(id)
		return fmt.Sprint(g.MinMW, g.MaxMW, g.C2, g.C1, g.Curve)
	case grid.BranchKind:
		b := r.Branch(id)
		return fmt.Sprint(b.MWPerRad, b.LimitMW, b.EmergencyMW)
	case grid.LinkKind:
		return fmt.Sprint(r.InputLink(id).MinMW, r.InputLink(id).MaxMW)
	}
	return ""
}

// earlierMeanings are those under which an earlier format last ran. To a new store they are the present ones.
func (s *Store) earlierMeanings() (was meanings) {
	var fitting struct{ File pool.Hash }
	last := s.versionOf(&s.contents, s.notedFile())
	// Format 4 may last have run on a file that was not enrolled. Format 3 may have run since, and left its own note.
	fitted := s.noted(fittingKey, &fitting) && fitting.File == s.notedFile()
	if fitted && s.notes[numberingKey] == nil && s.noted(meaningsKey, &was) {
		for noun, numbers := range meaningsOf(cmp.Or(last, new(grid.Region))) {
			for id, m := range numbers {
				if noted := was[noun][id]; noted != nil {
					noted.figures = m.figures
				}
			}
		}
		return was
	}
	if last != nil {
		return meaningsOf(last)
	}
	// Before format 3 the file was not kept, but only these notes of it.
	was = meaningsOf(s.base)
	var everHad meanings
	s.noted(numberingKey, &everHad)
	maps.Copy(was, everHad)
	for _, m := range everHad["generator"] {
		m.At = slices.DeleteFunc(m.At, func(bus int) bool { return bus == 0 }) // that note gives everything two buses
	}
	var outside struct {
		Model   string          `json:"model"`
		LoadsMW map[int]float64 `json:"loads_mw"`
	}
	if s.noted(outsideKey, &outside) {
		for bus, m := range was["bus"] {
			m.Kind = ""
			if _, isGateway := outside.LoadsMW[bus]; isGateway {
				m.Kind = outside.Model
			}
		}
	}
	var had struct{ Buses, Generators []int }
	if s.noted(equipmentKey, &had) && had.Buses != nil { // for format 1, the upgrade notes only what is new
		maps.DeleteFunc(was["bus"], func(id int, _ *meaning) bool { return !slices.Contains(had.Buses, id) })
		maps.DeleteFunc(was["generator"], func(id int, _ *meaning) bool { return !slices.Contains(had.Generators, id) })
	}
	return was
}

// isKeptBy reports whether a number stands for the same thing, which may have been renamed or moved, but not both.
func (m *meaning) isKeptBy(is *meaning, noun string) bool {
	switch {
	case is == nil:
		return false
	case noun == "bus":
		return m.Kind == is.Kind
	}
	return m.Name != "" && m.Name == is.Name || slices.Equal(m.At, is.At)
}

func (m *meaning) isTurnedIn(is *meaning) bool {
	if is == nil || m.From == 0 {
		return false
	}
	return is.From != m.From && slices.Contains(is.At, m.From)
}

// likes lists the numbers of all that have a meaning's name or, for want of one, its place.
func (all meanings) likes(noun string, m *meaning) (ids []int) {
	isLike := func(other *meaning) bool { return noun != "bus" && slices.Equal(other.At, m.At) }
	if m.Name != "" && noun != "link" { // format 4 called a link after its ends
		isLike = func(other *meaning) bool { return other.Name == m.Name }
	}
	for id, other := range all[noun] {
		if isLike(other) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// changeOf rules on the inputs for one of these numbers under other meanings. It is nil if they stay.
func (was meanings) changeOf(s lists.Subject, is meanings) *ruling {
	old, now := was.of(s), is.of(s)
	r := &ruling{ask: true, why: "is under a number that may have changed its meaning"}
	if _, registered := s.Kind(); !registered {
		if s.Noun == "interface" && now != nil && !isRedrawn(old.At, now.At) {
			return r
		}
		return nil
	}
	before, after := was.likes(s.Noun, old), is.likes(s.Noun, old)
	for _, id := range after {
		isNew := !slices.Contains(before, id)
		if isNew || is[s.Noun][id].figures == old.figures && was[s.Noun][id].figures != old.figures {
			r.or = append(r.or, lists.Topic{IDs: [2]int{id}})
		}
	}
	if len(r.or) > 0 {
		return r
	}
	if now == nil {
		return nil
	}
	if len(after) < len(before) || !old.isKeptBy(now, s.Noun) {
		return r
	}
	if now.Name != "" && slices.ContainsFunc(was.likes(s.Noun, now), func(id int) bool { return id != s.ID }) {
		return r // the number has gone to what had another
	}
	return nil
}

// A claim is format 4's word on all of a topic's inputs from one interval to another.
type claim struct {
	lists.Topic
	First    uint64      `json:"first"`
	Last     uint64      `json:"last"`
	Standing string      `json:"standing"`
	For      [2]*meaning `json:"for"`
	Or       [2]int      `json:"or"`      // the other numbers that a doubted one may be meant for
	Through  int         `json:"through"` // the last of those, if they are parallel branches
}

// claims are by source.
type claims map[string]map[lists.Topic][]claim

func (c *contents) earlierClaims() claims {
	all := claims{}
	for source, key := range claimsKeys {
		var noted []claim
		if !c.noted(key, &noted) {
			continue
		}
		all[source] = map[lists.Topic][]claim{}
		for _, held := range noted {
			all[source][held.Topic] = append(all[source][held.Topic], held)
		}
	}
	return all
}

func (all claims) of(source string, e lists.Entry) claim {
	for _, held := range all[source][e.Topic] {
		if held.First <= e.Interval && e.Interval <= held.Last {
			return held
		}
	}
	return claim{}
}

// others lists what else a doubted input may be meant for.
func (c claim) others(t lists.Topic, noted meanings) (all []lists.Topic) {
	if c.Through == 0 || c.For[0] == nil {
		if c.Or != t.IDs && c.Or != [2]int{} {
			all = append(all, lists.Topic{List: t.List, IDs: c.Or})
		}
		return all
	}
	for _, id := range noted.likes("branch", &meaning{At: c.For[0].At}) {
		if id != t.IDs[0] && c.Or[0] <= id && id <= c.Through {
			all = append(all, lists.Topic{List: t.List, IDs: [2]int{id}})
		}
	}
	return all
}

// ruleOnOther rules on an input that was given ahead, under a number that other equipment has.
func (c claim) ruleOnOther(s lists.Subject, coming []Terms) *ruling {
	for _, t := range coming {
		if s.IsIn(t.Region) && (c.For[0] == nil || c.For[0].isKeptBy(meaningsOf(t.Region).of(s), s.Noun)) {
			return &ruling{ask: true, from: t.From, why: "is for equipment that is to take that number from another"}
		}
	}
	return &ruling{why: "is for equipment that no waiting file has"}
}

// ruleAhead rules on an input for a number that the last file lacked, given the files that are in force or waiting.
func (c claim) ruleAhead(s lists.Subject, files []meanings) *ruling {
	if _, registered := s.Kind(); !registered {
		return nil
	}
	first := slices.IndexFunc(files, func(is meanings) bool { return is.of(s) != nil })
	switch {
	case c.Standing == "away" && first >= 0:
		return &ruling{ask: true, why: "is from before that equipment left, or another with its number"}
	case c.Standing != "early":
		return nil
	case first < 0 || c.For[0] != nil && !c.For[0].isKeptBy(files[first].of(s), s.Noun):
		return &ruling{why: "is for equipment that no waiting file has"}
	}
	return nil
}

// hasHadAnotherModel reports whether a region has enrolled another model of the outside than its file has,
// and whether that gave it gateways.
func hasHadAnotherModel(r *grid.Region, enrolments []*pool.Member) (changed, hadGateways bool) {
	links := equivalentsOf(new(pool.TerritoryOf(r)))
	for _, m := range enrolments {
		had := equivalentsOf(&m.Territory)
		if m.OutsideModel != r.OutsideModel() || !slices.Equal(had, links) {
			changed, hadGateways = true, hadGateways || m.OutsideModel != "" || len(had) > 0
		}
	}
	return changed, hadGateways
}

// equivalentsOf lists the branches that stand for outside networks.
// Of one inside the region, an enrolment has only the number.
func equivalentsOf(t *pool.Territory) []pool.Tie {
	all := slices.Clone(t.Ties)
	for _, line := range t.Lines {
		all = append(all, pool.Tie{Branch: line})
	}
	return slices.DeleteFunc(all, func(tie pool.Tie) bool { return !grid.IsEquivalent(tie.Branch) })
}
