package cgmes

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A record is what one element of a file says of one object.
type record struct {
	class, id string
	line      int
	fields    []field
}

// A field is one property of a record. It has a text if that is a name or a reference, and otherwise a number.
type field struct {
	property
	line   int
	text   string
	number float64
}

// errNotRDF says that a file is XML of some other kind.
var errNotRDF = errors.New("it is not CIM/XML")

// These are the depths of a file's elements.
const (
	inRoot = 1 + iota
	inObject
	inProperty
)

// A parser reads one piece.
type parser struct {
	piece
	*xml.Decoder
	open    []string // the names of the elements that it is in
	ended   bool     // the root has been closed
	foreign bool     // no element of the first piece has yet declared CIM's namespace
	records []record
	field   *field // whose text is being read
	content []byte
}

// parse returns the piece's records, with only those fields that the schema lists. An error begins with its line.
func (pc piece) parse() ([]record, error) {
	p := parser{piece: pc, Decoder: xml.NewDecoder(bytes.NewReader(pc.text))}
	p.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil } // see asUTF8
	p.foreign = p.first
	if !p.first {
		p.open = []string{"RDF"}
	}
	for {
		token, err := p.RawToken()
		if err == io.EOF {
			err = p.checkEnd()
			if err == nil && p.foreign {
				err = errNotRDF
			} else if err == nil {
				return p.records, nil
			}
		} else if err == nil {
			err = p.take(token)
		}
		if syntax := (*xml.SyntaxError)(nil); err != nil && errors.As(err, &syntax) {
			err = explainSyntax(syntax.Msg)
		}
		if err != nil {
			return nil, fmt.Errorf("%d: %w", p.lineNow(), err)
		}
	}
}

var errCutShort = errors.New("the file ends too soon: it has been cut short")

func explainSyntax(message string) error {
	switch {
	case strings.HasPrefix(message, "unexpected EOF"):
		return errCutShort
	case message == "invalid UTF-8":
		return errors.New("a byte here is not UTF-8, and the file declares no other encoding: save it as UTF-8")
	}
	return fmt.Errorf("this is not well-formed XML: %.200s", message)
}

func (p *parser) lineNow() int {
	line, _ := p.InputPos()
	return p.line + line - 1
}

func (p *parser) checkEnd() error {
	switch {
	case p.last && !p.ended:
		return errCutShort
	case !p.last && p.ended:
		return errors.New("the file goes on after the end of its rdf:RDF")
	case !p.last && len(p.open) > inRoot:
		return errors.New("one object is inside another, which CGMES does not allow")
	}
	return nil
}

func (p *parser) take(token xml.Token) error {
	switch t := token.(type) {
	case xml.StartElement:
		return p.start(t)
	case xml.EndElement:
		return p.end(t.Name.Local)
	case xml.CharData:
		if p.field != nil {
			p.content = append(p.content, t...)
		}
	case xml.Directive:
		if bytes.Contains(t, []byte("ENTITY")) {
			return errors.New("the file defines entities, which CGMES does not allow")
		}
	}
	return nil
}

func attribute(e xml.StartElement, names ...string) string {
	for _, a := range e.Attr {
		if slices.Contains(names, a.Name.Local) {
			return a.Value
		}
	}
	return ""
}

func fragment(uri string) string { return strings.TrimSpace(uri[strings.LastIndexByte(uri, '#')+1:]) }

// identifier is the same for "_x", "#_x" and "urn:uuid:x", and for a UUID in capitals. In any other, capitals count.
func identifier(uri string) string {
	const urn = "urn:uuid:"
	id := fragment(uri)
	if len(id) > len(urn) && strings.EqualFold(id[:len(urn)], urn) {
		id = id[len(urn):]
	}
	id = strings.TrimPrefix(id, "_")
	if lower := strings.ToLower(id); lower != id && uuid.MatchString(lower) {
		return lower
	}
	return id
}

var uuid = regexp.MustCompile(`^[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}$`)

func (p *parser) start(e xml.StartElement) error {
	p.open = append(p.open, e.Name.Local)
	switch depth := len(p.open); {
	case p.ended:
		return errors.New("the file goes on after the end of its rdf:RDF")
	case depth > maxDepth:
		return fmt.Errorf("elements may be nested %d deep", maxDepth)
	case depth == inRoot && e.Name.Local != "RDF":
		return errNotRDF
	case depth == inRoot:
		return p.checkVersion(e)
	case depth == inObject:
		return p.startObject(e)
	case attribute(e, "ID", "about") != "":
		return errors.New("one object is inside another, which CGMES does not allow")
	case depth == inProperty && e.Name.Local == "type" && p.records[len(p.records)-1].class == "Description":
		return p.records[len(p.records)-1].setClass(cmp.Or(fragment(attribute(e, "resource")), "Description"))
	case depth == inProperty:
		if property, counts := properties[e.Name.Local]; counts {
			r := &p.records[len(p.records)-1]
			r.fields = append(r.fields, field{property: property, line: p.lineNow()})
			p.field, p.content = &r.fields[len(r.fields)-1], append(p.content[:0], attribute(e, "resource")...)
		}
	}
	return nil
}

// checkVersion refuses the older versions of CIM. They have other classes for transformers and terminals, which would be passed over.
// The namespace may be declared on the root, or on each object.
func (p *parser) checkVersion(e xml.StartElement) (other error) {
	if !p.foreign {
		return nil
	}
	for _, a := range e.Attr {
		switch space := a.Value; {
		case strings.HasSuffix(space, "/CIM-schema-cim16#"), strings.HasSuffix(space, "/CIM100#"), strings.HasSuffix(space, "cim.ucaiug.io/ns#"):
			p.foreign = false
			return nil
		case a.Name.Local == "cim" || strings.Contains(space, "CIM-schema-cim"):
			other = fmt.Errorf("its version of CIM is %.100q, and only CGMES 2.4.15 (cim16) and 3.0 (CIM100) are read", space)
		}
	}
	return other
}

func (p *parser) startObject(e xml.StartElement) error {
	r := record{id: identifier(attribute(e, "ID", "about")), line: p.lineNow()}
	switch err := cmp.Or(p.checkVersion(e), r.setClass(e.Name.Local)); {
	case err != nil:
		return err
	case p.foreign && !isHeader(r.class):
		return errNotRDF
	case r.id == "" && !isHeader(r.class):
		return fmt.Errorf("this %.100s has no rdf:ID or rdf:about", r.class)
	}
	for _, a := range e.Attr { // RDF lets a property be written so too
		if property, counts := properties[a.Name.Local]; counts {
			f := field{property: property, line: r.line}
			if given, err := f.set(bytes.TrimSpace([]byte(a.Value))); err != nil {
				return err
			} else if given {
				r.fields = append(r.fields, f)
			}
		}
	}
	p.records = append(p.records, r)
	return nil
}

// setClass takes the name of the object's element, or else the rdf:type of an rdf:Description.
func (r *record) setClass(class string) error {
	r.class = class
	switch {
	case class == "DifferenceModel":
		return errors.New("the file is a DifferenceModel, which has only changes: export the full model")
	case max(len(r.id), len(class)) > maxTextBytes:
		return fmt.Errorf("an identifier may have %d bytes", maxTextBytes)
	}
	return nil
}

func (p *parser) end(name string) error {
	depth := len(p.open)
	if depth == 0 || p.open[depth-1] != name {
		return fmt.Errorf("this is not well-formed XML: </%.100s> ends no element of that name", name)
	}
	p.open, p.ended = p.open[:depth-1], depth == inRoot
	if depth != inProperty || p.field == nil {
		return nil
	}
	given, err := p.field.set(bytes.TrimSpace(p.content))
	if r := &p.records[len(p.records)-1]; !given {
		r.fields = r.fields[:len(r.fields)-1]
	}
	p.field = nil
	return err
}

// set reads a field's text. Exporters write nothing, or NaN, for a value that they do not have.
func (f *field) set(text []byte) (given bool, err error) {
	switch form := f.form(); {
	case len(text) == 0:
		return false, nil
	case f.property == description: // all that counts is how 2.4.15 marks a boundary point of a DC link
		f.text = "HVDC"
		return bytes.HasPrefix(text, []byte(f.text)), nil
	case len(text) > maxTextBytes:
		return false, fmt.Errorf("%s may have %d bytes", f.property, maxTextBytes)
	case form == textForm:
		f.text = string(text)
	case form == referenceForm:
		f.text = identifier(string(text))
	case form == flagForm:
		set, err := strconv.ParseBool(string(text))
		if err != nil {
			return false, fmt.Errorf("%s is %.40q, but must be true or false", f.property, text)
		} else if set {
			f.number = 1
		}
	default:
		f.number, err = strconv.ParseFloat(string(text), 64)
		if err != nil {
			return false, fmt.Errorf("%s is %.40q, but must be a number, with a point for its decimals", f.property, text)
		}
	}
	return !math.IsNaN(f.number), nil
}
