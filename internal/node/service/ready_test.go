package service

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

func TestAWriterIsUnreadyOnlyForAFaultThatAPeerLacks(t *testing.T) {
	sound := roster.Report{Live: true}
	noUploads := roster.Report{Live: true, Faults: roster.Faults{Uploads: true}}
	noBucket := roster.Report{Live: true, Health: roster.Health{Bucket: 100}}
	full := roster.Report{Live: true, Full: true}
	behind := roster.Report{Live: true, Staleness: time.Minute}
	for name, c := range map[string]struct {
		own, other roster.Report
		unready    bool
	}{
		"its uploads fail":               {noUploads, sound, true},
		"its memory is full":             {full, sound, true},
		"both are full":                  {full, full, false},
		"its bucket fails":               {noBucket, sound, true},
		"the other's uploads fail":       {sound, noUploads, false},
		"all uploads fail":               {noUploads, noUploads, false},
		"the other has no bucket at all": {noUploads, noBucket, false},
		"it is far behind":               {behind, sound, true},
		"all are far behind":             {behind, behind, false},
		"the other is down":              {noUploads, roster.Report{}, false},
	} {
		status := roster.Status{Self: roster.Member{ID: 1}, Near: map[uint64]roster.Report{1: c.own, 2: c.other}}
		if why := unableToServe(status); why != "" != c.unready {
			t.Errorf("%s: %q", name, why)
		}
	}
}
