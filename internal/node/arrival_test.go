package node

import (
	"context"
	"testing"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// oneAnswer answers the reads of one key in some way, and has no other object.
type oneAnswer struct {
	bucket.Store
	key string
	err error
}

func (s oneAnswer) GetRange(_ context.Context, key string, _, _ int64) ([]byte, error) {
	if key != s.key {
		return nil, bucket.ErrNotFound
	}
	return nil, s.err
}

func TestAMoveMissesNeitherAColdObjectNorAnAdoptedVersion(t *testing.T) {
	adopted := model.Alias{Object: "old/f", ID: model.NewID(), ETag: "e", VersionID: "v"}.Key()
	for _, store := range []oneAnswer{{key: "t/" + model.NewID().String(), err: bucket.ErrDenied}, {key: adopted}} {
		search := objectSearch{runtime: machine.System(), store: store}
		absent, err := search.ask(t.Context(), []model.File{{Key: store.key, Bytes: 4}, {Key: "lost", Bytes: 4}})
		if err != nil || len(absent) != 1 || absent[0].Key != "lost" {
			t.Errorf("beside %s it misses %v, %v", store.key, absent, err)
		}
	}
}
