package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// same checks that claimed is JSON, and says exactly what genuine does.
// Tools that reformat JSON are forgiven: white space, the order of keys,
// escapes, and 1e-06 for 0.000001. Nothing is forgiven on which two parsers
// could differ, such as a repeated key or digits that a float would drop.
func same(claimed, genuine []byte) error {
	if bytes.Equal(bytes.TrimSpace(claimed), genuine) {
		return nil
	}
	if err := unmarshal(claimed, new(struct{})); err != nil {
		return err
	}
	var want any
	if err := newDecoder(genuine).Decode(&want); err != nil {
		return err
	}
	if d := compare(newDecoder(claimed), want); d != nil {
		return fmt.Errorf("%s %w", strings.TrimPrefix(d.path, "."), d.err)
	}
	return nil
}

func newDecoder(data []byte) *json.Decoder {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	return d
}

// A difference is where a document first departs from the genuine one.
type difference struct {
	path string
	err  error
}

func differs(format string, args ...any) *difference {
	return &difference{err: fmt.Errorf(format, args...)}
}

func (d *difference) under(step string) *difference {
	d.path = step + d.path
	return d
}

// compare consumes one value. It descends only where want does, so the claimed
// document does not choose the depth.
func compare(in *json.Decoder, want any) *difference {
	got, err := in.Token()
	if err != nil {
		return &difference{err: err}
	}
	switch want := want.(type) {
	case map[string]any:
		if got != json.Delim('{') {
			return differs("must be an object")
		}
		return compareObject(in, want)
	case []any:
		if got != json.Delim('[') {
			return differs("must be a list")
		}
		return compareList(in, want)
	case json.Number:
		if n, ok := got.(json.Number); ok && (n == want || decimal(n) == decimal(want)) {
			return nil
		}
	}
	if got != want {
		return differs("is %.70q, but the signed content gives %.70q", fmt.Sprint(got), fmt.Sprint(want))
	}
	return nil
}

func compareObject(in *json.Decoder, want map[string]any) *difference {
	for in.More() {
		token, err := in.Token()
		if err != nil {
			return &difference{err: err}
		}
		key, _ := token.(string)
		value, ok := want[key]
		if !ok {
			return differs("is repeated, or is covered by no signature").under(fmt.Sprintf(".%.40q", key))
		}
		delete(want, key)
		if d := compare(in, value); d != nil {
			return d.under("." + key)
		}
	}
	for key := range want {
		return differs("is missing").under("." + key)
	}
	return closing(in)
}

func compareList(in *json.Decoder, want []any) *difference {
	for i, value := range want {
		if !in.More() {
			return differs("must have %d entries", len(want))
		}
		if d := compare(in, value); d != nil {
			return d.under("[" + strconv.Itoa(i) + "]")
		}
	}
	if in.More() {
		return differs("must have %d entries", len(want))
	}
	return closing(in)
}

func closing(in *json.Decoder) *difference {
	if _, err := in.Token(); err != nil {
		return &difference{err: errors.New("is cut short")}
	}
	return nil
}

// decimal writes a number's exact value in one form: its sign, its significant
// digits, and the power of ten of the last.
func decimal(n json.Number) string {
	text, negative := strings.CutPrefix(strings.ToLower(string(n)), "-")
	mantissa, exponent, scaled := strings.Cut(text, "e")
	power, err := strconv.ParseInt(exponent, 10, 16)
	if scaled && err != nil {
		return string(n)
	}
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	significant := strings.TrimRight(digits, "0")
	if significant == "" {
		return "0"
	}
	return fmt.Sprint(negative, " ", significant, " ", int(power)-len(fraction)+len(digits)-len(significant))
}
