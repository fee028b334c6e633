package document

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Notice is every replica's word that the intervals from First to Interval can only be refused.
// It stands for their Refusal until enough agents are back to commit that.
type Notice struct {
	Kind        string     `json:"kind"`
	Interval    uint64     `json:"interval"`
	First       uint64     `json:"first_interval"`
	Digest      pool.Hash  `json:"digest"`
	InForce     uint64     `json:"in_force"`
	Previous    pool.Hash  `json:"previous"`
	Certificate Signatures `json:"certificate"`
}

// Signatures are those of all the replicas on a notice.
type Signatures struct {
	Origin
	Turn     uint64    `json:"turn"`
	Replicas []Receipt `json:"signatures"`
}

// NewNotice lays out a notice.
func NewNotice(p *pool.Pool, n *signed.Notice) (*Notice, error) {
	r, err := p.Roster(n.Roster)
	if err != nil {
		return nil, err
	}
	signatures := convert(n.Signatures, func(rc signed.Receipt) Receipt { return Receipt(rc) })
	return &Notice{
		Kind: KindNotice, Interval: n.Last, First: n.First, Digest: n.NoticeDigest(), InForce: n.InForce, Previous: n.Previous,
		Certificate: Signatures{origin(p, r), n.Turn, signatures},
	}, nil
}

func (d *Notice) notice() (*signed.Notice, error) {
	c := &d.Certificate
	return &signed.Notice{
		Lapse: signed.Lapse{
			Roster: c.Roster, First: d.First, Last: d.Interval, InForce: d.InForce, Previous: d.Previous, Turn: c.Turn,
		},
		Signatures: convert(c.Replicas, func(rc Receipt) signed.Receipt { return signed.Receipt(rc) }),
	}, nil
}

// WriteNotice returns the document of a notice, on one line.
func WriteNotice(p *pool.Pool, n *signed.Notice) ([]byte, error) { return write(NewNotice(p, n)) }

// ReadNotice verifies the document of a notice.
func ReadNotice(p *pool.Pool, data []byte) (*signed.Notice, error) {
	n, _, err := read(p, data, (*Notice).notice, NewNotice)
	return n, err
}
