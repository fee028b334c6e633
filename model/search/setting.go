package search

import (
	"fmt"
	"slices"
	"strings"
)

// ReadSetting reads words such as "agents=4", "liars=1/0" and "NO_LOCK". It scans
// each value into the fields of that name, and returns the word that has no
// value, if any, which must be one of the model's variants.
func ReadSetting(words []string, fields map[string][]any, variants []string) (variant string, err error) {
	for _, word := range words {
		name, value, ok := strings.Cut(word, "=")
		if !ok && variant == "" && slices.Contains(variants, word) {
			variant = word
			continue
		}
		if _, err := fmt.Sscan(strings.ReplaceAll(value, "/", " "), fields[name]...); err != nil || fields[name] == nil {
			return "", fmt.Errorf("cannot read %q", word)
		}
	}
	return variant, nil
}

// Select picks properties by name, and binds them to one configuration.
func Select[C, S any](c C, all map[string]func(C, *S) bool, names []string) (map[string]func(*S) bool, error) {
	chosen := map[string]func(*S) bool{}
	for _, name := range names {
		holds := all[name]
		if holds == nil {
			return nil, fmt.Errorf("there is no property %q", name)
		}
		chosen[name] = func(s *S) bool { return holds(c, s) }
	}
	return chosen, nil
}
