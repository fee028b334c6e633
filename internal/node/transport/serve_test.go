package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/testnet"
)

func anyone(Key) bool { return true }

func echo(link *Link) {
	for frame, err := link.Receive(); err == nil; frame, err = link.Receive() {
		link.Send(frame)
	}
}

// serveEcho serves until the test ends, and then waits for Serve to return.
func serveEcho(t testing.TB, n *testnet.Net, accept func(Key) bool, lim Limits) (addr string) {
	return serveEchoThrough(t, n, NewLobby(1024), accept, lim)
}

func serveEchoThrough(t testing.TB, n *testnet.Net, lobby *Lobby, accept func(Key) bool, lim Limits) (addr string) {
	l := n.Listener()
	var serving sync.WaitGroup
	serving.Go(func() {
		self := func() ed25519.PrivateKey { return serverSecret }
		if err := Serve(t.Context(), l, lobby, self, accept, func(Key) Limits { return lim }, echo); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(serving.Wait)
	return l.Addr().String()
}

func echoes(link *Link, frame []byte) bool {
	link.Send(frame)
	got, err := link.Receive()
	return err == nil && bytes.Equal(got, frame)
}

// connectAll has n members dial at once, as they do when a replica comes back.
func connectAll(t testing.TB, addr string, n int) (links []*Link, failedDials int64) {
	var members sync.WaitGroup
	var failures atomic.Int64
	links = make([]*Link, n)
	for i := range links {
		members.Go(func() {
			for range 10 {
				link, err := Dial(t.Context(), addr, secret(uint64(i)), KeyOf(serverSecret), Limits{})
				if err == nil && echoes(link, fmt.Append(nil, i)) {
					links[i] = link
					t.Cleanup(link.Close)
					return
				}
				failures.Add(1)
			}
			t.Errorf("member %d could not connect", i)
		})
	}
	members.Wait()
	return links, failures.Load()
}

func TestRealTimeAWholePoolCanConnectAtOnce(t *testing.T) {
	connectAll(t, serveEcho(t, testnet.New(t), anyone, Limits{}), 400)
}

func TestOneKeyCannotHoldManyLinks(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		n := testnet.New(t)
		addr := serveEcho(t, n, anyone, Limits{})
		var links []*Link
		for i := range maxLinksPerKey + 3 {
			links = append(links, must(Dial(t.Context(), addr, clientSecret, KeyOf(serverSecret), Limits{Network: n})))
			defer links[i].Close()
			echoes(links[i], nil)
		}
		for i, link := range links {
			if echoes(link, nil) != (i >= 3) {
				t.Errorf("link %d is in the wrong state", i)
			}
		}
	})
}

func TestAMemberGetsItsOwnLimitsAndNotAnothers(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		n := testnet.New(t)
		l := n.Listener()
		self := func() ed25519.PrivateKey { return serverSecret }
		maxFrameBytes := map[Key]int{KeyOf(clientSecret): 10, KeyOf(strangerSecret): 20}
		limitsFor := func(key Key) Limits { return Limits{MaxFrameBytes: maxFrameBytes[key]} }
		var serving sync.WaitGroup
		serving.Go(func() { _ = Serve(t.Context(), l, NewLobby(8), self, anyone, limitsFor, echo) })
		t.Cleanup(serving.Wait)
		for _, member := range []ed25519.PrivateKey{clientSecret, strangerSecret} {
			link, most := must(Dial(t.Context(), l.Addr().String(), member, KeyOf(serverSecret), Limits{Network: n})), maxFrameBytes[KeyOf(member)]
			defer link.Close()
			if !echoes(link, make([]byte, most)) || echoes(link, make([]byte, most+1)) {
				t.Errorf("a member is not held to its limit of %d bytes", most)
			}
		}
	})
}

func TestMaintainRedialsWithTheRotatedKeyAndStopsWithItsContext(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		n := testnet.New(t)
		addr := serveEcho(t, n, only(clientSecret), Limits{})
		ctx, stop := context.WithCancel(t.Context())
		key, links := strangerSecret, 0
		handle := func(link *Link) {
			if links++; !echoes(link, []byte("up")) {
				t.Error("the link is dead")
			}
			if links == 3 {
				stop()
				link.Receive()
			}
		}
		Maintain(ctx, addr, func() ed25519.PrivateKey { return key }, func() Key { return KeyOf(serverSecret) }, Limits{Network: n}, handle, func(err error) {
			wantError(t, err, ErrRefused)
			key = clientSecret
		})
		if stop(); links != 3 {
			t.Fatalf("%d links", links)
		}
	})
}

func memoryBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// Both ends of each link are in this process, and both are counted.
func BenchmarkFourThousandMembers(b *testing.B) {
	const members = 4000
	addr := serveEcho(b, testnet.New(b), anyone, Limits{})
	before, started := memoryBytes(), time.Now()
	links, failedDials := connectAll(b, addr, members)
	connecting, frame := time.Since(started), make([]byte, 1000)
	for b.Loop() {
		for _, link := range links {
			link.Send(frame)
		}
		for _, link := range links {
			if !bytes.Equal(must(link.Receive()), frame) {
				b.Fatal("wrong echo")
			}
		}
	}
	b.ReportMetric(connecting.Seconds(), "connect-s")
	b.ReportMetric(float64(failedDials), "failed-dials")
	b.ReportMetric((memoryBytes()-before)/members, "B/link")
}

func BenchmarkEcho(b *testing.B) {
	lim := Limits{MaxFrameBytes: 256 << 20, IdleTimeout: time.Minute}
	for _, size := range []int{1000, 1 << 20, 256 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			link, frame := must(Dial(b.Context(), serveEcho(b, testnet.New(b), anyone, lim), clientSecret, KeyOf(serverSecret), lim)), make([]byte, size)
			defer link.Close()
			b.SetBytes(2 * int64(size))
			for b.Loop() {
				if !echoes(link, frame) {
					b.Fatal("wrong echo")
				}
			}
		})
	}
}
