package transport

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/testnet"
	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/outbox"
)

var urgent, bulk = outbox.Route{Lane: outbox.Urgent}, outbox.Route{Lane: outbox.Bulk, Interval: 1}

func TestAHeartbeatPassesALargeFrameAndCommittingEndsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{})
		go func() {
			for _, err := client.Receive(); err == nil; _, err = client.Receive() {
			}
		}()
		large := bytes.Repeat([]byte("0123456"), 100_000)
		for _, committed := range []bool{false, true} {
			client.Post(large, bulk)
			synctest.Wait() // the first write has begun
			if client.Post([]byte("beat"), urgent); committed {
				client.Commit(1)
			}
			client.Post([]byte("next"), outbox.Route{Lane: outbox.Bulk})
			for _, want := range [][]byte{[]byte("beat"), large, []byte("next")} {
				if committed && len(want) == len(large) {
					continue
				}
				if got := must(server.Receive()); !bytes.Equal(got, want) {
					t.Fatalf("got %.10q, not %.10q", got, want)
				}
			}
			server.Send(nil) // with the acknowledgement, so that the same frames can go again
			synctest.Wait()
		}
	})
}

func TestACopyIsSentOnlyOnceThePeerIsKnownToHaveHadTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, path := pair(t, Limits{})
		arrived, report := make(chan []byte, 10), []byte("report")
		for _, end := range []*Link{client, server} {
			go func() {
				for frame, err := end.Receive(); err == nil; frame, err = end.Receive() {
					if end == server {
						arrived <- frame
					}
				}
			}()
		}
		post := func(why string, want int) {
			client.Post(report, bulk)
			if synctest.Wait(); len(arrived) != want {
				t.Fatalf("%s: %d have arrived", why, len(arrived))
			}
		}
		post("the first", 1)
		before := path.writes.Load()
		server.Send([]byte("I lack it"))
		if synctest.Wait(); path.writes.Load() != before {
			t.Error("a small frame was acknowledged with a write of its own")
		}
		post("after the peer's request, which came behind its acknowledgement", 2)
		post("while the second is unacknowledged", 2)
		post("after the dropped copy has asked for an acknowledgement", 3)
	})
}

func TestBrokenRecordsEndTheLink(t *testing.T) {
	begin := func(lane byte) []byte {
		return append(appendHeader(nil, firstChunk|lane, 2*chunkBytes), make([]byte, chunkBytes)...)
	}
	for why, c := range map[string]struct {
		stream []byte
		want   error
	}{
		"a chunk of no frame":          {appendHeader(nil, nextChunk, 0), ErrMalformed},
		"no such lane":                 {appendHeader(nil, firstChunk|outbox.Lanes, 0), ErrMalformed},
		"acknowledging the unsent":     {appendHeader(nil, acknowledgement, 1), ErrMalformed},
		"a largest frame in each lane": {bytes.Join([][]byte{begin(0), begin(1), begin(2)}, nil), ErrFrameTooLarge},
	} {
		t.Run(why, func(t *testing.T) {
			conn := script{says: bytes.NewReader(c.stream)}
			_, err := newLink(conn, conn, Key{}, Limits{MaxFrameBytes: 2 * chunkBytes}, 0).Receive()
			wantError(t, err, c.want)
		})
	}
}

func TestAFrameLargerThanTheWindowArrives(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		lim := Limits{MaxFrameBytes: 64 << 20}
		n := testnet.New(t)
		lim.Network = n
		link := must(Dial(t.Context(), serveEcho(t, n, anyone, lim), clientSecret, KeyOf(serverSecret), lim))
		defer link.Close()
		link.Post(make([]byte, 5*outbox.WindowBytes), bulk)
		must(link.Receive())
	})
}

// The clock here is fake, and the line is 8 Mbit/s: a megabyte a second.
func TestAPacedUplinkHoldsBackBulkButNoHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lim := Limits{Uplink: gate.NewUplink(8)}
		var clients, servers []*Link
		for range 20 {
			client, server, _ := pair(t, lim)
			clients, servers = append(clients, client), append(servers, server)
			go client.Receive()
			client.Post(make([]byte, 90_000), bulk)
		}
		started, took := time.Now(), make(chan time.Duration, 100)
		for _, server := range servers {
			go func() {
				for frame, err := server.Receive(); err == nil; frame, err = server.Receive() {
					if len(frame) > 1 {
						took <- time.Since(started)
					} else if time.Since(started) != time.Second {
						t.Error("the heartbeat came after", time.Since(started))
					}
				}
			}()
		}
		time.Sleep(time.Second)
		clients[0].Post([]byte{1}, urgent)
		for range servers {
			if d := <-took; d < 1700*time.Millisecond || d > 2100*time.Millisecond {
				t.Errorf("a frame took %v, where all should take about 2 s", d)
			}
		}
	})
}

func TestARoundsFrameHasNearlyAllOfAPacedUplinkAndTheBackgroundStillMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytes = 500_000 // half a second of the line
		uplink := gate.NewUplink(8)
		uplink.SetBusy(true)
		var servers []*Link
		for i, lane := range []outbox.Lane{outbox.Bulk, outbox.Background, outbox.Background} {
			client, server, _ := pair(t, Limits{Uplink: uplink, Share: string(rune('a' + i))})
			servers = append(servers, server)
			go client.Receive()
			client.Post(make([]byte, bytes), outbox.Route{Lane: lane})
		}
		go servers[1].Receive()
		go servers[2].Receive()
		started := time.Now()
		must(servers[0].Receive())
		if took, beside := time.Since(started), servers[1].received.Load(); took > 700*time.Millisecond || beside < bytes/20 {
			t.Errorf("the round's frame took %v, and %d bytes of another came meanwhile", took, beside)
		}
	})
}

func TestLittleHistoryIsInFlightWhileRoundsRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lim := Limits{Uplink: gate.NewUplink(0)}
		client, server, _ := pair(t, lim)
		lim.Uplink.SetBusy(true)
		arrived, stop := context.WithCancel(t.Context())
		go func() { server.Receive(); stop() }()
		client.Post(make([]byte, 2<<20), outbox.Route{Lane: outbox.Background})
		if synctest.Wait(); server.received.Load() > backgroundWindowBytes+maxBatchBytes {
			t.Errorf("%d bytes went unacknowledged", server.received.Load())
		}
		go client.Receive()
		<-arrived.Done()
	})
}

func TestARefusedFrameIsNotHeldAndTheLinkGoesOn(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const large = 8 << 20
		var asked []int
		client, server, _ := pair(t, Limits{MaxFrameBytes: large, MaxQueueBytes: 4 * large, Admit: func(first byte, bytes int) bool {
			asked = append(asked, bytes)
			return first == 1
		}})
		for _, frame := range [][]byte{make([]byte, large-1), {0}, {1, 2}} {
			client.Send(frame)
		}
		go func() { _, _ = client.Receive() }() // for the acknowledgements
		frame, err := server.Receive()
		if err != nil || !bytes.Equal(frame, []byte{1, 2}) || fmt.Sprint(asked) != fmt.Sprint([]int{large - 1, 1, 2}) {
			t.Errorf("it received %d bytes, and asked about %v: %v", len(frame), asked, err)
		}
	})
}

func TestAPeerCannotLeaveALargeFrameUnfinishedInEveryLane(t *testing.T) {
	lanes := []byte{byte(outbox.Evidence), byte(outbox.Background), byte(outbox.Bulk)}
	var stream []byte
	for _, lane := range lanes {
		stream = append(appendHeader(stream, firstChunk|lane, 2*chunkBytes), bytes.Repeat([]byte{lane}, chunkBytes)...)
	}
	for _, lane := range lanes {
		stream = append(appendHeader(stream, nextChunk|lane, 0), make([]byte, chunkBytes)...)
	}
	conn := script{says: bytes.NewReader(stream)}
	link := newLink(conn, conn, Key{}, Limits{MaxUnfinishedBytes: func() int { return 5 * chunkBytes }}, 0)
	var arrived []byte
	for frame, err := link.Receive(); err == nil; frame, err = link.Receive() {
		arrived = append(arrived, frame[0])
	}
	if !bytes.Equal(arrived, lanes[1:]) {
		t.Errorf("the frames of lanes %v were held", arrived)
	}
}
