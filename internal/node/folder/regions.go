package folder

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// RegionsDir holds the other versions of an agent's region.json: those that it has had, and those that it has enrolled.
// They are called 1.json, 2.json and so on, in the order in which they were put there.
const RegionsDir = "regions"

// A RegionVersion is one version of region.json.
type RegionVersion struct {
	Region *grid.Region
	Text   []byte
}

// ParseRegionVersion is for a text that ReadRegion has passed before, such as one from the vault.
func ParseRegionVersion(text []byte) (*RegionVersion, error) {
	r := new(grid.Region)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, err
	}
	grid.DropPlaceholders(r.Gens)
	return &RegionVersion{r, text}, nil
}

// Digest is what a commitment knows the version by.
func (v *RegionVersion) Digest() pool.Hash { return sha256.Sum256(v.Text) }

// Fits reports whether the version has the equipment of an enrolment.
func (v *RegionVersion) Fits(m *pool.Member) bool {
	territory := pool.TerritoryOf(v.Region)
	return territory.Equal(&m.Territory) && v.Region.OutsideModel() == m.OutsideModel && pool.RegisterOf(v.Region) == m.Register
}

// RegionVersions reads those in RegionsDir, newest first. It returns all that it can, with any error.
func (p *Party) RegionVersions() (versions []*RegionVersion, problem error) {
	numbers, problem := p.regionNumbers()
	parsed := map[pool.Hash]*RegionVersion{}
	for _, n := range slices.Backward(numbers) {
		text, err := os.ReadFile(p.regionPath(n))
		digest := sha256.Sum256(text)
		v := p.versions[digest]
		if v == nil && err == nil {
			v = &RegionVersion{Text: text}
			v.Region, err = ReadRegion(p.regionPath(n))
		}
		problem = errors.Join(problem, err)
		if err == nil {
			versions, parsed[digest] = append(versions, v), v
		}
	}
	p.versions = parsed
	return versions, problem
}

func (p *Party) regionPath(number int) string {
	return filepath.Join(p.Path(RegionsDir), fmt.Sprint(number, ".json"))
}

func (p *Party) regionNumbers() (numbers []int, err error) {
	entries, err := os.ReadDir(p.Path(RegionsDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		digits, isJSON := strings.CutSuffix(e.Name(), ".json")
		if n, err := strconv.Atoi(digits); err == nil && isJSON {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// RegionFor is the version that the agent bids under one of its enrolments. That is region.json, unless an amendment
// has outdated it, and the agent has yet to put the next in its place. It is nil for a replica.
func (p *Party) RegionFor(listed *pool.Member) *grid.Region {
	own := RegionVersion{Region: p.Region}
	if p.Region == nil || listed == nil || own.Fits(listed) {
		return p.Region
	}
	versions, _ := p.RegionVersions() // the agent too passes over any that cannot be read
	if at := slices.IndexFunc(versions, func(v *RegionVersion) bool { return v.Fits(listed) }); at >= 0 {
		return versions[at].Region
	}
	return p.Region
}

// RegionDigest is the Digest of region.json as it now is.
func (p *Party) RegionDigest() (pool.Hash, error) {
	text, err := os.ReadFile(p.Path(RegionFile))
	return (&RegionVersion{Text: text}).Digest(), err
}

// AddRegion puts a region in RegionsDir as the newest version, unless it is that already.
func (p *Party) AddRegion(r *grid.Region) error { return p.AddRegionText(versionOf(r).Text) }

// AddRegionVersion is AddRegion for a file, which it copies.
func (p *Party) AddRegionVersion(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return p.AddRegionText(text)
}

// AddRegionText is AddRegionVersion for a file's text.
func (p *Party) AddRegionText(text []byte) error {
	return locked(p.Dir, func() error {
		numbers, err := p.regionNumbers()
		if err != nil {
			return err
		}
		newest := slices.Max(append(numbers, 0))
		if held, _ := os.ReadFile(p.regionPath(newest)); bytes.Equal(held, text) {
			return nil
		}
		if err := makeOwnDir(p.Dir, RegionsDir); err != nil {
			return err
		}
		return writeFile(p.regionPath(newest+1), text, private)
	})
}

// PutRegionInPlace makes a version the folder's region.json, and keeps the file that was there.
func (p *Party) PutRegionInPlace(v *RegionVersion) error {
	path := p.Path(RegionFile)
	if held, _ := os.ReadFile(path); bytes.Equal(held, v.Text) {
		return nil
	}
	if err := p.AddRegionVersion(path); err != nil {
		return err
	}
	return writeFile(path, v.Text, private)
}
