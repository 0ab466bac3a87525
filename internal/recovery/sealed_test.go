package recovery_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery"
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
	report := must(recovery.Plan(t.Context(), on(r.store), from(backup))).Report
	if len(report.Missing) != 1 || report.Missing[0].Key != sealed.Key {
		t.Errorf("the report is %+v", report)
	}
}
