//go:build release

package history

// This file is compiled into the release that plays the old part of a history: see released.go.

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// TestHandOver plays the history on its standard input, and writes a handover to the file that $HANDOVER names.
func TestHandOver(t *testing.T) {
	h := Parse(string(must(io.ReadAll(os.Stdin))))
	out := handover{Player: map[string]flat{}}
	synctest.Test(t, func(t *testing.T) {
		p := newPlayer(h, Options{Logger: slog.New(slog.DiscardHandler)})
		if err := p.play(h); err != nil {
			out.Fault = err.Error()
		}
		p.node.stop()
		out.Trace, out.Reached, out.Elapsed = p.Trace, p.Reached, p.now()
		var first bytes.Buffer
		if err := snapshot.Write(&first, p.cluster.first); err != nil {
			t.Fatal(err)
		}
		out.Snapshot, out.Log, out.Hash = first.Bytes(), p.cluster.log, p.cluster.replica.View().Hash()
		for o, err := range bucket.Objects(t.Context(), p.cluster.store, "") {
			body, _, _ := p.cluster.store.Get(t.Context(), must(o, err).Key)
			out.Objects = append(out.Objects, storedObject{o.Key, body, o.Modified})
		}
		slices.SortStableFunc(out.Objects, func(a, b storedObject) int { return a.Modified.Compare(b.Modified) })
		for name, field := range p.memory() {
			out.Player[name] = flatten(reflect.ValueOf(field).Elem())
		}
		time.Sleep(time.Hour) // The bubble must outlast every timer.
	})
	file := must(os.Create(os.Getenv("HANDOVER")))
	defer file.Close()
	if err := gob.NewEncoder(file).Encode(out); err != nil {
		t.Fatal(err)
	}
}

// flatten takes an addressable value. The only functions that it knows pick series, and it lists those that they pick.
func flatten(v reflect.Value) (f flat) {
	switch v.Kind() { //nolint:exhaustive // The rest panic.
	case reflect.Bool:
		if v.Bool() {
			f.Number = 1
		}
	case reflect.Int, reflect.Int8, reflect.Int64:
		f.Number = v.Int()
	case reflect.Uint8, reflect.Uint64:
		f.Number = int64(v.Uint())
	case reflect.String:
		f.Text = v.String()
	case reflect.Interface:
		f.Text = string(must(json.Marshal(v.Interface())))
	case reflect.Pointer:
		if !v.IsNil() {
			f.Items = []flat{flatten(v.Elem())}
		}
	case reflect.Slice:
		for i := range v.Len() {
			f.Items = append(f.Items, flatten(v.Index(i)))
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			f.Items = append(f.Items, flatten(copyOf(key)), flatten(copyOf(value)))
		}
	case reflect.Struct:
		f.Fields = map[string]flat{}
		for i := range v.NumField() {
			f.Fields[v.Type().Field(i).Name] = flatten(fieldOf(v, i))
		}
	case reflect.Func:
		for _, name := range append([]string{""}, series...) {
			if v.Interface().(func(string) bool)(name) {
				f.Items = append(f.Items, flat{Text: name})
			}
		}
	default:
		panic("cannot hand over a " + v.Type().String())
	}
	return f
}

func copyOf(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}
