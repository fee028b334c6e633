package sim

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"sort"
	"strings"

	"tieline.dev/tieline/internal/lab/fieldfuzz"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// An edit gives one field of a message a value from the edge of its range. It knows
// nothing of what the field means, so a new field is attacked as soon as it exists.
type edit struct {
	Path  string // field names, with "*" for the entries of a list
	Value string // one of valuesFor
	// Only, unless it is 0, picks one of the fields that the path leads to.
	Only int `json:",omitempty"`
	// Throughout also changes every field of that type which had the same value.
	Throughout bool `json:",omitempty"`
	// Of is the edit that makes the thing whose digest is put in.
	Of *edit `json:",omitempty"`
}

var hashType = reflect.TypeFor[pool.Hash]()

// valuesFor lists what a field can be given. The first few are those that a sweep tries.
func valuesFor(t reflect.Type) (all []string, swept int) {
	switch kind := t.Kind(); {
	case t == hashType:
		return []string{"Round", "Body", "StandIn", "zero", "fresh", "overheard"}, 1
	case kind == reflect.Bool:
		return []string{"flip"}, 1
	case kind == reflect.Float64:
		return []string{"1e9", "negated", "zero", "+1", "x1e3", "x1e6", "/1e6", "1e300"}, 2
	case kind == reflect.String:
		return []string{"odd"}, 1
	case kind == reflect.Pointer:
		return []string{"zero", "fresh"}, 1
	case kind == reflect.Slice:
		return []string{"most zeros", "zero", "most copies", "+1", "-1"}, 2
	case reflect.Int <= kind && kind <= reflect.Uint64:
		return []string{"max", "2^62", "+1", "zero", "-1", "+64", "2^31", "fresh", "recipient"}, 3
	}
	return nil, 0
}

// fields visits all that lies within a value, with its path.
func fields(v reflect.Value, path string, visit func(string, reflect.Value)) {
	if path != "" {
		visit(path, v)
	}
	if v.Kind() == reflect.Pointer && !v.IsNil() {
		v = v.Elem()
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			if f := v.Type().Field(i); f.IsExported() {
				fields(v.Field(i), path+"."+f.Name, visit)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			fields(v.Index(i), path+".*", visit)
		}
	}
}

func copyOf[T any](m T) T { return fieldfuzz.DeepCopy(reflect.ValueOf(m)).Interface().(T) }

// apply makes an edit in place, and reports whether the message had such a field.
func (a *adversary) apply(e edit, root any, to pool.Party) bool {
	var hits []reflect.Value
	fields(reflect.ValueOf(root), "", func(path string, v reflect.Value) {
		if path == e.Path {
			hits = append(hits, v)
		}
	})
	if e.Only > 0 && len(hits) > 0 {
		hits = hits[e.Only%len(hits):][:1]
	}
	for _, v := range hits {
		old := fieldfuzz.DeepCopy(v)
		if a.set(e, root, v, to); e.Throughout && v.Comparable() {
			fields(reflect.ValueOf(root), "", func(_ string, other reflect.Value) {
				if other.Type() == v.Type() && other.Equal(old) {
					other.Set(v)
				}
			})
		}
	}
	return len(hits) > 0
}

func (a *adversary) set(e edit, root any, v reflect.Value, to pool.Party) {
	a.count++
	number := func(old, most uint64) uint64 {
		return map[string]uint64{
			"max": most, "2^62": min(1<<62, most), "2^31": min(1<<31, most), "+1": old + 1, "-1": old - 1, "+64": old + 64,
			"fresh": old + 100 + a.count, "recipient": old + 35*uint64(to.ID),
		}[e.Value]
	}
	switch {
	case e.Value == "zero":
		v.SetZero()
	case v.Type() == hashType:
		v.Set(reflect.ValueOf(a.digest(e, to)))
	case v.CanInt():
		v.SetInt(int64(number(uint64(v.Int()), math.MaxInt64)))
	case v.CanUint():
		v.SetUint(number(v.Uint(), math.MaxUint64>>(64-v.Type().Bits())))
	case v.CanFloat():
		x := v.Float()
		v.SetFloat(map[string]float64{"1e9": 1e9, "negated": -x, "+1": x + 1, "x1e3": x * 1e3, "x1e6": x * 1e6, "/1e6": x / 1e6, "1e300": 1e300}[e.Value])
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString("=\x1b[2J\xff<b>" + strings.Repeat("\x00", 1000))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case e.Value == "-1":
		v.SetLen(max(v.Len()-1, 0))
	default:
		a.lengthen(e, root, v)
	}
}

// lengthen adds one entry to a list, or as many as still let the message be decoded.
func (a *adversary) lengthen(e edit, root any, list reflect.Value) {
	const mostEntries, mostBytes = 1 << 15, 100_000
	defer func(began usage) { a.labour = a.labour.plus(usageNow().less(began)) }(usageNow())
	old, entry := fieldfuzz.DeepCopy(list), reflect.Zero(list.Type().Elem())
	if old.Len() > 0 && (e.Value != "most zeros" || entry.Kind() == reflect.Pointer) {
		entry = old.Index(old.Len() - 1)
	}
	extend := func(n int) {
		list.Set(reflect.AppendSlice(old, reflect.MakeSlice(list.Type(), n, n)))
		for i := range n {
			list.Index(old.Len() + i).Set(entry)
		}
	}
	extend(1)
	if m, ok := root.(wire.Value); ok && e.Value != "+1" {
		size := len(wire.Encode(m))
		extend(2)
		extend(sort.Search(min(mostEntries, (mostBytes-size)/max(len(wire.Encode(m))-size, 1)), func(n int) bool {
			extend(n + 1)
			data := wire.Encode(m)
			a.spent += len(data) / 4
			return wire.Decode(data, reflect.New(reflect.TypeOf(m).Elem()).Interface().(wire.Value)) != nil
		}))
	}
}

// digest is one that names nothing, or something overheard, or something that the
// adversary makes up on the spot and will hand to whoever asks.
func (a *adversary) digest(e edit, to pool.Party) pool.Hash {
	if known := a.w.wiretap.reports; e.Value == "overheard" {
		return pick(a.rng, slices.SortedFunc(maps.Keys(known), func(x, y pool.Hash) int { return slices.Compare(x[:], y[:]) })...)
	}
	if thing := a.sample(e.Value); thing != nil {
		var edits []edit
		if e.Of != nil {
			edits = append(edits, *e.Of)
		}
		if made := a.forge(thing, edits, true, to); made != nil {
			a.made[digestOf(made)] = made
			return digestOf(made)
		}
	}
	return pool.RandomHash(a.w.entropy)
}

// digestOf is the name by which a party can ask for a message, or zero.
func digestOf(m message.Message) pool.Hash {
	switch m := m.(type) {
	case *signed.Round, *signed.Proposal:
		return headerOf(m).Digest()
	case *dispatch.Body:
		return m.Head.Digest()
	case interface{ Digest() pool.Hash }:
		return m.Digest()
	case *signed.Objects:
		if len(m.StandIns) > 0 {
			return dispatch.StandInDigest(m.StandIns[0])
		}
	}
	return pool.Hash{}
}

// sample is a message of some kind to start a forgery from, or nil.
func (a *adversary) sample(kind string) message.Message {
	switch kind {
	case "Records", "Body":
		if a.ledger == nil {
			return nil
		}
		record := must(history.Get(a.ledger, a.ledger.Last()))
		if o := &record.Outcome; kind == "Body" {
			return &dispatch.Body{Head: *o.Head, Parts: o.Parts}
		}
		return offer(record)
	case "StandIn":
		return &signed.Objects{StandIns: []*model.Frozen{&model.EmptyStandIn(1000 + int(a.count)).Frozen}}
	}
	heard := slices.DeleteFunc(slices.Clone(a.w.wiretap.recent[strings.Replace(kind, "Dispatch", "Round", 1)]), func(m message.Message) bool {
		rep, ok := m.(*signed.Report)
		return kindOf(m) != kind || ok && rep.Region != a.party.ID
	})
	if len(heard) > 0 {
		return pick(a.rng, heard[len(heard)-1], heard[len(heard)-1], pick(a.rng, heard...))
	}
	if i := slices.IndexFunc(blanks, func(m message.Message) bool { return message.Name(m) == kind }); i >= 0 {
		return blanks[i]
	}
	return nil
}

// kindOf is a message's name, but that a round has one name whoever it is cut for.
func kindOf(m message.Message) string {
	switch m.(type) {
	case *signed.Update, *message.Final, *signed.Round:
		return map[bool]string{false: "Round", true: "Dispatch"}[headerOf(m).Final]
	}
	return message.Name(m)
}
