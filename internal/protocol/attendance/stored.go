package attendance

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/timer"
	"tieline.dev/tieline/internal/wire"
)

// Strikes are the agents' records as a replica stores them. They go by the time of day, since running time starts again with the process.
type Strikes []storedRecord

type storedRecord struct {
	region, strikes int
	struckMs        int64
	overran         bool
}

// Code implements wire.Value.
func (s *Strikes) Code(c *wire.Coder) { wire.List(c, (*[]storedRecord)(s), limits.MaxBlobs) }

func (r *storedRecord) Code(c *wire.Coder) {
	wire.Uint(c, &r.region)
	wire.Uint(c, &r.strikes)
	wire.Uint(c, &r.struckMs)
	c.Bool(&r.overran)
}

// NewStrikes returns all the standing strikes if any has been given since the last call, or else nil.
func (r *Register) NewStrikes(clock *timer.Clock) (all Strikes) {
	if !r.struck {
		return nil
	}
	r.struck = false
	for i := range r.agents {
		if c := r.agents[i].record; c.standing(clock.Running) > 0 {
			struck := clock.Wall.Add(-clock.Since(c.struckAt))
			all = append(all, storedRecord{r.roster.Region(i), c.strikes, max(struck.UnixMilli(), 0), c.overran})
		}
	}
	return all
}

// RestoreStrikes takes those that an earlier process stored. A clock that has gone back makes none last over a further day.
func (r *Register) RestoreStrikes(stored Strikes, clock *timer.Clock) {
	for _, s := range stored {
		if i, member := r.roster.Index(s.region); member {
			age := max(clock.Wall.Sub(time.UnixMilli(s.struckMs)), 0)
			r.agents[i].record = record{s.strikes, clock.Running - age, s.overran}
		}
	}
}
