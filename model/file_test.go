package model_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// A watcher gives an event's deletes to every file of the table.
func TestADeleteOfOneShardHidesNoRowOfAnother(t *testing.T) {
	deletes := []model.Delete{{Span: model.AllTime(), Shard: new("a")}}
	for shard, want := range map[string]bool{"a": true, "b": false, "": false} {
		file := model.File{Shard: shard, PendingDeletes: deletes}
		if got := file.Hides(1, nil); got != want {
			t.Errorf("in shard %q the row is hidden: %v", shard, got)
		}
	}
}
