package cgmes

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A source is one XML file, on disk or in a zip.
type source struct {
	name string
	open func() (io.ReadCloser, error)
}

// A listing finds the sources under some paths, and keeps count of what they would cost.
type listing struct {
	sources []source
	opened  []io.Closer

	entries                 int
	xmlBytes, innerZipBytes uint64
	packedBytes             uint64 // of the zips on disk
	unpackedBytes           uint64 // of what is read from those
}

// unreadEndings are those of files that may well hold a part of the model.
var unreadEndings = []string{".gz", ".tgz", ".bz2", ".xz", ".zst", ".7z", ".rar", ".tar"}

func endingOf(name string) string { return strings.ToLower(filepath.Ext(name)) }
func isZip(name string) bool      { return endingOf(name) == ".zip" }
func isXML(name string) bool      { return endingOf(name) == ".xml" || endingOf(name) == ".rdf" }
func isFile(name string) bool     { return isZip(name) || isXML(name) }

// IsModel reports whether a path is for Read: a folder, or a file whose ending is that of CGMES, zipped or not.
func IsModel(path string) bool {
	info, err := os.Stat(path)
	return isFile(path) || err == nil && info.IsDir()
}

// isLitter is true of what a desktop leaves beside real files, such as __MACOSX/._EQ.xml.
func isLitter(name string) bool {
	base := name[strings.LastIndexAny(name, `/\`)+1:]
	return strings.HasPrefix(base, ".") || strings.HasPrefix(base, "~$") || strings.Contains(name, "__MACOSX")
}

// InFolder reports whether a folder, or one inside it, has a file with such an ending.
func InFolder(dir string) bool {
	var l listing
	defer l.close()
	_ = l.addPath(dir, 0) // Read reports that
	return len(l.sources) > 0 || len(l.opened) > 0
}

func (l *listing) close() {
	for _, file := range l.opened {
		file.Close()
	}
}

func (l *listing) addPath(path string, depth int) error {
	info, err := os.Stat(path)
	switch {
	case err != nil && (depth == 0 || isFile(path)):
		return err
	case err != nil: // a broken link to something else
		return nil
	case info.IsDir():
		return l.addFolder(path, depth)
	case !isFile(path) && depth == 0:
		return fmt.Errorf("%s is no part of a CGMES model, whose files end in .xml, .rdf or .zip", path)
	case !isFile(path):
		return l.passOver(path)
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not an ordinary file", path)
	case isXML(path):
		return l.addXML(source{path, func() (io.ReadCloser, error) { return os.Open(path) }}, uint64(info.Size()))
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	l.opened = append(l.opened, file)
	l.packedBytes += uint64(info.Size())
	return l.addZip(path, file, info.Size(), 1)
}

func (l *listing) addFolder(dir string, depth int) error {
	if depth == maxNesting {
		return fmt.Errorf("%s: a model's folders may be nested %d deep", dir, maxNesting)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	if err := l.count(dir, len(entries)); err != nil {
		return err
	}
	for _, e := range slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return isLitter(e.Name()) }) {
		if err := l.addPath(filepath.Join(dir, e.Name()), depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) count(name string, entries int) error {
	l.entries += entries
	if l.entries > maxEntries {
		return fmt.Errorf("%s: a model's folders and zips may have %d entries in all", name, maxEntries)
	}
	return nil
}

func (l *listing) passOver(name string) error {
	if slices.Contains(unreadEndings, endingOf(name)) {
		return fmt.Errorf("%s may hold a part of the model, but only zips are opened: unpack it, or move it away", name)
	}
	return nil
}

func (l *listing) addXML(s source, size uint64) error {
	if size > maxXMLBytes-l.xmlBytes {
		return fmt.Errorf("%s: a model may have %d GiB of XML in all", s.name, maxXMLBytes>>30)
	}
	l.xmlBytes, l.sources = l.xmlBytes+size, append(l.sources, s)
	return nil
}

// A rationed reader stops after so many bytes. Package zip reads a whole directory before its entries can be counted.
type rationed struct {
	io.ReaderAt
	left int64
}

func (r *rationed) ReadAt(p []byte, offset int64) (int, error) {
	r.left -= int64(len(p))
	if r.left < 0 {
		return 0, io.ErrUnexpectedEOF
	}
	return r.ReaderAt.ReadAt(p, offset)
}

// addZip may trust the sizes in the directory, since package zip stops at an entry that outgrows its own.
func (l *listing) addZip(name string, data io.ReaderAt, size int64, level int) error {
	ration := &rationed{data, maxDirectoryBytes}
	archive, err := zip.NewReader(ration, size)
	if ration.left < 0 {
		return fmt.Errorf("%s: a zip's list of entries may have %d MiB", name, maxDirectoryBytes>>20)
	}
	ration.left = math.MaxInt64
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) { // no entry's name is ever used as a path
		return fmt.Errorf("%s is not a whole zip: %w", name, err)
	}
	if err := l.count(name, len(archive.File)); err != nil {
		return err
	}
	slices.SortStableFunc(archive.File, func(a, b *zip.File) int { return strings.Compare(a.Name, b.Name) })
	room := uint64(size)
	for _, entry := range archive.File {
		if entry.CompressedSize64 > room { // the same bytes would be unpacked again and again
			return fmt.Errorf("%s is not a whole zip: its entries overlap, or go past its end", name)
		}
		room -= entry.CompressedSize64
		if isLitter(entry.Name) {
			continue
		}
		if err := l.addEntry(name+"/"+entry.Name, entry, level); err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) addEntry(name string, entry *zip.File, level int) error {
	const encrypted = 1 // a bit of the entry's flags
	if !isFile(name) {
		return l.passOver(name)
	}
	size := entry.UncompressedSize64
	l.unpackedBytes += min(size, maxXMLBytes)
	switch {
	case entry.Flags&encrypted != 0:
		return fmt.Errorf("%s has a password: unpack it first", name)
	case entry.Method != zip.Store && entry.Method != zip.Deflate:
		return fmt.Errorf("%s is packed by method %d, and only Deflate is read: unpack it first", name, entry.Method)
	case l.unpackedBytes > max(freeUnpackedBytes, maxPacking*l.packedBytes):
		return fmt.Errorf("%s: a zip may unpack to %d times its size, which no real model does", name, maxPacking)
	case isXML(name):
		return l.addXML(source{name, entry.Open}, size)
	case level == maxZipLevels:
		return fmt.Errorf("%s: zips may be nested %d deep", name, maxZipLevels)
	case size > maxInnerZipBytes-l.innerZipBytes:
		return fmt.Errorf("%s: the zips inside others may have %d MiB in all: unpack the outer one", name, maxInnerZipBytes>>20)
	}
	l.innerZipBytes += size
	inner, err := entry.Open()
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer inner.Close()
	data, err := io.ReadAll(inner)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return l.addZip(name, bytes.NewReader(data), int64(len(data)), level+1)
}
