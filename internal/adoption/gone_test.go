package adoption

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// findGone collects the tombstones, and has the leader find that every kept original has left the bucket. The objects
// stay, as if they had been uploaded again.
func (r *rig) findGone() {
	r.log.Pass(time.Hour)
	for _, batch := range r.view().Jobs().Collectable(jobs.Clock(r.view().Clock())) {
		batch.Below = r.view().Jobs().NextTombstone()
		r.runJob(&logpb.Job{Kind: jobs.Collection, Collection: batch}, &logpb.JobResult{})
	}
	var gone [][]byte
	for t := range r.view().Jobs().Kept() {
		alias, _ := model.ParseAlias(t.Key)
		gone = append(gone, alias.ID[:])
	}
	erased := r.view().Jobs().ErasedAmong(gone, r.view().Deletes())
	note := &logpb.JobsCommand_Note{Originals: &logpb.OriginalsCheck{Checked: uint32(len(gone)), Gone: gone, Erased: erased}}
	r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: note}})
	if len(gone) == 0 || len(r.awaited()) > 0 {
		r.t.Fatalf("%d originals are gone, and the deletes wait for %q", len(gone), r.awaited())
	}
}

func TestAnErasedOriginalIsRememberedOnceItIsGone(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.erase()
	r.findGone()
	r.log.State = r.backUp()
	r.expect(false, 0, 0, "would return")

	r.goBack(level.Newest)
	r.erase()
	r.findGone()
	r.expect(false, 0, 0, "would return")
}

func TestNoUploadTakesTheKeyOfAnErasedOriginal(t *testing.T) {
	for _, take := range []func(*rig){(*rig).erase, (*rig).drop} {
		r := newRig(t, 1)
		r.expect(false, 1, 0)
		key := model.ObjectKey(r.files()[0].Key)
		take(r)
		r.findGone()
		r.expect(false, 0, 0, "deleted for an erasure")
		if err := r.store.Delete(t.Context(), []string{key}); err != nil {
			t.Fatal(err)
		}
		r.upload(key, "7")
		r.expect(false, 0, 0, "deleted for an erasure")
	}
}

func TestAnOriginalThatNoDeleteHasMetIsForgottenOnceItIsGone(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.expireTheOriginal()
	if r.findGone(); len(slices.Collect(r.view().Jobs().Released())) > 0 {
		t.Error("it is remembered")
	}
	r.orderOn("t", &logpb.Order{Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	r.expect(false, 1, 0)
}
