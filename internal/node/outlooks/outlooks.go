// Package outlooks keeps a replica's advisory dispatches for a day, in a folder of their own.
//
// Nothing rests on them, so they are not synced, copied between replicas, repaired or backed up. A file that is
// damaged counts as missing, and the folder may be emptied at any time.
package outlooks

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
	"tieline.dev/tieline/internal/wire"
)

const (
	keptFor = 24 * time.Hour
	// MaxBytes bounds the folder. It holds a day of twelve intervals at 70,000 buses, with room for a shortage's longer lists.
	MaxBytes = 4 << 30
	// leastBytes is what a small file counts as, which bounds the number of files in a pool with a short period.
	leastBytes = 64 << 10

	nameFormat = "%020d-%020d"
)

// ErrNotKept means that the advisory dispatch never reached this replica, or has gone.
var ErrNotKept = errors.New("that advisory dispatch is not kept here")

// A Key names an advisory dispatch.
type Key = tables.AdviceKey

// A Shelf is safe for concurrent use, with one caller of Add at a time.
type Shelf struct {
	pool func() *pool.Pool
	open func() (disk.FS, error)

	mu        sync.Mutex
	folder    disk.FS // nil until it is first needed, so that a pool with no outlook has none
	listed    bool
	files     []file // oldest first
	heldBytes int64
	roomBytes int64
	forecasts map[Key]*tables.Forecast // of the newest outlooks, which every screen and scraper asks for
}

type file struct {
	Key
	bytes int64
}

func byAge(f file, k Key) int {
	return cmp.Or(cmp.Compare(f.After, k.After), cmp.Compare(f.Interval, k.Interval))
}

func nameOf(k Key) string { return fmt.Sprintf(nameFormat, k.After, k.Interval) }

// New returns a shelf of at most so many bytes. It does not touch the disk.
func New(p func() *pool.Pool, open func() (disk.FS, error), roomBytes int64) *Shelf {
	return &Shelf{pool: p, open: open, roomBytes: roomBytes, forecasts: map[Key]*tables.Forecast{}}
}

// load lists what an earlier run has left.
func (s *Shelf) load() (disk.FS, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listed {
		return s.folder, nil
	}
	if s.folder == nil {
		folder, err := s.open()
		if err != nil {
			return nil, err
		}
		s.folder = folder
	}
	names, err := s.folder.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var k Key
		if _, err := fmt.Sscanf(name, nameFormat, &k.After, &k.Interval); err == nil && name == nameOf(k) {
			s.list(k, disk.SizeOf(s.folder, name))
		}
	}
	s.listed = true
	return s.folder, nil
}

func (s *Shelf) list(k Key, size int64) {
	at, _ := slices.BinarySearchFunc(s.files, k, byAge)
	s.files = slices.Insert(s.files, at, file{k, max(size, leastBytes)})
	s.heldBytes += s.files[at].bytes
}

// Add keeps an advisory dispatch or refusal that has been verified, unless it has one of that name, and drops what is too old or has no room.
func (s *Shelf) Add(a *signed.Advice) error {
	folder, err := s.load()
	k := tables.KeyOf(a)
	if err != nil || s.has(k) {
		return err
	}
	data := disk.AppendChecksum(wire.Encode(a))
	err = disk.WriteUnsynced(folder, nameOf(k), data)
	for _, old := range s.note(k, int64(len(data)), err) {
		if gone := folder.Remove(nameOf(old)); !errors.Is(gone, fs.ErrNotExist) {
			err = cmp.Or(err, gone)
		}
	}
	return err
}

func (s *Shelf) has(k Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := slices.BinarySearchFunc(s.files, k, byAge)
	return found
}

// note takes the result of a write, and returns the files that must now go.
func (s *Shelf) note(k Key, size int64, failure error) (dropped []Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	room := s.roomBytes
	if failure == nil {
		s.list(k, size)
	} else {
		dropped = append(dropped, k)
	}
	if errors.Is(failure, syscall.ENOSPC) { // the ledger shares the disk, and needs it more
		room = s.heldBytes / 2
	}
	day := uint64(keptFor.Milliseconds() / s.pool().Current().Settings.PeriodMs)
	for len(s.files) > 0 && (s.heldBytes > room || s.files[0].After+day < k.After) {
		dropped = append(dropped, s.files[0].Key)
		s.heldBytes, s.files = s.heldBytes-s.files[0].bytes, s.files[1:]
	}
	maps.DeleteFunc(s.forecasts, func(old Key, _ *tables.Forecast) bool { return old.Interval <= k.After })
	return dropped
}

// keys lists those of the outlooks after the intervals from first to last.
func (s *Shelf) keys(first, last uint64) (keys []Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, _ := slices.BinarySearchFunc(s.files, Key{After: first}, byAge)
	for ; at < len(s.files) && s.files[at].After <= last; at++ {
		keys = append(keys, s.files[at].Key)
	}
	return keys
}

// Get reads an advisory dispatch back.
func (s *Shelf) Get(k Key) (*signed.Advice, error) {
	a, err := s.read(k)
	if err == nil && !a.Outcome.Saved() {
		return nil, ErrNotKept
	}
	return a, err
}

// read may give a refusal.
func (s *Shelf) read(k Key) (*signed.Advice, error) {
	folder, err := s.load()
	if err != nil {
		return nil, err
	}
	data, a := disk.ReadUnchecked(folder, nameOf(k)), new(signed.Advice)
	if !disk.ChecksumHolds(data) || wire.DecodeOwn(data[:len(data)-len(disk.AppendChecksum(nil))], a) != nil || tables.KeyOf(a) != k {
		return nil, ErrNotKept
	}
	return a, nil
}

// After sums up the outlook that followed an interval.
func (s *Shelf) After(interval uint64) ([]*tables.Forecast, error) {
	if _, err := s.load(); err != nil {
		return nil, err
	}
	list := []*tables.Forecast{}
	for _, k := range s.keys(interval, interval) {
		if f := s.forecast(k); f != nil {
			list = append(list, f)
		}
	}
	return list, nil
}

// Coming has the newest advice for each interval after the committed one. While an outlook is being solved,
// the one before it thus speaks for the rest of the hour, and no warning comes and goes.
// An interval whose newest outlook has refused it has none: see Refused.
func (s *Shelf) Coming(committed uint64) ([]*tables.Forecast, error) {
	if _, err := s.load(); err != nil {
		return nil, err
	}
	list := []*tables.Forecast{}
	for _, k := range s.newest(committed) {
		if f := s.forecast(k); f != nil {
			s.remember(f)
			list = append(list, f)
		}
	}
	return list, nil
}

func (s *Shelf) newest(committed uint64) []Key {
	return tables.Newest(s.keys(committed-min(committed, pool.MaxOutlook), committed), committed)
}

// A Refusal says that an outlook found no dispatch for an interval.
type Refusal struct {
	Key
	Reason string `json:"reason"`
}

// Refused lists the intervals after the committed one whose newest outlook has refused them. Call Coming first, which spares it the other files.
func (s *Shelf) Refused(committed uint64) (list []Refusal) {
	for _, k := range s.newest(committed) {
		if s.remembered(k) != nil {
			continue
		}
		if a, err := s.read(k); err == nil && !a.Outcome.Saved() {
			list = append(list, Refusal{k, a.Outcome.Refusal.Reason})
		}
	}
	return list
}

func (s *Shelf) remembered(k Key) *tables.Forecast {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.forecasts[k]
}

// forecast is nil for a refusal, and if the file cannot be read.
func (s *Shelf) forecast(k Key) *tables.Forecast {
	f := s.remembered(k)
	if f != nil {
		return f
	}
	if a, err := s.Get(k); err == nil {
		f, _ = tables.ForecastOf(s.pool(), a)
	}
	return f
}

func (s *Shelf) remember(f *tables.Forecast) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forecasts[f.AdviceKey] = f
}
