package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/testnet"
)

// A pausedConn runs a function between the knock and the TLS handshake.
type pausedConn struct {
	net.Conn
	writes  int
	between func()
}

func (c *pausedConn) Write(b []byte) (int, error) {
	if c.writes++; c.writes == 2 {
		c.between()
	}
	return c.Conn.Write(b)
}

// The member is on a long link: the lobby turns over many times, and the budget
// for strangers is spent, during its handshake. All come from one address.
func TestRealTimeStrangersCannotDisplaceAMembersHandshake(t *testing.T) {
	lobby := NewLobby(4)
	addr := serveEchoThrough(t, testnet.New(t), lobby, only(clientSecret), Limits{})
	flood := func() {
		forged := anyKnock()
		forged[len(forged)-1] ^= 1
		for i := range 400 {
			conn := must(net.Dial("tcp", addr))
			t.Cleanup(func() { conn.Close() })
			conn.Write(forged[:len(forged)-i%2]) // every other one is left unfinished
		}
	}
	flood()
	conn := &pausedConn{Conn: must(net.Dial("tcp", addr)), between: func() {
		for held := 0; held == 0; time.Sleep(time.Millisecond) {
			held, _ = lobby.member(KeyOf(clientSecret)).handshakes.Use()
		}
		flood()
	}}
	link, err := Client(t.Context(), conn, clientSecret, KeyOf(serverSecret), Limits{})
	if err != nil || !echoes(link, []byte("in")) {
		t.Fatal("the member was kept out:", err)
	}
	link.Close()
	if f := lobby.Figures()[0]; f.Held > 4 || f.TurnedAway == 0 {
		t.Fatalf("the strangers were not bounded: %+v", f)
	}
}

func TestOnlyAMembersOwnNewKnockCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lobby := NewLobby(4)
		counts := func(k knock) bool { return lobby.honours(lobby.member(k.client()), &k, serverSecret) }
		knockAt := func(d time.Duration) knock { return newKnock(clientSecret, KeyOf(serverSecret), time.Now().Add(d)) }
		stolen := newKnock(strangerSecret, KeyOf(serverSecret), time.Now())
		copy(stolen[knockKeyAt:], clientSecret[32:])
		if counts(stolen) || counts(newKnock(clientSecret, KeyOf(strangerSecret), time.Now())) {
			t.Error("a forged knock counted, or one meant for another server")
		}
		if ahead := knockAt(time.Hour); !counts(ahead) || counts(ahead) {
			t.Error("a knock did not count exactly once")
		}
		if time.Sleep(knockMemory); !counts(knockAt(0)) {
			t.Error("a member whose clock was set back stays a stranger")
		}
		counted := 0
		for i := range time.Duration(1000) {
			if counts(knockAt(1 + i)) {
				counted++
			}
		}
		if counted > memberHandshakes {
			t.Errorf("one member got %d handshakes at once", counted)
		}
	})
}
