package api

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
)

// compressors are those that are free. Each takes a megabyte and a core, so there are few. One is nil until it is first used.
type compressors chan *flate.Writer

func newCompressors(count int) compressors {
	free := make(compressors, count)
	for range count {
		free <- nil
	}
	return free
}

// A zipper writes one gzip stream (RFC 1952) in pieces that are each compressed by themselves. Unlike
// a gzip.Writer it holds no compressor while it waits for its reader, so slow readers do not take them from each other.
type zipper struct {
	out     io.Writer
	free    compressors
	plain   []byte       // the next piece
	zipped  bytes.Buffer // what is still to be sent
	crc     uint32
	written uint32
}

// pieceBytes is the most that a block holds which is not compressed.
const pieceBytes = math.MaxUint16

func newZipper(out io.Writer, free compressors) *zipper {
	z := &zipper{out: out, free: free}
	z.zipped.WriteString("\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff") // the header, with no name or date
	return z
}

func (z *zipper) Write(data []byte) (taken int, err error) {
	for taken < len(data) && err == nil {
		more := min(len(data)-taken, pieceBytes-len(z.plain))
		z.plain = append(z.plain, data[taken:taken+more]...)
		taken += more
		if len(z.plain) == pieceBytes {
			z.zipPiece()
			_, err = z.zipped.WriteTo(z.out)
		}
	}
	return taken, err
}

// zipPiece does not wait for a compressor. While all are in use, a piece goes out as it is.
func (z *zipper) zipPiece() {
	select {
	case c := <-z.free:
		if c == nil {
			c, _ = flate.NewWriter(nil, flate.BestSpeed) // the level is valid
		}
		c.Reset(&z.zipped)
		c.Write(z.plain) // a buffer takes every write
		c.Flush()
		z.free <- c
	default:
		z.store(0, z.plain)
	}
	z.crc, z.written = crc32.Update(z.crc, crc32.IEEETable, z.plain), z.written+uint32(len(z.plain))
	z.plain = z.plain[:0]
}

// store adds a block that is not compressed (RFC 1951, 3.2.4). final is 1 for the stream's last.
func (z *zipper) store(final byte, data []byte) {
	z.zipped.WriteByte(final)
	binary.Write(&z.zipped, binary.LittleEndian, []uint16{uint16(len(data)), ^uint16(len(data))})
	z.zipped.Write(data)
}

// finish ends the stream. If the client has gone there is nobody to tell.
func (z *zipper) finish() {
	z.zipPiece()
	z.store(1, nil)
	binary.Write(&z.zipped, binary.LittleEndian, []uint32{z.crc, z.written})
	z.zipped.WriteTo(z.out)
}
