package copies_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/copies"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// partMaker puts out as many files of one row as it may, and demands that each is stored before it begins the next.
type partMaker struct {
	model.Streamer
	store   bucket.Store
	lastKey string
}

func (*partMaker) Owns(model.File) bool { return true }

func (m *partMaker) Key(_, _ string, id model.ID) string {
	m.lastKey = id.String()
	return m.lastKey
}

func (m *partMaker) StreamRewrite(ctx context.Context, _ model.Objects, task model.RewriteTask, sink model.Sink) (none model.Rewritten, _ error) {
	for range max(task.Budget.Files, 1) {
		out, err := sink.Create()
		if err != nil {
			return none, err
		}
		err = out.Finish(model.Output{Body: []byte("row"), Rows: 1})
		_, _, missing := m.store.Get(ctx, m.lastKey)
		if err := errors.Join(err, missing); err != nil {
			return none, err
		}
	}
	return none, nil
}

func TestALargeFileIsCopiedInPartsThatAreUploadedInTurn(t *testing.T) {
	store := bucket.NewMemory(time.Now)
	copier := copies.Copier{Runtime: machine.System(), Executor: &partMaker{store: store}, Store: store, Now: time.Now, PartBytes: 100}
	copies, err := copier.Copy(t.Context(), []model.File{{Key: "large", Bytes: 450, Rows: 5}}, model.AllTime(), "saved")
	if err != nil || len(copies) != 5 {
		t.Errorf("it made %d files: %v", len(copies), err)
	}
}
