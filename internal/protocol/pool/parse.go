package pool

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"tieline.dev/tieline/internal/strictjson"
)

// Parse reads pool.json and checks every key and signature in it.
func Parse(data []byte) (*Pool, error) { return ParseConfirmed(data, Hash{}) }

// ParseConfirmed is Parse for a pool whose founding roster has been checked
// before, and had this fingerprint. It does not repeat that slow check.
func ParseConfirmed(data []byte, fingerprint Hash) (*Pool, error) {
	return ReadConfirmed(bytes.NewReader(data), fingerprint)
}

// ReadConfirmed is ParseConfirmed for a stream, and reads one member at a time. The
// text of a large pool is as big as all that an agent keeps, and a decoder would hold
// it several times over.
func ReadConfirmed(r io.ReadSeeker, fingerprint Hash) (*Pool, error) {
	p, err := read(r, fingerprint)
	if err == nil {
		return p, nil
	}
	// A file of another format can fail in any way, even as if it had been forged. So its format
	// is the better explanation, wherever in the file that stands.
	var file struct {
		Format   int
		Founding *struct{ Format int }
	}
	if _, failed := r.Seek(0, io.SeekStart); failed != nil || json.NewDecoder(r).Decode(&file) != nil {
		return nil, err
	}
	switch {
	case file.Founding != nil:
		err = cmp.Or(CheckFormat(max(file.Format, file.Founding.Format)), err)
	case file.Format != 0:
		err = cmp.Or(CheckFormat(file.Format), err)
	}
	return nil, err
}

func read(r io.Reader, fingerprint Hash) (*Pool, error) {
	var format int
	var f Founding
	var amendments []*Amendment
	d := json.NewDecoder(r)
	members := func() error {
		return readEach(d, '[', func() error {
			f.Members = append(f.Members, nil)
			return readValue(d, &f.Members[len(f.Members)-1])
		})
	}
	standIns := func() error {
		return readEach(d, '[', func() error {
			f.StandIns = append(f.StandIns, EnrolledStandIn{})
			return readValue(d, &f.StandIns[len(f.StandIns)-1])
		})
	}
	founding := func() error {
		return readObject(d, map[string]any{
			"format": &f.Format, "name": &f.Name, "salt": &f.Salt, "settings": &f.Settings, "members": members, "stand_ins": standIns,
		})
	}
	if err := readObject(d, map[string]any{"format": &format, "founding": founding, "amendments": &amendments}); err != nil {
		return nil, fmt.Errorf("not a pool file: %w", err)
	}
	if _, err := d.Token(); err != io.EOF {
		return nil, errors.New("not a pool file: it has text after its end")
	}
	p, err := found(f, fingerprint)
	if err != nil {
		return nil, err
	}
	p, err = p.Amend(amendments...)
	if err != nil {
		return nil, err
	}
	if format != p.Format {
		return nil, fmt.Errorf("it claims format version %d, but its newest roster has version %d", format, p.Format)
	}
	return p, nil
}

// readObject reads each field once at most: into a pointer, or with a function.
func readObject(d *json.Decoder, fields map[string]any) error {
	return readEach(d, '{', func() error {
		token, err := d.Token()
		if err != nil {
			return err
		}
		name := fmt.Sprint(token)
		into := fields[name]
		delete(fields, name)
		switch into := into.(type) {
		case nil:
			return fmt.Errorf("unknown field %q, or it is there twice", name)
		case func() error:
			return into()
		}
		return readValue(d, into)
	})
}

func readValue(d *json.Decoder, into any) error {
	var text json.RawMessage
	if err := d.Decode(&text); err != nil {
		return err
	}
	return strictjson.Unmarshal(text, into)
}

// readEach calls read for each entry of an array or an object.
func readEach(d *json.Decoder, opening json.Delim, read func() error) error {
	token, err := d.Token()
	if err == nil && token != opening {
		err = fmt.Errorf("it has %v in place of %v", token, opening)
	}
	for err == nil && d.More() {
		err = read()
	}
	if err == nil {
		_, err = d.Token()
	}
	return err
}
