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
	"reflect"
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
	for _, n := range slices.Backward(numbers) {
		text, err := os.ReadFile(p.regionPath(n))
		region, errRegion := ReadRegion(p.regionPath(n))
		problem = errors.Join(problem, errRegion)
		if err == nil && errRegion == nil {
			versions = append(versions, &RegionVersion{region, text})
		}
	}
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

// EnrolledRegion is the version that the agent will bid under the newest roster. That is region.json, unless an amendment
// has outdated it, and the agent has yet to put the next in its place. It is nil for a replica.
func (p *Party) EnrolledRegion(in *pool.Pool) *grid.Region {
	own, listed := RegionVersion{Region: p.Region}, in.Newest().Member(p.Config.Party)
	if p.Region == nil || listed == nil || own.Fits(listed) || !slices.ContainsFunc(in.Enrolments(p.Config.Party), own.Fits) {
		return p.Region
	}
	versions, _ := p.RegionVersions() // the agent too passes over any that cannot be read
	if at := slices.IndexFunc(versions, func(v *RegionVersion) bool { return v.Fits(listed) }); at >= 0 {
		return versions[at].Region
	}
	return p.Region
}

// UseNextRegion is UseRegion for a file that is to be enrolled. An agent turns to that only once its own
// no longer fits the roster, so it would never bid one that has other figures for the same equipment.
// And it takes the newest file that fits, so this one would displace any that an earlier amendment enrols.
func (p *Party) UseNextRegion(path string, in *pool.Pool) error {
	own := RegionVersion{Region: p.Region}
	if err := p.UseRegion(path); err != nil {
		return err
	}
	var next pool.Member
	next.Describe(p.Region)
	if own.Fits(&next) && !sameFigures(*own.Region, *p.Region) {
		return fmt.Errorf("%s has the same equipment as the agent's own file, so no amendment would bring its figures into force: "+
			"put it in place of %s when they are to hold, and restart the agent", path, p.Path(RegionFile))
	}
	if given := (RegionVersion{Region: p.Region}); !given.comesAfter(&own, p.Config.Party, in) {
		return nil
	}
	versions, _ := p.RegionVersions() // the agent too passes over any that cannot be read
	at := slices.IndexFunc(versions, func(v *RegionVersion) bool { return v.Fits(&next) })
	if at >= 0 && !sameFigures(*versions[at].Region, *p.Region) {
		return fmt.Errorf("an amendment already enrols the equipment of %s, so its figures would hold from that amendment on: "+
			"if they should, put it in %s under the next number, and restart the agent; if not, put it in place of %s when they are to hold",
			path, p.Path(RegionsDir), p.Path(RegionFile))
	}
	return nil
}

// sameFigures leaves out the names, which the pool takes from the enrolment.
func sameFigures(a, b grid.Region) bool {
	a.Names = b.Names
	return reflect.DeepEqual(a, b)
}

// CheckNoRival is for a party whose next region is in use. An enrolment names equipment and no file,
// so a second file would be bid under the first one's enrolment, which may have been passed on.
func (p *Party) CheckNoRival(in *pool.Pool) error {
	pending := p.LastEnrolled()
	if pending == nil {
		return nil
	}
	given, listed := RegionVersion{Region: p.Region}, in.Newest().Member(p.Config.Party)
	if !given.Fits(pending) || listed != nil && given.Fits(listed) {
		return nil
	}
	versions, _ := p.RegionVersions()
	at := slices.IndexFunc(versions, func(v *RegionVersion) bool { return v.Fits(pending) })
	if at >= 0 && !reflect.DeepEqual(versions[at].Region, p.Region) {
		return fmt.Errorf("%s already enrols that equipment, from a file with other figures: "+
			"give --force if this one is to be bid in its place", p.Path(EnrolmentFile))
	}
	return nil
}

// comesAfter reports whether a roster has the version's equipment for a party, since the last that had another's.
func (v *RegionVersion) comesAfter(earlier *RegionVersion, party pool.Party, in *pool.Pool) bool {
	for _, m := range slices.Backward(in.Enrolments(party)) {
		if earlier.Fits(m) {
			return false
		}
		if v.Fits(m) {
			return true
		}
	}
	return false
}

// AddRegionVersion copies a file into RegionsDir as the newest version, unless it is that already.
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
