// Package strictjson reads the JSON that people write or hand over, and refuses any that two programs
// could read in two ways. Package encoding/json ignores capitals in a key, and takes the last of two.
package strictjson

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var options = json.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	jsonv1.ReportErrorsWithLegacySemantics(false),
	jsontext.AllowDuplicateNames(false),
	json.MatchCaseInsensitiveNames(false),
	json.RejectUnknownMembers(true),
)

// An Error says what is wrong with a text, without Go's type names.
type Error struct {
	Offset int64 // in bytes
	Err    error
}

func (e *Error) Error() string { return e.Err.Error() }
func (e *Error) Unwrap() error { return e.Err }

// An UnknownKey is one that the value has no field for.
type UnknownKey string

func (k UnknownKey) Error() string { return fmt.Sprintf("unknown field %.40q", string(k)) }

// Unmarshal is that of encoding/json, but fails with an *Error at a key that is repeated, unknown or spelt in
// other capitals. A type that has its own UnmarshalJSON must call it too.
func Unmarshal(data []byte, v any) error {
	err := json.Unmarshal(data, v, options)
	if e, ok := errors.AsType[*json.SemanticError](err); ok {
		return &Error{e.ByteOffset, explain(e)}
	}
	e, ok := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case !ok:
		return err
	case e.Err == jsontext.ErrDuplicateName:
		return &Error{e.ByteOffset, fmt.Errorf("%.40q is given twice", e.JSONPointer.LastToken())}
	}
	return &Error{e.ByteOffset, e.Err}
}

var kinds = map[jsontext.Kind]string{'n': "null", 't': "bool", 'f': "bool", '"': "string", '0': "number", '{': "object", '[': "array"}

func explain(e *json.SemanticError) error {
	key := e.JSONPointer.LastToken()
	switch {
	case e.Err == json.ErrUnknownName:
		return UnknownKey(key)
	case e.Err != nil && e.JSONValue == nil: // these are a type's own words
		return e.Err
	case key == "":
		return fmt.Errorf("this cannot be a JSON %s", kinds[e.JSONKind])
	}
	return fmt.Errorf("%.40s cannot be the %s given here", key, kinds[e.JSONKind])
}
