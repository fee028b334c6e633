package limits

// What a link may make its receiver remember of earlier frames, so that later ones can leave out what they repeat.
// A region of 16,000 buses needs 4 MB, and a leader's link 20 MB at 70,000. A sender that needs more starts afresh.
const (
	PackedFromAgentBytes   = 8 << 20
	PackedFromReplicaBytes = 64 << 20
)
