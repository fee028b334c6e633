package node

import (
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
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

func (p *editedPool) enrolName(name string, from uint64) {
	party, path := p.party(p.self), filepath.Join(p.TempDir(), "new.json")
	nameUnit(name)(party.Region)
	check(folder.WriteRegion(path, party.Region))
	p.enrolFrom(p.replicas[1].Pool(), must(admin.Rotate(party.Dir, admin.RotateOptions{RegionFile: path, KeepKeys: true})), from)
}

func TestAnAgentKnowsANameThatItHasEnrolledAndKeepsItsEdits(t *testing.T) {
	p := newEditedPool(t)
	p.startAll()
	p.expectBid(0)
	p.enrolName("Biomass", 3)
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
	p.restartAfter(func() { p.edit(nameUnit("Coal")) })
	p.writeRamps("1,Coal,900,900\n", 1)
	p.expectBid(0)
	p.restartAfter(func() { p.edit(nameUnit("Biomass")) })
	p.expectBid(0)
	p.expectName("Biomass")
	p.writeRamps("1,Coal,900,900\n4,Biomass,800,800\n", 4)
}

func TestAnEditCanUndoARenameThatWasEnrolled(t *testing.T) {
	p := newEditedPool(t)
	first := p.party(p.self).Region
	p.startAll()
	p.expectBid(0)
	p.enrolName("Biomass", 3)
	p.expectBid(0)
	p.expectBid(0)
	p.expectName("Biomass")
	var restore func()
	for _, step := range []func(){
		func() {
			restore = p.copyFolder()
			p.edit(func(r *grid.Region) { r.Names = first.Names })
		},
		func() {},
		func() { restore() },
	} {
		p.restartAfter(step)
		p.expectBid(0)
		p.expectName(first.Names.Gens.Of(first.Gens[0].ID))
	}
}

func TestAnEnrolledNameHoldsBesideOneThatWasEdited(t *testing.T) {
	p := newEditedPool(t)
	p.startAll()
	p.expectBid(0)
	p.restartAfter(func() {
		p.edit(func(r *grid.Region) { r.Names.Buses = grid.NameList{{ID: r.Buses[0].ID, Name: "Mill"}} })
	})
	p.enrolName("Biomass", 3)
	p.expectBid(0)
	p.expectBid(0)
	p.expectName("Biomass")
	if r := p.agents[4].nodes[0].inputs.Region(); r.Names.Buses.Of(r.Buses[0].ID) != "Mill" {
		t.Errorf("the buses have the names %v", r.Names.Buses)
	}
}

func (p *editedPool) writeRamps(rows string, newest uint64) {
	dir := p.party(p.self).Path("inputs")
	check(os.WriteFile(filepath.Join(dir, "ramps.csv"), []byte("interval,gen,up,down\n"+rows+"end\n"), 0o600))
	p.until("the file is judged", func() bool {
		status := p.agents[4].nodes[0].inputs.Status()
		if status.Problem != "" {
			p.Fatal(status.Problem)
		}
		sources, _, _ := p.agents[4].nodes[0].inputs.Sources()
		return len(sources) > 0 && status.Newest == newest
	})
}

func TestAStandbyKnowsANameThatCameAndWentByEdits(t *testing.T) {
	if openbug.Expect(t, `no generator is called "Coal"`) {
		return
	}
	p := newEditedPool(t)
	p.startAll()
	p.expectBid(0)
	var standby func()
	p.restartAfter(func() { standby = p.copyFolder() }, func() { p.edit(nameUnit("Coal")) })
	p.writeRamps("1,Coal,900,900\n", 1)
	p.expectBid(0)
	p.restartAfter(func() { p.edit(nameUnit("Biomass")) })
	p.expectBid(0)
	p.stop(p.self)
	standby()
	p.takeOver()
	p.expectBid(0)
	p.writeRamps("1,Coal,900,900\n5,Biomass,800,800\n", 5)
}

func TestAnEnrolmentRenamesAUnitWhoseNameWasEdited(t *testing.T) {
	if openbug.Expect(t, `the agent has the names .*Coal.*, want Biomass`) {
		return
	}
	p := newEditedPool(t)
	p.startAll()
	p.expectBid(0)
	p.restartAfter(func() { p.edit(nameUnit("Coal")) })
	p.enrolName("Biomass", 3)
	p.expectBid(0)
	p.expectBid(0)
	p.expectName("Biomass")
}
