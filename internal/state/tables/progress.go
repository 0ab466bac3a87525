package tables

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// progress holds when a retention, a rollup and a delete last changed a table, by Clock.Wall.
type progress [jobs.Delete + 1]int64

func (s *State) noteProgress(job *logpb.Job, env jobs.Env) {
	if table := jobs.Written(job); !s.early && job.Kind <= jobs.Delete && s.Table(table) != blank {
		s.edit(table).progress[job.Kind] = env.Clock.Wall
	}
}

// Idle is how long it is since work of a kind last landed in a table, or at most as long as it has waited.
// The time that an open job has run does not count, unless it has stalled or failed. That of jobs which came to nothing does.
func (v *View) Idle(kind jobs.Kind, table string, waited time.Duration, now time.Time) time.Duration {
	idle := max(0, min(waited, now.Sub(time.Unix(0, v.Table(table).progress[kind]))))
	for _, job := range v.Open() {
		if idle > 0 && job.Kind == kind && jobs.Written(job) == table && !v.Failing(job) {
			return max(0, idle-now.Sub(time.Unix(0, job.At))) // the oldest
		}
	}
	return idle
}
