package replica_test

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// follow returns a log, and a replica that applies each of its entries.
func follow(t *testing.T) (*statetest.Log, *replica.Replica) {
	l, r := statetest.New(t), replica.New()
	r.Restore(statetest.New(t).State)
	l.Observe = func(e state.Entry) { r.Apply([]state.Entry{e}) }
	return l, r
}

func TestStalenessCountsOnlyWhatIsApplied(t *testing.T) {
	l, r := follow(t)
	at := func(seconds int) time.Time { return time.Unix(int64(1000+seconds), 0) }
	expect := func(why string, want time.Duration) {
		t.Helper()
		if view, read := r.Read(at(100)); read.Staleness != want || read.Position != view.Position() {
			t.Fatalf("%s: got %+v, want staleness %v", why, read, want)
		}
	}
	index := r.Position().Index
	expect("nothing is confirmed", model.UnknownStaleness)
	r.Confirm(index+1, at(10))
	r.Confirm(index+2, at(20))
	expect("nothing confirmed is applied", model.UnknownStaleness)
	l.Apply(nil)
	expect("the first is applied", 90*time.Second)
	r.Confirm(index, at(5))
	expect("an older answer arrives late", 90*time.Second)

	for i := range 1000 {
		r.Confirm(index+3+uint64(i), at(30).Add(time.Duration(i)*time.Millisecond))
	}
	for range 1000 {
		l.Apply(nil)
	}
	if _, read := r.Read(at(100)); read.Staleness <= 69*time.Second+time.Millisecond {
		t.Fatalf("staleness %v rests on an index that is not applied", read.Staleness)
	}
	l.Apply(nil)
	expect("the newest of too many is applied", 69*time.Second+time.Millisecond)

	r.Restore(statetest.Genesis())
	expect("an older state is restored", model.UnknownStaleness)
}

func TestWaitApplied(t *testing.T) {
	r := replica.New()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if err := r.WaitApplied(cancelled, 0); !errors.Is(err, context.Canceled) || r.View() != nil {
		t.Fatalf("with no state: %v", err)
	}
	done := make(chan error)
	go func() { done <- r.WaitApplied(t.Context(), 2) }()
	r.Restore(statetest.Genesis())
	if r.WaitApplied(cancelled, 2) == nil {
		t.Fatal("index 2 is not applied yet")
	}
	r.Apply([]state.Entry{{Index: 2, Term: 2}})
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

// Each watcher keeps a copy of a table from its events alone, while the replica moves on.
func TestWatchHasNoGap(t *testing.T) {
	const table, changes = "table-000", 400
	l, r := follow(t)
	start := r.Position().Index
	copies := make([]map[model.ID]model.File, 3)
	var watchers sync.WaitGroup
	watch := func(files map[model.ID]model.File) {
		for after := start; after < start+changes; {
			events, through, err := r.Watch(table, after)
			for _, event := range events {
				if event.Index <= after || event.Index > through {
					t.Errorf("event %d is not within %d..%d", event.Index, after, through)
				}
				after = event.Index
				for _, f := range event.Remove {
					delete(files, f.ID)
				}
				for _, f := range event.Add {
					files[f.ID] = f
				}
			}
			if after = through; after < start+changes && errors.Join(err, r.WaitApplied(t.Context(), after+1)) != nil {
				t.Errorf("the watch ended at %d: %v", after, err)
				return
			}
		}
	}
	for i := range copies {
		copies[i] = map[model.ID]model.File{}
	}
	watchers.Go(func() { watch(copies[0]) })
	watchers.Go(func() { watch(copies[1]) })
	var last []model.File
	for i := range changes {
		added := l.Traffic(1 + i%7*i%500)
		l.Commit(added, last)
		last = added[:len(added)/2]
	}
	watch(copies[2])
	watchers.Wait()

	want := map[model.ID]model.File{}
	for f := range r.View().Files(model.Selection{Table: table, Span: model.AllTime()}) {
		want[f.ID] = f
	}
	for i, got := range copies {
		if len(want) == 0 || !maps.EqualFunc(got, want, func(a, b model.File) bool { return reflect.DeepEqual(a, b) }) {
			t.Errorf("watcher %d has %d files, the table %d", i, len(got), len(want))
		}
	}
}

func TestWatchRefusesWhatItNoLongerHolds(t *testing.T) {
	l, r := follow(t)
	start := r.Position().Index
	outOfRange := func(after uint64) bool {
		_, _, err := r.Watch("table-000", after)
		refusal, ok := errors.AsType[*model.Refusal](err)
		return ok && refusal.Reason == model.OutOfRange
	}
	if !outOfRange(start-1) || outOfRange(start) {
		t.Fatal("the history must start where the state was restored")
	}
	for range 40 {
		files := l.Traffic(1000)
		for i := range files {
			files[i].Meta = make([]byte, model.MaxMetaBytes)
		}
		l.Commit(files, nil)
	}
	oldest := start
	for outOfRange(oldest) {
		oldest++
	}
	if events, _, _ := r.Watch("table-000", oldest); oldest == start || len(events) == 0 || events[0].Index != oldest+1 {
		t.Fatalf("the history reaches back to %d of %d, with %d events", oldest, start, len(events))
	}
}
