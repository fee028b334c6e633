package rerun

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

// A keySource returns the key of an enrolled stand-in, if it has that.
type keySource func(*pool.EnrolledStandIn) (pool.Hash, bool)

// readKeySource returns nil unless the path is that of an enrolment, or of a replica's folder.
func readKeySource(path string) (keySource, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return replicasKeys(path)
	}
	enrolment, err := folder.ReadEnrolment(path)
	if err != nil {
		return nil, nil
	}
	return func(e *pool.EnrolledStandIn) (key pool.Hash, has bool) {
		if s := enrolment.StandIn; s != nil && s.KeyDigest == e.KeyDigest {
			return s.Key, true
		}
		return key, false
	}, nil
}

// replicasKeys has those that were wrapped for a replica, and those that its peers have handed it.
func replicasKeys(dir string) (keySource, error) {
	site, err := folder.Open(dir)
	if err != nil {
		return nil, err
	}
	if !site.Config.Party.IsReplica() {
		return nil, errors.New("it is not a replica's folder")
	}
	handed, err := handedKeys(site.DataDir())
	return func(e *pool.EnrolledStandIn) (pool.Hash, bool) {
		if i := slices.IndexFunc(handed, func(key pool.Hash) bool { return pool.StandInKeyDigest(key) == e.KeyDigest }); i >= 0 {
			return handed[i], true
		}
		return e.Key(site.Config.Party, site.Keys, site.RetiredLinks()...)
	}, err
}

func handedKeys(dataDir string) ([]pool.Hash, error) {
	data, err := disk.OpenReadOnly(dataDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer data.Close()
	stored, _, err := disk.ReadStore(data)
	if err != nil {
		return nil, err
	}
	return replica.HandedKeys(stored)
}

func (c *Case) keyOf(e *pool.EnrolledStandIn) (pool.Hash, bool) {
	for _, source := range c.keys {
		if key, has := source(e); has {
			return key, true
		}
	}
	return pool.Hash{}, false
}

// refitted takes an absent region's stand-in as its last bid left it, and returns the one that the saved dispatch had.
func (c *Case) refitted(part *dispatch.Part, left *model.StandIn) (_ *model.StandIn, err error) {
	heads := c.heldIn[part.Region]
	if heads == nil {
		return c.refit(c.roster, nil, part, left)
	}
	for i := 1; err == nil && i < len(heads); i++ {
		roster, _ := c.pool.Roster(heads[i].Roster) // NewCase has found it
		left, err = c.refit(roster, heads[i-1], part, left)
	}
	return left, err
}

// refit fits the part and the stand-in that some dispatch left to a later roster. last is nil for an undispatched region.
func (c *Case) refit(roster *pool.Roster, last *dispatch.Head, part *dispatch.Part, left *model.StandIn) (*model.StandIn, error) {
	g, err := dispatch.NewHolding(c.pool, roster, last, []int{part.Region})
	if err != nil {
		return nil, err
	}
	needs, basis := g.Needs(part.Region, part.Covered), new(dispatch.Basis)
	if needs == (dispatch.Needs{}) {
		return left, nil
	}
	if needs.Signed {
		basis.Signed = &left.Frozen
	}
	if !g.AddKey(basis, part, c.keyOf) {
		return nil, errors.New("the stand-in that it enrolled is needed: give that enrolment's file, " +
			"or a replica's folder, beside the exports")
	}
	next, f, err := g.Refit(*part, basis)
	if err != nil {
		return nil, err
	}
	*part = next
	return dispatch.OpenStandIn(roster, part.Region, f)
}
