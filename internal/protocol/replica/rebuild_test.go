package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/message"
)

// A held region's prices follow from its stand-in. Parts that were made without it would never fit, and never be asked for again.
func TestAPieceIsNotTakenUntilTheHeldRegionsStandInsAreAtHand(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	final, store := b.run.Final(), b.dispatchStore
	digest := final.Draft.Head.Digest()
	sendPieces := func() {
		for _, index := range []int{0, 1, 3} {
			piece := message.NewPiece(message.FinalsOf(final, b.it.roster)(index), b.run.Reports[index].Result.StandIn.Frozen)
			pooltest.Expect(t, "a piece", b.rebuilder.onPiece(index+1, piece), "")
		}
	}
	b.rebuilder.digest, b.rebuilder.parts = digest, map[int]dispatch.Part{}
	b.absence.dispatchStore = must(history.LoadDispatchStore(nil))
	sendPieces()
	b.absence.dispatchStore = store
	sendPieces()
	if store.Dispatch(digest) == nil {
		t.Error("the dispatch is not rebuilt")
	}
}
