package faults_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// outage is long enough for the refusals in it to be judged.
const outage = 3 * record.NoticeWithin

func TestABareMajorityWithNoBucketSavesOrRefuses(t *testing.T) {
	for _, f := range []chaos.Fault{chaos.BucketThrottled, chaos.BucketCut} {
		t.Run(f.Kind, func(t *testing.T) {
			play(t, 3, func(s *chaos.Stage) {
				s.BareMajority(chaos.Kill, f, outage)
				s.AwaitSaves()
			})
		})
	}
}
