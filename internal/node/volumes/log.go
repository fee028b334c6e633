package volumes

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

const (
	logName = "vault-log"
	// logBytes is the size at which the log is emptied into the volumes. That is about once an hour at 9,000 buses.
	logBytes    = 8 << 20
	sectorBytes = 4096
)

// Records are framed as in SLIP (RFC 1055), and not by their lengths. So damage to one hides none of those after it.
const frameEnd = "\xc0"

var (
	escape   = strings.NewReplacer(frameEnd, "\xdb\xdc", "\xdb", "\xdb\xdd")
	unescape = strings.NewReplacer("\xdb\xdc", frameEnd, "\xdb\xdd", "\xdb")
)

// A logged is a record in the log. It ends with its CRC-32C.
type logged vault.Record

// Code implements wire.Value.
func (r *logged) Code(c *wire.Coder) {
	wire.Uint(c, &r.Region)
	r.Stamp.Code(c)
	c.Bytes(&r.Data)
}

func encodeLog(records []vault.Record) (encoded []byte) {
	for i := range records {
		record := disk.AppendChecksum(wire.Encode((*logged)(&records[i])))
		encoded = append(encoded, frameEnd+escape.Replace(string(record))+frameEnd...)
	}
	return encoded
}

// readLog returns the log's intact records, which are then durable, and whether it has any bytes at all.
func readLog(folder disk.FS) (records []vault.Record, used bool, err error) {
	all, err := readLogFile(folder)
	records, _ = decodeLog(all)
	return records, len(all) > 0, err
}

func readLogFile(folder disk.FS) ([]byte, error) {
	file, err := folder.Open(logName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	err = errors.Join(err, file.Sync())
	if err != nil {
		return nil, err
	}
	all := make([]byte, min(sizeBytes, logBytes))
	for at := 0; at < len(all); at += sectorBytes {
		readSector(file, all[at:min(at+sectorBytes, len(all))], int64(at))
	}
	return all, nil
}

// decodeLog returns the intact records, and whether any other was written to its end.
func decodeLog(all []byte) (records []vault.Record, damaged bool) {
	for frame := range bytes.SplitAfterSeq(all, []byte(frameEnd)) {
		frame, ended := bytes.CutSuffix(frame, []byte(frameEnd))
		record := []byte(unescape.Replace(string(frame)))
		var r logged
		if disk.ChecksumHolds(record) && wire.DecodeOwn(record[:len(record)-vault.RecordOverheadBytes], &r) == nil {
			records = append(records, vault.Record(r))
		} else if ended && len(frame) > 0 {
			damaged = true
		}
	}
	return records, damaged
}

// readSector tries more than once, since the next write empties the log. What it still cannot read is damage like any other.
func readSector(file disk.File, sector []byte, offset int64) {
	const tries = 3
	for range tries {
		if n, _ := file.ReadAt(sector, offset); n == len(sector) {
			return
		}
	}
}

// appendLog durably writes some encoded records after so many bytes. After none, it begins the log afresh.
func appendLog(folder disk.FS, encoded []byte, afterBytes int) error {
	open := folder.Open
	if afterBytes == 0 {
		open = folder.Create
	}
	file, err := open(logName)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(encoded, int64(afterBytes)); err != nil {
		return err
	}
	if err := file.Sync(); err != nil || afterBytes > 0 {
		return err
	}
	return folder.SyncDir()
}
