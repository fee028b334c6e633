package agent

import (
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A large region takes seconds to measure its outages within a new skeleton. So it does that before any round waits for it:
// after a start, before an opening, and while the leader solves. One replica could choose a skeleton that takes far longer. So the
// agent studies only the one that was last certified, or one that a majority of the replicas have forecast, and each of those once.
// A study changes only the optimiser's caches.

// studies are those that an agent has made and may make.
type studies struct {
	forecasts [pool.MaxReplicas + 1]pool.Hash // each replica's last
	made      map[pool.Hash]bool              // only of skeletons that the agent holds
}

// onForecast takes one with a preview as just that. It travels behind all else, and so may be overtaken.
func (r *ownRegion) onForecast(from int, m *message.Forecast) {
	if m.Preview != nil {
		r.reader.Expect(m.Preview)
	} else {
		r.survey.forecasts[from] = m.Skeleton
	}
}

// unstudied returns the skeleton that the agent should study next, or nil.
func (v *survey) unstudied(roster *pool.Roster) *message.Skeleton {
	for _, o := range v.offers {
		votes := 0
		for _, m := range roster.Replicas {
			if v.forecasts[m.Party.ID] == o.Digest() {
				votes++
			}
		}
		if votes >= roster.Majority() && !v.made[o.Digest()] {
			return o.Skeleton
		}
	}
	if len(v.offers) > 0 || v.made[v.skeleton.Digest()] {
		return nil
	}
	return v.skeleton
}

func (v *survey) noteStudied(s *message.Skeleton) {
	if v.made == nil {
		v.made = map[pool.Hash]bool{}
	}
	v.made[s.Digest()] = true
}

// trusts reports whether a skeleton, which may be nil, is the one in use or has been studied.
func (v *survey) trusts(s *message.Skeleton) bool {
	return s.Digest() == v.skeleton.Digest() || v.made[s.Digest()]
}

// hasUnstudied reports whether the agent has yet to study the skeleton that it was last sent, or else the one in use.
func (v *survey) hasUnstudied() bool {
	held := v.held()
	return len(held) > 0 && !v.made[held[len(held)-1].Digest()]
}

// dueStudy is unstudied, once the agent knows what its own network is.
func (a *Agent) dueStudy() *message.Skeleton {
	if !a.signer.Rejoined() || !a.vault.writing {
		return nil
	}
	return a.region.survey.unstudied(a.pool.Current())
}

// studyNetwork leaves a step that has anything to send alone.
func (a *Agent) studyNetwork() {
	s := a.dueStudy()
	if s == nil || len(a.out.Send) > 0 {
		return
	}
	r, roster := a.region, a.pool.Current()
	r.survey.noteStudied(s)
	if a.interval == nil && a.cfg.Expected != nil {
		r.optimiser.Expect(a.cfg.Expected(a.inbox.number).Under(roster.Settings.Market, nil))
	}
	r.optimiser.Study(factor(s))
	r.optimiser.Rehearse()
}
