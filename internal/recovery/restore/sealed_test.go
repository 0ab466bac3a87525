package restore_test

import (
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/model"
)

func TestARestoreTakesASealForNoObject(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	sealed := r.save(t, firstHour)
	backup := r.backUp(t)
	r.save(t, firstHour)
	r.lose(t, sealed.Key)
	must(r.store.Create(t.Context(), sealed.Key, nil))
	r.checkpoint(t)
	report := must(restore.Plan(t.Context(), on(r.store), from(backup))).Report
	if len(report.Missing) != 1 || report.Missing[0].Key != sealed.Key {
		t.Errorf("the report is %+v", report)
	}
}

// uploading opens a rollup, and returns the key to which its upload is on the way.
func (r ruin) uploading(t *testing.T) (key string) {
	work := r.State.View().Jobs()
	job := work.NewRollupJob(work.Table("hours").Rollup, firstHour, model.Striping{})
	key = r.File("hours", model.RollupShard, firstHour).Key
	job.Outputs = []string{key}
	r.open(t, job)
	return key
}

// newRuinWithRollupDue returns a cluster whose archive has everything so far.
func newRuinWithRollupDue(t *testing.T) ruin {
	r := newRuin(t)
	r.checkpoint(t)
	r.save(t, firstHour)
	r.setRollup(t, "hours")
	r.archive(t)
	return r
}

func (r ruin) storesLate(t *testing.T, key string) bool {
	_, err := r.store.Create(t.Context(), key, []byte("rows"))
	return err == nil
}

func TestTheBucketRefusesAnOldJobsUploadAfterARestore(t *testing.T) {
	for _, goesBack := range []bool{false, true} {
		r, request := newRuinWithRollupDue(t), restore.Request{}
		if goesBack {
			request.To = r.State.Position().Index
		}
		key := r.uploading(t)
		r.archive(t)
		if r.restore(t, request).storesLate(t, key) {
			t.Errorf("it is stored after a restore to index %d", request.To)
		}
	}
}

func TestARestoreKeepsWhatAnOldJobHasUploaded(t *testing.T) {
	r := newRuinWithRollupDue(t)
	key := r.uploading(t)
	r.archive(t)
	must(r.store.Create(t.Context(), key, []byte("rows")))
	r = r.restore(t, restore.Request{})
	if body, _, err := r.store.Get(t.Context(), key); string(body) != "rows" || len(r.report.Caveats) > 0 {
		t.Errorf("the object is %q, %v, and the caveats are %q", body, err, r.report.Caveats)
	}
}

func TestARestoreThatCannotSealAKeySaysSoAndGoesOn(t *testing.T) {
	r := newRuinWithRollupDue(t)
	key := r.uploading(t)
	r.archive(t)
	plan := must(restore.Plan(t.Context(), on(dying{Store: r.store, prefix: key}), restore.Request{}))
	check(t, plan.Apply(t.Context(), restore.Options{}))
	if !strings.Contains(strings.Join(plan.Caveats, " "), key) {
		t.Errorf("its caveats are %q", plan.Caveats)
	}
}

func TestTheBucketRefusesTheUploadOfAJobThatWasLostWithEveryDisk(t *testing.T) {
	r := newRuinWithRollupDue(t)
	key := r.uploading(t)
	r.recorder.Drop()
	stored := r.restore(t, restore.Request{}).storesLate(t, key)
	known.Needs(t, known.RequestsMayLandLate, errorIf(stored, "it is stored while its signature lasts"))
}
