package replica

import (
	"slices"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// A library finds what a round names by digest: its reports, stand-ins and skeleton, or its
// dispatch. Whatever it returns has the digest that was asked for, so it does not matter who sent it.
// Skeletons are only for a pool with contingencies: see dispatch/security.go.
type library struct {
	it            *interval
	chain         *history.Chain
	dispatchStore *history.DispatchStore
	absence       *absence
	clock         *timer.Clock
	linkTo        func(pool.Party) *link

	skeletons rounds.Skeletons
	surveys   rounds.Surveys

	expected   []*signed.Report // see expect
	expectedIn uint64           // the last interval in which there were any
}

// link is that to a region's speaker.
func (lib *library) link(region int) *link { return lib.linkTo(lib.it.swap(pool.Agent(region))) }

// problem looks up some inputs that this replica holds, with the updates that their reports answer.
func (lib *library) problem(inputs signed.Inputs) (p rounds.Problem, missing []pool.Hash) {
	p, missing = lib.it.reports.LookUp(inputs, lib.savedStandIn, lib.absence.standIn(inputs))
	if len(missing) == 0 {
		lib.it.roundStore.LinkAnswers(p)
	}
	return p, missing
}

// savedStandIn is the stand-in that a region left in the dispatch in force, or nil.
func (lib *library) savedStandIn(region int) *model.StandIn {
	if part := lib.chain.Part(region); part != nil {
		return lib.dispatchStore.StandIn(part.StandIn)
	}
	return nil
}

// store keeps a checked dispatch and its stand-ins, ready to be stored.
func (lib *library) store(body *signed.Round, p rounds.Problem) {
	lib.dispatchStore.Put(&dispatch.Body{Head: body.Draft.Head, Parts: body.Draft.Parts})
	for _, rep := range p.Objects.Reports {
		lib.dispatchStore.PutResult(rep)
	}
}

// expect takes the answers of which a dispatch is being made. Their stand-ins are most of what a replica must store before it
// signs for that, so its next step stores them, beside the job. That comes once in an interval, or a leader could fill the disk.
func (lib *library) expect(p rounds.Problem) {
	if lib.expectedIn != lib.it.number {
		lib.expected, lib.expectedIn = p.Objects.Reports, lib.it.number
	}
}

func (lib *library) storeExpected(out *Output) {
	for _, rep := range lib.expected {
		lib.dispatchStore.PutResult(rep)
		lib.dispatchStore.StoreStandIns([]dispatch.Part{rep.Part()}, &out.Output)
	}
	lib.expected = nil
}

// stored reports whether the dispatch store holds an outcome's content and stand-ins.
func (lib *library) stored(lock *signed.Lock) bool {
	content := lib.dispatchStore.Dispatch(lock.Digest())
	return lock.Head == nil || content != nil && len(lib.dispatchStore.Gather(content.Parts, lib.it.reports.Result)) == 0
}

// skeletonOf returns the digest of a problem's skeleton, and keeps that for the agents.
func (lib *library) skeletonOf(p rounds.Problem) pool.Hash {
	skeleton := lib.skeletons.Last().NextOf(lib.it.roster, p.Inputs)
	if skeleton != nil && lib.skeletons.Find(skeleton.Digest()) == nil {
		lib.recallSkeleton()
	}
	lib.skeletons.Add(skeleton)
	return skeleton.Digest()
}

// recallSkeleton keeps the one that the dispatch in force was solved on. The agents hold that, and
// this replica may have started since. It returns that one if it has every region of the roster.
func (lib *library) recallSkeleton() *message.Skeleton {
	var equivalents []model.Equivalent
	for _, agent := range lib.it.roster.Agents {
		if standIn := lib.savedStandIn(agent.Party.ID); standIn != nil {
			equivalents = append(equivalents, standIn.Equivalent)
		}
	}
	if len(equivalents) > 0 {
		lib.skeletons.Add(lib.skeletons.Last().Next(equivalents))
	}
	if len(equivalents) < len(lib.it.roster.Agents) {
		return nil
	}
	return lib.skeletons.Last()
}

// forAgent is a round as the agent at an index gets it, or nil if there is nothing to send. An update brings
// whatever of its skeleton the agent lacks, unless that is much, and is on its way already.
func (lib *library) forAgent(rd *rounds.Round, index int) message.Message {
	m := rd.For(lib.it.roster, index)
	u, isUpdate := m.(*signed.Update)
	if !isUpdate {
		return m
	}
	c := lib.lacked(rd, u)
	if c == nil {
		return u
	}
	if !limits.LargeSurvey(lib.it.roster, c.Bytes) || !lib.surveys.OnItsWay(lib.it.roster.Region(index), u.Skeleton, lib.clock.Running, lib.it.timing.Turn) {
		u.Survey = c.Equivalents
	}
	return u
}

// lacked is what the agent of an update lacks of its skeleton, or nil.
func (lib *library) lacked(rd *rounds.Round, u *signed.Update) *rounds.Change {
	if u.Skeleton.IsZero() {
		return nil
	}
	if lib.skeletons.Find(u.Skeleton) == nil { // the round was certified before this replica could check it
		if p, missing := lib.problem(rd.Body.Inputs); len(missing) == 0 {
			lib.skeletonOf(p)
		}
	}
	skeleton, basedOn := lib.skeletons.Find(u.Skeleton), lib.it.reports.Find(u.BasedOn)
	if skeleton == nil || basedOn == nil {
		return nil
	}
	return lib.change(skeleton, basedOn, &lib.link(basedOn.Region).agentStatus)
}

// isShort reports whether a large change, which may be nil, has a survey that no round need wait for: see post.
func (lib *library) isShort(c *rounds.Change) bool {
	roster := lib.it.roster
	return c != nil && limits.LargeSurvey(roster, c.Bytes) && c.Base != nil && lib.it.timing.ShortSurvey(roster, len(c.Survey().Packed))
}

// post sends the agent at an index a round, unless that leaves it out. A short survey goes just before
// an update, unless the agent has said that it holds that skeleton. Another replica's may yet be on its way.
func (lib *library) post(rd *rounds.Round, index int, out *Output) {
	m := lib.forAgent(rd, index)
	if m == nil {
		return
	}
	if u, isUpdate := m.(*signed.Update); isUpdate {
		if c := lib.lacked(rd, u); lib.isShort(c) && lib.maySurvey(index, u.Skeleton) {
			u.Survey = nil
			lib.postSurvey(index, c, out)
		}
	}
	out.Post(lib.it.agent(index), m)
}

// maySurvey reports whether the agent at an index will take a survey of a skeleton from this replica: see limits.SurveysKept.
// Another region can bring more networks than that in one interval. The rest then go with the updates.
func (lib *library) maySurvey(index int, skeleton pool.Hash) bool {
	sent := lib.it.surveyed[lib.it.roster.Region(index)]
	return len(sent) < limits.SurveysKept || slices.Contains(sent, skeleton)
}

func (lib *library) postSurvey(index int, c *rounds.Change, out *Output) {
	it, region, m := lib.it, lib.it.roster.Region(index), c.Survey()
	if it.surveyed == nil {
		it.surveyed = map[int][]pool.Hash{}
	}
	if !slices.Contains(it.surveyed[region], m.Skeleton) {
		it.surveyed[region] = append(it.surveyed[region], m.Skeleton)
	}
	out.Post(it.agent(index), m)
}

// nonces lists those of the regions that a dispatch covers, in order.
func nonces(p rounds.Problem) (list []musig.PublicNonce) {
	for _, rep := range p.Objects.Reports {
		list = append(list, rep.Result.Nonce)
	}
	return list
}

// earlierOf is the lock that a proposal puts forward again. It is nil if there is none, or no proposal.
func earlierOf(p *signed.Proposal) *signed.Lock {
	if p == nil {
		return nil
	}
	return p.Earlier
}
