package node

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
)

// withUnitEnrolled has run interval 1, and has enrolled a file with one more unit.
// amend brings that into force from an interval.
func withUnitEnrolled(t *testing.T) (p *editedPool, amend func(from uint64)) {
	p = newEditedPool(t)
	p.startAll()
	p.expectBid(0)
	enrolment := must(admin.Rotate(p.party(p.self).Dir, admin.RotateOptions{RegionFile: p.cutWithUnit(), KeepKeys: true}))
	return p, func(from uint64) { p.enrolFrom(p.replicas[1].Pool(), enrolment, from) }
}

// cutWithUnit writes region.json with one more unit, as recut would.
func (p *editedPool) cutWithUnit() (path string) {
	party, path := p.party(p.self), filepath.Join(p.TempDir(), "new.json")
	own := folder.RegionVersion{Text: must(os.ReadFile(party.Path(folder.RegionFile)))}
	wider := party.Region.Clone()
	wider.Gens = append(wider.Gens, grid.Gen{ID: 999, Bus: wider.Buses[0].ID})
	wider.Register = grid.Register{Edition: "0123456789abcdef", Serial: 1, Follows: own.Digest().String()}
	check(folder.WriteRegion(path, wider))
	return path
}

func (p *editedPool) compareWaitingFileWithEdit() {
	check(p.party(p.self).AddRegionVersion(p.cutWithUnit()))
}

func (p *editedPool) awaitWarning(words string) {
	p.until("the agent warns of "+words, func() bool {
		return strings.Contains(strings.Join(p.agents[4].nodes[0].inputs.Warnings().All(), "\n"), words)
	})
}

func TestAnEditIsRefusedUntilTheWaitingFileHasBeenComparedWithIt(t *testing.T) {
	for name, amended := range map[string]bool{"before its amendment": false, "after its amendment": true} {
		fakeclock.Run(t, name, func(t *testing.T) {
			p, amend := withUnitEnrolled(t)
			if amended {
				amend(5)
			}
			p.restartAfter(func() { p.addLoad(5) })
			p.awaitWarning("an enrolled file waits to take its place")
			p.expectBid(0)
			p.restartAfter() // the edit is still in place, and still refused
			p.awaitWarning("an enrolled file waits to take its place")
			p.expectBid(0)

			p.restartAfter(p.compareWaitingFileWithEdit)
			p.expectBid(5)
			if !amended {
				amend(5)
			}
			p.expectBid(5)
			if p.agents[4].nodes[0].inputs.Region().Gen(999) == nil {
				t.Error("the waiting file has not come into force")
			}
		})
	}
}

func TestAnOldCopyGetsTheEditedVersionOfAFileThatAwaitsItsAmendment(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, amend := withUnitEnrolled(t)
		var restore func()
		p.restartAfter(func() { restore = p.copyFolder() }, func() { p.addLoad(5) }, p.compareWaitingFileWithEdit)
		p.expectBid(5)
		p.restartAfter(restore)
		amend(4)
		p.expectBid(5)
		p.expectBid(5)
	})
}

func TestAnEditThatWasNeverBidIsKeptAndNamedWhenAnotherFileComesIntoForce(t *testing.T) {
	for name, restarted := range map[string]bool{"it was refused": true, "it awaited a restart": false} {
		fakeclock.Run(t, name, func(t *testing.T) {
			p, amend := withUnitEnrolled(t)
			amend(3)
			p.addLoad(5)
			edited := must(os.ReadFile(p.party(p.self).Path(folder.RegionFile)))
			if restarted {
				p.restartAfter()
			}
			p.expectBid(0)
			p.expectBid(0)
			p.awaitWarning("had an edit that was never bid")
			if kept := must(p.party(p.self).RegionVersions()); !bytes.Equal(kept[0].Text, edited) {
				t.Error("the edit is lost")
			}
			p.restartAfter()
			p.expectBid(0)
		})
	}
}

func TestNoEditChangesWhatANumberStandsFor(t *testing.T) {
	for name, edit := range map[string]func(*grid.Region){
		"a name":       func(r *grid.Region) { r.Names.Gens = grid.NameList{{ID: r.Gens[0].ID, Name: "Harbour"}} },
		"an end":       func(r *grid.Region) { r.Lines[0].From, r.Lines[0].To = r.Lines[0].To, r.Lines[0].From },
		"the register": func(r *grid.Region) { r.Register.Buses = grid.Entries{{ID: r.Buses[0].ID, InputsFrom: 9}} },
	} {
		for file, recut := range map[string]bool{" of a first file": false, " of a later one": true} {
			fakeclock.Run(t, name+file, func(t *testing.T) {
				p, amend := withUnitEnrolled(t)
				if recut {
					amend(2)
				}
				p.expectBid(0)
				p.restartAfter(func() { p.addLoad(5) }, func() { p.edit(edit) })
				p.awaitWarning("bring it in with 'tieline pool recut'")
				p.expectBid(0)
				p.restartAfter()
				p.expectBid(0)
			})
		}
	}
}
