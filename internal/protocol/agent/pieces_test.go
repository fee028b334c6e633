package agent

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAPieceOutlastsARestartBeforeTheLock(t *testing.T) {
	b := ready(t).close()
	final := b.final()
	if !b.seals(final) {
		t.Fatalf("the agent did not seal: %v", b.events)
	}
	if b.restart(); len(b.inbox.pieces) != 1 || b.inbox.pieces[0].Final.Header != final.Header {
		t.Fatal("the piece is lost")
	}
	if _, _, err := b.inbox.pieces[0].Open(b.p.Pool.Current(), 1); err != nil {
		t.Error(err)
	}
}

func TestADamagedPieceDoesNotStopTheAgent(t *testing.T) {
	b := ready(t).close()
	b.seals(b.final())
	whole := b.stored[pieceKeys[0]]
	for _, damaged := range [][]byte{{}, {0xff}, whole[:len(whole)/2]} {
		b.stored[pieceKeys[0]] = damaged
		if b.restart(); len(b.inbox.pieces) != 0 {
			t.Errorf("a piece was made of %d of its %d bytes", len(damaged), len(whole))
		}
	}
}

// The agent seals before it signs, so the piece cannot wait for that signature's write.
func TestAPieceIsWrittenAtOnceAndOnlyOnce(t *testing.T) {
	in := &inbox{pieces: []*message.Piece{{}}}
	for i, want := range []int{1, 0} {
		var out machine.Output
		if in.storePieces(&out); len(out.Store) != want {
			t.Errorf("write %d has %d keys, want %d", i, len(out.Store), want)
		}
	}
}

func TestLaterTriesDoNotDisplaceTheLockedPiece(t *testing.T) {
	in := &inbox{number: 1, lock: new(signed.Lock)}
	in.lock.Certificate.Header.Update = pool.Hash{1}
	for try := range byte(5) {
		piece := new(message.Piece)
		piece.Final.Header.Update = pool.Hash{try}
		in.pieces = append(in.pieces, piece)
		in.storePieces(&machine.Output{Store: map[string][]byte{"rounds": {}}})
	}
	if in.stored != [2]*message.Piece{in.pieces[4], in.pieces[1]} {
		t.Error("the disk does not hold the newest piece and the locked one")
	}
}
