package signer

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// ErrUsed keeps an agent's round numbers rising.
const ErrUsed Refusal = "the agent has used that round number or a later one"

const numbersKey = "rounds"

// numbers keeps the rounds that an agent signs, and those that it acts on, rising
// through an interval, even if every machine in the pool loses power.
//
// Writing each number down would put a disk in the path of every round. So the
// agent marks a block of numbers as used ahead of time, and after a restart goes
// on from the end of that block. Its opening report tells the leader to skip there.
type numbers struct {
	interval      uint64
	reserved      uint64 // on disk: no later round has been signed or acted on
	signed, acted uint64
}

func loadNumbers(stored map[string][]byte) (*numbers, error) {
	n := new(numbers)
	err := machine.Load(stored, numbersKey, n)
	n.signed, n.acted = n.reserved, n.reserved
	return n, err
}

// advance starts over for a later interval. It never goes back, so an agent that
// has lost its last outcome uses no number until it has caught up.
func (n *numbers) advance(interval uint64) {
	if interval > n.interval {
		*n = numbers{interval: interval}
	}
}

func (n *numbers) maySign(h *signed.Header) bool {
	return h.Interval == n.interval && h.Round > max(n.signed, n.acted)
}

func (n *numbers) mayAct(h *signed.Header) bool {
	return h.Interval == n.interval && h.Round > n.acted
}

func (n *numbers) sign(round uint64, out *machine.Output) {
	n.signed = round
	n.cover(round, out)
}

func (n *numbers) act(round uint64, out *machine.Output) {
	n.acted = round
	n.cover(round, out)
	n.prepare(round, out)
}

// cover extends the block before anything is sent, if a round has jumped past the block, or if
// the block was extended in this very step and so is not on the disk yet.
func (n *numbers) cover(round uint64, out *machine.Output) {
	if round > n.reserved || out.Prepare[numbersKey] != nil {
		n.reserved = max(n.reserved, round+limits.RoundsReserved)
		out.Put(numbersKey, n)
		delete(out.Prepare, numbersKey)
	}
}

// prepare extends the block, after the agent's report has left, if the round
// after this one would not fit.
func (n *numbers) prepare(round uint64, out *machine.Output) {
	if round >= n.reserved {
		n.reserved = round + limits.RoundsReserved
		out.Prepare = map[string][]byte{numbersKey: wire.Encode(n)}
	}
}

func (n *numbers) Code(c *wire.Coder) {
	wire.Uint(c, &n.interval)
	wire.Uint(c, &n.reserved)
}
