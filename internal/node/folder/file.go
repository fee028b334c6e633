package folder

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/strictjson"
)

const (
	public     fs.FileMode = 0o644
	private    fs.FileMode = 0o600
	privateDir fs.FileMode = 0o700
)

// readJSON reads exactly one value. A misspelt or repeated field is an error.
func readJSON(path string, v any) error {
	data, err := plaintext.ReadFile(path)
	if err != nil {
		return err
	}
	if err := strictjson.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s is damaged, or the wrong kind of file: %w", path, err)
	}
	return nil
}

// checkStated sees that a file which was read into v has every field that v always writes. Package
// json takes one that is left out, or null, for 0 or false.
func checkStated(path string, v any) error {
	data, err := plaintext.ReadFile(path)
	if err != nil {
		return err
	}
	written, err := json.Marshal(v)
	var has, needs any
	if err := cmp.Or(err, json.Unmarshal(data, &has), json.Unmarshal(written, &needs)); err != nil {
		return err
	}
	return findUnstated(path, has, needs)
}

func findUnstated(place string, has, needs any) error {
	switch needs := needs.(type) {
	case []any:
		entries, _ := has.([]any)
		for i := range min(len(needs), len(entries)) {
			if err := findUnstated(fmt.Sprintf("%s[%d]", place, i), entries[i], needs[i]); err != nil {
				return err
			}
		}
	case map[string]any:
		fields, _ := has.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(needs)) {
			if fields[name] == nil && needs[name] != nil { // a list may be left out
				return fmt.Errorf("%s lacks %q", place, name)
			}
			if err := findUnstated(place+": "+name, fields[name], needs[name]); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeJSON(path string, v any, mode fs.FileMode) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(data, '\n'), mode)
}

// writeFile replaces a file durably. A crash leaves the old one or the new.
//
// It writes where a symbolic link leads. An operator may keep a secret on a safer disk, and to replace
// the link would put the new secret on this one, and leave the retired secret on that.
func writeFile(path string, data []byte, mode fs.FileMode) error {
	dir, name, err := locate(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	temporary := temporaryName(name)
	f, err := dir.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, private)
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	_, err = f.Write(data)
	err = errors.Join(err, keepOwner(f, dir, name), f.Chmod(mode), f.Sync(), f.Close())
	if err == nil {
		err = dir.Rename(temporary, name)
	}
	if err != nil {
		dir.Remove(temporary)
		return err
	}
	return syncDir(dir.Name())
}

// temporaryName is what a file is called until writeFile has finished it.
func temporaryName(name string) string { return "." + name + "-" + rand.Text() }

var isTemporaryName = regexp.MustCompile(`^\..+-[A-Z2-7]{26,}$`).MatchString

// locate opens the folder that really holds a file. What is checked through that handle stays true if the folder is then swapped for another.
func locate(path string) (dir *os.Root, name string, err error) {
	target := path
	link, err := os.Lstat(path)
	isLink := err == nil && link.Mode()&fs.ModeSymlink != 0
	if isLink {
		target, err = filepath.EvalSymlinks(path)
		if err != nil {
			return nil, "", fmt.Errorf("%s is a link that leads nowhere; mount its disk, or remove the link: %w", path, err)
		}
	}
	dir, err = os.OpenRoot(filepath.Dir(target))
	if err != nil {
		return nil, "", fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	name = filepath.Base(target)
	if isLink && os.Geteuid() == 0 && !rootMayFollow(link, filepath.Dir(path), dir, name) {
		dir.Close()
		return nil, "", fmt.Errorf("%s is a link to %s, which has another owner, so root will not write through it", path, target)
	}
	return dir, name, nil
}

// rootMayFollow keeps a service from having root overwrite another user's file, by a link in the service's own folder.
func rootMayFollow(link fs.FileInfo, linkDir string, targetDir *os.Root, name string) bool {
	home, errHome := os.Stat(linkDir)
	target, errTarget := targetDir.Lstat(name)
	if errHome != nil || errTarget != nil {
		return false
	}
	user, maker := ownerOf(target).Uid, ownerOf(link).Uid
	return ownerOf(home).Uid == user && (maker == user || maker == 0)
}

func ownerOf(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

// keepOwner gives a file that root writes to the owner of the one that it replaces, or else of its folder.
// A service could never read its keys again if root, in rotating them, became their owner.
func keepOwner(f *os.File, dir *os.Root, name string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	like, err := dir.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		like, err = dir.Stat(".")
	}
	if err != nil {
		return err
	}
	return f.Chown(int(ownerOf(like).Uid), int(ownerOf(like).Gid))
}

// makeOwnDir makes a private folder in another, unless it is there. If root makes it, it goes to the other's owner.
func makeOwnDir(parent, name string) error {
	dir, err := os.OpenRoot(parent)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := dir.Mkdir(name, privateDir); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	like, err := dir.Stat(".")
	if err == nil && os.Geteuid() == 0 {
		err = dir.Lchown(name, int(ownerOf(like).Uid), int(ownerOf(like).Gid))
	}
	return cmp.Or(err, syncDir(parent))
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is missing: restore it from your backup", path)
	} else if err != nil {
		return err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return fmt.Errorf("%s is open to other users: run 'chmod 600 %s'", path, path)
	}
	return nil
}

// makeNew makes a folder, or accepts an empty one. It never writes over keys.
func makeNew(dir string, mode fs.FileMode) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: name a new folder", dir)
	}
	if err := os.MkdirAll(filepath.Dir(filepath.Clean(dir)), 0o755); err != nil {
		return err
	}
	return os.MkdirAll(dir, mode)
}

// locked runs a read-then-write on a folder's files, one process at a time.
func locked(dir string, change func() error) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer d.Close()
	if err := syscall.Flock(int(d.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("locking %s: %w", dir, err)
	}
	return change()
}
