package rounds

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A bench follows region 1's reports.
type bench struct {
	*testing.T
	*Reports
	p   *pooltest.Pool
	run *pooltest.Run
}

func newBench(t *testing.T) *bench {
	p := pooltest.New(4, 3)
	return &bench{t, NewReports(p.Pool.Current()), p, p.Open()}
}

func (b *bench) admit(change func(*signed.Report)) *Report {
	rep, proof, err := b.Admit(b.run.Alter(0, change), b.run.Topologies[0], 0)
	if proof != nil || err != nil {
		b.Fatal(proof, err)
	}
	return rep
}

func (b *bench) files(rep *Report) bool {
	filed, _ := b.File(rep)
	return filed
}

func incarnation(n uint64) func(*signed.Report) {
	return func(rep *signed.Report) { rep.Incarnation = n }
}

// answer plays a round, and returns it with region 1's answer.
func (b *bench) answer() (*Round, *Report) {
	body := b.run.Round()
	b.run.Answer(body)
	return &Round{Header: body.Header, Digest: body.Header.Digest(), Body: body}, b.admit(func(*signed.Report) {})
}

func TestOnlyAnAgentsOwnSignaturesConvictIt(t *testing.T) {
	b := newBench(t)
	b.admit(incarnation(1))
	b.admit(incarnation(2)) // a restart is no lie
	b.answer()
	forged, e := pooltest.Copy(b.run.Reports[0]), b.run.Topologies[0]
	forged.Values.BaseMW[0]++
	if rep, proof, err := b.Admit(forged, e, 0); rep != nil || proof != nil || err == nil {
		t.Error("a forged report is admitted, or is proof")
	}
	if rep, proof, err := b.Admit(b.run.Reports[1], e, 0); rep != nil || proof != nil || err == nil {
		t.Error("a report with another's equivalent is admitted, or is proof")
	}
	if _, proof, _ := b.Admit(b.run.Alter(0, func(rep *signed.Report) { rep.Values.BaseMW[0]++ }), e, 0); proof == nil || proof.Verify(b.p.Pool) != nil {
		t.Error("a second answer to one round is no proof")
	}
	lie := b.p.Contradiction()
	if rep, proof, _ := b.Admit(lie.Reports[0], lie.Reports[0].Topology(), 0); rep != nil || proof == nil || proof.Accused() != pool.Agent(2) {
		t.Error("figures that contradict one another are no proof")
	}
}

func TestAPeerCannotTakeAnAgentBackToAnOldIncarnationOrRound(t *testing.T) {
	b := newBench(t)
	later := b.admit(func(rep *signed.Report) { rep.Incarnation, rep.BornMs = 0, 1 })
	old, opening := b.admit(func(rep *signed.Report) { rep.Incarnation, rep.BornMs = 1, 0 }), b.admit(incarnation(2))
	_, answer := b.answer()
	if !b.files(answer) || b.files(opening) || b.files(old) {
		t.Error("an old report became the newest")
	}
	if !b.files(later) || b.Find(answer.Digest()) == nil {
		t.Error("an incarnation with a later date must be heard, and the old reports kept for the round under way")
	}
}

func TestNoFloodOfReportsOutgrowsTheStore(t *testing.T) {
	b := newBench(t)
	for n := range uint64(100) {
		if b.files(b.admit(incarnation(n+1))) != (n < limits.MaxIncarnations) {
			t.Fatalf("incarnation %d", n+1)
		}
	}
	b.admit(incarnation(limits.MaxIncarnations))
	b.answer()
	for round := range uint64(10 * limits.RoundWindow) {
		b.File(b.admit(func(rep *signed.Report) { rep.Round = 2 + round }))
		b.Borrow(b.admit(func(rep *signed.Report) { rep.Round = 1000 + round }))
	}
	if s := b.agents[0]; len(b.byDigest) > 2*limits.RoundWindow || len(s.loose) > looseKept || b.Find(b.Newest(0).Digest()) == nil {
		t.Errorf("it holds %d and %d reports, or has lost the newest", len(b.byDigest), len(s.loose))
	}
}

func TestAReportIsJudgedOnlyAgainstWhatItsAgentWasSent(t *testing.T) {
	b := newBench(t)
	opening := b.admit(incarnation(1))
	rd, answer := b.answer()
	for _, lacking := range []*Round{nil, {Header: rd.Header}, rd} {
		if judged, _ := b.Judge(answer, lacking); judged {
			t.Fatal("it was judged without the update, or the report that this was based on")
		}
	}
	b.File(opening)
	if judged, fault := b.Judge(answer, rd); !judged || fault != nil {
		t.Errorf("an honest answer: %t, %v", judged, fault)
	}
	again := func() *Report { return &Report{Report: answer.Report, Network: answer.Network} }
	rd.Body.Inputs[0].Absent = true
	_, leftOut := b.Judge(again(), rd)
	rd.Body.Inputs[0].Absent, rd.Header.Final = false, true
	if _, final := b.Judge(again(), rd); leftOut == nil || final == nil {
		t.Error("an agent can answer a round that held no update for it")
	}
}

func TestARestartedAgentIsNotExpectedToAnswerItsOldLifesRound(t *testing.T) {
	b := newBench(t)
	b.File(b.admit(incarnation(1)))
	rd, _ := b.answer()
	if !b.Expects(0, rd) {
		t.Error("an agent need not answer")
	}
	b.run = b.p.Open()
	if b.File(b.admit(incarnation(2))); b.Expects(0, rd) {
		t.Error("it is charged for a round that it must not answer")
	}
}

func TestAnInputNamesOnlyItsOwnRegionsReportOrStandIn(t *testing.T) {
	b := newBench(t)
	rep := b.admit(incarnation(1))
	b.File(rep)
	inputs := signed.Inputs{{Absent: true, Digest: rep.Digest()}, {Digest: rep.Digest()}, {Digest: pool.Hash{1}}}
	saved := func(region int) *model.StandIn { return map[int]*model.StandIn{3: {}}[region] }
	if p, missing := b.LookUp(inputs, saved, saved); len(p.Inputs) != 0 || len(missing) != 3 {
		t.Errorf("it found %+v", p.Inputs)
	}
}

func TestAnAgentCannotSkipRoundsInMidIncarnation(t *testing.T) {
	b := newBench(t)
	b.File(b.admit(incarnation(1)))
	b.run.Answer(b.run.Round())
	if b.files(b.admit(func(rep *signed.Report) { rep.After = 50 })) {
		t.Error("it can excuse itself from answering")
	}
}

func TestAResultThatCannotBeRestoredIsGarbage(t *testing.T) {
	b := newBench(t)
	spoiled := b.run.Finish().Alter(0, func(rep *signed.Report) { rep.Result.Boundary.Angles = nil })
	if rep, proof, err := b.Admit(pooltest.Copy(spoiled), b.run.Topologies[0], 0); rep != nil || proof != nil || err == nil {
		t.Error("it is admitted, or is proof")
	}
}

func TestAnAgentCannotFillTheStoreByStartingOver(t *testing.T) {
	b := newBench(t)
	opening := b.admit(incarnation(1))
	filed := 0
	for n := range uint64(limits.MaxIncarnations) {
		heavy := &signed.Report{Region: 1, Incarnation: n, Values: model.Report{BaseMW: make([]float64, limits.PeerShare(b.roster)/9)}}
		if b.files(&Report{Report: heavy, Network: opening.Network}) {
			filed++
		}
	}
	if filed != 3 {
		t.Errorf("%d openings of nearly a whole share each were filed", filed)
	}
	answer := *b.Newest(0).Report
	answer.Round++
	if !b.files(&Report{Report: &answer, Network: opening.Network}) {
		t.Error("its answer counts as another restart")
	}
}

func TestHeavyAnswersCannotPushOutAReportThatARoundIsMadeOf(t *testing.T) {
	b := newBench(t)
	opening := b.admit(incarnation(1))
	ballast := make([]float64, limits.PeerShare(b.roster)/20)
	var filed []*Report
	for round := range uint64(8) {
		heavy := &signed.Report{Region: 1, Round: round, Values: model.Report{BaseMW: ballast}}
		filed = append(filed, &Report{Report: heavy, Network: opening.Network})
		if b.File(filed[round]); round == 1 {
			b.LookUp(signed.Inputs{{Digest: heavy.Digest()}}, func(int) *model.StandIn { return nil }, nil)
		}
	}
	for round, rep := range filed {
		if held := b.Find(rep.Digest()) != nil; held != (round == 1 || round >= 5) {
			t.Errorf("the answer to round %d is held: %t", round, held)
		}
	}
}

// The leader chooses which report an answer extends, and may choose one that the replica has only borrowed.
func TestABorrowedReportCanBeExtended(t *testing.T) {
	b := newBench(t)
	opening := b.admit(incarnation(1))
	_, answer := b.answer()
	b.File(answer)
	b.Borrow(opening)
	if b.Earlier(0, 1, 0) != opening || b.Earlier(0, 2, 0) != nil {
		t.Error("it does not find the report, or takes another incarnation's")
	}
}

func TestAnAnswerKeepsTheDateAndTheStartOfItsIncarnation(t *testing.T) {
	for _, change := range []func(*signed.Report){
		func(rep *signed.Report) { rep.BornMs++ },
		func(rep *signed.Report) { rep.After++ },
	} {
		b := newBench(t)
		b.File(b.admit(incarnation(1)))
		body := b.run.Round()
		b.run.Answer(body)
		answer := b.admit(change)
		if _, fault := b.Judge(answer, &Round{Header: body.Header, Body: body}); fault == nil || b.files(answer) {
			t.Error("an agent can move its incarnation among its others, or excuse itself from answering")
		}
	}
}

func TestARoundMayBeLookedUpBeforeAnyOfItsReportsHasCome(t *testing.T) {
	b := newBench(t)
	inputs, _ := b.run.Inputs()
	inputs[0] = signed.Input{Absent: true, Digest: dispatch.Undispatched(1).StandIn}
	if _, missing := b.LookUp(inputs, func(int) *model.StandIn { return nil }, model.EmptyStandIn); len(missing) != len(inputs)-1 {
		t.Errorf("%d reports are missing", len(missing))
	}
}
