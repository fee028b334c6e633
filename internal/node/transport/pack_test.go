package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// roomy is more than any test's link needs to remember.
const roomy = 8 << 20

var packing = Limits{PackedInBytes: roomy, PackedOutBytes: roomy, Pack: true}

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
	before := counted.bytes.Load()
	for i, frame := range frames {
		from.Post(frame, route)
		if !bytes.Equal(must(to.Receive()), frame) {
			t.Fatalf("frame %d is wrong", i)
		}
	}
	return float64(counted.bytes.Load()-before) / float64(len(slices.Concat(frames...)))
}

func TestWhatALinkHasCarriedLatelyDoesNotCrossItAgain(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{PackedInBytes: roomy, PackedOutBytes: roomy})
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
			client, server, _ := pair(t, Limits{PackedInBytes: roomy, PackedOutBytes: roomy, Pack: visit})
			client.visit = visit
			if share := carry(t, client, server, outbox.RouteOf(new(signed.Report)), reports(3, 1000)); share < 1 {
				t.Errorf("visit %t: %.2f of the bytes crossed", visit, share)
			}
		}
	})
}

func passedOn(reports ...*signed.Report) outbox.Route {
	return outbox.RouteOf(&signed.Objects{Reports: reports})
}

func TestNoLengthShowsThatOneRegionsReportRepeatsAnothers(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for _, m := range []message.Message{
			&signed.Objects{Reports: []*signed.Report{{Region: 1}, {Region: 2}}}, new(signed.Objects), new(message.Detour), &signed.Proof{Offence: signed.Miscomputation},
			&signed.Objects{Reports: []*signed.Report{{Region: 1}}, StandIns: []*model.Frozen{{}}},
			new(signed.Round), new(message.ShortRound), new(signed.Update), new(signed.Proposal), new(message.Final),
			new(message.Relay), new(message.Share), new(message.Decision),
		} {
			client, server, _ := pair(t, packing)
			if share := carry(t, client, server, outbox.RouteOf(m), reports(3, 1000)); share < 1 {
				t.Errorf("%.2f of the bytes of a %s crossed", share, message.Name(m))
			}
		}
		for _, of := range []func(region int) outbox.Route{
			func(region int) outbox.Route { return passedOn(&signed.Report{Region: region}) },
			func(region int) outbox.Route { return outbox.RouteOf(&signed.Lines{Region: region}) },
			func(region int) outbox.Route {
				return outbox.RouteOf(&signed.Equivalent{Network: model.Equivalent{Region: region}})
			},
		} {
			client, server, _ := pair(t, packing)
			for i, frame := range reports(3, 1000) {
				if share := carry(t, client, server, of(1+i), [][]byte{frame}); share < 1 {
					t.Errorf("%.2f of the bytes crossed, though only another region had sent them", share)
				}
			}
		}
	})
}

func TestAnOpeningIsPackedAgainstTheLastHoweverMuchCameBetween(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, packing)
		openings, opening := reports(2, 100_000), passedOn(&signed.Report{Region: 1})
		carry(t, client, server, opening, openings[:1])
		for round := range uint64(20) {
			answer := passedOn(&signed.Report{Region: 1 + int(round%2), Round: 1 + round})
			carry(t, client, server, answer, [][]byte{bytes.Repeat([]byte{byte(round)}, 100_000)})
		}
		if share := carry(t, client, server, opening, openings[1:]); share > 0.2 {
			t.Errorf("%.2f of the bytes crossed", share)
		}
	})
}

func TestASenderKeepsWithinWhatItsPeerWillRemember(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const most = 50_000
		client, server, _ := pair(t, Limits{PackedInBytes: most, PackedOutBytes: most, Pack: true})
		random := rand.New(rand.NewPCG(1, 2))
		for _, frame := range reports(200, most+1000) {
			route := outbox.Route{Lane: outbox.Lane(random.IntN(outbox.Lanes)), Repeat: true}
			route.Series = outbox.Series{Author: random.Uint64N(3), Kind: uint8(random.IntN(outbox.Kinds))}
			carry(t, client, server, route, [][]byte{frame[:len(frame)>>random.IntN(8)]})
			held := 0
			for _, lane := range server.reader.memory.lanes {
				for _, h := range lane.byAuthor {
					held += cap(h.bytes)
				}
			}
			if held > 2*most {
				t.Fatalf("the receiver holds %d bytes", held)
			}
		}
	})
}

func TestASenderThatWouldHaveMoreRememberedEndsTheLink(t *testing.T) {
	for name, length := range map[string]int{"one large frame": 20_000, "many authors": 1} {
		fakeclock.Run(t, name, func(t *testing.T) {
			client, server, _ := pair(t, Limits{PackedInBytes: 10_000, PackedOutBytes: roomy, Pack: true})
			var err error
			for region := 1; region < 30 && err == nil; region++ {
				client.Post(bytes.Repeat([]byte{byte(region)}, length), passedOn(&signed.Report{Region: region}))
				_, err = server.Receive()
			}
			wantError(t, err, ErrMalformed)
		})
	}
}

func TestAFrameThatIsBrokenOffLeavesTheLastWholeOneInTheHistory(t *testing.T) {
	frames, l := reports(2, 3*chunkBytes), label{Series: outbox.Series{Author: 1, Kind: 1}}
	var sent, got memory
	var p packer
	carry := func(frame []byte, length int) (crossed int) {
		p.begin(sent.begin(outbox.Bulk, l, length, roomy), length)
		h := got.begin(outbox.Bulk, l, length, roomy)
		for chunk := range slices.Chunk(frame, chunkBytes) {
			pieces, unpacked := p.pack(nil, chunk), make([]byte, len(chunk))
			if !h.unpack(unpacked, pieces) || !bytes.Equal(unpacked, chunk) {
				t.Fatal("a chunk is wrong")
			}
			crossed += len(pieces)
		}
		return crossed
	}
	carry(frames[0], 3*chunkBytes)
	carry(make([]byte, chunkBytes), 3*chunkBytes)
	if crossed := carry(frames[1], 3*chunkBytes); crossed > chunkBytes {
		t.Errorf("%d bytes crossed", crossed)
	}
}

func TestAFrameThatIsThrownAwayStaysInTheHistory(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		lim := packing
		lim.Admit = func(first byte, _ int) bool { return first == 1 }
		client, server, _ := pair(t, lim)
		body := reports(1, 3*chunkBytes)[0]
		client.Post(append([]byte{0}, body...), passedOn(new(signed.Report)))
		if share := carry(t, client, server, passedOn(new(signed.Report)), [][]byte{append([]byte{1}, body...)}); share > 1.1 {
			t.Errorf("%.2f times the second frame's bytes crossed", share)
		}
	})
}

func TestAFrameIsPackedThroughoutOrNotAtAll(t *testing.T) {
	pieces := appendNew(label{}.append(nil), make([]byte, chunkBytes))
	for name, records := range map[string][]byte{
		"packed, then plain": appendHeader(packedRecord(firstChunk, chunkBytes+1, pieces), nextChunk, 0),
		"plain, then packed": slices.Concat(appendHeader(nil, firstChunk, chunkBytes+1), make([]byte, chunkBytes), packedRecord(nextChunk, 0, []byte{0, 0, 1, 7})),
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			client, server, _ := pair(t, packing)
			go client.conn.Write(append(records, 7))
			_, err := server.Receive()
			wantError(t, err, ErrMalformed)
		})
	}
}

func packedRecord(kind byte, number uint32, pieces []byte) []byte {
	return append(binary.BigEndian.AppendUint16(appendHeader(nil, packed|kind, number), uint16(len(pieces))), pieces...)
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
	if d := took(func() Limits {
		return Limits{PackedInBytes: roomy, PackedOutBytes: roomy, Pack: true, Uplink: gate.NewUplink(0.4)}
	}); d < time.Second || d > 2*time.Second {
		t.Errorf("about 75 kB took %v at 50 kB/s", d)
	}
	if d := took(func() Limits {
		return Limits{PackedInBytes: roomy, PackedOutBytes: roomy, Pack: true, ReadBytesPerSecond: 50_000}
	}); d < 10*time.Second-burst {
		t.Errorf("500 kB were read in %v at 50 kB/s", d)
	}
}

func TestPiecesThatMakeNoChunkEndTheLink(t *testing.T) {
	labelled := func(pieces ...byte) []byte { return append(label{}.append(nil), pieces...) }
	for name, pieces := range map[string][]byte{
		"no label":              {},
		"half a label":          {1},
		"an unknown kind":       {1, 2 * outbox.Kinds, 4, 1, 2, 3, 4},
		"none":                  labelled(),
		"too few new bytes":     labelled(4, 1, 2),
		"too many new bytes":    labelled(5, 1, 2, 3, 4, 5),
		"a copy past the end":   labelled(1, 9, 2*4+1, 1, 0),
		"a copy from before":    labelled(1, 9, 2*3+1, 2, 0),
		"a count that wraps":    binary.AppendUvarint(labelled(), 1<<63),
		"no last count":         labelled(1, 9, 2*3+1, 1),
		"no distance":           labelled(1, 9, 2*3, 0),
		"more after the chunk":  labelled(4, 1, 2, 3, 4, 0),
		"longer than any chunk": make([]byte, maxPackedBytes+1),
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			client, server, _ := pair(t, packing)
			go client.conn.Write(packedRecord(firstChunk, 4, pieces))
			_, err := server.Receive()
			wantError(t, err, ErrMalformed)
		})
	}
}

func TestAChunkThatIsCutShortIsNoFrameAndNoLiePackedOrNot(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		header := appendHeader(nil, packed|firstChunk, 4)
		for _, record := range [][]byte{appendHeader(nil, firstChunk, 4), header, append(slices.Clone(header), 0, 5)} {
			client, server, _ := pair(t, Limits{PackedInBytes: roomy, PackedOutBytes: roomy})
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
	f.Add(slices.Concat(reports(3, 40_000)...), uint16(700))
	f.Add(bytes.Repeat([]byte("abc"), 30_000), uint16(99))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		var p packer
		var sent, honest, lied memory
		for frame := range slices.Chunk(data, 1+3*int(size)) {
			begin := func(m *memory) *history {
				return m.begin(outbox.Bulk, label{Series: outbox.Series{Kind: frame[0] % outbox.Kinds}}, len(frame), roomy)
			}
			p.begin(begin(&sent), len(frame))
			h, other := begin(&honest), begin(&lied)
			for chunk := range slices.Chunk(frame, 1+int(size)%chunkBytes) {
				pieces, got := p.pack(nil, chunk), make([]byte, len(chunk))
				if maxLabelBytes+len(pieces) > maxPackedBytes || !h.unpack(got, pieces) || !bytes.Equal(got, chunk) {
					t.Fatalf("%x was packed as %x", chunk, pieces)
				}
				other.unpack(got, chunk)
			}
		}
	})
}

func BenchmarkPacking(b *testing.B) {
	for name, frames := range map[string][][]byte{"small": reports(100, 2000), "large": reports(4, 500_000)} {
		b.Run(name, func(b *testing.B) {
			var p packer
			var sent, got memory
			var pieces []byte
			b.SetBytes(int64(len(frames) * len(frames[0])))
			for b.Loop() {
				for _, frame := range frames {
					p.begin(sent.begin(outbox.Bulk, label{}, len(frame), roomy), len(frame))
					h := got.begin(outbox.Bulk, label{}, len(frame), roomy)
					for chunk := range slices.Chunk(frame, chunkBytes) {
						pieces = p.pack(pieces[:0], chunk)
						h.unpack(chunk, pieces)
					}
				}
			}
		})
	}
}

func TestAnnouncingALargePackedFrameCostsNothing(t *testing.T) {
	fakeclock.Alone(t, func(t *testing.T) {
		const announcements, length = 20, roomy - historyOverheadBytes
		lim := packing
		lim.MaxFrameBytes = roomy
		client, server, _ := pair(t, lim)
		zeros := append(appendCopy(appendNew(label{afresh: true}.append(nil), []byte{0}), chunkBytes-1, 1, 0), 0)
		records := append(bytes.Repeat(packedRecord(firstChunk, length, zeros), announcements), appendHeader(nil, firstChunk|1, 0)...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		go client.conn.Write(records)
		must(server.Receive())
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > roomy {
			t.Errorf("%d bytes on the line took %d of memory", len(records), took)
		}
	})
}
