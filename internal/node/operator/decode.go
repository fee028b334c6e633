package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

// A body is decoded strictly, because a misspelt or missing field would otherwise read as a load of 0 MW, a free offer
// or a line out of service. It is also decoded as it comes, and no list may be longer than the region's equipment.
// So a bad body is refused at its first fault, and no body takes more memory than a valid one.

// maxTokenBytes bounds one name or number, with the space before it.
const maxTokenBytes = 16 << 10

// A decoder reads one body. After the first error it reads nothing more.
type decoder struct {
	json   *jsontext.Decoder
	body   *io.LimitedReader
	region *grid.Region
	names  *grid.Directory
	byKeys bool // see grid.FeedsUseKeys
	err    error
}

func decodeInputs(body io.Reader, region *grid.Region, names *grid.Directory) (in grid.Inputs, err error) {
	d := &decoder{body: &io.LimitedReader{R: body}, region: region, names: names}
	d.byKeys = region.Register.FeedsUse == grid.FeedsUseKeys
	d.json = jsontext.NewDecoder(d.body, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // object names a duplicate
	d.object("the body", func(list string) { d.list(list, &in) })
	if d.err == nil {
		if _, err := d.json.ReadToken(); err != io.EOF || d.body.N == 0 {
			d.fail("the body must be one JSON object")
		}
	}
	if d.err != nil {
		return grid.Inputs{}, fmt.Errorf("%w: %w", inputs.ErrInvalid, d.err)
	}
	return in, nil
}

func (d *decoder) fail(format string, args ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, args...)
	}
}

// token returns the next token, or nil after an error.
func (d *decoder) token() json.Token {
	if d.err != nil {
		return nil
	}
	d.body.N = maxTokenBytes
	t, err := d.json.ReadToken()
	switch {
	case err != nil && d.body.N == 0:
		d.fail("a name or a number is over %d bytes long", maxTokenBytes)
	case err == io.EOF || errors.Is(err, io.ErrUnexpectedEOF):
		d.fail("the body ends before its JSON object does")
	case err != nil:
		d.fail("%w", err)
	case t.Kind() == 'n': // writers put that for an empty list or for NaN, and it would read as "no change"
		d.fail("no value may be null; write [] for an empty list, and leave out what is not to change")
	}
	d.body.N = maxTokenBytes
	switch kind := t.Kind(); kind {
	case '"':
		return t.String()
	case '0':
		return json.Number(t.String())
	case 't', 'f':
		return t.Bool()
	case '{', '}', '[', ']':
		return json.Delim(kind)
	}
	return nil
}

// object calls field for each name in an object, to read its value.
func (d *decoder) object(what string, field func(name string)) {
	if d.token() != json.Delim('{') {
		d.fail("%s must be one JSON object", what)
	}
	var seen []string
	for t := d.token(); d.err == nil && t != json.Delim('}'); t = d.token() {
		name, _ := t.(string)
		if slices.Contains(seen, name) { // nobody can tell which was meant
			d.fail("%s has the field %q twice", what, name)
		}
		seen = append(seen, name)
		field(name)
	}
}

// entries reads a list of at most limit objects that have no other fields than these, and converts each.
func entries[T any](d *decoder, what string, limit int, fields []string, convert func(*entry) T) []T {
	if d.token() != json.Delim('[') {
		d.fail("%s must be a list", what)
	}
	all := []T{}
	for d.err == nil && d.json.PeekKind() != ']' {
		e := &entry{d: d, what: fmt.Sprintf("%s[%d]", what, len(all)), values: map[string]any{}}
		d.object(e.what, func(name string) { e.read(name, fields) })
		all = append(all, convert(e))
		if len(all) > limit+1 { // with one too many, the store can say which that is
			d.fail("%s may have at most %d entries", what, limit)
		}
	}
	d.token()
	return all
}

// An entry is one object of a list.
type entry struct {
	d      *decoder
	what   string
	values map[string]any
}

func (e *entry) read(name string, fields []string) {
	switch {
	case !slices.Contains(fields, name):
		e.d.fail("%s has the unknown field %.40q, and may have only %s", e.what, name, strings.Join(fields, ", "))
	case name == "points" && strings.HasPrefix(e.what, "worth["):
		e.values[name] = entries(e.d, e.what+".points", grid.MaxStorePoints, []string{"mwh", "price"}, (*entry).worthPoint)
	case name == "points":
		e.values[name] = entries(e.d, e.what+".points", grid.MaxCurvePoints, []string{"mw", "price"}, (*entry).point)
	default:
		e.values[name] = e.d.token()
		if _, nested := e.values[name].(json.Delim); nested {
			e.d.fail("%s.%s cannot be a list or an object", e.what, name)
		}
	}
}

func (e *entry) has(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return e.values[name] != nil })
}

// needs fails unless the entry has at least one of some fields.
func (e *entry) needs(names ...string) {
	if !e.has(names...) {
		e.d.fail("%s needs %s", e.what, strings.Join(names, " or "))
	}
}

// field returns a field that the entry must have.
func field[T any](e *entry, name, kind string) T {
	e.needs(name)
	value, ok := e.values[name].(T)
	if !ok {
		e.d.fail("%s.%s must be %s", e.what, name, kind)
	}
	return value
}

// optional returns a field, or nil if the entry does not have it.
func optional[T any](e *entry, name string, read func(name string) T) *T {
	if !e.has(name) {
		return nil
	}
	return new(read(name))
}

func (e *entry) boolean(name string) bool { return field[bool](e, name, "true or false") }

func (e *entry) number(name string) float64 {
	value, err := field[json.Number](e, name, "a number").Float64()
	if err != nil {
		e.d.fail("%s.%s is too large", e.what, name)
	}
	return value
}

// whole takes 12.0 for 12, as JSON Schema does.
func (e *entry) whole(name string) int {
	value := e.number(name)
	if value != math.Trunc(value) || math.Abs(value) >= 1<<53 {
		e.d.fail("%s.%s must be a whole number", e.what, name)
	}
	return int(value)
}

// reference reads the number or the name of some equipment. The store checks a number.
func (e *entry) reference(name string, index grid.Index) int {
	text, named := e.values[name].(string)
	if !named {
		if e.d.byKeys && name != "bus" && e.has(name) { // a case gives its buses their own numbers
			e.d.fail("%s.%s is a number, which may be a newer case's row: %w", e.what, name, inputs.ErrBareNumber)
		}
		return e.whole(name)
	}
	id, err := index.Find(text)
	if err != nil {
		e.d.fail("%s: %w", e.what, err)
	}
	return id
}

func (e *entry) bound(name string) grid.Bound {
	text, isText := e.values[name].(string)
	switch {
	case !isText:
		return grid.Bound(e.number(name))
	case text == "-Inf":
		return -grid.NoBound()
	case text != "Inf":
		e.d.fail(`%s.%s must be a number, "-Inf" or "Inf"`, e.what, name)
	}
	return grid.NoBound()
}
