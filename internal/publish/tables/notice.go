package tables

import "tieline.dev/tieline/internal/protocol/signed"

// NoticeReason is shown as the reason of a refusal that is known only from a notice, which states none.
const NoticeReason = "too few agents answered in time"

// StateUnder is StateAfter for the intervals of a notice.
func StateUnder(n *signed.Notice) State {
	if n.InForce == 0 {
		return None
	}
	return CarriedOver
}
