package query

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

func TestAQueryOfAnOlderCopyCutsNoWindowThatHasNoLastValue(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=1 1\nm f=1 8")
	n.MustRollUpOld(t, model.RollupTask{Table: "m", Into: "copy", Window: 10, Span: model.AllTime()})
	delete(n.Grains, "copy")
	n.Files[len(n.Files)-1].Shard = model.RollupShard
	if got := n.Total(t, "copy", "f"); got.Count != 2 {
		t.Fatalf("the copy has %v", got)
	}
	var wrong error
	if rows, err := n.Query(&api.QueryRequest{Table: "copy", Field: "f", MinTime: api.TimeOf(5)}); err == nil && len(rows) == 0 {
		wrong = errors.New("a range that begins within the window is answered without its points")
	}
	known.Bug(t, wrong)
}

func TestALaterPointInAnOlderCopyHidesNoWindowThatIsCutAtLevel5(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=1 1\nm f=1 8")
	n.AtLevel = 5
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "copy", Window: 10, Span: model.AllTime()})
	delete(n.Grains, "copy")
	n.Files[len(n.Files)-1].Shard = model.RollupShard
	n.MustWrite(t, "copy f=1 50")
	if _, err := n.Query(&api.QueryRequest{Table: "copy", Field: "f", MinTime: api.TimeOf(5), MaxTime: api.TimeOf(20)}); err == nil {
		t.Fatal("a range that leaves out the later point is answered too")
	}
	var wrong error
	if _, err := n.Query(&api.QueryRequest{Table: "copy", Field: "f", MinTime: api.TimeOf(5)}); err == nil {
		wrong = errors.New("the range is answered without the points of the window that it cuts")
	}
	known.Bug(t, wrong)
}

func TestAnEarlierPointInAnOlderCopyHidesNoWindowThatIsCutAtLevel5(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=1 11\nm f=1 18")
	n.AtLevel = 5
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "copy", Window: 10, Span: model.AllTime()})
	delete(n.Grains, "copy")
	n.Files[len(n.Files)-1].Shard = model.RollupShard
	request := &api.QueryRequest{Table: "copy", Field: "f", MinTime: api.TimeOf(15)}
	if _, err := n.Query(request); err == nil {
		t.Fatal("the range is answered with no earlier point too")
	}
	n.MustWrite(t, "copy f=1 5")
	var wrong error
	if _, err := n.Query(request); err == nil {
		wrong = errors.New("the range is answered without the points of the window that it cuts")
	}
	known.Bug(t, wrong)
}
