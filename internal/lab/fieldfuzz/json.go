package fieldfuzz

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// A JSON changes documents. It gives one the fields that others have in the same place, so that a
// dispatch gets the lists of a market that its pool lacks.
type JSON struct {
	fields map[string]map[string][]any // by an object's path, and then by key
}

// NewJSON learns the fields of some valid documents.
func NewJSON(samples ...[]byte) *JSON {
	j := &JSON{map[string]map[string][]any{}}
	for _, sample := range samples {
		eachObject("", parse(sample), func(path string, object map[string]any) {
			if j.fields[path] == nil {
				j.fields[path] = map[string][]any{}
			}
			for key, value := range object {
				j.fields[path][key] = append(j.fields[path][key], value)
			}
		})
	}
	return j
}

func parse(data []byte) (tree any) {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	if err := d.Decode(&tree); err != nil {
		panic(err)
	}
	return tree
}

func write(tree any) []byte {
	data, err := json.Marshal(tree)
	if err != nil {
		panic(err)
	}
	return data
}

// eachObject leaves a list's indices out of the paths.
func eachObject(path string, tree any, visit func(path string, object map[string]any)) {
	switch tree := tree.(type) {
	case map[string]any:
		visit(path, tree)
		for _, key := range slices.Sorted(maps.Keys(tree)) {
			eachObject(path+"."+key, tree[key], visit)
		}
	case []any:
		for _, entry := range tree {
			eachObject(path, entry, visit)
		}
	}
}

func anyKey[V any](rng *rand.Rand, m map[string]V) string {
	if len(m) == 0 {
		return "note"
	}
	return pick(rng, slices.Sorted(maps.Keys(m))...)
}

// Mutate adds, drops or changes a field or two of a document.
func (j *JSON) Mutate(rng *rand.Rand, sample []byte) []byte {
	tree := parse(sample)
	for range pick(rng, 1, 1, 1, 2) {
		objects := map[string][]map[string]any{}
		eachObject("", tree, func(path string, object map[string]any) { objects[path] = append(objects[path], object) })
		path := pick(rng, "", anyKey(rng, objects), anyKey(rng, objects), anyKey(rng, objects))
		object := pick(rng, objects[path]...)
		switch key := anyKey(rng, object); rng.IntN(6) {
		case 0:
			delete(object, key)
		case 1, 2:
			graft(rng, object, j.fields[pick(rng, path, path, path, anyKey(rng, j.fields))])
		default:
			object[key] = change(rng, object[key])
		}
	}
	return write(tree)
}

// graft gives an object one of these fields.
func graft(rng *rand.Rand, object map[string]any, fields map[string][]any) {
	key := anyKey(rng, fields)
	value := parse(write(pick(rng, append(fields[key], nil)...)))
	own, _ := object[key].([]any)
	if given, isList := value.([]any); isList && rng.IntN(2) == 0 {
		value = append(own, given...)
	}
	if rng.IntN(3) == 0 {
		value = change(rng, value)
	}
	object[key] = value
}

func change(rng *rand.Rand, value any) any {
	if rng.IntN(5) == 0 {
		return pick[any](rng, nil, 0, 1, false, true, "", []any{}, map[string]any{}, string(write(value)))
	}
	switch value := value.(type) {
	case json.Number:
		x, _ := value.Float64()
		return pick[any](rng, json.Number(pick(rng, edgeNumbers...)), -x-1, x+1, x-1, x+5e-5, x+1e-8)
	case string:
		return pick(rng, strings.ToUpper(value), value+" ", value[:len(value)/2], strings.Repeat("0", len(value)))
	case bool:
		return !value
	case []any:
		return changeList(rng, value)
	}
	return nil
}

func changeList(rng *rand.Rand, list []any) []any {
	if len(list) == 0 {
		return []any{1}
	}
	i, k := rng.IntN(len(list)), rng.IntN(len(list))
	switch rng.IntN(5) {
	case 0:
		return slices.Delete(list, i, i+1)
	case 1:
		return slices.Insert(list, i, list[i])
	case 2, 3:
		list[i], list[k] = list[k], list[i]
	default:
		list[i] = change(rng, list[i])
	}
	return list
}
