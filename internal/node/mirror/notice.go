package mirror

import (
	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// Notice is the replicas' notice of the intervals after the newest committed one, or nil.
func (m *Mirror) Notice() *signed.Notice {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pending()
}

func (m *Mirror) pending() *signed.Notice {
	if m.notice.Covers(m.committed()+1) && m.pool.Current().HasTurn(m.notice.Turn) { // or its keys are retired
		return m.notice
	}
	return nil
}

// keepNotice takes the newest outcome that the client c has verified, if that is pending.
func (m *Mirror) keepNotice(c *client.Client, o *client.Outcome) error {
	if o == nil || !o.Pending {
		return nil
	}
	if err := m.follow(c); err != nil {
		return err
	}
	n, retired := document.ReadNotice(m.Pool(), o.Raw)
	m.mu.Lock()
	defer m.mu.Unlock()
	if retired == nil && (m.notice == nil || n.Last >= m.notice.Last) {
		m.notice = n
		m.announce()
	}
	return nil
}
