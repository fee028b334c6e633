package machine

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

const boardKey = "lapse"

// A NoticeBoard holds a party's newest whole notice, on disk, for as long as that says something
// which the party's outcomes do not.
type NoticeBoard struct {
	notice *signed.Notice
	told   *signed.Notice
}

// LoadNoticeBoard returns the board that earlier outputs stored. A notice is no promise, and the
// replicas send it again. So one that no longer verifies is passed over.
func LoadNoticeBoard(stored map[string][]byte, p *pool.Pool) *NoticeBoard {
	n := new(signed.Notice)
	if Load(stored, boardKey, n) != nil || n.Verify(p) != nil {
		n = nil
	}
	return &NoticeBoard{notice: n, told: n}
}

// Notice is the verified notice, or nil.
func (b *NoticeBoard) Notice() *signed.Notice { return b.notice }

// Last is the last interval of that notice, or 0.
func (b *NoticeBoard) Last() uint64 {
	if b.notice == nil {
		return 0
	}
	return b.notice.Last
}

// News returns each notice once, and otherwise nil.
func (b *NoticeBoard) News() *signed.Notice {
	if b.told == b.notice {
		return nil
	}
	b.told = b.notice
	return b.notice
}

// Take keeps a notice that reaches further than the last. latest is the party's newest outcome, or nil.
func (b *NoticeBoard) Take(p *pool.Pool, latest *signed.Outcome, n *signed.Notice, out *Output) error {
	if n.Last <= b.Last() || !stands(p, latest, n) {
		return nil
	}
	if err := n.Verify(p); err != nil {
		return err
	}
	b.notice = n
	out.Put(boardKey, n)
	out.Events = append(out.Events, Event{Kind: Noticed, Interval: n.Last, Digest: n.NoticeDigest()})
	return nil
}

// Review drops the notice once its intervals are committed, or its keys are retired.
func (b *NoticeBoard) Review(p *pool.Pool, latest *signed.Outcome, out *Output) {
	if b.notice != nil && !stands(p, latest, b.notice) {
		b.Clear(out)
	}
}

// Clear drops the notice.
func (b *NoticeBoard) Clear(out *Output) {
	b.notice = nil
	out.Put(boardKey, nil)
}

func stands(p *pool.Pool, latest *signed.Outcome, n *signed.Notice) bool {
	_, inForce := latest.InForce()
	return n.Last > latest.Last() && n.Previous == inForce && p.Current().HasTurn(n.Turn)
}
