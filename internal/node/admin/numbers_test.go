package admin

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestOtherEquipmentIsEnrolledOnlyWithARegister(t *testing.T) {
	p := pooltest.New(4, 2)
	amended := func(change func(*pool.Member)) (*pool.Amendment, error) {
		now := p.Pool.Newest()
		m := *now.Agents[0]
		change(&m)
		a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Reason: "a new case"}
		a.Enrol = []*pool.Member{pool.Enrol(p.Pool.Founding.Name, m, p.Secret(m.Party))}
		return a, checkNumbersAreKept(p.Pool, must(p.Pool.Preview(a)))
	}
	moved := func(m *pool.Member) { // as when a case's rows are shuffled
		m.Territory.GenBuses = slices.Clone(m.Territory.GenBuses)
		m.Territory.GenBuses[0] = m.Territory.Buses[0] + m.Territory.Buses[1] - m.Territory.GenBuses[0]
	}
	_, err := amended(moved)
	pooltest.WantError(t, err, "from a file that has no register")
	must(amended(func(m *pool.Member) { m.Name = "another name" }))
	must(amended(func(m *pool.Member) { moved(m); m.Register[0] = 1 }))

	p = pooltest.New(4, 2, func(m *pool.Member) {
		if m.Party == pool.Agent(1) {
			m.Register[0] = 1
		}
	})
	_, err = amended(func(m *pool.Member) { m.Register = pool.Hash{} }) // as from a new folder, with a new cut
	pooltest.WantError(t, err, "from a file that has no register")
}

func TestANewcomerTakesNoNumberThatThePoolHasHad(t *testing.T) {
	p := pooltest.New(4, 2)
	m := &pool.Member{Party: pool.Agent(9), Territory: pool.Territory{Buses: []int{900}, Ties: p.Pool.Newest().Agents[0].Territory.Ties}}
	next := &pool.Roster{Agents: []*pool.Member{m}}
	must(0, checkNumbersAreKept(p.Pool, next))
	m.Territory.Gens, m.Territory.GenBuses = p.Pool.Newest().Agents[0].Territory.Gens[:1], []int{900}
	pooltest.WantError(t, checkNumbersAreKept(p.Pool, next), "a number that another region has had")
}

// Plans, loss points and uneven angle limits go by a tie's direction too, so no new sign on an interface makes it safe.
func TestNoTieIsTurnedRound(t *testing.T) {
	for _, id := range []int{0, 1, 1_000_000_002} {
		p := pooltest.New(4, 2)
		tie := p.Pool.Newest().Agents[0].Territory.Ties[0]
		mapped := func(signed int) (m grid.Market) {
			if id != 0 {
				m.Interfaces = []grid.Interface{{ID: id, Branches: []int{signed}}}
			}
			return m
		}
		p.SetMarket(mapped(tie.Branch))
		now, a, checks := p.Pool.Newest(), turning(p, tie), Checks{AllowRefusals: true}
		pooltest.WantError(t, checks.checkSlips(p.Pool, a, now.Settings.Opening(10)), "would turn branch 2 round")
		a.Settings = new(now.Settings)
		a.Settings.Market = mapped(-tie.Branch)
		pooltest.WantError(t, checks.checkSlips(p.Pool, a, now.Settings.Opening(10)), "would turn branch 2 round")
	}
}

func TestATieIsNotTurnedRoundAsOneOfItsEndsMoves(t *testing.T) {
	with := func(branch, from, to int) *pool.Roster {
		land := pool.Territory{Lines: []int{1}, Ties: []pool.Tie{{Branch: branch, From: from, To: to}}}
		return &pool.Roster{Agents: []*pool.Member{{Party: pool.Agent(1), Territory: land}}}
	}
	must(0, checkDirections(with(7, 1, 2), with(7, 1, 3)))
	pooltest.WantError(t, checkDirections(with(7, 1, 2), with(7, 3, 1)), "would turn branch 7 round")
	pooltest.WantError(t, checkDirections(with(7, 1, 2), with(7, 2, 3)), "would turn branch 7 round")
	// Another model of the outside numbers its equivalents anew.
	must(0, checkDirections(with(grid.FirstEquivalent, 1, 2), with(grid.FirstEquivalent, 2, 3)))
}

// turning enrols both ends of one of the first region's ties with that the other way round.
func turning(p *pooltest.Pool, tie pool.Tie) *pool.Amendment {
	now := p.Pool.Newest()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Reason: "a new case"}
	for _, end := range []int{now.Agents[0].Party.ID, tie.Neighbour} {
		m := *now.Member(pool.Agent(end))
		m.Territory.Ties = slices.Clone(m.Territory.Ties)
		turned := &m.Territory.Ties[slices.IndexFunc(m.Territory.Ties, func(t pool.Tie) bool { return t.Branch == tie.Branch })]
		turned.From, turned.To = tie.To, tie.From
		a.Enrol = append(a.Enrol, pool.Enrol(p.Pool.Founding.Name, m, p.Secret(m.Party)))
	}
	return a
}
