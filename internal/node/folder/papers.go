package folder

import "path/filepath"

// ReadPaper reads a small file of JSON that has gone round the operators. A misspelt or repeated field is an error.
func ReadPaper(path string, v any) error { return readJSON(path, v) }

// WritePaper writes one, durably.
func WritePaper(path string, v any) error { return writeJSON(path, v, public) }

// WriteDocument writes a signed document as the API serves it, durably.
func WriteDocument(path string, data []byte) error { return writeFile(path, data, public) }

// KeepPrivate durably writes JSON that only the party may read. The path is in a folder that is in the party's own.
func (p *Party) KeepPrivate(path string, v any) error {
	if err := makeOwnDir(p.Dir, filepath.Base(filepath.Dir(path))); err != nil {
		return err
	}
	return writeJSON(path, v, private)
}
