package transport

import (
	"crypto/ed25519"
	"runtime"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/gate"
)

// A Lobby holds the connections of a port until their handshakes are done.
//
// Each starts in a room that all share. One whose knock is a member's moves at
// once to a place that only that member's key can take. So strangers cannot
// displace it, however many they are and whatever their address.
//
// The others get a handshake only out of a small budget. They are almost
// certainly refused, but then learn why.
type Lobby struct {
	arrivals *gate.Room
	turns    chan struct{} // see queuedConn

	mu         sync.Mutex
	members    map[Key]*member // only keys that the server has accepted
	strangers  gate.Bucket
	turnedAway uint64
}

// A member is what one key may hold and do.
type member struct {
	handshakes, links, visits *gate.Room

	// The lobby's lock guards the rest.
	server  Key // of which secret is
	secret  []byte
	knocks  gate.Bucket
	stamp   uint64 // of the last knock that counted
	knocked time.Time
}

// NewLobby returns a lobby with so many places for those who have not yet knocked.
func NewLobby(places int) *Lobby {
	return &Lobby{
		arrivals: gate.NewRoom(places, gate.Grace), members: map[Key]*member{}, turns: make(chan struct{}, runtime.GOMAXPROCS(0)),
		strangers: gate.Bucket{PerSecond: strangerHandshakes, Burst: time.Second},
	}
}

// Figures reports on the lobby's bounds.
func (lb *Lobby) Figures() []gate.Figure {
	lb.mu.Lock()
	defer lb.mu.Unlock()
	return []gate.Figure{lb.arrivals.Figure("arrivals"), {Bound: "handshakes", TurnedAway: lb.turnedAway}}
}

func (lb *Lobby) member(key Key) *member {
	lb.mu.Lock()
	defer lb.mu.Unlock()
	if lb.members[key] == nil {
		lb.members[key] = &member{
			handshakes: gate.NewRoom(maxHandshakesPerKey, 0), links: gate.NewRoom(maxLinksPerKey, 0),
			visits: gate.NewRoom(maxLinksPerKey, 0), knocks: gate.Bucket{PerSecond: memberHandshakes, Burst: time.Second},
		}
	}
	return lb.members[key]
}

// honours reports whether a knock in a member's name is genuine, new, and
// within that member's rate.
//
// A recorded knock does not count again, because stamps must rise. That rule
// lapses after a while, so that a member whose clock was set back is not taken
// for a stranger for long. No clock is compared with another.
func (lb *Lobby) honours(m *member, k *knock, self ed25519.PrivateKey) bool {
	server := KeyOf(self)
	lb.mu.Lock()
	defer lb.mu.Unlock()
	if m.server != server {
		m.server, m.secret = server, knockSecret(self, k.client())
	}
	replayed := k.stamp() <= m.stamp && time.Since(m.knocked) < knockMemory
	if !k.genuine(m.secret) || replayed || !m.knocks.Allow() {
		return false
	}
	m.stamp, m.knocked = k.stamp(), time.Now()
	return true
}

// hearsStranger spends from the budget of those whose knock did not count.
func (lb *Lobby) hearsStranger() bool {
	lb.mu.Lock()
	defer lb.mu.Unlock()
	if lb.strangers.Allow() {
		return true
	}
	lb.turnedAway++
	return false
}
