package limits

import (
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// These are for the skeleton's way to the agents: see rounds.Surveys.
const (
	// SurveyWindowBytes is how much of its surveys a replica has on its line at once. It fills a line of 1 Gbit/s, and takes
	// 1.3 s on one of 100 Mbit/s. So the agents' receipts keep coming, and show that the wait for them is worth it.
	SurveyWindowBytes = 16 << 20
	// SurveysKept is how many skeletons that no round has named an agent takes from one replica for one interval.
	SurveysKept = 3
	// SkeletonsHeld is how many an agent may say that it holds: those, one of the last interval from each replica, and the one in use.
	SkeletonsHeld = (SurveysKept+1)*pool.MaxReplicas + 1

	surveysWithRoundBytes = 2 << 20
)

// LargeSurvey reports whether so many bytes of equivalents are too many to go to every agent with an update.
func LargeSurvey(r *pool.Roster, bytes int) bool {
	return Large(r, bytes) || bytes*len(r.Agents) > surveysWithRoundBytes
}

// ShortSurvey reports whether a leader could send every agent a survey of so many bytes just before an update, and make none late.
func (t Timing) ShortSurvey(r *pool.Roster, bytes int) bool {
	return TransferTime(bytes) <= t.AllowedDelay/2 && bytes*len(r.Agents) <= surveysWithRoundBytes
}

// SurveyPause is how long a replica waits, once it has served the agents that have it at some rank, before it serves those that have it
// at the next. Unless two replicas are faulty, a third copy could only take the line from one that is on its way, so it waits for that.
func (t Timing) SurveyPause(bytes, rank int) time.Duration {
	if rank > 0 {
		return min(TransferTime(bytes)+Retry, t.Turn*3/4)
	}
	return min(TransferTime(bytes)+Retry, t.Patience*2/5)
}
