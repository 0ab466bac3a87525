package paging

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// store counts what is read from it, and can fail or garble the reads of ranges.
type store struct {
	*bucket.Memory
	down, garbles   atomic.Bool
	requests, bytes atomic.Int64
}

func (s *store) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, etag, err := s.Memory.Get(ctx, key)
	s.bytes.Add(int64(len(data)))
	return data, etag, err
}

func (s *store) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if s.down.Load() {
		return nil, errors.New("the bucket is down")
	}
	data, err := s.Memory.GetRange(ctx, key, offset, length)
	if data = slices.Clone(data); err == nil && s.garbles.Load() {
		data[len(data)-1] ^= 1
	}
	s.requests.Add(1)
	s.bytes.Add(int64(len(data)))
	return data, err
}

// rig is a writer, its bucket and a paged reader.
type rig struct {
	*Pager
	t          testing.TB
	log        *statetest.Log
	random     *rand.Rand
	writer     *replica.Replica
	writerDown atomic.Bool
	store      *store
	// manifest is the newest checkpoint's, and key is where it is.
	manifest *snapshot.Manifest
	key      string
	keeper   keeper
}

func newRig(t testing.TB, files int, heap int64) *rig {
	r := &rig{t: t, log: statetest.New(t), random: rand.New(rand.NewPCG(1, 2)), writer: replica.New(), store: &store{Memory: bucket.NewMemory(time.Now)}}
	r.Pager = New(Config{
		Runtime: machine.System(), Replica: replica.New(), Budget: budget.New(budget.Config{Role: model.Reader, Heap: heap}),
		Bucket: r.store, Background: r.store, Logger: slog.New(slog.DiscardHandler),
		Ask: func(_ context.Context, _ int, request Request) (Reply, error) {
			if r.writerDown.Load() {
				return Reply{}, errors.New("the writer is down")
			}
			return Answer(r.writer, request)
		},
	})
	r.keeper.Pager = r.Pager
	r.log.Fill(files)
	var stream bytes.Buffer
	r.writer.Restore(must(snapshot.Read(must(&stream, snapshot.Write(&stream, r.log.State.View())))))
	r.checkpoint()
	r.Replica.Restore(must(checkpoint.LoadAs(t.Context(), r.Runtime, r.store, 1, nil, func(*snapshot.Manifest) bool { return true })))
	r.log.Observe = r.feed
	return r
}

// feed gives the reader an entry's edits, and then moves it to that index.
func (r *rig) feed(e state.Entry) {
	r.writer.Apply([]state.Entry{e})
	r.Replica.Rearrange(func(s *state.State) { must(0, s.Edit(e.Index, r.log.State.Edits())) })
	r.Replica.Apply([]state.Entry{{Index: e.Index, Term: e.Term}})
}

func (r *rig) checkpoint() checkpoint.Draft {
	view := r.writer.View()
	draft := checkpoint.Plan(view, r.manifest, r.log.ID)
	for _, pack := range draft.Packs {
		must(r.store.Create(r.t.Context(), pack.Name(), pack.Bytes()))
	}
	key := checkpoint.ManifestKey(view, r.log.ID())
	must(r.store.Create(r.t.Context(), key, must(draft.Manifest.Encode())))
	r.key = key
	r.manifest = must(checkpoint.ReadBase(r.t.Context(), r.Runtime, r.store.Memory, key))
	return draft
}

// moveOn rebases the reader on the newest checkpoint, and deletes all other packs.
func (r *rig) moveOn() {
	r.moveTo(r.t.Context(), r.Replica.View().Catalog(), r.manifest)
	for o, err := range bucket.Objects(r.t.Context(), r.store, "_keelson/checkpoints/packs/") {
		if !slices.Contains(r.manifest.Packs(), must(o, err).Key) {
			must(0, r.store.Delete(r.t.Context(), []string{o.Key}))
		}
	}
}

func (r *rig) keepUp() {
	r.Replica.Rearrange(func(s *state.State) { r.fit(s, ample) })
	must(0, r.keeper.upkeep(r.t.Context(), r.Replica.View()))
}

// anySelection favours the large tables, and spans that cut them.
func (r *rig) anySelection() model.Selection {
	s := model.Selection{Table: fmt.Sprintf("table-%03d", r.random.IntN(1<<r.random.IntN(11))), Span: model.AllTime()}
	if r.random.IntN(3) > 0 {
		s.Span.Min = statetest.TrafficStart + r.random.Int64N(int64(time.Minute)<<r.random.IntN(11))
		s.Span.Max = s.Span.Min + r.random.Int64N(int64(time.Minute)<<r.random.IntN(10))
	}
	if r.random.IntN(4) == 0 {
		s.Shard = new("3")
	}
	return s
}

// churn adds files, and removes a stretch of a table or all of a small one.
func (r *rig) churn() {
	doomed := slices.Collect(r.writer.View().Files(r.anySelection()))
	r.log.Commit(r.log.Traffic(1+r.random.IntN(300)), doomed[:min(len(doomed), 1000)])
}

// pair is the reader's view and the writer's at one index.
type pair struct{ reader, writer *state.View }

func (r *rig) now() pair { return pair{r.Replica.View(), r.writer.View()} }

// compare lists a selection in every way.
func (r *rig) compare(at pair, selection model.Selection) {
	r.t.Helper()
	want := slices.Collect(at.writer.Files(selection))
	if got := slices.Collect(must(r.Files(r.t.Context(), at.reader, selection))); !reflect.DeepEqual(got, want) {
		r.t.Fatalf("%+v has %d files, want %d", selection, len(got), len(want))
	}
	var after catalog.Cursor
	if skipped := r.random.IntN(len(want) + 1); 0 < skipped && skipped < len(want) {
		after, want = catalog.CursorAt(want[skipped-1]), want[skipped:]
	}
	view, failure := r.Fetching(r.t.Context(), at.reader, 1)
	if got := slices.Collect(view.FilesAfter(selection, after)); failure() != nil || !reflect.DeepEqual(got, want) {
		r.t.Fatalf("the rest of %+v has %d files, want %d: %v", selection, len(got), len(want), failure())
	}
	if a, b := at.reader.Catalog(), at.writer.Catalog(); a.Len() != b.Len() || a.Hash() != b.Hash() {
		r.t.Fatalf("the reader has %d files and the writer %d, or their hashes differ", a.Len(), b.Len())
	}
}

func (r *rig) compareTables(at pair) {
	r.t.Helper()
	if got, want := must(r.Tables(r.t.Context(), at.reader)), slices.Collect(at.writer.Tables()); !slices.Equal(got, want) {
		r.t.Fatalf("the reader has %d tables, want %d", len(got), len(want))
	}
}
