package replica_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestTheHistoryShrinksWithTheLogThoughNoFileChanges(t *testing.T) {
	l, r := follow(t)
	r.FitHistory(64 << 20)
	start := r.Position().Index
	holdsAfter := func(index uint64) bool {
		_, _, err := r.Watch("table-000", index)
		return err == nil
	}
	r.Retain(start)
	for range 30 {
		files := l.Traffic(100)
		for i := range files {
			files[i].Meta = make([]byte, model.MaxMetaBytes)
		}
		l.Commit(files, nil)
	}
	if r.Retain(start + 1); !holdsAfter(start) {
		t.Fatal("it has lost what the log holds")
	}
	last := r.Position().Index
	if r.Retain(last); holdsAfter(start) || !holdsAfter(last-5) {
		t.Errorf("it holds the oldest change: %v, and the newest five: %v", holdsAfter(start), holdsAfter(last-5))
	}
}
