package folder

import (
	"cmp"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A replica that is to move has its new places in its config before the amendment is made. Until then the others still
// look for it where the roster says. So the config also keeps where it listened for that, in case it restarts meanwhile.

// NoteMove records where a replica listened under the config before, if its new enrolment has other addresses than the listed one.
func (c *Config) NoteMove(before Config, listed, next *pool.Member) {
	c.WhileListed = map[string]string{}
	for _, place := range []struct{ listed, next, was, is string }{
		{listed.Address, next.Address, before.Listen, c.Listen},
		{listed.API, next.API, before.API, c.API},
	} {
		earlier, moving := before.WhileListed[place.listed]
		switch changed := place.was != place.is; {
		case changed && place.next == place.listed: // the operator has said where to listen for the present address
		case moving:
			c.WhileListed[place.listed] = earlier
		case changed:
			c.WhileListed[place.listed] = place.was
		}
	}
}

// StayWhereListed has a replica listen at its former places, if its pool.json still lists those. It changes no file.
// The amendment may have been made without it, and then the others look for it at the new places, so it keeps those too.
func (p *Party) StayWhereListed() error {
	c := &p.Config
	if len(c.WhileListed) == 0 {
		return nil
	}
	known, err := p.LoadPool()
	if err != nil {
		return err
	}
	if timetable := known.Current().Settings; !timetable.OnDemand() { // the move may wait for an interval
		known = known.At(timetable.IntervalAt(time.Now()))
	}
	if m := known.Current().Member(c.Party); m != nil {
		p.NextListen, p.NextAPI = c.Listen, c.API
		c.Listen, c.API = cmp.Or(c.WhileListed[m.Address], c.Listen), cmp.Or(c.WhileListed[m.API], c.API)
	}
	return nil
}
