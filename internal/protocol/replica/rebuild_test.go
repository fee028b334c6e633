package replica

import (
	"slices"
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

// An absent region may have only one neighbour, whose piece is taken only once.
func TestAPieceNeedsItsOwnRegionAndItsAbsentNeighbours(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	copyOf := message.FinalsOf(b.run.Final(), b.it.roster)
	for _, region := range []int{2, 3} {
		piece := message.NewPiece(copyOf(1), b.run.Reports[1].Result.StandIn.Frozen)
		if kept := len(piece.Final.Inclusions); kept != 2 {
			t.Fatalf("a piece has %d regions' figures", kept)
		}
		piece.Final.Inclusions = slices.DeleteFunc(piece.Final.Inclusions, func(o dispatch.Inclusion) bool { return o.Leaf.Region == region })
		_, _, err := piece.Open(b.it.roster, 2)
		pooltest.Expect(t, "a short piece", err, "is not shown")
	}
}
