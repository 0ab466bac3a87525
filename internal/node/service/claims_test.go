package service_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// describing finds each object to have no rows.
type describing struct{ bySuffix }

func (describing) DescribeObject(context.Context, model.Objects, string, int64) (model.Description, error) {
	return model.Description{}, nil
}

// current is a log that is never ahead of its replica.
type current struct{ solo }

func (c current) ReadIndex(context.Context) (uint64, error) { return c.replica.Position().Index, nil }

func TestTheIngestRightCannotHideAFileBehindFalseStripes(t *testing.T) {
	log, objects := current{solo{replica: replica.New()}}, sizes{}
	log.replica.Restore(statetest.Genesis())
	s := service.New(service.Config{Replica: log.replica, Consensus: log, Objects: objects})
	s.SetExecutor(guard.Executor(describing{}, slog.New(slog.DiscardHandler)))
	if _, err := s.Propose(t.Context(), statetest.Tick(level.Newest, time.Now(), 0)); err != nil {
		t.Fatal(err)
	}
	id := model.NewID()
	file := model.File{ID: id, Key: id.String() + ".own", Table: id.String(), Bytes: 1, Striping: model.Striping{Tag: "turbine", Stripes: model.StripeOf("t1")}}
	objects[file.Key] = 1
	change := model.Change{ID: model.NewID(), Add: []model.File{file}}
	first, err := ingestOne(t.Context(), s, change)
	listed := slices.Collect(log.replica.View().Files(model.Selection{Table: file.Table, Span: model.AllTime()}))
	if err != nil || len(listed) != 1 || !listed[0].Striping.All() {
		t.Fatalf("it is listed as %v (%v)", listed, err)
	}
	if at, err := ingestOne(t.Context(), s, change); at != first || err != nil {
		t.Errorf("the retry of the change at %v gets %v (%v)", first, at, err)
	}
}
