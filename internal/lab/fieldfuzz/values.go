package fieldfuzz

import (
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A Mutator changes one part of a value at a time.
type Mutator struct {
	*rand.Rand
	donors map[reflect.Type][]reflect.Value // parts of other messages
}

// NewMutator returns one that has collected nothing.
func NewMutator(rng *rand.Rand) *Mutator { return &Mutator{rng, map[reflect.Type][]reflect.Value{}} }

// parts lists a value and all that lies within it, but for single bytes.
func parts(v reflect.Value, visit func(reflect.Value)) {
	visit(v)
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			parts(v.Elem(), visit)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				parts(v.Field(i), visit)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			parts(v.Index(i), visit)
		}
	}
}

// Collect keeps the parts of a value, to put them in the place of others.
func (u *Mutator) Collect(v reflect.Value) {
	parts(v, func(part reflect.Value) { u.donors[part.Type()] = append(u.donors[part.Type()], part) })
}

// DeepCopy copies all that is exported, and so forgets what was verified.
func DeepCopy(v reflect.Value) reflect.Value {
	c := reflect.New(v.Type()).Elem()
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		c.Set(DeepCopy(v.Elem()).Addr())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				c.Field(i).Set(DeepCopy(v.Field(i)))
			}
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		c.SetBytes(slices.Clone(v.Bytes()))
	case v.Kind() == reflect.Slice || v.Kind() == reflect.Array && v.Type().Elem().Kind() != reflect.Uint8:
		if v.Kind() == reflect.Slice {
			c.Set(reflect.MakeSlice(v.Type(), v.Len(), v.Len()))
		}
		for i := range v.Len() {
			c.Index(i).Set(DeepCopy(v.Index(i)))
		}
	default:
		c.Set(v)
	}
	return c
}

// Mutate picks a type first, or the many floats would take nearly every hit.
func (u *Mutator) Mutate(root reflect.Value) {
	byType := map[string][]reflect.Value{}
	parts(root, func(v reflect.Value) { byType[v.Type().String()] = append(byType[v.Type().String()], v) })
	v := pick(u.Rand, byType[pick(u.Rand, slices.Sorted(maps.Keys(byType))...)]...)
	if donors := u.donors[v.Type()]; len(donors) > 0 && u.IntN(3) == 0 {
		v.Set(DeepCopy(pick(u.Rand, donors...)))
		return
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.Int, reflect.Int64:
		v.SetInt(int64(u.number(uint64(v.Int()))))
	case reflect.Uint8, reflect.Uint32, reflect.Uint64:
		v.SetUint(u.number(v.Uint()))
	case reflect.Float64:
		v.SetFloat(pick(u.Rand, 0, -v.Float(), v.Float()+1, v.Float()*1e6, 1e300, 1e-300))
	case reflect.Pointer:
		v.Set(pick(u.Rand, reflect.Zero(v.Type()), reflect.New(v.Type().Elem())))
	case reflect.Array, reflect.Slice:
		u.mutateList(v)
	}
}

func (u *Mutator) mutateList(v reflect.Value) {
	switch n := v.Len(); {
	case n > 0 && v.Type().Elem().Kind() == reflect.Uint8 && u.IntN(3) > 0:
		b := v.Index(u.IntN(n))
		b.SetUint(b.Uint() ^ 1<<u.IntN(8))
	case v.Kind() == reflect.Array:
		v.SetZero()
	case n > 0 && u.IntN(2) == 0:
		v.SetLen(u.IntN(n))
	case n > 0:
		v.Set(reflect.Append(v, DeepCopy(v.Index(u.IntN(n)))))
	default:
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
	}
}

func (u *Mutator) number(n uint64) uint64 {
	return pick(u.Rand, 0, 1, n-1, n+1, n+1, n+2, u.Uint64N(pool.MaxReplicas+2), n+u.Uint64N(100), n+1<<u.IntN(62), math.MaxInt64, math.MaxUint32)
}
