package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// reports makes frames of which each differs from the last in a tenth of its figures.
func reports(count, size int) (frames [][]byte) {
	source, frame := rand.NewChaCha8([32]byte{}), make([]byte, size)
	source.Read(frame)
	for range count {
		frame = bytes.Clone(frame)
		for range size / 80 {
			source.Read(frame[rand.New(source).IntN(size-8):][:8])
		}
		frames = append(frames, frame)
	}
	return frames
}

type countedConn struct {
	net.Conn
	bytes atomic.Int64
}

func (c *countedConn) Write(b []byte) (int, error) {
	c.bytes.Add(int64(len(b)))
	return c.Conn.Write(b)
}

// carry sends frames by one route, sees that they arrive, and returns what share of their bytes the link wrote.
func carry(t *testing.T, from, to *Link, route outbox.Route, frames [][]byte) float64 {
	t.Helper()
	if _, used := from.conn.(*countedConn); !used {
		from.conn, to.conn = &countedConn{Conn: from.conn}, &countedConn{Conn: to.conn}
	}
	counted := from.conn.(*countedConn)
	for i, frame := range frames {
		from.Post(frame, route)
		if !bytes.Equal(must(to.Receive()), frame) {
			t.Fatalf("frame %d is wrong", i)
		}
	}
	return float64(counted.bytes.Load()) / float64(len(slices.Concat(frames...)))
}

func TestWhatALinkHasCarriedLatelyDoesNotCrossItAgain(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{})
		client.limits.Pack = true
		frames := append(reports(50, 10_000), nil, []byte{1}, make([]byte, chunkBytes))
		for _, way := range [][2]*Link{{client, server}, {server, client}} {
			if share := carry(t, way[0], way[1], outbox.RouteOf(new(signed.Report)), frames); share > 0.2 {
				t.Errorf("%.2f of the bytes crossed", share)
			}
		}
	})
}

func TestNothingIsPackedOnAVisitOrAThickLine(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for _, visit := range []bool{false, true} {
			client, server, _ := pair(t, Limits{Pack: visit})
			client.visit = visit
			if share := carry(t, client, server, outbox.RouteOf(new(signed.Report)), reports(3, 1000)); share < 1 {
				t.Errorf("visit %t: %.2f of the bytes crossed", visit, share)
			}
		}
	})
}

func TestNoLengthShowsThatOneRegionsReportRepeatsAnothers(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for _, m := range []message.Message{
			&signed.Objects{Reports: []*signed.Report{{}}}, new(signed.Objects), new(message.Detour), &signed.Proof{Offence: signed.Miscomputation},
			new(signed.Round), new(message.ShortRound), new(signed.Update), new(signed.Proposal), new(message.Final),
			new(signed.Equivalent), new(message.Relay), new(message.Share), new(message.Decision),
		} {
			client, server, _ := pair(t, Limits{Pack: true})
			route := outbox.RouteOf(m)
			if share := carry(t, client, server, route, reports(3, 1000)); share < 1 {
				t.Errorf("%.2f of the bytes of a %s crossed", share, message.Name(m))
			}
		}
	})
}

func TestAFrameThatIsThrownAwayStaysInTheHistory(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{Pack: true, Admit: func(first byte, _ int) bool { return first == 1 }})
		body := reports(1, 3*chunkBytes)[0]
		client.Send(append([]byte{0}, body...))
		client.Send(append([]byte{1}, body...))
		if !bytes.Equal(must(server.Receive())[1:], body) {
			t.Fatal("the second frame is wrong")
		}
	})
}

func TestTheUplinkPaysForPackedBytesAndTheReadLimitForUnpacked(t *testing.T) {
	took := func(lim func() Limits) (d time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			client, server, _ := pair(t, lim())
			start := time.Now()
			carry(t, client, server, outbox.RouteOf(new(signed.Report)), reports(50, 10_000))
			d = time.Since(start)
		})
		return d
	}
	if d := took(func() Limits { return Limits{Pack: true, Uplink: gate.NewUplink(0.4)} }); d < time.Second || d > 2*time.Second {
		t.Errorf("about 75 kB took %v at 50 kB/s", d)
	}
	if d := took(func() Limits { return Limits{Pack: true, ReadBytesPerSecond: 50_000} }); d < 10*time.Second-burst {
		t.Errorf("500 kB were read in %v at 50 kB/s", d)
	}
}

func TestPiecesThatMakeNoChunkEndTheLink(t *testing.T) {
	for name, pieces := range map[string][]byte{
		"none":                  {},
		"too few new bytes":     {4, 1, 2},
		"too many new bytes":    {5, 1, 2, 3, 4, 5},
		"a copy past the end":   {1, 9, 2*4 + 1, 1, 0},
		"a copy from before":    {1, 9, 2*3 + 1, 2, 0},
		"a count that wraps":    binary.AppendUvarint(nil, 1<<63),
		"no last count":         {1, 9, 2*3 + 1, 1},
		"no distance":           {1, 9, 2 * 3, 0},
		"more after the chunk":  {4, 1, 2, 3, 4, 0},
		"longer than any chunk": make([]byte, maxPackedBytes+1),
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			client, server, _ := pair(t, Limits{})
			record := binary.BigEndian.AppendUint16(appendHeader(nil, packed|firstChunk, 4), uint16(len(pieces)))
			go client.conn.Write(append(record, pieces...))
			_, err := server.Receive()
			wantError(t, err, ErrMalformed)
		})
	}
}

func TestAChunkThatIsCutShortIsNoFrameAndNoLiePackedOrNot(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		header := appendHeader(nil, packed|firstChunk, 4)
		for _, record := range [][]byte{appendHeader(nil, firstChunk, 4), header, append(slices.Clone(header), 0, 5)} {
			client, server, _ := pair(t, Limits{})
			go func() {
				client.conn.Write(record)
				client.Close()
			}()
			_, err := server.Receive()
			wantError(t, err, io.EOF)
		}
	})
}

func FuzzPacking(f *testing.F) {
	f.Add(slices.Concat(reports(40, 3000)...), uint16(chunkBytes-1))
	f.Add(slices.Concat(reports(3, historyBytes+chunkBytes)...), uint16(700))
	f.Add(bytes.Repeat([]byte("abc"), 30_000), uint16(99))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		var p packer
		var honest, lied history
		for chunk := range slices.Chunk(data, 1+int(size)%chunkBytes) {
			pieces, got := p.pack(nil, chunk), make([]byte, len(chunk))
			if len(pieces) > maxPackedBytes || !honest.unpack(got, pieces) || !bytes.Equal(got, chunk) {
				t.Fatalf("%x was packed as %x", chunk, pieces)
			}
			lied.unpack(got, chunk)
		}
		if max(cap(honest), cap(lied)) > 2*historyBytes {
			t.Fatal("the history has no bound")
		}
	})
}

func BenchmarkPacking(b *testing.B) {
	for name, data := range map[string][]byte{"reports": slices.Concat(reports(100, 2000)...), "noise": reports(1, 200_000)[0]} {
		b.Run(name, func(b *testing.B) {
			var p packer
			var h history
			var pieces []byte
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				for chunk := range slices.Chunk(data, 2000) {
					pieces = p.pack(pieces[:0], chunk)
					h.unpack(chunk, pieces)
				}
			}
		})
	}
}
