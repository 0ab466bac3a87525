package history

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"time"
	"unsafe"
)

// This file is also compiled into the release that plays the old part of a history: see released.go.

// handover is what a cluster leaves when its nodes are stopped, with what the player then knows.
type handover struct {
	// Fault is the first thing that was wrong, if any.
	Fault   string
	Trace   []string
	Reached map[string]bool
	Elapsed time.Duration

	// Snapshot is the first state of the epoch, Log the entries since, and Hash that of the state which they lead to.
	Snapshot []byte
	Log      []loggedEntry
	Hash     uint64
	// Objects are in the order in which they were written.
	Objects []storedObject
	// Player holds the fields that memory names.
	Player map[string]flat
}

type loggedEntry struct {
	Term uint64
	Data []byte
}

type storedObject struct {
	Key      string
	Body     []byte
	Modified time.Time
}

// memory returns the fields of a player that outlast its cluster's nodes.
func (p *player) memory() map[string]any {
	return map[string]any{"model": &p.model, "values": &p.values, "foreign": &p.foreign, "backup": &p.backup, "skew": &p.skew, "unerased": &p.unerased, "sights": &p.sights}
}

// flat is a value in a form that can pass between two builds, private fields and all. A struct's fields go by name, so
// one that only one build has is left zero.
type flat struct {
	Number int64
	Text   string
	// Items holds a slice's elements, a map's keys and values in turn, or what a pointer points to.
	Items  []flat
	Fields map[string]flat
}

// releasedNames has the fields that the release calls otherwise.
var releasedNames = map[string]string{"redacted": "sealed"}

// fill undoes flatten, which the release runs.
func (f flat) fill(v reflect.Value) reflect.Value {
	filled := func(i int, of reflect.Type) reflect.Value { return f.Items[i].fill(reflect.New(of).Elem()) }
	switch t := v.Type(); v.Kind() { //nolint:exhaustive // No other was flattened.
	case reflect.Bool:
		v.SetBool(f.Number != 0)
	case reflect.Int, reflect.Int8, reflect.Int64:
		v.SetInt(f.Number)
	case reflect.Uint8, reflect.Uint64:
		v.SetUint(uint64(f.Number))
	case reflect.String:
		v.SetString(f.Text)
	case reflect.Interface:
		v.Set(reflect.ValueOf(json.RawMessage(f.Text)))
	case reflect.Pointer:
		if v.SetZero(); len(f.Items) > 0 {
			v.Set(filled(0, t.Elem()).Addr())
		}
	case reflect.Slice:
		v.SetZero()
		for i := range f.Items {
			v.Set(reflect.Append(v, filled(i, t.Elem())))
		}
	case reflect.Map:
		v.Set(reflect.MakeMap(t))
		for i := 0; i < len(f.Items); i += 2 {
			v.SetMapIndex(filled(i, t.Key()), filled(i+1, t.Elem()))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			name := t.Field(i).Name
			if field, found := f.Fields[cmp.Or(releasedNames[name], name)]; found {
				field.fill(fieldOf(v, i))
			}
		}
	case reflect.Func:
		v.Set(reflect.ValueOf(func(name string) bool {
			return slices.ContainsFunc(f.Items, func(picked flat) bool { return picked.Text == name })
		}))
	}
	return v
}

// fieldOf returns a field that may be read and set, even if it is private.
func fieldOf(v reflect.Value, i int) reflect.Value {
	return reflect.NewAt(v.Field(i).Type(), unsafe.Pointer(v.Field(i).UnsafeAddr())).Elem() //nolint:gosec // It is a field of a live value.
}
