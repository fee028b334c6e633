package node

import (
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
)

func nameUnit(name string) func(*grid.Region) {
	return func(r *grid.Region) { r.Names.Gens = grid.NameList{{ID: r.Gens[0].ID, Name: name}} }
}

func (p *editedPool) expectName(want string) {
	p.Helper()
	if r := p.agents[4].nodes[0].inputs.Region(); r.Names.Gens.Of(r.Gens[0].ID) != want {
		p.Fatalf("the agent has the names %v, want %s", r.Names.Gens, want)
	}
}

func TestAnAgentKnowsANameThatItHasEnrolledAndKeepsItsEdits(t *testing.T) {
	p, path := newEditedPool(t), filepath.Join(t.TempDir(), "new.json")
	p.startAll()
	p.expectBid(0)
	party := p.party(p.self)
	nameUnit("Biomass")(party.Region)
	check(folder.WriteRegion(path, party.Region))
	p.enrolFrom(p.replicas[1].Pool(), must(admin.Rotate(party.Dir, admin.RotateOptions{RegionFile: path, KeepKeys: true})), 3)
	p.restartAfter(func() { p.addLoad(5) })
	p.expectBid(5)
	p.expectBid(5)
	p.expectName("Biomass")
	p.restartAfter()
	p.expectBid(5)
	p.expectName("Biomass")
}

func TestANameThatIsEditedKeepsOutNoFileAndOutlastsAChangeOfEquipment(t *testing.T) {
	p, amend := withUnitEnrolled(t, 0)
	amend(4)
	write := func(rows string, newest uint64) {
		dir := p.party(p.self).Path("inputs")
		check(os.WriteFile(filepath.Join(dir, "ramps.csv"), []byte("interval,gen,up,down\n"+rows+"end\n"), 0o600))
		p.until("the file is judged", func() bool {
			status := p.agents[4].nodes[0].inputs.Status()
			if status.Problem != "" {
				t.Fatal(status.Problem)
			}
			sources, _, _ := p.agents[4].nodes[0].inputs.Sources()
			return len(sources) > 0 && status.Newest == newest
		})
	}
	p.restartAfter(func() { p.edit(nameUnit("Coal")) })
	write("1,Coal,900,900\n", 1)
	p.expectBid(0)
	p.restartAfter(func() { p.edit(nameUnit("Biomass")) })
	p.expectBid(0)
	p.expectName("Biomass")
	write("1,Coal,900,900\n4,Biomass,800,800\n", 4)
}
