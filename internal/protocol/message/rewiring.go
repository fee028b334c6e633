package message

import (
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Rewiring gives its sender's new lines by how they differ from the last. It goes ahead of the report that needs them, so every
// replica works out their sheet while that is on its way. It proves nothing, and stands only for lines that the agent could have
// sent whole. A replica that lacks the last ones drops it, and asks for the new ones once a report needs them.
type Rewiring struct {
	Base       pool.Hash // of the last lines
	Difference model.Rewiring

	restored pool.Hash
}

// RewiringOf returns the message that tells a replica of some lines, if it holds earlier ones. Those may be nil.
// It returns nil unless that is far shorter than the lines, since every replica is sent it unasked.
func RewiringOf(l, earlier *signed.Lines) *Rewiring {
	const timesShorter = 8
	if earlier == nil || l.Verify() != nil || earlier.Verify() != nil || l.Digest() == earlier.Digest() {
		return nil
	}
	d := l.Wiring.Since(earlier.Wiring)
	if d == nil {
		return nil
	}
	m := &Rewiring{Base: earlier.Digest(), Difference: *d}
	if timesShorter*Size(m) > Size(l) {
		return nil
	}
	return m
}

// On returns the new lines, given the verified base, and holds them to the limits that they would have had to keep if they had been sent whole.
func (m *Rewiring) On(p *pool.Pool, base *signed.Lines) (*signed.Lines, error) {
	frame := Encode(&signed.Lines{Region: base.Region, Wiring: m.Difference.On(base.Wiring)})
	whole, err := Read(p.Current(), frame, pool.Agent(base.Region), pool.ReplicaRole)
	if err == nil {
		err = Precheck(p, whole)
	}
	if err != nil {
		return nil, err
	}
	lines := whole.(*signed.Lines)
	m.restored = lines.Digest()
	return lines, nil
}

// Restored is the digest of the lines that On has returned, or zero. Their sheet can take seconds, so a
// state machine never calls On. Its node does, and gives it the lines once it has studied them.
func (m *Rewiring) Restored() pool.Hash { return m.restored }

func (m *Rewiring) Code(c *wire.Coder) {
	m.Base.Code(c)
	m.Difference.Code(c)
}
