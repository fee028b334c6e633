package vault

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Why a vault cannot be read.
var (
	ErrMissing    = errors.New("this disk lacks an entry of the vault")
	ErrUnreadable = errors.New("the vault's key does not open its entries; put back the vault.key that wrote them")
)

// A Gap is an ErrMissing that names the entry, for [Writer.Fetch].
type Gap struct{ Entry Ref }

func (Gap) Error() string { return ErrMissing.Error() }
func (Gap) Unwrap() error { return ErrMissing }

// A Key is the secret of one region's vault. Only its operator has it.
type Key [32]byte

func (k Key) derive(label string, of []byte) pool.Hash {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(append(append([]byte(label), 0), of...))
	return pool.Hash(mac.Sum(nil))
}

// Salt is what an operator shows, with one interval's inputs, to prove that they were bid.
// It tells nothing of other intervals, nor of the count that the agent has bound it to.
func (k Key) Salt(interval, count uint64) pool.Hash {
	return k.derive("salt", wire.Encode(&Stamp{count, interval}))
}

// A box is a seed, and a piece under AES-GCM. Each has a key of its own, from that random seed, since a run
// that starts from an old disk would use a counter twice.
const (
	seedBytes  = 16
	tagBytes   = 16
	pieceBytes = MaxBoxBytes - seedBytes - tagBytes
)

// A Change gives a key a value. An empty value deletes it.
type Change struct {
	Key   string
	Value []byte
}

type changes []Change

// A Write is what one call of [Writer.Write] put in the vault. It may also repeat keys that it did not change.
type Write struct {
	Ref     Ref // its last entry
	Before  Ref // that of the write which it builds on
	Time    time.Time
	Changes []Change

	first, from Stamp // its first entry; see Entry.From
}

// An Archive reads a region's vault from a party's files. It is safe for concurrent use.
type Archive struct {
	Files  Files
	Key    Key
	Region int
}

// cipher binds a box to its region and to its entry's header, so that nobody without the key can give it another place.
func (a Archive) cipher(e *Entry, seed []byte) (aead cipher.AEAD, nonce, bound []byte) {
	own := a.Key.derive("entry", seed)
	block, _ := aes.NewCipher(own[:]) // neither fails for a key of this length
	aead, _ = cipher.NewGCM(block)
	bound = wire.Encode(pool.Fields(func(c *wire.Coder) { wire.Uint(c, &a.Region); e.codeHeader(c) }))
	return aead, make([]byte, aead.NonceSize()), bound
}

func (a Archive) seal(e *Entry, piece []byte, random io.Reader) {
	seed := pool.RandomHash(random)
	aead, nonce, bound := a.cipher(e, seed[:seedBytes])
	e.Box = aead.Seal(seed[:seedBytes:seedBytes], nonce, piece, bound)
}

func (a Archive) open(e *Entry) ([]byte, error) {
	if len(e.Box) < seedBytes {
		return nil, ErrUnreadable
	}
	aead, nonce, bound := a.cipher(e, e.Box[:seedBytes])
	return aead.Open(nil, nonce, e.Box[seedBytes:], bound)
}

// read returns the write that ends at an entry.
func (a Archive) read(last Ref) (w Write, err error) {
	var pieces [][]byte
	for before := last; ; {
		e := ReadEntry(a.Files, a.Region, before)
		if e == nil {
			return Write{}, Gap{before}
		}
		piece, err := a.open(e)
		if err != nil {
			return Write{}, ErrUnreadable
		}
		pieces, before = append(pieces, piece), e.before()
		if e.Piece == 0 {
			w = Write{Ref: last, Before: before, Time: time.UnixMilli(int64(e.TimeMs)), first: e.Stamp, from: e.From}
			break
		}
	}
	slices.Reverse(pieces)
	if wire.DecodeOwn(bytes.Join(pieces, nil), (*changes)(&w.Changes)) != nil {
		return Write{}, errors.New("the vault's entry is not the end of a write")
	}
	return w, nil
}

// Back yields the writes from head back to the first, or until it has yielded an error.
func (a Archive) Back(head Ref) iter.Seq2[Write, error] { return readWrite(a.read).back(head) }

// A readWrite does as Archive.read does.
type readWrite func(last Ref) (Write, error)

func (read readWrite) back(head Ref) iter.Seq2[Write, error] {
	return func(yield func(Write, error) bool) {
		for at := head; !at.IsZero(); {
			w, err := read(at)
			if !yield(w, err) {
				return
			}
			at = w.Before
		}
	}
}

// At returns the map as it was after a write.
func (a Archive) At(head Ref) (map[string][]byte, error) { return a.mapAt(head, a.read) }

func (a Archive) mapAt(head Ref, read readWrite) (map[string][]byte, error) {
	b, err := a.bookFrom(head, read)
	if err != nil {
		return nil, err
	}
	return b.all(), nil
}

func (a Archive) book(head Ref) (*book, error) { return a.bookFrom(head, a.read) }

func (a Archive) bookFrom(head Ref, read readWrite) (*book, error) {
	var writes []Write
	for w, err := range read.back(head) {
		if err != nil {
			return nil, err
		}
		writes = append(writes, w)
		if !writes[0].from.Before(w.first) {
			break
		}
	}
	b := &book{archive: a, values: map[string]value{}, tip: head}
	for _, w := range slices.Backward(writes) {
		b.totalBytes += entryBytes
		for _, c := range w.Changes {
			b.apply(Change{c.Key, bytes.Clone(c.Value)}, w.first)
		}
	}
	return b, nil
}
