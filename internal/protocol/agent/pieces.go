package agent

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
)

// pieceKeys are the two places on disk for pieces. A piece can be large, so it has a
// key of its own and is written once. A later interval's piece replaces it.
var pieceKeys = [2]string{"piece 1", "piece 2"}

// loadPieces takes back the stored pieces of the oldest uncommitted interval. A piece
// is no promise, and the replica that asks for it checks it. So one that cannot be
// read is passed over, and does not keep the agent from starting.
func (in *inbox) loadPieces(stored map[string][]byte) {
	for slot, key := range pieceKeys {
		piece := new(message.Piece)
		if machine.Load(stored, key, piece) == nil && piece.Final.Header.Interval == in.number {
			in.pieces, in.stored[slot] = append(in.pieces, piece), piece
		}
	}
}

// storePieces keeps two pieces on disk: that of the dispatch last sealed, and that of
// the latest lock. The first cannot wait for the lock, because a rebuild needs every
// region's piece, and a quorum can lock without this agent.
//
// It only adds to a write that is due anyway, which is nearly always the voter's
// promise in the final round. So it costs no sync.
func (in *inbox) storePieces(out *machine.Output) {
	if len(out.Store) == 0 || len(in.pieces) == 0 {
		return
	}
	wanted := []*message.Piece{in.pieces[len(in.pieces)-1]}
	if locked := in.lockedPiece(); locked != nil {
		wanted = append(wanted, locked)
	}
	for _, piece := range wanted {
		if slices.Contains(in.stored[:], piece) {
			continue
		}
		slot := slices.Index(in.stored[:], nil)
		if slot < 0 { // at most one of the two is wanted, since this piece is neither
			slot = slices.IndexFunc(in.stored[:], func(p *message.Piece) bool { return !slices.Contains(wanted, p) })
		}
		in.stored[slot] = piece
		out.Put(pieceKeys[slot], piece)
	}
}

// lockedPiece is the agent's piece of the dispatch that the latest lock is on, or nil.
func (in *inbox) lockedPiece() *message.Piece {
	for _, piece := range in.pieces {
		if in.lock != nil && in.lock.Digest() == piece.Final.Header.Update {
			return piece
		}
	}
	return nil
}
