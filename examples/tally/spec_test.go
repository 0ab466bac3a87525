package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// oneObject is a bucket whose every key holds the same bytes.
type oneObject []byte

func (o oneObject) GetRange(context.Context, string, int64, int64) ([]byte, error) { return o, nil }

// BenchmarkSpec rolls a file up as it is, by a spec, and behind a delete that has one.
func BenchmarkSpec(b *testing.B) {
	for _, count := range []int{100, 1_000_000} {
		events := make([]event, count)
		for i := range events {
			events[i] = event{Time: int64(i) * int64(time.Millisecond), Name: []string{"login-web", "login-bot", "search-web"}[i%3], Count: 1}
		}
		stored := must(encode(events))
		plain := stored.File(model.NewID(), "events", "visits")
		hidden := plain
		hidden.PendingDeletes = []model.Delete{{Span: model.AllTime(), Tags: map[string]string{model.SpecTag: "*-bot"}}}
		for _, c := range []struct {
			name, spec string
			input      model.File
			names      uint64
		}{{"no spec", "", plain, 3}, {"a rollup's", "login-*", plain, 2}, {"a delete's", "", hidden, 2}} {
			task := model.RollupTask{Inputs: []model.File{c.input}, Span: model.Span{Max: int64(time.Hour) - 1}, Window: time.Hour, Spec: c.spec}
			b.Run(fmt.Sprint(count, " events, ", c.name), func(b *testing.B) {
				for b.Loop() {
					if rows := must(executor{}.Rollup(b.Context(), oneObject(stored.Body), task)).Rows; rows != c.names {
						b.Fatalf("got %d rows, want %d", rows, c.names)
					}
				}
			})
		}
	}
}
