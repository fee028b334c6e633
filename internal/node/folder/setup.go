package folder

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"

	"tieline.dev/tieline/internal/power/grid"
)

// BidSettings are those of config.json that bear on what an agent bids. Its vault keeps them.
type BidSettings struct {
	// WaitForInputs makes an agent on the clock sit out an interval for which it
	// was given no inputs, rather than bid the newest earlier ones.
	//
	// It gains the certainty that old offers and loads are never bid. With a dead feed, a rehearsal fell 981 MW short
	// in 20 intervals; what sitting out would have saved was not measured. It is off because a region that sits out is
	// held at the same old loads, its generators cannot help, and a third of the feeds failing would stop the pool.
	// Turn it on if being held is safer for this region than being moved on old inputs. See journal/decisions/stale-inputs.md.
	WaitForInputs bool `json:"wait_for_inputs,omitempty"`
	// Feeds names the lists of inputs that must each be given again, should an agent lose its
	// inputs, before it bids, besides the loads. The default is all that the region can have, but for telemetry.
	Feeds []string `json:"feeds,omitempty"`
	// PrivateHeadroom makes an agent state a headroom of 0 in every dispatch.
	//
	// That keeps rivals from seeing when the region is pivotal, a gain that was not measured. It is off because
	// control rooms need the pool's headroom as a warning of scarcity, and each 0 understates it. Turn it on if the
	// figure is commercially sensitive. See journal/decisions/console.md.
	PrivateHeadroom bool `json:"private_headroom,omitempty"`
	// SharePlans puts the inputs that were given ahead into the pool's outlook. Otherwise the region's last bid stands for them.
	//
	// With it the outlook foretold two of an evening's four shortages, or all with ShareOffers, and without it none. It is off because it shows everyone the
	// region's load, outages and unit commitment up to an hour early. Turn it on unless those must stay secret until their
	// time. See journal/decisions/outlook-in-and-out.md.
	SharePlans bool `json:"share_plans,omitempty"`
	// ShareOffers puts the region's exact prices into the pool's outlook. Otherwise each is rounded by up to 5%: see grid.Region.Coarse.
	//
	// If every region shares both, a forecast that comes true gives the very dispatch that later binds. It is off because one
	// member can then draw out the others' offers by false forecasts, at no cost. Turn it on if the offers are no secret, as
	// where they are regulated costs. See journal/decisions/outlook-in-and-out.md.
	ShareOffers bool `json:"share_offers,omitempty"`
	// InputBounds make an agent turn away inputs that its operator thinks implausible.
	//
	// They keep a mistyped load or offer from moving everyone's prices, a gain that was not measured. Each is off, at
	// 0, because only the operator knows what is plausible in its region. Set them before a real feed is connected.
	// See journal/decisions/load-bounds.md and journal/decisions/misread-inputs.md.
	grid.InputBounds
}

// Equal reports whether two would be written alike.
func (s BidSettings) Equal(other BidSettings) bool {
	a, _ := json.Marshal(s) // valid bounds are finite
	b, _ := json.Marshal(other)
	return bytes.Equal(a, b)
}

// PutSettingsInPlace rewrites config.json, unless it has these settings. Its others stay as they now are in the file.
func (p *Party) PutSettingsInPlace(s BidSettings) error {
	now, err := OpenConfig(p.Dir)
	if err != nil || now.Config.BidSettings.Equal(s) {
		return err
	}
	if err := copyFile(p.Path(ConfigFile), p.Path(OldConfigFile)); err != nil {
		return err
	}
	now.Config.BidSettings = s
	return now.SaveConfig()
}

const (
	// OldConfigFile is the config.json that PutSettingsInPlace last replaced.
	OldConfigFile = "config.old.json"
	// GenerationFile says which of the vault's setups an agent's folder last had: see inputs.Setup.
	// It is copied and restored with the folder, so it tells an old copy from one that has been edited.
	GenerationFile = "generation.json"
	// lineageFile says which setups that one builds on.
	lineageFile = "lineage.json"
)

// A setupLineage is lineageFile. It counts only beside the generation that it describes, since a program of format 3
// rewrites GenerationFile alone.
type setupLineage struct {
	Generation uint64 `json:"generation"`
	Lineage
}

// Generation reads those files.
func (p *Party) Generation() (generation uint64, l Lineage, err error) {
	var stored setupLineage
	for name, into := range map[string]any{GenerationFile: &generation, lineageFile: &stored} {
		if err := readJSON(p.Path(name), into); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, l, err
		}
	}
	if stored.Generation != generation {
		return generation, Lineage{Held: generation}, nil
	}
	return generation, stored.Lineage, nil
}

// SaveLineage rewrites lineageFile. For a new generation, it must come before SaveGeneration.
func (p *Party) SaveLineage(generation uint64, l Lineage) error {
	return writeJSON(p.Path(lineageFile), setupLineage{generation, l}, public)
}

// SaveGeneration rewrites GenerationFile.
func (p *Party) SaveGeneration(generation uint64) error {
	return writeJSON(p.Path(GenerationFile), generation, public)
}
