// Package volumes keeps the entries of vaults in a party's data folder.
//
// Each [vault.Volume] is one file, called vault-REGION-RUN-FIRST. It begins with a slot for each of its places, which
// holds the offset and the length of a record, as two big-endian numbers of 8 bytes. A record is an entry and its
// CRC-32C. Records are only ever appended, in any order. One that is torn or damaged reads as missing, and harms no
// other, so there is nothing to recover after a crash.
//
// All regions write at once, and a sync for each would occupy a replica's disk while the rounds need it. So such writes
// share one sync of the file vault-log. Its records are read from memory, until it is full and they move to their volumes.
package volumes

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/vault"
)

const (
	nameFormat = "vault-%d-%x-%d"
	slotBytes  = vault.VolumeOverheadBytes / vault.VolumeEntries
	// maxRecordBytes keeps a damaged slot from taking all the memory that there is.
	maxRecordBytes = 2 * vault.MaxBoxBytes
)

// Files implements [vault.Files].
type Files struct {
	folder disk.FS
	// AtOnce is how many files are synced side by side, so that the file system can commit them together.
	AtOnce int

	writing  sync.Mutex
	unlisted bool // a file may have been made since the folder was last synced
	logged   int  // how many bytes the log has; logBytes if nothing may be added to it

	mu     sync.Mutex
	recent map[vault.Place][]byte // what the log has. To change it takes both locks.
}

// Open returns the volumes in a folder. It keeps no file open between calls. Only one at a time may write to a folder.
func Open(folder disk.FS) *Files { return &Files{folder: folder, AtOnce: 32} }

func name(v vault.Volume) string { return fmt.Sprintf(nameFormat, v.Region, v.Run, v.Seq) }

func slotOffset(p vault.Place) int64 { return int64(p.Seq%vault.VolumeEntries) * slotBytes }

// List implements vault.Files. A killed process may have left records that are not yet on the disk, and the party
// is about to say that it has them. So each file is synced.
func (f *Files) List() (map[vault.Volume]int64, error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	if err := f.recall(); err != nil { // first, since a running party may move the records to their volumes meanwhile
		return nil, err
	}
	volumes, err := f.Volumes()
	if err != nil {
		return nil, err
	}
	if len(volumes)+len(f.recent) == 0 {
		return nil, nil
	}
	sizes := make([]int64, len(volumes))
	err = parallel.Each(len(volumes), f.AtOnce, func(i int) (err error) {
		sizes[i], err = f.syncedSize(volumes[i])
		return err
	})
	all := map[vault.Volume]int64{}
	for i, v := range volumes {
		all[v] = sizes[i]
	}
	for p, data := range f.recent {
		all[p.Volume()] = max(all[p.Volume()], vault.VolumeOverheadBytes) + int64(len(data)) + vault.RecordOverheadBytes
	}
	return all, errors.Join(err, f.syncDir())
}

// Volumes names those that have a file.
func (f *Files) Volumes() ([]vault.Volume, error) {
	names, err := f.folder.List()
	if err != nil {
		return nil, err
	}
	var volumes []vault.Volume
	for _, n := range names {
		var v vault.Volume
		if _, err := fmt.Sscanf(n, nameFormat, &v.Region, &v.Run, &v.Seq); err == nil && name(v) == n {
			volumes = append(volumes, v)
		}
	}
	return volumes, nil
}

func (f *Files) syncDir() error {
	err := f.folder.SyncDir()
	f.unlisted = f.unlisted && err != nil
	return err
}

// recall reads the log, once. Its end may be torn, so the next write empties it.
func (f *Files) recall() error {
	if f.recent != nil {
		return nil
	}
	records, used, err := readLog(f.folder)
	if err != nil {
		return err
	}
	if used {
		f.logged = logBytes
	}
	f.unlisted = len(records) > 0 // a process may have been killed as it made their volumes
	f.remember(records)
	return nil
}

func (f *Files) remember(records []vault.Record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.recent == nil {
		f.recent = map[vault.Place][]byte{}
	}
	for _, r := range records {
		f.recent[r.Place] = r.Data
	}
}

func (f *Files) forget(v vault.Volume) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for p := vault.Place(v); p.Volume() == v; p.Seq++ {
		delete(f.recent, p)
	}
}

func (f *Files) syncedSize(v vault.Volume) (sizeBytes int64, err error) {
	file, err := f.folder.Open(name(v))
	if errors.Is(err, fs.ErrNotExist) { // a backup lists while the party drops
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := file.Sync(); err != nil {
		return 0, err
	}
	return file.Size()
}

// Read implements vault.Files.
func (f *Files) Read(p vault.Place) []byte {
	if data := f.readRecent(p); data != nil {
		return data
	}
	file, err := f.folder.Open(name(p.Volume()))
	if err != nil {
		return nil
	}
	defer file.Close()
	return read(file, p)
}

func (f *Files) readRecent(p vault.Place) []byte {
	f.mu.Lock()
	data, recalled := f.recent[p], f.recent != nil
	f.mu.Unlock()
	if recalled {
		return data
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	_ = f.recall() // what cannot be read is missing
	return f.recent[p]
}

func read(file disk.File, p vault.Place) []byte {
	var slot [slotBytes]byte
	if n, _ := file.ReadAt(slot[:], slotOffset(p)); n < len(slot) {
		return nil
	}
	offset, length := int64(binary.BigEndian.Uint64(slot[:])), binary.BigEndian.Uint64(slot[8:])
	if offset < vault.VolumeOverheadBytes || length <= vault.RecordOverheadBytes || length > maxRecordBytes {
		return nil
	}
	record := make([]byte, length)
	if n, _ := file.ReadAt(record, offset); n < len(record) || !disk.ChecksumHolds(record) {
		return nil
	}
	return record[:length-vault.RecordOverheadBytes]
}

// Write implements vault.Files.
func (f *Files) Write(records []vault.Record) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if err := f.recall(); err != nil {
		return err
	}
	several := slices.ContainsFunc(records, func(r vault.Record) bool { return r.Region != records[0].Region })
	if len(records) == 0 || !several && f.logged == 0 {
		return f.writeVolumes(records)
	}
	encoded := encodeLog(records)
	if f.logged+len(encoded) > logBytes {
		return f.emptyLog(records)
	}
	if err := appendLog(f.folder, encoded, f.logged); err != nil {
		f.logged = logBytes // after a failed sync, another can report success without writing
		return err
	}
	f.logged += len(encoded)
	f.remember(records)
	return nil
}

// emptyLog writes the log's records to their volumes, and then some more.
func (f *Files) emptyLog(more []vault.Record) error {
	var records []vault.Record
	inOrder := func(p, q vault.Place) int { return cmp.Or(cmp.Compare(p.Region, q.Region), p.Compare(q.Stamp)) }
	for _, p := range slices.SortedFunc(maps.Keys(f.recent), inOrder) {
		records = append(records, vault.Record{Place: p, Data: f.recent[p]})
	}
	f.logged = logBytes
	if err := f.writeVolumes(append(records, more...)); err != nil {
		return err
	}
	if err := appendLog(f.folder, nil, 0); err != nil {
		return err
	}
	f.logged = 0
	return nil
}

func (f *Files) writeVolumes(records []vault.Record) error {
	var volumes []vault.Volume
	byVolume := map[vault.Volume][]vault.Record{}
	for _, r := range records {
		v := r.Volume()
		if byVolume[v] == nil {
			volumes = append(volumes, v)
		}
		byVolume[v] = append(byVolume[v], r)
	}
	var made sync.Once
	err := parallel.Each(len(volumes), f.AtOnce, func(i int) error {
		file, err := f.folder.Open(name(volumes[i]))
		if errors.Is(err, fs.ErrNotExist) {
			made.Do(func() { f.unlisted = true })
			file, err = f.folder.Create(name(volumes[i]))
		}
		if err != nil {
			return err
		}
		defer file.Close()
		if err := add(file, byVolume[volumes[i]]); err != nil {
			return err
		}
		f.forget(volumes[i]) // so that a later try takes no more room, and puts no only copy at risk
		return nil
	})
	if err == nil && f.unlisted {
		err = f.syncDir()
	}
	return err
}

func add(file disk.File, records []vault.Record) error {
	sizeBytes, err := file.Size()
	if err != nil {
		return err
	}
	offset := max(sizeBytes, vault.VolumeOverheadBytes)
	for i := 0; i < len(records) && err == nil; i++ {
		record := disk.AppendChecksum(records[i].Data[:len(records[i].Data):len(records[i].Data)])
		slot := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(offset)), uint64(len(record)))
		_, err = file.WriteAt(record, offset)
		if err == nil {
			_, err = file.WriteAt(slot, slotOffset(records[i].Place))
		}
		offset += int64(len(record))
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		_ = file.Truncate(sizeBytes) // gives the room back; the next try writes each record and slot afresh
	}
	return err
}

// Remove implements vault.Files.
func (f *Files) Remove(v vault.Volume) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.forget(v)
	if err := f.folder.Remove(name(v)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Copy gives one folder every intact record of another that it lacks, and returns their number. A party may
// be writing to the first meanwhile. Nothing is taken from the second, so a backup keeps what a replica has dropped.
func Copy(from, to disk.FS) (copied int, err error) {
	source, target := Open(from), Open(to)
	volumes, err := source.List()
	if err != nil {
		return 0, err
	}
	for v := range volumes {
		var lacked []vault.Record
		for p := vault.Place(v); p.Volume() == v; p.Seq++ {
			if data := source.Read(p); data != nil && !bytes.Equal(data, target.Read(p)) {
				lacked = append(lacked, vault.Record{Place: p, Data: data})
			}
		}
		if err := target.Write(lacked); err != nil {
			return copied, err
		}
		copied += len(lacked)
	}
	_, err = target.List() // an earlier copy may have been killed before its sync
	return copied, err
}
