package recovery_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/recovery"
	"github.com/tidewell-grid/keelson/model"
)

func TestATrialsStandInIsNoUnlistedFile(t *testing.T) {
	store, key := bucket.NewMemory(time.Now), "data/wind/"+model.NewID().String()+".parquet"
	must(store.Create(t.Context(), key, []byte("rows")))
	must(store.Create(t.Context(), key+bucket.TrialSuffix, make([]byte, 4)))
	var unknown []string
	must(recovery.TakeInventory(t.Context(), store, statetest.Genesis().View(), func(o bucket.Object) error {
		unknown = append(unknown, o.Key)
		return nil
	}))
	if len(unknown) != 1 || unknown[0] != key {
		t.Errorf("the unlisted objects are %v", unknown)
	}
}
