package upgrade

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Formats 1 and 2 kept an agent's inputs in a store in its inputs folder. All but the files are in JSON.
const (
	givenPrefix = "given/" // and an interval
	bidPrefix   = "bid/"   // and an interval; only in format 2
	filePrefix  = "file/"  // and the name of a file, as it was last taken
	progressKey = "progress"
	verdictKey  = "verdict" // is there while the folder's files are beyond a bound
)

// keptNotes are the keys that a vault has too, with the same values.
var keptNotes = []string{"numbering", "outside", equipmentNote}

type oldGiven struct {
	grid.Inputs
	Aside     bool     `json:"aside"`
	Leftovers []string `json:"leftovers"` // the lists that came back with an old disk
}

type oldProgress struct {
	Lost bool `json:"lost"`
	// FormerDate is the interval that the last bid of format 1 dated from. In that format any list dated the inputs.
	FormerDate uint64 `json:"bid"`

	// Format 1 has none of these.
	Sealed   *uint64 `json:"sealed"` // the last interval that was bid
	Dated    uint64  `json:"dated"`  // the interval that its loads dated from
	Pruned   uint64  `json:"pruned"`
	OldFiles string  `json:"old_files"` // the lists whose files came back with an old disk
	inputs.Lineage
}

// convertInputs turns the inputs of an agent of format 1 or 2 into what its vault begins with, in one write.
// It goes by the inputs' own store, since an old copy of that may have been restored into a converted folder.
func (p *Plan) convertInputs() error {
	if p.isReplica() {
		return nil
	}
	path := filepath.Join(p.party.InputsDir(), spool.KeptDir)
	dir, err := disk.OpenReadOnly(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer dir.Close()
	kept, err := disk.OpenStore(dir)
	if err != nil || !spool.IsOld(kept.All()) {
		return err
	}
	stored := kept.All()
	plans, doubted, err := readPlans(stored, p.party.Region, decided(p.stored).Last())
	if err != nil {
		return fmt.Errorf("the inputs kept in %s cannot be read: %w", p.party.InputsDir(), err)
	}
	if plans.Notes[equipmentNote] == nil {
		plans.Notes[equipmentNote] = p.noteTakeover()
	}
	plans.Lost, plans.Feeds = plans.Lost || kept.Damaged(), p.party.Config.Feeds
	if plans.Lost {
		p.note("The agent had lost inputs, so its region sits out until each list has been given again.")
	}
	if doubted {
		p.note("Some of its plans came back with an old disk, and may have been called off: check them.")
	}
	if lacksEnd(plans.Files) {
		p.note(`Its input files do not all close with the line "end". Their rows stay in force, ` +
			`but no file is taken until each has that line: have the feed write it.`)
	}
	// Files that are beyond a bound must not get in by being judged anew, with a larger jump allowed.
	trust := spool.Trust(stored[verdictKey] == nil)
	p.seed, err = plans.Seed(p.party.Region)
	if err != nil {
		return err
	}
	p.later(func() error { return plant(path, plans, p.party.Region, trust) })
	return nil
}

// reviewInputs says what the agent will make of its inputs. It converts those itself, as it first reads its vault.
func (p *Plan) reviewInputs() error {
	if p.isReplica() {
		return nil
	}
	read := func() (*inputs.Holdings, error) { return spool.ReadOffline(p.party, p.pool) }
	if p.seed != nil {
		read = func() (*inputs.Holdings, error) { return spool.HoldingsIn(p.party, p.pool, p.seed) }
	}
	held, err := read()
	if err != nil { // the replicas have the vault, and the agent will fetch it
		p.note("Read the agent's warnings once it has started, since %v.", err)
		return nil
	}
	for _, dropped := range held.Dropped() {
		p.note("Dropped: %s.", dropped)
	}
	for _, question := range held.Questions() {
		p.note("Question: %s.", question)
	}
	if err := spool.CheckFiles(p.party, held); err != nil {
		p.note("The rows that it has taken stay in force, but it will take no file until this is mended: %v.", err)
	}
	return nil
}

func plant(path string, plans inputs.Plans, region *grid.Region, trust spool.Trust) error {
	dir, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	kept, err := disk.OpenStore(dir)
	if err != nil {
		return err
	}
	return spool.Plant(kept, plans, region, trust)
}

// readPlans also reports whether any of the plans came back with an old disk.
func readPlans(stored map[string][]byte, region *grid.Region, committed uint64) (inputs.Plans, bool, error) {
	var progress oldProgress
	if stored[progressKey] != nil {
		if err := json.Unmarshal(stored[progressKey], &progress); err != nil {
			return inputs.Plans{}, false, err
		}
	}
	given, errGiven := byInterval[oldGiven](stored, givenPrefix)
	bids, errBids := byInterval[*grid.Inputs](stored, bidPrefix)
	if err := cmp.Or(errGiven, errBids); err != nil {
		return inputs.Plans{}, false, err
	}
	p := inputs.Plans{
		Given: map[uint64]grid.Inputs{}, Aside: map[uint64]bool{}, Files: readFiles(stored, region),
		Last: committed, Bids: bids, Notes: map[string][]byte{}, Lost: progress.Lost,
	}
	doubted := progress.OldFiles != ""
	for n, g := range given {
		p.Given[n], p.Aside[n] = g.Inputs, g.Aside
		doubted = doubted || len(g.Leftovers) > 0
	}
	for _, key := range keptNotes {
		if stored[key] != nil {
			p.Notes[key] = stored[key]
		}
	}
	p.Notes[inputs.LineageKey], _ = json.Marshal(progress.Lineage) // it has only whole numbers
	if progress.Sealed != nil {
		p.Last = cmp.Or(*progress.Sealed, committed)
		p.Dated = map[uint64]uint64{*progress.Sealed: progress.Dated}
	} else {
		// Or an outage that was planned then would pass old loads off as fresh.
		for n, in := range p.Given {
			p.Aside[n] = n > progress.FormerDate && inputs.IsAside(&in)
		}
	}
	// Format 1 did not say how far it had pruned, and may have opened one interval more than it saw committed.
	p.Pruned = max(progress.Pruned, p.Last-min(p.Last, inputs.KeptWhole-1))
	if n := progress.FormerDate; n > 0 && len(bids) == 0 && p.Files.Rows[int(n)].Loads == nil {
		// The pool has published that date. Without word of the loads for it, the vault would look older than that
		// part.
		p.Given[n], p.Aside[n] = given[n].Inputs, false
	}
	return p, doubted, nil
}

func byInterval[T any](stored map[string][]byte, prefix string) (map[uint64]T, error) {
	all := map[uint64]T{}
	for key, encoded := range stored {
		if number, ok := strings.CutPrefix(key, prefix); ok {
			var value T
			n, err := strconv.ParseUint(number, 10, 31)
			if err := cmp.Or(err, json.Unmarshal(encoded, &value)); err != nil {
				return nil, fmt.Errorf("%s: %w", key, err)
			}
			all[n] = value
		}
	}
	return all, nil
}

// readFiles parses the last good files. If they no longer fit the region's file, it sits out until they are mended.
func readFiles(stored map[string][]byte, region *grid.Region) inputs.Files {
	contents := map[string][]byte{}
	for _, name := range schedule.Files() {
		if text := stored[filePrefix+name]; len(text) > 0 {
			contents[name] = text
		}
	}
	files := spool.Parse(contents, schedule.Always(region), pool.Settings{}) // no earlier format took times
	for list, source := range files.Sources {
		source.Unread = files.Err != nil
		files.Sources[list] = source
	}
	return files
}

func lacksEnd(files inputs.Files) bool {
	for _, source := range files.Sources {
		if !source.Ended {
			return true
		}
	}
	return false
}
