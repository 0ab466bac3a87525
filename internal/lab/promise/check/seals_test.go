package check

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

func TestOnlyAnUploadThatMayHaveACopyExcusesASeal(t *testing.T) {
	write := &record.Op{Got: time.Minute, Call: &record.BucketCall{Left: time.Minute, Key: "k"}}
	deletion := &record.Op{Call: &record.BucketCall{Deletes: []string{"k"}}}
	for name, c := range map[string]struct {
		calls    []*record.Op
		faultEnd time.Duration
		want     bool
	}{
		"a lone upload":        {[]*record.Op{write, deletion, write}, time.Second, false},
		"one with a copy":      {[]*record.Op{write, write, deletion}, time.Second, true},
		"one that met a fault": {[]*record.Op{write, deletion}, time.Hour, true},
	} {
		h := history{ops: map[record.Kind][]*record.Op{record.Call: c.calls, record.Fault: {{Got: c.faultEnd}}}}
		if h.mayBeReached("k") != c.want {
			t.Errorf("for %s, want %v", name, c.want)
		}
	}
}
