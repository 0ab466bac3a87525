package state

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/model"
)

func TestSharingChangesNoListOfDeletes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var runs deleteRuns
		var given, shared [][]model.Delete
		perIndex := rapid.IntRange(1, 3).Draw(t, "deletes of one index")
		for range rapid.IntRange(1, 40).Draw(t, "lists") {
			from, step := rapid.IntRange(0, 200).Draw(t, "from"), rapid.IntRange(1, 3).Draw(t, "step")
			list := make([]model.Delete, rapid.IntRange(leastRunDeletes-1, 100).Draw(t, "length"))
			for i := range list {
				n := from + i*step
				list[i] = model.Delete{Index: uint64(n / perIndex), Span: model.Span{Max: int64(n)}}
			}
			given = append(given, slices.Clone(list))
			shared = append(shared, runs.share(list))
			clear(list)
			_ = append(shared[len(shared)-1], model.Delete{}) // As a caller may.
		}
		if !reflect.DeepEqual(given, shared) {
			t.Fatal("a list has changed")
		}
	})
}
