package node

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/pool"
)

// heldVaults is a folder in which only the vaults' files can be kept from being written.
type heldVaults struct {
	disk.FS
	held *atomic.Bool
}

func (d heldVaults) folderOf(name string) disk.FS {
	if strings.HasPrefix(name, "vault-") {
		return fillable{d.FS, d.held}
	}
	return d.FS
}

func (d heldVaults) Create(name string) (disk.File, error) { return d.folderOf(name).Create(name) }
func (d heldVaults) Open(name string) (disk.File, error)   { return d.folderOf(name).Open(name) }

// A replica stores a note before the entries that it names, whether or not its disk is new.
func TestABackupWaitsForEntriesThatAreOnTheirWay(t *testing.T) {
	for name, wiped := range map[string]bool{"new disk": true, "whole disk": false} {
		fakeclock.Run(t, name, func(t *testing.T) {
			p, second, held := runningPool(t), pool.Replica(2), new(atomic.Bool)
			party, backup := p.party(second), t.TempDir()
			p.stop(second)
			if wiped {
				p.wipe(second)
			}
			held.Store(true)
			open := func(g *group, dir string) (disk.FS, error) {
				real, err := openFolder(g, dir)
				return heldVaults{real, held}, err
			}
			p.replicas[2] = must(startReplica(context.Background(), party, slog.New(slog.NewTextHandler(t.Output(), nil)), open))
			p.save(2)
			if _, err := Backup(party, backup); err == nil {
				t.Fatal("a backup passed though its entries never came")
			}
			time.AfterFunc(time.Second, func() { held.Store(false) })
			if last, err := Backup(party, backup); err != nil || last != 2 || !passesItsTest(t, party, backup) {
				t.Errorf("the backup ends at interval %d: %v", last, err)
			}
		})
	}
}
