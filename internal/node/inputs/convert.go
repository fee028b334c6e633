package inputs

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// Inputs of formats 1 to 4 keep their numbers, which are permanent from then on. The store converts them as it first
// reads them, so an upgraded folder, a restored backup and an old vault all go the same way. The vault's history keeps
// what they were. Whatever cannot be kept is dropped and listed, or becomes a question: see aside.go.

// convert is for contents that are about to be fitted to the outlook's present file.
func (s *Store) convert() {
	present := s.outlook.Present
	if s.notes[ratingsKey] == nil { // every later run has noted that
		s.convertEarlierFormat()
		return
	}
	if s.notedFile() == present.File || present.Region.Register.Edition != "" {
		return
	}
	// The file was enrolled before the upgrade, so nobody has matched it to the last.
	was := s.versionOf(&s.contents, s.notedFile())
	if was != nil && was.Register.Edition == "" && !(&folder.RegionVersion{Region: was}).IsEditOf(present.Region) {
		s.askAboutChanges(meaningsOf(was), nil)
	}
}

func (s *Store) convertEarlierFormat() {
	was := s.earlierMeanings()
	s.askAboutChanges(was, s.earlierClaims())
	if s.notes[meaningsKey] == nil { // format 4 has asked already
		s.askAboutMovedReserves()
	}
	s.askAboutUnnamedModel()
	var pending struct {
		Buses []int `json:"new_buses"`
		Gens  []int `json:"new_generators"`
	}
	s.noted(equipmentKey, &pending)
	s.askAboutTakenOver(pending.Buses, pending.Gens)
	if last := s.versionOf(&s.contents, s.notedFile()); last != nil {
		s.noteRatings(last)
	}
	for _, key := range earlierNotes {
		s.forget(key)
	}
}

// A ruling is what the conversion does with an input that it does not keep.
type ruling struct {
	ask    bool
	from   uint64 // the first interval in which the question arises
	why    string
	or     []lists.Topic
	reread bool // its file names its equipment, and is to be read again
}

// settleClaims takes out the inputs that format 4 did not count, though the file that it last ran on has their numbers.
// What is left makes the bids that format 4 would have made.
func (c *contents) settleClaims(standing func() *grid.Region, coming []Terms) {
	claims := c.earlierClaims()
	if len(claims) == 0 {
		return
	}
	var noted meanings
	c.noted(meaningsKey, &noted)
	c.takeOut(standing(), func(source string, e lists.Entry) *ruling {
		switch held := claims.of(source, e); held.Standing {
		case "lapsed":
			return &ruling{why: "is from before a change of owner or meaning"}
		case "doubted":
			return &ruling{ask: true, why: "may be from before a change of meaning", or: held.others(e.Topic, noted)}
		case "misread":
			return &ruling{ask: true, why: "is under a number that has changed its meaning",
				reread: source == fromFile && c.sources[lists.All[e.List].Name].Unread}
		case "early", "away":
			if source == fromRegion {
				return &ruling{why: "is for a product or a zone that the pool does not have"}
			}
			if noted.of(e.Subject()) != nil && e.IDs[1] == 0 {
				return held.ruleOnOther(e.Subject(), coming)
			}
		}
		return nil
	})
}

// askAboutChanges is for inputs whose numbers had some meanings, under a file that nobody has matched to those.
func (s *Store) askAboutChanges(was meanings, claims claims) {
	is, changes := meaningsOf(s.base), map[lists.Subject]*ruling{}
	var coming []meanings
	for _, t := range s.outlook.Coming {
		coming = append(coming, meaningsOf(t.Region))
	}
	s.takeOut(new(grid.Region), func(source string, e lists.Entry) *ruling {
		of := e.Subject()
		if held := claims.of(source, e); was.of(of) == nil {
			return held.ruleAhead(of, append([]meanings{is}, coming...))
		}
		if _, known := changes[of]; !known {
			changes[of] = was.changeOf(of, is)
		}
		if lists.All[e.List].Name == "flows" && was.of(of).isTurnedIn(is.of(of)) {
			return &ruling{why: "is for a branch that has been turned round"}
		}
		return changes[of].about(e.Topic)
	})
	s.askAboutTakenOver(s.gained(was, is, "bus"), s.gained(was, is, "generator"))
}

// about returns a ruling on a piece of equipment, as it bears on one of its topics.
func (r *ruling) about(t lists.Topic) *ruling {
	if r == nil {
		return nil
	}
	on := ruling{ask: r.ask, why: r.why}
	for _, other := range r.or {
		on.or = append(on.or, lists.Topic{List: t.List, IDs: [2]int{other.IDs[0], t.IDs[1]}})
	}
	return &on
}

// gained lists what a file has that the last did not, and that another region has enrolled.
func (s *Store) gained(was, is meanings, noun string) (ids []int) {
	if was[noun] == nil {
		return nil
	}
	for _, m := range s.outlook.Others {
		for _, id := range map[string][]int{"bus": m.Territory.Buses, "generator": m.Territory.Gens}[noun] {
			if is[noun][id] != nil && was[noun][id] == nil {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// askAboutTakenOver does what grid.Entry.Transferred does for a file with a register.
func (s *Store) askAboutTakenOver(buses, gens []int) {
	a, gateways := s.aside, s.base.Gateways()
	ask := func(list, figure string, id int) {
		i, _ := listIndex(list)
		a.Questions = append(slices.Clip(a.Questions), question{
			Topic: lists.Topic{List: i, IDs: [2]int{id}}, Figures: []string{figure},
			Text: fmt.Sprintf("the region has taken over %s %d, whose %s stayed with its former owner", lists.All[i].Noun, id, list),
		})
	}
	for _, id := range buses {
		if !gateways[id] {
			ask("loads", "load", id)
		}
	}
	for _, id := range gens {
		if g := s.base.Gen(id); g != nil && !g.Equivalent && g.InService {
			ask("offers", "pmax", id)
		}
	}
	s.setAside(a)
}

// askAboutMovedReserves is for format 3, whose amendments could give a product's or a zone's number to another.
func (s *Store) askAboutMovedReserves() {
	moved := s.outlook.everMoved()
	if len(moved) == 0 {
		return
	}
	s.takeOut(s.base, askIfMoved(moved))
	if len(s.sources) == 0 {
		s.note(unreadFilesKey, true)
	}
}

// unreadFilesKey marks a vault that was converted before it had any files, as one is that has been begun anew.
// The folder may still have rows from before format 5.
const unreadFilesKey = "unread-files"

// convertFirstFiles is for the contents that the store is about to have, with some files.
func (s *Store) convertFirstFiles(next *contents, f Files) {
	if next.notes[unreadFilesKey] == nil {
		return
	}
	if f.Warning == "" { // no file in the folder has been passed over
		next.forget(unreadFilesKey)
	}
	ask := askIfMoved(s.outlook.everMoved())
	next.takeOut(new(grid.Region), func(source string, e lists.Entry) *ruling {
		if _, hadFile := s.sources[lists.All[e.List].Name]; hadFile || source != fromFile {
			return nil // it has come since, under today's numbers
		}
		return ask(source, e)
	})
}

// everMoved has the numbers of the products and zones whose meaning has changed since the region joined.
func (o *Outlook) everMoved() map[lists.Subject]bool {
	history, moved := o.ReserveHistory, map[lists.Subject]bool{}
	for i := 1; i < len(history); i++ {
		for _, number := range movedReserves(history[:i], history[i]) {
			moved[number] = true
		}
	}
	return moved
}

func askIfMoved(moved map[lists.Subject]bool) func(string, lists.Entry) *ruling {
	return func(_ string, e lists.Entry) *ruling {
		if !slices.ContainsFunc(e.Subjects(), func(number lists.Subject) bool { return moved[number] }) {
			return nil
		}
		return &ruling{ask: true, why: "is for a reserve product or zone whose number has changed its meaning"}
	}
}

// askAboutUnnamedModel is for format 1, which did not say under which model of the outside a gateway's load was given.
func (s *Store) askAboutUnnamedModel() {
	if s.notes[outsideKey] != nil {
		return
	}
	changed, hadGateways := hasHadAnotherModel(s.base, s.outlook.Enrolments)
	if !changed {
		return
	}
	gateways := s.base.Gateways()
	s.takeOut(new(grid.Region), func(_ string, e lists.Entry) *ruling {
		// An enrolment does not say which of its buses were gateways.
		if lists.All[e.List].Name != "loads" || !hadGateways && !gateways[e.IDs[0]] {
			return nil
		}
		return &ruling{ask: true, why: "may be a gateway's, under another model of the networks outside the pool"}
	})
}

// takeOut sets aside each input that has a ruling, and each of a file's standing figures that has.
func (c *contents) takeOut(file *grid.Region, rule func(source string, e lists.Entry) *ruling) {
	t := takings{aside: c.aside, past: c.Past, rule: rule, told: map[string]bool{}}
	t.Rows, t.Dropped, t.Questions = maps.Clone(t.Rows), slices.Clone(t.Dropped), slices.Clone(t.Questions)
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(c.given))) {
		if kept, _, changed := t.part(fromRequest, n, c.given[n].Inputs); changed {
			c.given = with(c.given, n, newGiven(kept, c.given[n].Aside))
		}
	}
	var filed map[uint64]lists.Packed
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(c.filed))) {
		kept, taken, changed := t.part(fromFile, n, c.filed[n].Inputs)
		if !changed {
			continue
		}
		if filed == nil {
			filed, t.Rows = maps.Clone(c.filed), with(t.Rows, n, t.Rows[n])
		}
		t.Rows[n], filed[n] = lists.Joined(t.Rows[n], taken), lists.Pack(kept) // an empty list of loads still dates the inputs
	}
	if filed != nil {
		c.file(filed)
	}
	_, unruled := lists.Split(standingFigures(file), t.Standing)
	_, taken, _ := t.part(fromRegion, 0, unruled)
	t.Standing = lists.Joined(t.Standing, taken)
	if len(t.Dropped) > len(c.aside.Dropped) {
		t.Since = c.Past
	}
	c.setAside(t.aside)
}

// takings are what one call of takeOut has set aside. It goes through each source's inputs from the last to the first.
type takings struct {
	aside
	past uint64
	rule func(source string, e lists.Entry) *ruling
	told map[string]bool // the figures whose newest past input has been described
}

// part returns those of an interval's inputs that stay, and those that are set aside.
func (t *takings) part(source string, interval uint64, in grid.Inputs) (kept, taken grid.Inputs, changed bool) {
	rulings := map[lists.Topic]*ruling{}
	for _, e := range lists.EntriesOf(interval, in) {
		if r := t.rule(source, e); r != nil {
			rulings[e.Topic] = r
			t.describe(source, e, r)
		}
	}
	if len(rulings) == 0 {
		return in, taken, false
	}
	kept = lists.Sift(in, func(about lists.Topic) bool { return rulings[about] == nil })
	taken = lists.Sift(in, func(about lists.Topic) bool { return rulings[about] != nil && !rulings[about].reread })
	return kept, taken, true
}

// describe lists an input as dropped, or asks about it, unless a later one has overruled it.
func (t *takings) describe(source string, e lists.Entry, r *ruling) {
	name := lists.All[e.List].Name
	if r.reread || name == "telemetry" && e.Interval <= t.past {
		return
	}
	alone := lists.WithoutEmpty(lists.Sift(*e.In, func(about lists.Topic) bool { return about == e.Topic }))
	var stated schedule.Schedule
	stated.Add(1, alone)
	q := question{Topic: e.Topic, Source: source, Interval: e.Interval, Or: r.or, From: r.from}
	for _, f := range sortedFigures(stated.Newest(1)) {
		q.Figures = append(q.Figures, f.Name)
	}
	if key := fmt.Sprint(source, e.Topic, q.Figures, r.ask); e.Interval <= t.past {
		if t.told[key] {
			return
		}
		t.told[key] = true
	}
	figures, _ := json.Marshal(alone) // valid inputs have an encoding
	where := map[string]string{
		fromRequest: fmt.Sprint("the request of interval ", e.Interval),
		fromFile:    fmt.Sprintf("the row of interval %d in %s.csv", e.Interval, name),
	}
	q.Text = fmt.Sprintf("%s for %v, %s, %s", cmp.Or(where[source], "the figure in region.json"), e.Topic, figures, r.why)
	// A loss point or a reading is soon given again, and must not keep both ends of a tie out.
	if !r.ask || name == "flows" || name == "telemetry" {
		t.Dropped = append(t.Dropped, q.Text+", and does not count; give it again if it still holds")
		return
	}
	t.Questions = append(t.Questions, q)
}
