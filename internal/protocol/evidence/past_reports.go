package evidence

import (
	"slices"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// PastReports remembers each region's last reports of intervals that are over, to compare with those that turn up
// late. A proof needs both reports whole, so each region has an equal part of limits.PastReportBytes.
type PastReports map[int]Series // by region

// A Series has one region's reports, oldest interval first.
type Series []pastReport

// A pastReport is kept encoded, which lets go of the topology and all else that hangs on a report.
type pastReport struct {
	interval, round uint64
	digest          pool.Hash
	encoded         []byte
}

// Keep takes regions' verified reports as their interval ends: a list for each, oldest first. The outcome's readers
// wait for this, so the lists are encoded side by side.
func (past PastReports) Keep(r *pool.Roster, held ...[]*signed.Report) {
	kept := parallel.Map(len(held), func(i int) Series { return newest(held[i], roomOf(r)) })
	for i, series := range kept {
		for _, rep := range series {
			past.add(r, held[i][0].Region, rep)
		}
	}
}

// newest encodes the last of some reports, until they fill so many bytes.
func newest(reports []*signed.Report, room int) (kept Series) {
	first := len(reports)
	for bytes := 0; first > 0 && bytes < room; bytes += reports[first].Cost().Bytes {
		first--
	}
	for _, rep := range reports[first:] {
		kept = append(kept, encode(rep))
	}
	return kept
}

func encode(rep *signed.Report) pastReport {
	return pastReport{rep.Interval, rep.Round, rep.Digest(), wire.Encode(rep)}
}

func roomOf(r *pool.Roster) (bytes int) { return limits.PastReportBytes / len(r.Agents) }

// add lets the oldest intervals' reports go, so that no replay of old ones displaces the newer. The newest always stays.
func (past PastReports) add(r *pool.Roster, region int, rep pastReport) {
	kept := past[region]
	at := len(kept)
	for at > 0 && kept[at-1].interval > rep.interval {
		at--
	}
	kept = slices.Insert(kept, at, rep)
	first := len(kept) - 1
	for bytes := len(kept[first].encoded); first > 0; first-- {
		bytes += len(kept[first-1].encoded)
		if bytes > roomOf(r) {
			break
		}
	}
	past[region] = slices.Delete(kept, 0, first)
}

// Compare returns a proof if a verified report that has come late contradicts another. If not, it keeps the report.
func (past PastReports) Compare(r *pool.Roster, rep *signed.Report) *signed.Proof {
	var rivals []pastReport
	for _, old := range past[rep.Region] {
		if old.digest == rep.Digest() {
			return nil
		}
		if old.interval == rep.Interval && old.round == rep.Round {
			rivals = append(rivals, old)
		}
	}
	for _, old := range rivals {
		if other := new(signed.Report); wire.DecodeOwn(old.encoded, other) == nil && rep.Contradicts(other) {
			return signed.ProveDoubleReport(other, rep)
		}
	}
	if len(rivals) < limits.MaxIncarnations { // or each report could have the replica decode all that it keeps
		past.add(r, rep.Region, encode(rep))
	}
	return nil
}
