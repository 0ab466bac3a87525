package plan

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

func TestOpenJobsDropNoMoreFilesThanTheirMemoryHolds(t *testing.T) {
	const leastFileBytes = 200
	files := make([]model.File, jobs.MaxFiles)
	for _, memory := range []Pool{4 << 20, 64 << 20} {
		var p pool
		var open []*Job
		for job := (&Job{Drop: files}); p.admit(job, 0, jobs.MaxOpen, memory); job = (&Job{Drop: files}) {
			open = append(open, job)
		}
		if len(open) == 0 || len(open)*len(files)*leastFileBytes > int(memory) {
			t.Errorf("%d jobs are open in %d MiB", len(open), memory>>20)
		}
		for _, job := range open {
			p.release(job)
		}
		if p != (pool{}) {
			t.Errorf("%+v is still held", p)
		}
	}
}
