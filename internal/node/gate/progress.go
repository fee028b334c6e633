package gate

import (
	"sync"
	"time"
)

// progress tells a client on a slow line from one that has stopped. It is safe for concurrent use.
type progress struct {
	mu      sync.Mutex
	since   time.Time // when the client began on its present piece
	bytes   int       // of that piece, which it has sent or taken
	excused bool      // it is the party that keeps the client waiting
}

// moved counts bytes that the client has sent or taken.
func (p *progress) moved(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytes += bytes
	if p.bytes >= pieceBytes {
		p.since, p.bytes = time.Now(), 0
	}
}

// excuse stops the client's time until restart.
func (p *progress) excuse() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.excused = true
}

func (p *progress) restart() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.since, p.excused = time.Now(), false
}

// stalled is how long the client has been at its present piece.
func (p *progress) stalled() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.excused {
		return 0
	}
	return time.Since(p.since)
}
