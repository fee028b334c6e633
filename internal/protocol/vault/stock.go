package vault

import (
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/wire"
)

// Files hold a party's entries, each in the place that its stamp gives it. They are safe for concurrent use.
type Files interface {
	// List returns the size of each volume.
	List() (sizeBytes map[Volume]int64, err error)
	// Read returns what was last written to a place, or nil if that is missing or damaged.
	// All that was there when List was called is durable.
	Read(Place) []byte
	// Write is durable once it has returned nil.
	Write([]Record) error
	// Remove drops a volume, if it is there. A restart may bring some of it back.
	Remove(Volume) error
}

// A Place is where an entry belongs. An honest run writes only one entry with each stamp.
type Place struct {
	Region int
	Stamp
}

// A Record is an encoded entry.
type Record struct {
	Place
	Data []byte
}

// A Volume is VolumeEntries places in a row, which are dropped together. It is named by the first.
type Volume Place

// VolumeEntries is the number of places in a volume.
const VolumeEntries = 256

// Volume is the one that has the place.
func (p Place) Volume() Volume {
	p.Seq -= p.Seq % VolumeEntries
	return Volume(p)
}

// A volume and a record each count against the quota for so much more than their entries, as they take on a disk.
const (
	VolumeOverheadBytes = 4096
	RecordOverheadBytes = 4
)

// ReadEntry returns an entry of a region's vault, or nil if the files lack it.
func ReadEntry(files Files, region int, ref Ref) *Entry {
	e := new(Entry)
	if wire.DecodeOwn(files.Read(Place{region, ref.Stamp}), e) != nil || e.Ref() != ref {
		return nil
	}
	return e
}

// A Save is slow work on the files. Run it on any goroutine, then call done where the party is stepped.
type Save func() (done func())

// A stock is a party's entries of all regions: those in its files, and those on their way there.
// Of the first it remembers only each volume's size.
type stock struct {
	files    Files
	out      *Output
	accounts map[int]*account

	waiting      batch
	saving       bool
	unsaved      map[Place]bool // waiting, or being saved
	unsavedBytes int
	problem      error // why the last save failed
	retry        pace
}

type batch struct {
	drop    []Volume
	records []Record
}

// An account is one region's part of a stock.
type account struct {
	volumes      map[Stamp]int64  // their sizes
	eraBytes     map[uint64]int64 // the sum of those, by the era of their runs
	unsavedBytes int
}

func newStock(files Files, out *Output) (*stock, error) {
	s := &stock{files: files, out: out, accounts: map[int]*account{}, unsaved: map[Place]bool{}}
	volumes, err := files.List()
	if err != nil {
		return nil, fmt.Errorf("cannot read the vault's files: %w", err)
	}
	for v, sizeBytes := range volumes {
		s.charge(v, sizeBytes)
	}
	return s, nil
}

func (s *stock) of(region int) *account {
	if s.accounts[region] == nil {
		s.accounts[region] = &account{volumes: map[Stamp]int64{}, eraBytes: map[uint64]int64{}}
	}
	return s.accounts[region]
}

func (s *stock) charge(v Volume, sizeBytes int64) {
	a := s.of(v.Region)
	a.volumes[v.Stamp] += sizeBytes
	a.eraBytes[v.era()] += sizeBytes
}

// read returns an entry only if it is durable.
func (s *stock) read(region int, ref Ref) *Entry {
	if s.unsaved[Place{region, ref.Stamp}] {
		return nil
	}
	return ReadEntry(s.files, region, ref)
}

// taken reports whether a place has some entry.
func (s *stock) taken(p Place) bool {
	var e Entry
	return s.unsaved[p] || wire.DecodeOwn(s.files.Read(p), &e) == nil && e.Stamp == p.Stamp
}

func (s *stock) add(region int, e *Entry) {
	r := Record{Place{region, e.Stamp}, wire.Encode(e)}
	a, v := s.of(region), r.Volume()
	s.charge(v, max(VolumeOverheadBytes-a.volumes[v.Stamp], 0)+int64(len(r.Data))+RecordOverheadBytes)
	s.waiting.records = append(s.waiting.records, r)
	s.unsaved[r.Place] = true
	s.unsavedBytes += len(r.Data)
	a.unsavedBytes += len(r.Data)
}

func (s *stock) drop(v Volume) {
	a := s.of(v.Region)
	a.eraBytes[v.era()] -= a.volumes[v.Stamp]
	delete(a.volumes, v.Stamp)
	s.waiting.drop = append(s.waiting.drop, v)
}

// save returns the work of bringing the files up to date, or nil if there is none to begin.
// Once that is done, saved is called with the region of each new entry.
func (s *stock) save(now time.Time, beat time.Duration, saved func(region int)) Save {
	b := s.waiting
	if s.saving || len(b.drop)+len(b.records) == 0 {
		return nil
	}
	if s.problem != nil && !s.retry.due(now, beat) {
		return nil
	}
	s.waiting, s.saving = batch{}, true
	return func() func() {
		err := b.apply(s.files)
		return func() { s.finish(b, err, saved) }
	}
}

func (b batch) apply(files Files) error {
	for _, v := range b.drop {
		if err := files.Remove(v); err != nil {
			return err
		}
	}
	return files.Write(b.records)
}

func (s *stock) finish(b batch, err error, saved func(region int)) {
	s.saving = false
	if err != nil {
		err = fmt.Errorf("cannot save the vault's entries; check that the disk works and has room: %w", err)
		if s.problem == nil {
			s.out.Trouble = append(s.out.Trouble, err.Error())
		}
		s.problem = err
		s.waiting = batch{slices.Concat(b.drop, s.waiting.drop), slices.Concat(b.records, s.waiting.records)}
		return
	}
	s.problem = nil
	for _, r := range b.records {
		delete(s.unsaved, r.Place)
		s.unsavedBytes -= len(r.Data)
		s.of(r.Region).unsavedBytes -= len(r.Data)
		saved(r.Region)
	}
}
