package plan

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// obstacles holds the jobs of one kind that are open or backing off, by lane.
type obstacles struct {
	byLane map[string][]*logpb.Job
	known  map[*logpb.Job]*obstacle
	// updates counts the calls of update.
	updates uint64
	// unsealed counts by lane the jobs that have failed, and stay open since their seals fail too. allUnsealed is the sum.
	unsealed    map[string]int
	allUnsealed int
}

// clogs reports whether a lane must wait for its seals. Each further job would stay open too, until the log took none of any table.
func (o *obstacles) clogs(lane string) bool {
	return o.unsealed[lane] >= laneJobs || o.unsealed[lane] > 0 && o.allUnsealed >= jobs.MaxOpen/4
}

type obstacle struct {
	lane string
	// seen is the last update that found it.
	seen uint64
}

func newObstacles() obstacles {
	return obstacles{byLane: map[string][]*logpb.Job{}, known: map[*logpb.Job]*obstacle{}, unsealed: map[string]int{}}
}

// update returns the lanes that have lost one: a job was closed, a back-off has passed, or an operator asked
// for a retry. Open rollups of the terms before since count as closed, unless this term has failed to seal them.
func (o *obstacles) update(view *state.View, kind jobs.Kind, since uint64) (freed []string) {
	o.updates, o.allUnsealed = o.updates+1, 0
	clear(o.unsealed)
	clock := jobs.Clock(view.Clock())
	for _, job := range view.Jobs().Open() {
		if job.Kind == kind && !jobs.IsOldRollup(job, since) {
			o.see(job)
		}
	}
	for setback := range view.Jobs().Setbacks(clock) {
		if setback.Job.Kind != kind {
			continue
		}
		unsealed := jobs.FailedToSeal(setback) && setback.Term == view.Position().Term && view.Jobs().Job(setback.Job.Id) != nil
		if unsealed {
			o.unsealed[jobs.Written(setback.Job)]++
			o.allUnsealed++
		}
		if unsealed || view.Jobs().BacksOff(setback, view.Position().Term, clock) {
			o.see(setback.Job)
		}
	}
	for job, known := range o.known {
		if known.seen == o.updates {
			continue
		}
		delete(o.known, job)
		o.byLane[known.lane] = slices.DeleteFunc(o.byLane[known.lane], func(other *logpb.Job) bool { return other == job })
		if freed = append(freed, known.lane); len(o.byLane[known.lane]) == 0 {
			delete(o.byLane, known.lane)
		}
	}
	slices.Sort(freed) // the same seed must give the same history
	return freed
}

func (o *obstacles) see(job *logpb.Job) {
	known := o.known[job]
	if known == nil {
		known = &obstacle{lane: jobs.Written(job)}
		o.known[job], o.byLane[known.lane] = known, append(o.byLane[known.lane], job)
	}
	known.seen = o.updates
}
