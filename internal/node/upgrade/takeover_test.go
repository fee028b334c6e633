package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// questionsOf converts some inputs of format 1, of agent 1 on a file, and returns what the agent would then ask.
func questionsOf(t *testing.T, p *pooltest.Pool, file *grid.Region, old []disk.Change) string {
	party := &folder.Party{Dir: t.TempDir(), Region: file, Config: folder.Config{Party: pool.Agent(1)}}
	dir := must(disk.Open(filepath.Join(party.InputsDir(), spool.KeptDir)))
	must(0, must(disk.OpenStore(dir)).Write(old))
	must(0, dir.Close())
	plan := &Plan{party: party, pool: p.Pool, stored: oldStore(p.Latest(), nil)}
	must(0, plan.convertInputs())
	outlook := &inputs.Outlook{Present: inputstest.TermsOf(file, 0)}
	return strings.Join(must(inputs.HoldingsOf(plan.seed, func(uint64) *inputs.Outlook { return outlook })).Questions(), "; ")
}

func TestAUnitThatARegionOfFormat1HasJustTakenOverIsNotBidAtItsFilesFigures(t *testing.T) {
	const offered = `{"offers":[{"gen":2,"pmin":0,"pmax":50}]}`
	for name, c := range map[string]struct {
		since func(*pooltest.Pool)
		given string
		asks  bool
	}{
		"no interval has passed":      {func(*pooltest.Pool) {}, `{}`, true},
		"it has been absent":          {func(p *pooltest.Pool) { p.Save(1) }, `{}`, true},
		"it has an offer of the unit": {func(p *pooltest.Pool) { p.Save(1) }, offered, false},
		"it has bid the unit":         {func(p *pooltest.Pool) { p.Save() }, `{}`, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := pooltest.New(4, 2).InFormat(1)
			p.Save()
			file, unit := p.Regions[0].Clone(), p.Regions[1].Gens[0]
			unit.Bus = file.Buses[0].ID
			file.Gens = append(file.Gens, unit)
			p.Rotate(pool.Agent(2), func(m *pool.Member) { m.Territory.Gens, m.Territory.GenBuses = nil, nil })
			p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Territory = pool.TerritoryOf(file) })
			c.since(p)
			got := questionsOf(t, p, file, []disk.Change{
				{Key: progressKey, Value: []byte(`{"bid":1}`)}, {Key: givenPrefix + "1", Value: []byte(c.given)},
			})
			if strings.Contains(got, "has taken over generator 2") != c.asks || !c.asks && got != "" {
				t.Errorf("the questions are %q", got)
			}
		})
	}
}
