package ingest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// overtakenBy returns a node on which something happens between the first write's upload and its commit.
func overtakenBy(event func(*fakeNode)) *fakeNode {
	n := newFakeNode()
	n.OnCommit = func(change model.Change, _ func()) error {
		n.OnCommit = nil
		event(n)
		return n.Admit(change)
	}
	return n
}

func finishDelete(n *fakeNode, d model.Delete) {
	n.Index++
	d.Index = n.Index
	n.Finished = append(n.Finished, d)
}

func TestAWriteThatLandsLateUndoesNoCorrection(t *testing.T) {
	n := overtakenBy(func(n *fakeNode) { n.MustWrite(t, "m f=5 1") })
	n.MustWrite(t, "m f=1 1\nm f=10 2")
	if sum := n.Total(t, "m", "f").Sum; sum != 15 {
		t.Errorf("the sum is %v", sum)
	}
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	if sum := n.Total(t, "m", "f").Sum; sum != 15 {
		t.Errorf("after a merge the sum is %v", sum)
	}
}

func TestAWriteThatLandsLateBringsBackNoDeletedPoint(t *testing.T) {
	for want, d := range map[string]model.Delete{
		"sum 6, uploads 2": {Span: model.Span{Min: 1, Max: 1}, Tags: map[string]string{"turbine": "a"}},
		"sum 7, uploads 1": {Span: model.AllTime(), Shard: new("another")},
		"sum 0, uploads 1": {Span: model.AllTime()},
	} {
		n := overtakenBy(func(n *fakeNode) { finishDelete(n, d) })
		n.MustWrite(t, "m,turbine=a f=1 1\nm,turbine=a f=2 2\nm,turbine=b f=4 1")
		if got := fmt.Sprintf("sum %v, uploads %d", n.Total(t, "m", "f").Sum, len(n.Objects)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAFlushsFileNamesItsIndexAndOrigin(t *testing.T) {
	n := newFakeNode()
	n.PostTo("/write?db=prod", "m f=1 1")
	file := n.Files[0]
	reader, err := parquetfile.Open(t.Context(), func(ctx context.Context, offset, length int64) ([]byte, error) {
		return n.GetRange(ctx, file.Key, offset, length)
	}, int64(file.Bytes))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := reader.Flush(); got != (parquetfile.Flush{Index: 1, Origin: "bucket=prod"}) || err != nil {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestNothingIsUploadedWhileNothingCanBeSaved(t *testing.T) {
	n := newFakeNode()
	n.Unreservable = model.Refuse(model.NoMajority, "no majority")
	if reply := n.Post("m f=1 1"); reply.Code != http.StatusServiceUnavailable || !strings.Contains(reply.Body.String(), "nothing was written: no majority") || len(n.Objects) > 0 {
		t.Errorf("%d %s, with %d objects", reply.Code, reply.Body, len(n.Objects))
	}
}

// silent is a node whose majority goes just as a change leaves.
type silent struct{ *fakeNode }

func (s silent) Commit(ctx context.Context, _ model.Change) (model.Position, error) {
	s.Mu.Lock()
	s.Unreservable = model.Refuse(model.NoMajority, "no majority")
	s.Mu.Unlock()
	<-ctx.Done()
	return model.Position{}, ctx.Err()
}

func TestAWriteInDoubtIsAnsweredOnceThereIsNoMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := newFakeNode(), time.Now()
		w := sentBy(t, silent{n}, txn.Client{Context: t.Context(), Arrived: began}, "m f=1 1")
		n.Ingest.queue.flush([]write{w})
		if err := w.wait(); !errors.Is(err, txn.ErrInDoubt) || time.Since(began) > time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAWriteThatArrivedLongAgoFailsAlone(t *testing.T) {
	n := newFakeNode()
	old, fresh := sentBy(t, n, txn.Client{Context: t.Context(), Arrived: n.Now().Add(-time.Minute)}, "m f=1 1"), parsed(t, n, "m f=2 2")
	n.Ingest.queue.flush([]write{old, fresh})
	if sum := n.Total(t, "m", "f").Sum; sum != 2 || old.wait() == nil || fresh.wait() != nil {
		t.Errorf("the sum is %v, or an answer was wrong", sum)
	}
}

func TestATableTakesTheFirstOrganisationThatIsNamed(t *testing.T) {
	n := newFakeNode()
	var statuses []int
	for _, target := range []string{"/write?db=prod", "/api/v2/write?bucket=prod&orgID=a", "/api/v2/write?bucket=prod&orgID=b", "/api/v2/write?bucket=prod&org=b", "/write?db=prod"} {
		statuses = append(statuses, n.PostTo(target, "m f=1 1").Code)
	}
	if fmt.Sprint(statuses) != "[204 204 422 422 204]" {
		t.Errorf("statuses %v", statuses)
	}
}

func TestAWriteInFlightAtADropOverwritesNoOtherBucket(t *testing.T) {
	n := overtakenBy(func(n *fakeNode) { n.Origins["m"] = "bucket=prod" })
	n.Origins["m"] = "bucket=test"
	if reply := n.PostTo("/api/v2/write?bucket=test", "m f=1 1"); reply.Code != http.StatusUnprocessableEntity || len(n.Files) > 0 {
		t.Errorf("%d %s", reply.Code, reply.Body)
	}
}

func TestAWriteThatADropHasTakenGivesItsTableNoBucket(t *testing.T) {
	n := overtakenBy(func(n *fakeNode) { finishDelete(n, model.Delete{Span: model.AllTime()}) })
	reply := n.PostTo("/api/v2/write?bucket=test", "m f=1 1\nother f=1 1")
	if reply.Code != http.StatusNoContent || n.Origins["m"] != "" || n.Origins["other"] != "bucket=test" {
		t.Errorf("%d %s, with the origins %v", reply.Code, reply.Body, n.Origins)
	}
}

func TestAMalformedParameterSavesNothing(t *testing.T) {
	for _, target := range []string{"/write?db=x;precision=s", "/api/v2/write?bucket=50%"} {
		n := newFakeNode()
		if reply := n.PostTo(target, "m f=1 1"); reply.Code != http.StatusBadRequest || len(n.Files) > 0 {
			t.Errorf("%s: %d %s", target, reply.Code, reply.Body)
		}
	}
}
