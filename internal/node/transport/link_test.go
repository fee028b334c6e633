package transport

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func secret(n uint64) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), n))
}

var serverSecret, clientSecret, strangerSecret = secret(1 << 40), secret(1<<40 + 1), secret(1<<40 + 2)

func only(key ed25519.PrivateKey) func(Key) bool {
	return func(k Key) bool { return k == KeyOf(key) }
}

// A tap is someone on the path, beneath TLS.
type tap struct {
	net.Conn
	writes     atomic.Int64
	flip, drop atomic.Bool
}

func (c *tap) Write(b []byte) (int, error) {
	c.writes.Add(1)
	if c.drop.Load() {
		return len(b), nil
	}
	if c.flip.Load() {
		b = bytes.Clone(b)
		b[len(b)/2] ^= 1
	}
	return c.Conn.Write(b)
}

// pair links two ends over a pipe that has no buffer. The limits are both ends'.
func pair(t testing.TB, lim Limits) (client, server *Link, path *tap) {
	near, far := net.Pipe()
	path = &tap{Conn: near}
	var accepting sync.WaitGroup
	accepting.Go(func() { server = must(Accept(t.Context(), far, serverSecret, only(clientSecret), lim)) })
	client = must(Client(t.Context(), path, clientSecret, KeyOf(serverSecret), lim))
	accepting.Wait()
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	return client, server, path
}

func TestFramesOfConcurrentSendersArriveWholeAndInOrder(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{})
		go client.Receive() // takes the acknowledgements
		if client.Peer() != KeyOf(serverSecret) || server.Peer() != KeyOf(clientSecret) {
			t.Fatal("wrong peer")
		}
		sizes := []int{1, 2, chunkBytes - 1, chunkBytes, chunkBytes + 1, 4 * chunkBytes, 4*chunkBytes + 1, 100, 1 << 20, 3}
		for sender := range byte(4) {
			go func() {
				for _, size := range sizes {
					client.Send(bytes.Repeat([]byte{sender}, size))
				}
			}()
		}
		var next [4]int
		for range 4 * len(sizes) {
			frame := must(server.Receive())
			if !bytes.Equal(frame, bytes.Repeat(frame[:1], sizes[next[frame[0]]])) {
				t.Fatalf("frame %d of sender %d is wrong", next[frame[0]], frame[0])
			}
			next[frame[0]]++
		}
		if client.Send(nil); len(must(server.Receive())) != 0 {
			t.Fatal("the empty frame is wrong")
		}
	})
}

func TestQueuedFramesShareAWrite(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		client, server, path := pair(t, Limits{})
		before := path.writes.Load()
		for range 100 {
			client.Send(make([]byte, 100))
		}
		for range 100 {
			must(server.Receive())
		}
		if n := path.writes.Load() - before; n > 3 {
			t.Fatalf("%d writes", n)
		}
	})
}

func TestAPeerThatDoesNotReadCannotBlockSendOrFillMemory(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for _, size := range []int{0, 1000} {
			client, _, _ := pair(t, Limits{MaxQueueBytes: 10_000})
			for sent := 0; client.Send(make([]byte, size)); sent++ {
				if sent*(size+headerBytes) > 30_000 {
					t.Fatal("the queue has no bound")
				}
			}
			_, err := client.Receive()
			wantError(t, err, ErrQueueFull)
		}
	})
}

func TestAnOversizedFrameEndsTheLink(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{MaxFrameBytes: 10})
		client.Send(make([]byte, 10))
		client.Send(make([]byte, 11))
		must(server.Receive())
		_, err := server.Receive()
		wantError(t, err, ErrFrameTooLarge)
	})
}

func TestAnnouncingAHugeFrameAllocatesLittle(t *testing.T) {
	fakeclock.Alone(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{MaxFrameBytes: 256 << 20})
		go func() {
			client.conn.Write(append(appendHeader(nil, firstChunk, 256<<20), "only this"...))
			client.Close()
		}()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := server.Receive()
		runtime.ReadMemStats(&after)
		if n := after.TotalAlloc - before.TotalAlloc; err == nil || n > 16<<20 {
			t.Fatalf("%d bytes allocated; %v", n, err)
		}
	})
}

func TestATamperedFrameIsNeverDelivered(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		client, server, path := pair(t, Limits{})
		go client.Receive() // takes the server's alert
		path.flip.Store(true)
		client.Send(make([]byte, 100))
		if frame, err := server.Receive(); err == nil || server.Send(nil) {
			t.Fatalf("delivered %v, or kept the link", frame)
		}
	})
}

func TestAQuietLinkStaysUpAndACutOneEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, path := pair(t, Limits{IdleTimeout: time.Second})
		go client.Receive()
		time.AfterFunc(time.Minute, func() { client.Send([]byte("still here")) })
		must(server.Receive())
		path.drop.Store(true)
		_, err := server.Receive()
		wantError(t, err, ErrIdle)
	})
}

// A wakingConn finds its deadline passed once, as a process does that wakes from a pause.
type wakingConn struct {
	net.Conn
	awake bool
}

func (c *wakingConn) Read(b []byte) (int, error) {
	if c.awake {
		return c.Conn.Read(b)
	}
	c.awake = true
	return 0, os.ErrDeadlineExceeded
}

func TestWhatCameDuringAPauseIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{IdleTimeout: time.Second})
		server.mu.Lock()
		server.conn = &wakingConn{Conn: server.conn}
		server.mu.Unlock()
		client.Send([]byte("a lie"))
		if frame, err := server.Receive(); string(frame) != "a lie" {
			t.Errorf("got %q, %v", frame, err)
		}
	})
}

// The clock here is fake, so the times are exact.
func TestAFloodIsSlowedAndNothingIsLost(t *testing.T) {
	for _, lim := range []Limits{{ReadFramesPerSecond: 10}, {ReadBytesPerSecond: 1000}} {
		synctest.Test(t, func(t *testing.T) {
			client, server, _ := pair(t, lim)
			for range 140 {
				client.Send(make([]byte, 100-headerBytes))
			}
			started := time.Now()
			for i := range 140 {
				must(server.Receive())
				if want := max(0, time.Duration(i+1)*time.Second/10-burst); time.Since(started) != want {
					t.Fatalf("frame %d came after %v, not %v", i, time.Since(started), want)
				}
			}
		})
	}
}

func TestCloseWakesReceive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{})
		time.AfterFunc(time.Second, server.Close)
		_, err := server.Receive()
		wantError(t, err, ErrClosed)
		_, err = client.Receive()
		wantError(t, err, io.EOF)
	})
}

// A script is a connection that says the given bytes and ignores what it is told.
type script struct {
	net.Conn
	says io.Reader
}

func (s script) Read(b []byte) (int, error)       { return s.says.Read(b) }
func (s script) Write(b []byte) (int, error)      { return len(b), nil }
func (s script) SetWriteDeadline(time.Time) error { return nil }
func (s script) Close() error                     { return nil }

func FuzzReceive(f *testing.F) {
	f.Add([]byte{firstChunk, 0, 0, 0, 1, 'a', ask, 0, 0, 0, 0, firstChunk | 2, 0, 0, 0, 0, nextChunk, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn := script{says: bytes.NewReader(stream)}
		link := newLink(conn, conn, Key{}, Limits{MaxFrameBytes: 50}, 0)
		for frame, err := link.Receive(); err == nil; frame, err = link.Receive() {
			for stream[0] == acknowledgement || stream[0] == ask {
				stream = stream[headerBytes:]
			}
			var found bool
			stream, found = bytes.CutPrefix(stream, append(appendHeader(nil, firstChunk|stream[0]&^firstChunk, uint32(len(frame))), frame...))
			if !found || len(frame) > 50 {
				t.Fatalf("made up the frame %x", frame)
			}
		}
	})
}
