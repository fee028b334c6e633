package transport

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tieline.dev/tieline/internal/node/outbox"
)

// maintained returns both ends of each link that Maintain makes. They have no
// idle timeout, and the server's ends are not read.
func maintained(t *testing.T) (next func() (client, server *Link), clients <-chan *Link) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	l, dialled, accepted := must(net.Listen("tcp", "127.0.0.1:0")), make(chan *Link, 100), make(chan *Link, 100)
	running.Go(func() {
		Serve(ctx, l, NewLobby(8), func() ed25519.PrivateKey { return serverSecret }, anyone, func(Key) Limits { return Limits{} }, func(link *Link) {
			accepted <- link
			<-link.life.Done()
		})
	})
	running.Go(func() {
		Maintain(ctx, l.Addr().String(), func() ed25519.PrivateKey { return clientSecret }, func() Key { return KeyOf(serverSecret) }, Limits{}, func(link *Link) {
			dialled <- link
			for _, err := link.Receive(); err == nil; _, err = link.Receive() {
			}
		}, nil)
	})
	return func() (client, server *Link) {
		select {
		case client = <-dialled:
		case <-ctx.Done():
			t.Fatal("no new link was made")
		}
		return client, <-accepted
	}, dialled
}

// deafen has the kernel drop every packet that comes for a socket.
func deafen(t *testing.T, conn net.Conn) {
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	rawSocket(conn).Control(func(fd uintptr) {
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}); err != nil {
			t.Skip("this kernel has no socket filters:", err)
		}
	})
}

func TestRealTimeALinkThatLosesItsPacketsIsReplacedBeforeItIsClosed(t *testing.T) {
	next, _ := maintained(t)
	old, server := next()
	deafen(t, server.raw)
	old.Send([]byte("lost"))
	go func(server *Link) { // that the other direction works must not save the link
		for ; server.Send(nil); time.Sleep(answerWait / 3) {
		}
	}(server)
	client, server := next()
	client.Send([]byte("found"))
	if got := must(server.Receive()); string(got) != "found" {
		t.Fatalf("got %q", got)
	}
	<-old.life.Done()
	wantError(t, context.Cause(old.life), ErrClosed)
}

// The peer reads nothing and says nothing, as if it were very busy.
func TestRealTimeAFullLinkIsKeptAndItsQueueStaysInTheOutbox(t *testing.T) {
	next, others := maintained(t)
	client, server := next()
	server.raw.(*net.TCPConn).SetReadBuffer(64 << 10)
	client.Post(make([]byte, 3<<20), bulk)
	time.Sleep(3 * watchEvery)
	client.Post([]byte("beat"), outbox.Route{})
	if got := must(server.Receive()); string(got) != "beat" || server.received.Load() > 400<<10 {
		t.Errorf("got %.10q after %d bytes", got, server.received.Load())
	}
	if must(server.Receive()); len(others) > 0 {
		t.Error("the link was replaced")
	}
}

func TestRealTimeALinkDoesNotWaitLinuxsUsualTimeToSendAgain(t *testing.T) {
	near, _ := tcpPair(t)
	link := newLink(near, near, Key{}, Limits{}, 0)
	defer link.Close()
	_ = rawSocket(near).Control(func(fd uintptr) {
		us, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		if err != nil {
			t.Skip("this kernel has no such option")
		}
		if margin := time.Duration(us) * time.Microsecond; margin > 2*resendMargin {
			t.Errorf("the margin is %v", margin)
		}
	})
	if d := link.roundTrip; d <= 0 || d > time.Second {
		t.Errorf("the other end is %v away", d)
	}
}
