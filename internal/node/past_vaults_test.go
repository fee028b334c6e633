package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/upgrade"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// testdata/format-3.zip and format-4.zip are like the older ones, but were stopped between intervals. They also have
// reserves, losses and links, backups of agent 1 and of the last honest replica, and some of that agent's exports.
func TestTheFoldersAndBackupsOfFormats3And4OpenWithTheirPlansAndPastBids(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"format-3", "format-4"} {
		fakeclock.Run(t, name+"/folders", func(t *testing.T) {
			p := unpackWithVaults(t, name)
			p.upgrade()
			p.carryOnWithVaults()
		})
		fakeclock.Run(t, name+"/backups", func(t *testing.T) {
			p := unpackWithVaults(t, name)
			p.upgrade()
			for backup, self := range map[string]pool.Party{"backup": pool.Replica(3), "agent-backup": pool.Agent(1)} {
				party, backup := p.party(self), filepath.Join(p.dir, backup)
				if !passesItsTest(t, party, backup) {
					t.Errorf("the backup of %s fails its test", self)
				}
				check(os.RemoveAll(party.DataDir()))
				must(Restore(party, backup))
				must(upgrade.Dir(party.Dir, upgrade.Options{}))
			}
			p.carryOnWithVaults()
		})
		// The liar is barred, so the pool holds region 7 only once this replica has been lent that region's old stand-in.
		fakeclock.Run(t, name+"/a lost disk", func(t *testing.T) {
			p := unpackWithVaults(t, name)
			p.upgrade()
			check(os.RemoveAll(p.party(pool.Replica(3)).DataDir()))
			p.carryOnWithVaults()
		})
	}
}

func unpackWithVaults(t *testing.T, name string) *oldPool {
	p := unpackOldPool(t, name)
	served := must(filepath.Glob(filepath.Join(p.dir, "served", "replica-*")))[0]
	p.server = must(pool.ParseParty(filepath.Base(served))).ID
	return p
}

func TestADryRunChangesNoFileOfAnyFormat(t *testing.T) {
	t.Parallel()
	for format := 1; format < pool.OldestLiveFormat; format++ {
		fakeclock.Run(t, fmt.Sprint(format), func(t *testing.T) {
			p, enrolment := unpackOldPool(t, fmt.Sprint("format-", format)), filepath.Join(t.TempDir(), "enrolment.json")
			files := func() map[string]string {
				all := map[string]string{}
				check(filepath.WalkDir(p.dir, func(path string, _ fs.DirEntry, err error) error {
					text, _ := os.ReadFile(path) // a folder has none
					all[path] = string(text)
					return err
				}))
				return all
			}
			before := files()
			must(upgrade.Dir(p.party(pool.Replica(1)).Dir, upgrade.Options{DryRun: true}))
			must(upgrade.Dir(p.party(pool.Agent(1)).Dir, upgrade.Options{DryRun: true, Enrolment: enrolment}))
			if !maps.Equal(files(), before) {
				t.Error("a file has changed")
			}
			if must(folder.ReadEnrolment(enrolment)).StandIn == nil {
				t.Error("the enrolment has no stand-in")
			}
		})
	}
}

// Region 7 is absent at the switch, and comes back after two intervals.
func (p *oldPool) carryOnWithVaults() {
	for id := 1; id <= testReplicas; id++ {
		p.run(pool.Replica(id))
	}
	for region := 1; region < oldAbsent; region++ {
		p.run(pool.Agent(region))
	}
	signed := p.read(p.server, oldLocked-1).Parts[oldAbsent-1]
	for next := oldLocked; next < oldLocked+2; next++ {
		o := p.goOn(next)
		if !o.Saved() || !slices.Equal(o.Head.Absent, []int{oldAbsent}) {
			p.Fatalf("interval %d is not saved without that region alone: %+v", next, o.Refusal)
		}
		held := o.Parts[oldAbsent-1]
		if held.Covered != signed.Covered || len(held.Outputs.Gens) == 0 || !slices.Equal(held.Outputs.Gens, signed.Outputs.Gens) {
			p.Fatalf("it is held at %+v, and signed %+v", held, signed)
		}
	}
	p.run(pool.Agent(oldAbsent))
	for next := oldLocked + 2; next <= oldPlanned; next++ {
		if o := p.goOn(next); !o.Saved() || len(o.Head.Absent) > 0 || (o.Parts[0].Outputs.LoadMW == oldPlannedMW) != (next == oldPlanned) {
			p.Fatalf("interval %d is not saved with every region, and with the plan just when it is due: %+v", next, o)
		}
	}
	p.checkServed(p.replicas[p.server])
	for _, interval := range []uint64{1, 4, 8} {
		var then document.Inputs
		check(json.Unmarshal(must(os.ReadFile(fmt.Sprint(p.dir, "/served/agent-1/v1/regions/1/exports/", interval))), &then))
		now, regionFile, err := p.regions[1].nodes[0].inputs.ReadWithFile(interval)
		if err != nil || now.Opening == nil {
			p.Fatalf("the bid of interval %d is lost: %v", interval, err)
		}
		if now.Opening.Salt != then.Salt || now.Opening.Text != then.Text || !bytes.Equal(must(regionFile()), then.RegionFile) {
			p.Errorf("the bid of interval %d has changed", interval)
		}
	}
}
