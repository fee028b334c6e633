package node

import (
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/storage"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/sleep"
)

// countFile is the name of an inputs.CountFile in an agent's folder.
const countFile = "inputs.count"

// loadInputs makes the agent's store of inputs, and the spool that feeds it the files.
func (n *agentNode) loadInputs(p *pool.Pool, open func(dir string) (disk.FS, error)) error {
	party, config := n.party, &n.party.Config
	var err error
	n.regions, err = openRegionFiles(party)
	if err != nil {
		return err
	}
	if err := n.openSetup(); err != nil {
		return err
	}
	n.vaultKey, err = party.VaultKey()
	if err != nil && p.Closing() != nil {
		return fmt.Errorf("%w; a folder from before format 3 gets its first from 'tieline upgrade %s'", err, party.Dir)
	}
	if err != nil {
		return err
	}
	n.inputs, err = inputs.New(party.Region, inputs.Rules{
		InputBounds: config.InputBounds, WaitForInputs: config.WaitForInputs, Feeds: config.Feeds,
		RegionFile: n.regions.present.Digest(), Key: n.vaultKey, Timetable: timetable{p.Current().Settings, n.now},
	})
	if err != nil {
		return fmt.Errorf("%s: %w", party.Dir, err)
	}
	entries := volumes.Open(n.data)
	archive := vault.Archive{Files: entries, Key: n.vaultKey, Region: n.self.ID}
	n.inputs.UseHistory(&vault.Reader{Archive: archive, Volumes: entries.Volumes}, n.data)
	openCount := func() (disk.File, error) { return disk.OpenMark(party.Path(countFile)) }
	n.inputs.UseCountFile(inputs.CountFile{Pool: p.Fingerprint(), Open: openCount})
	if err := os.MkdirAll(party.InputsDir(), 0o700); err != nil {
		return err
	}
	kept, err := open(filepath.Join(party.InputsDir(), spool.KeptDir))
	if err != nil {
		return err
	}
	files := spool.Config{Dir: party.InputsDir(), Kept: kept, Pool: p.Fingerprint()}
	n.spool, err = spool.Open(files, n.inputs)
	if !vault.HasLegacy(p, n.self.ID) { // a standby may still have an upgrade's plans when the vault is begun anew
		n.inputs.Sow(nil)
	}
	return err
}

// A timetable is an inputs.Timetable. No amendment can change the start or the period.
type timetable struct {
	pool.Settings
	now func() time.Time
}

func (t timetable) Reached() uint64 { return t.IntervalAt(t.now()) }

// openInputs is the machine's source of inputs. The machine may have caught up in this very
// step, and what it has learned is all that can show the inputs to be old.
func (n *agentNode) openInputs(interval uint64) (data *grid.Region, dated uint64) {
	n.notePassed(n.machine.Status())
	n.followAmendments(n.machine.Pool(), false)
	data, dated = n.inputs.Open(interval)
	if data == nil {
		n.warnOfInputs()
	} else {
		n.spawn(n.logWarnings) // telemetry may have come since the last poll
	}
	return data, dated
}

// tellInputs is for an agent that has a new outcome, or has just caught up.
func (n *agentNode) tellInputs(s agent.Status) {
	n.notePassed(s)
	if covered(s.Decision) != 0 {
		n.inputs.NoteSetPoints(covered(s.Decision), s.Decision.Part.SetPointsMW())
	}
	if n.machine != nil {
		n.followAmendments(n.machine.Pool(), true)
	}
	if s.Rejoined {
		n.setup.tried = 0 // a disk that was full may have room by now
		if err := n.beginRun(); err != nil {
			n.alarm("setup", "the region sits out: "+err.Error())
		} else if n.inputs.CaughtUp() {
			n.logFiles(n.spool.Offer())
		}
	}
	n.warnOfInputs() // the next opening may be minutes away
}

// beginRun prepares a store that has just read its vault, and leaves any other alone.
func (n *agentNode) beginRun() error {
	found, justRead := n.inputs.FoundSetup()
	if !justRead {
		return nil
	}
	n.inputs.CheckLegacy(n.machine.Legacy())
	if n.machine.Pool().Current().Settings.OnDemand() {
		n.inputs.Contest(n.machine.Doubt())
	}
	n.setup.enterVault(n.machine.Status().Vault.FirstRun, found.Generation)
	return n.chooseSetup(found)
}

// enterVault has a folder forget the setups that a new start of the vault has given up. They may be a thief's.
func (s *folderSetup) enterVault(firstRun, generation uint64) {
	if known := s.lineage.FirstRun; known != nil && *known == firstRun {
		return
	} else if known != nil {
		s.lineage = folder.Lineage{}
	}
	if s.ofFolder == generation {
		s.lineage = s.lineage.Holding(generation)
	}
	s.lineage.FirstRun, s.held = &firstRun, math.MaxUint64 // so that it is stored
}

// notePassed tells the inputs what the pool has made of them.
func (n *agentNode) notePassed(s agent.Status) {
	p := n.pool.Load()
	if n.machine != nil {
		p = n.machine.Pool()
	}
	var saved inputs.Saved
	stores := map[int]storage.Signed{}
	if covered(s.Decision) != 0 {
		part := s.Decision.Part
		saved = inputs.Saved{Covered: part.Covered, Dated: part.Inputs, Commitment: part.Commitment}
		if roster, err := s.Decision.Dispatch().Roster(p); err == nil {
			saved.Version, saved.Offers = roster.Version, roster.Settings.Offers
		}
	}
	if s.Decision != nil && s.Decision.Part != nil {
		s.Decision.Part.NoteStores(stores)
	}
	if s.Decision != nil {
		if roster, err := p.Roster(s.Decision.Latest.Voters); err == nil {
			n.inputs.NoteFormat(roster.Format)
		}
	}
	n.inputs.NoteLeaving(p.Newest().Member(n.self) == nil)
	n.inputs.NoteEnergies(slices.Sorted(maps.Keys(stores)))
	n.inputs.Passed(s.Committed, saved)
}

func (n *agentNode) warnOfInputs() {
	if problem := n.inputs.Status().Problem; problem != "" {
		n.alarm("inputs", problem)
	}
}

func (as *Agents) pollInputs() {
	for sleep.For(as.ctx, spool.PollEvery) {
		for _, n := range as.nodes {
			n.logFiles(n.spool.Poll())
			n.logWarnings()
			n.lookForHandover()
		}
	}
}

// A warningLog remembers which warnings about the inputs have been logged.
type warningLog struct {
	mu      sync.Mutex
	logged  []string
	flagged atomic.Uint64 // counts those of telemetry
}

// logWarnings logs each that is new. Any goroutine may call it.
func (n *agentNode) logWarnings() {
	n.warnings.mu.Lock()
	defer n.warnings.mu.Unlock()
	now := n.inputs.Warnings()
	for i, warning := range now.All() {
		if slices.Contains(n.warnings.logged, warning) {
			continue
		}
		n.log.Warn("check the inputs", "detail", warning)
		if i < len(now.Telemetry) {
			n.warnings.flagged.Add(1)
		}
	}
	n.warnings.logged = now.All()
}

func (n *agentNode) logFiles(offered bool, err error) {
	if err != nil {
		n.log.event(machine.Event{Kind: machine.Trouble, Detail: err.Error()})
	} else if offered {
		s := n.inputs.Status()
		n.log.Info("read the input files", "from_interval", s.Opened+1, "to_interval", s.Newest)
	}
}
