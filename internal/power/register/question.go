package register

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A Topic is what a Question is about.
type Topic int

const (
	// Which asks for the number of the piece that a row is, or New.
	Which Topic = iota
	// Retiring asks whether a piece that is relied on has gone, which is Retired, or else for its row's number.
	Retiring
	// Direction asks whether the case has a row the Same way round as it has always been, or Turned.
	Direction
	// Redrawing asks whether an interface is to be as the Case has it, or as the Pool does.
	Redrawing
	// Naming asks whether a name Passes to a row, or Stays with the piece that had it.
	Naming
	// Planning asks whether the plans for a piece that is back, or has another meaning, are Meant for it as it now is.
	Planning
	// Feeds asks how inputs point to equipment, for a grid.FeedsUse.
	Feeds
)

// The answers that are not numbers.
const (
	New, Retired  = "new", "retired"
	Same, Turned  = "same", "turned"
	Case, Pool    = "case", "pool"
	Passes, Stays = "passes", "stays"
	Meant         = "meant"
)

// FeedsSubject is that of the question whose answer is a grid.FeedsUse.
const FeedsSubject = "feeds use"

// A Question is something that the files do not say.
type Question struct {
	Subject string   `json:"subject"` // under which Answers has its answer
	Text    string   `json:"text"`
	Choices []Choice `json:"choices"` // the likeliest first

	Topic Topic     `json:"-"`
	Kind  grid.Kind `json:"-"`
	// Number is permanent for Retiring, Redrawing and Planning, and otherwise the row's in the case.
	Number int `json:"-"`
}

// A Choice is one answer that a question takes.
type Choice struct {
	Answer  string `json:"answer"`
	Meaning string `json:"meaning"`
}

// Takes reports whether an answer has the right form. A number need not be among the choices.
func (q *Question) Takes(answer string) bool {
	if _, isNumber := numberIn(answer); isNumber && (q.Topic == Which || q.Topic == Retiring) {
		return true
	}
	return slices.ContainsFunc(q.Choices, func(c Choice) bool { return c.Answer == answer })
}

// Answers go by their questions' subjects. One for a row, or for a former piece, counts even if it was not asked for.
type Answers map[string]string

func rowSubject(k grid.Kind, inCase int) string { return fmt.Sprintf("case %s %d", k, inCase) }

func formerSubject(k grid.Kind, id int) string { return fmt.Sprintf("former %s %d", k, id) }

func numberIn(answer string) (int, bool) {
	n, err := strconv.Atoi(answer)
	return n, err == nil && n >= 1 && n < grid.FirstEquivalent
}

func (m *matching) answer(subject string) string {
	answer, given := m.Answers[subject]
	if given {
		m.used[subject] = true
	}
	return answer
}

func (m *matching) reject(subject, format string, args ...any) {
	m.err = cmp.Or(m.err, fmt.Errorf("the answer %q for %q: %s", m.Answers[subject], subject, fmt.Sprintf(format, args...)))
}

// ask returns the answer to a question with fixed choices, or "" if it is still open.
func (m *matching) ask(q Question) string {
	answer := m.answer(q.Subject)
	if answer == "" {
		m.Questions = append(m.Questions, q)
	} else if !q.Takes(answer) {
		m.reject(q.Subject, "that is not one of its choices")
	}
	return answer
}

// checkAnswersUsed catches a mistyped subject, which would leave a row to the rules that its operator meant to overrule.
func (m *matching) checkAnswersUsed() error {
	for _, subject := range slices.Sorted(maps.Keys(m.Answers)) {
		if !m.used[subject] {
			return fmt.Errorf("nothing in this case calls for an answer for %q: correct it, or take it out", subject)
		}
	}
	return nil
}

// takeAnswers pairs what the operator has paired. It comes before every rule.
func (m *matching) takeAnswers(t *table) {
	if len(m.Answers) == 0 {
		return
	}
	pinned := map[int]bool{}
	for _, row := range t.rows {
		subject := rowSubject(t.kind, row.inCase)
		answer := m.answer(subject)
		id, isNumber := numberIn(answer)
		switch {
		case answer == "" || answer == New:
			row.settled = answer == New
		case !isNumber:
			m.reject(subject, "give the number of a %s, or %q", t.kind, New)
		case t.byID[id] != nil:
			m.pairAsAnswered(subject, t.byID[id], row)
		case pinned[id]:
			m.reject(subject, "another row has been given that number")
		case !row.far && m.Taken(t.kind, id) && t.foreign[id] == nil:
			m.reject(subject, "that number has stood for other equipment")
		default: // another region's, or one that both ends of a new tie have agreed on
			row.id, row.settled, pinned[id] = id, true, true
		}
	}
	for _, p := range t.known {
		subject := formerSubject(t.kind, p.id)
		answer := m.answer(subject)
		inCase, _ := numberIn(answer)
		switch {
		case answer == "":
		case answer == Retired && p.match == nil:
			p.settled = true
		case t.byCase[inCase] == nil:
			m.reject(subject, "give %q if no row is it, or else the number that the case has for it in this region", Retired)
		case p.match != t.byCase[inCase]:
			m.pairAsAnswered(subject, p, t.byCase[inCase])
		}
	}
}

func (m *matching) pairAsAnswered(subject string, known, row *piece) {
	switch {
	case !known.open() || !row.open():
		m.reject(subject, "another answer says otherwise")
	case row.oneWay && row.opposes(known):
		m.reject(subject, "a link with losses or a curve, or to the outside, is another link once it is turned round")
	default:
		pair(known, row)
		known.settled, row.settled = true, true
	}
}

// askWhich leaves a row to the operator.
func (m *matching) askWhich(t *table, row *piece, why string, candidates ...*piece) {
	const mostChoices = 6
	q := Question{Topic: Which, Kind: t.kind, Number: row.inCase, Subject: rowSubject(t.kind, row.inCase)}
	q.Text = fmt.Sprintf("Which is the case's %s? %s", describe(t.kind, row.inCase, row), why)
	for _, p := range candidates {
		choice := Choice{strconv.Itoa(p.id), describe(t.kind, p.id, p)}
		if p.owner != 0 {
			choice.Meaning += fmt.Sprint(", of region ", p.owner)
		} else if p.retired {
			choice.Meaning += ", which was retired"
		} else if p.figures != "" && p.figures == row.figures {
			choice.Meaning += ", with the same figures"
		}
		if len(q.Choices) < mostChoices && !slices.Contains(q.Choices, choice) {
			q.Choices = append(q.Choices, choice)
		}
	}
	q.Choices = append(q.Choices, Choice{New, "new equipment"})
	row.settled, m.Questions = true, append(m.Questions, q)
}

func describe(k grid.Kind, number int, p *piece) string {
	return strings.TrimSpace(label(k, number, p.name) + " " + describePlace(p.at))
}

func label(k grid.Kind, number int, name string) string {
	if name == "" {
		return fmt.Sprint(k, " ", number)
	}
	return fmt.Sprintf("%s %d “%s”", k, number, name)
}

func describePlace(at [2]int) string {
	switch {
	case at[1] != 0:
		return fmt.Sprintf("from bus %d to %d", at[0], at[1])
	case at[0] != 0:
		return fmt.Sprint("at bus ", at[0])
	}
	return ""
}

// askOfRetired lets nothing that is relied on go unless the operator says that it has gone.
// It may only have moved too far for any rule to see.
func (m *matching) askOfRetired(t *table) {
	for _, p := range t.known {
		if p.retired || p.match != nil {
			continue
		}
		if uses := m.Uses(t.kind, p.id); len(uses) > 0 {
			m.ask(Question{Topic: Retiring, Kind: t.kind, Number: p.id, Subject: formerSubject(t.kind, p.id),
				Text: fmt.Sprintf("Has %s left the region? It has %s. If it is still there, give its number in the case.",
					describe(t.kind, p.id, p), strings.Join(uses, "; ")),
				Choices: []Choice{{Retired, "it has gone, and those stop counting"}}})
		}
	}
}

// askOfPlans is for a piece whose old inputs stop counting. That goes by their intervals, so it does not stop old plans.
func (m *matching) askOfPlans(k grid.Kind, id int) {
	if m.IsPlanned(k, id) {
		m.ask(Question{Topic: Planning, Kind: k, Number: id, Subject: fmt.Sprintf("plans of %s %d", k, id),
			Text: fmt.Sprintf("Are the plans for %s meant for it as it now is? It is back, or stands for another model "+
				"of the outside. If they are not, take them back and run this again. It has %s.",
				m.Region.Label(k, id), strings.Join(m.Uses(k, id), "; ")),
			Choices: []Choice{{Meant, fmt.Sprint("those from interval ", m.From, " on are to count")}}})
	}
}

// askOfFeeds is for a case whose numbers are not the register's. A feed that sent the case's would move the wrong
// equipment, and nothing could tell.
func (m *matching) askOfFeeds() {
	m.Region.Register.FeedsUse = m.old.Register.FeedsUse
	if m.Numbered {
		return
	}
	renumbered := func(row *piece) bool { return row.id != row.inCase && !row.keyed && !row.far }
	q := Question{Topic: Feeds, Subject: FeedsSubject, Choices: []Choice{
		{string(grid.FeedsUseNumbers), "they keep to the register's numbers, whatever rows a case has"},
		{string(grid.FeedsUseKeys), "they give names, and bare numbers of generators and branches are to be refused"}}}
	for _, t := range m.tables[1:] {
		if at := slices.IndexFunc(t.rows, renumbered); at >= 0 {
			q.Text = fmt.Sprintf("How do your feeds and files point to equipment? The case's %s is number %d in the register.",
				describe(t.kind, t.rows[at].inCase, t.rows[at]), t.rows[at].id)
		}
	}
	if m.Answers[q.Subject] != "" || q.Text != "" && m.Region.Register.FeedsUse == "" {
		m.Region.Register.FeedsUse = grid.FeedsUse(m.ask(q))
	}
	for _, row := range only(m.tables[grid.BusKind].rows, renumbered) {
		isAdded := row.inCase >= grid.FirstAddedBus // no file shows that number
		if !isAdded && (row.match == nil || row.match.inCase != row.inCase) {
			m.ask(Question{Topic: Feeds, Subject: "loads use",
				Text: fmt.Sprintf("How do your loads point to buses? The case's %s is bus %d in the register.",
					describe(grid.BusKind, row.inCase, row), row.id),
				Choices: []Choice{{string(grid.FeedsUseNumbers), "by the register's numbers, or by names"}}})
			return
		}
	}
}
