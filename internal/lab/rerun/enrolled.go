package rerun

import (
	"errors"
	"os"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A keySource returns the key of an enrolled stand-in, if it has that.
type keySource func(*pool.EnrolledStandIn) (pool.Hash, bool)

// readKeySource returns nil unless the path is that of an enrolment, or of a replica's folder.
func readKeySource(path string) (keySource, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		site, err := folder.Open(path)
		if err == nil && !site.Config.Party.IsReplica() {
			err = errors.New("it is not a replica's folder")
		}
		return func(e *pool.EnrolledStandIn) (pool.Hash, bool) {
			return e.Key(site.Config.Party, site.Keys, site.RetiredLinks()...)
		}, err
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

func (c *Case) keyOf(roster *pool.Roster, region int) (pool.Hash, error) {
	for _, source := range c.keys {
		if key, has := source(roster.Enrolled(region)); has {
			return key, nil
		}
	}
	return pool.Hash{}, errors.New("the stand-in that it enrolled is needed: give that enrolment's file, or a replica's folder, beside the exports")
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

// refit fits the stand-in that some dispatch left to a later roster. last is nil for an undispatched region.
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
	if needs.Key {
		basis.Key, err = c.keyOf(roster, part.Region)
	}
	if err != nil {
		return nil, err
	}
	_, f, err := g.Refit(*part, basis)
	if err != nil {
		return nil, err
	}
	return dispatch.OpenStandIn(roster, part.Region, f)
}
