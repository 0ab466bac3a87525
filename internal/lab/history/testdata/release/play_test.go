package history

// This file is compiled into the release that plays the old part of a history: see released.go.

import (
	"bytes"
	"encoding/gob"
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
