package disk

import "os"

// OpenMark opens a file for WriteMark and ReadMark, and makes it if it is missing. It takes no lock on the folder.
func OpenMark(path string) (File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}
