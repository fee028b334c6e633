package wire

import (
	"bytes"
	"encoding/hex"
	"math"
	"testing"
)

type fields func(*Coder)

func (f fields) Code(c *Coder) { f(c) }

func TestSecondEncodingOfAValueIsRefused(t *testing.T) {
	var (
		unsigned = func(c *Coder) { Uint(c, new(uint64)) }
		float    = func(c *Coder) { c.Float(new(float64)) }
		path     = func(c *Coder) { Path(c, new([][32]byte), [][32]byte{{}}, 2) }
		zeroHash = hex.EncodeToString(make([]byte, 32))
	)
	for _, c := range []struct {
		name, good, bad string
		code            fields
	}{
		{"a padded zero", "00", "8000", unsigned},
		{"a padded integer", "01", "818000", unsigned},
		{"an integer that wraps", "ffffffffffffffffff01", "ffffffffffffffffff03", unsigned},
		{"bytes after the end", "01", "0100", unsigned},
		{"a byte that wraps", "ff01", "8002", func(c *Coder) { Uint(c, new(uint8)) }},
		{"a count that is negative", "ffffffffffffffff7f", "80808080808080808001", func(c *Coder) { Uint(c, new(int)) }},
		{"a second true", "01", "02", func(c *Coder) { c.Bool(new(bool)) }},
		{"negative zero", "0000000000000000", "8000000000000000", float},
		{"NaN", "7fefffffffffffff", "7ff8000000000000", float},
		{"infinity", "ffefffffffffffff", "fff0000000000000", float},
		{"a text over its limit", "0161", "026161", func(c *Coder) { c.String(new(string), 1) }},
		{"a list over its limit", "0100", "020000", func(c *Coder) { Each(c, new([]int), 1, Uint[int]) }},
		{"a path that repeats what it shares", "0100", "0001" + zeroHash, path},
		{"a path that shares what is not there", "0100", "0200", path},
		{"a path over its limit", "0101" + zeroHash, "0102" + zeroHash + zeroHash, path},
		{"more floats than follow", "00", "ffffffffffffffff7f", func(c *Coder) { c.Floats(new([]float64)) }},
		{"more bytes than follow", "00", "ffffffffffffffffff01", func(c *Coder) { c.Bytes(new([]byte)) }},
	} {
		good, _ := hex.DecodeString(c.good)
		bad, _ := hex.DecodeString(c.bad)
		if err := Decode(good, c.code); err != nil {
			t.Errorf("beside %s, the good form is refused: %v", c.name, err)
		}
		if Decode(bad, c.code) == nil {
			t.Errorf("%s is accepted", c.name)
		}
	}
}

func TestNegativeZeroIsWrittenAsZero(t *testing.T) {
	if data := Encode(fields(func(c *Coder) { c.Float(new(math.Copysign(0, -1))) })); !bytes.Equal(data, make([]byte, 8)) {
		t.Errorf("it is written as %x", data)
	}
}

// A bulky value takes a kilobyte in memory, and one byte when encoded.
type bulky struct{ bytes [1 << 10]byte }

func (b *bulky) Code(c *Coder) { c.Fixed(b.bytes[:1]) }

func TestShortDataCannotTakeMuchMemory(t *testing.T) {
	const count = 1 << 20
	data := append(Encode(fields(func(c *Coder) { Uint(c, new(count)) })), make([]byte, count)...)
	var values []bulky
	var pointers []*bulky
	for _, code := range []fields{
		func(c *Coder) { List(c, &values, count) },
		func(c *Coder) { Each(c, &pointers, count, Ref[bulky]) },
	} {
		if err := Decode(data, code); err == nil || max(len(values), len(pointers)) > count/8 {
			t.Errorf("a megabyte was decoded into %d MB (%v)", max(len(values), len(pointers))>>10, err)
		}
	}
}

// A sample has a field of each kind.
type sample struct {
	small  uint8
	signed int64
	flag   bool
	floats []float64
	text   string
	raw    []byte
	next   *sample
	list   []sample
}

func (s *sample) Code(c *Coder) {
	Uint(c, &s.small)
	Int(c, &s.signed)
	c.Bool(&s.flag)
	c.Floats(&s.floats)
	c.String(&s.text, 8)
	c.Bytes(&s.raw)
	Optional(c, &s.next)
	List(c, &s.list, 3)
}

func FuzzWhatDecodesHasOneEncoding(f *testing.F) {
	f.Add(Encode(&sample{200, math.MinInt64, true, []float64{-1.5, 0}, "text", []byte{1}, &sample{signed: 7}, make([]sample, 2)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s sample
		if Decode(data, &s) == nil && !bytes.Equal(Encode(&s), data) {
			t.Errorf("%x is read, and written as %x", data, Encode(&s))
		}
	})
}

// roomy is a list whose entries take one byte in the data, and 4 kB in memory.
type roomy [][4096]byte

func (r *roomy) Code(c *Coder) {
	Each(c, (*[][4096]byte)(r), 1<<20, func(c *Coder, entry *[4096]byte) { c.Fixed(entry[:1]) })
}

func TestAPartyCanReadWhateverItHasWritten(t *testing.T) {
	data := Encode(new(make(roomy, roomBytes/4096+100)))
	if Decode(data, new(roomy)) == nil {
		t.Error("a peer may take that much memory")
	}
	if err := DecodeOwn(data, new(roomy)); err != nil {
		t.Error(err)
	}
}

func TestValuesAreEqualOnlyIfTheirEncodingsAre(t *testing.T) {
	texts := []string{"", "a", "b", "aa", "aaa"}
	value := func(text string) Value { return fields(func(c *Coder) { c.Fixed([]byte(text)) }) }
	for _, a := range texts {
		for _, b := range texts {
			if Equal(value(a), value(b)) != (a == b) {
				t.Errorf("%q and %q are misjudged", a, b)
			}
		}
	}
}
