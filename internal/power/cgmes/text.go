package cgmes

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var declaredEncoding = regexp.MustCompile(`^\s*<\?xml[^>]*\sencoding\s*=\s*["']([^"']*)`)

// asUTF8 decodes a file as its byte order mark says, or else its declaration. With neither, XML is in UTF-8.
func asUTF8(file io.Reader) (io.Reader, error) {
	const headBytes = 256
	r := bufio.NewReader(file)
	head, _ := r.Peek(headBytes) // an error comes again when the file is read
	for _, mark := range []string{"\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"} {
		if bytes.HasPrefix(head, []byte(mark)) {
			return transform.NewReader(r, unicode.BOMOverride(transform.Nop)), nil
		}
	}
	if bytes.IndexByte(head, 0) >= 0 {
		return nil, errors.New("it is not text, or is UTF-16 with no byte order mark: save it as UTF-8")
	}
	declared := declaredEncoding.FindSubmatch(head)
	if declared == nil {
		return r, nil
	}
	name := strings.ToUpper(string(declared[1]))
	if name == "UTF-8" || name == "UTF8" {
		return r, nil
	}
	encoding, _ := ianaindex.IANA.Encoding(name)
	if encoding == nil || strings.HasPrefix(name, "UTF-") { // the declaration itself was not in UTF-16
		return nil, fmt.Errorf("it declares the encoding %q, but cannot be read in that: save it as UTF-8, and have it say so", name)
	}
	return encoding.NewDecoder().Reader(r), nil
}

// A piece is some whole objects of a file. Package xml reads only some 40 MB a second, so pieces are parsed side by side.
type piece struct {
	text        []byte
	line        int // on which it starts
	first, last bool
}

// pieceBytes is the usual size of a piece.
const pieceBytes = 256 << 10

// A cutter cuts a file into pieces.
type cutter struct {
	io.Reader
	rest        []byte
	lines       int
	begun, done bool
}

func (c *cutter) next() (piece, error) {
	text, cut := c.rest, 0
	for cut <= 0 {
		if len(text) > maxObjectBytes {
			return piece{}, fmt.Errorf("line %d: an object, with any comment after it, may have %d MiB", c.lines+1, maxObjectBytes>>20)
		}
		grown := bytes.NewBuffer(append(make([]byte, 0, len(text)+pieceBytes+bytes.MinRead), text...))
		_, err := io.CopyN(grown, c, pieceBytes)
		text = grown.Bytes()
		c.done = err == io.EOF
		if c.done {
			cut = len(text)
			break
		} else if err != nil {
			return piece{}, err
		}
		cut = lastObject(text)
	}
	p := piece{text: text[:cut], line: c.lines + 1, first: !c.begun, last: c.done}
	c.rest, c.begun = text[cut:], true
	c.lines += bytes.Count(p.text, []byte("\n"))
	return p, nil
}

var objectStart = regexp.MustCompile(`^<[^<>?/][^<>]*\s([\w.-]+:)?(ID|about)\s*=`)

// lastObject returns where the last object starts that is in no comment or CDATA, or -1. Should it ever be misled,
// the piece before ends in the middle of something, which is an error and never another model.
func lastObject(text []byte) int {
	last := -1
	for rest := text; len(rest) > 0; {
		markup, literal, _ := bytes.Cut(rest, []byte("<!"))
		at := bytes.LastIndexByte(markup, '<')
		for at >= 0 && !objectStart.Match(markup[at:]) {
			at = bytes.LastIndexByte(markup[:at], '<')
		}
		if at >= 0 {
			last = len(text) - len(rest) + at
		}
		end := ">" // of a DOCTYPE
		if bytes.HasPrefix(literal, []byte("--")) {
			end = "-->"
		} else if bytes.HasPrefix(literal, []byte("[CDATA[")) {
			end = "]]>"
		}
		_, rest, _ = bytes.Cut(literal, []byte(end))
	}
	return last
}
