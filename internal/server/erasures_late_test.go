package server

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const deleteAll = `{"id":"ID","table":"wind","minTime":"1970-01-01T00:00:00Z","maxTime":"1970-01-01T00:00:01Z"}`

func (r *rig) sendJobs(id model.ID, command *logpb.JobsCommand) {
	r.t.Helper()
	data, err := state.EncodeJobs(id, command)
	r.check(err)
	_, err = r.solo.Propose(r.t.Context(), data)
	r.check(err)
}

// expectLate demands that a delete which stands still is a problem after a minute, and says what it waits for.
func (r *rig) expectLate(waitsFor string) {
	r.t.Helper()
	view := r.solo.Replica.View()
	after := func(d time.Duration) []*api.Problem {
		now := time.Unix(0, view.Clock().Wall).Add(d)
		return health.ProblemsOf(&api.GetStatusResponse{Leader: servertest.Founder.Name, Time: api.TimeOf(now.UnixNano()), Work: health.JobsOf(r.node.Cached(view), health.PendingDeletes(view.Jobs(), now), "", now)})
	}
	named := func(p *api.Problem) bool { return p.Kind == "delete_late" && strings.Contains(p.Message, waitsFor) }
	if early, late := after(time.Second), after(time.Minute); len(early) > 0 || !slices.ContainsFunc(late, named) {
		r.t.Errorf("after a second: %v; after a minute: %v", early, late)
	}
}

// land plays the leader for one job.
func (r *rig) land(job *logpb.Job, result *logpb.JobResult) {
	r.t.Helper()
	job.Id = model.NewID().Bytes()
	r.sendJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: 1, Jobs: []*logpb.Job{job}}}})
	result.ReadIndex = r.solo.Replica.Position().Index
	r.sendJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})
}

// erase deletes some files of wind, and lands the delete's own work there.
func (r *rig) erase(files []model.File) {
	r.t.Helper()
	r.maintain("Delete", deleteAll, http.StatusOK)
	result := &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: r.solo.Replica.Position().Index}}}
	for _, file := range files {
		result.Dropped = append(result.Dropped, jobs.InputOf(file))
	}
	r.land(&logpb.Job{Kind: jobs.Delete, Table: "wind", MaxTime: int64(time.Second)}, result)
}

func TestADeleteBehindACompactorsClaimIsLate(t *testing.T) {
	r := start(t).reading()
	files, _ := r.add("wind", 2)
	claim := &logpb.Job{Id: model.NewID().Bytes(), Kind: jobs.Compaction, Table: "wind", MaxTime: 1, Node: "compactor-2", Outputs: []string{model.NewID().String()}}
	r.sendJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}})
	r.erase(files)
	r.expectLate("compactor-2")
}

func TestADeleteBehindAPausedRollupIsLate(t *testing.T) {
	r := start(t).reading()
	r.setRollup("wind")
	files, _ := r.add("wind", 2)
	work, window := r.solo.Replica.View().Jobs(), spans.Window(0, int64(time.Minute))
	tier := work.Table("rollup").Rollup
	job := work.NewRollupJob(tier, window, model.Striping{})
	job.Outputs = []string{"data/" + model.NewID().String() + ".bin"}
	r.land(job, &logpb.JobResult{InputIndex: tier.InputIndex(window), Inputs: 2, Outputs: []*logpb.JobResult_Output{{Key: job.Outputs[0], Shard: model.RollupShard, MinTime: window.Min, MaxTime: window.Max}}})
	r.maintain("PausePolicy", `{"id":"ID","table":"wind","kind":"rollup"}`, http.StatusOK)
	r.erase(files)
	r.expectLate("which is paused")
}

func TestAFailedRewriteIsNotListedOnceItIsClosedAndItsWorkIsDone(t *testing.T) {
	r := start(t).reading()
	files, _ := r.add("wind", 2)
	failed := &logpb.Job{Id: model.NewID().Bytes(), Kind: jobs.Delete, Table: "wind", MaxTime: int64(time.Second), Inputs: [][]byte{files[0].ID.Bytes()}}
	r.maintain("Delete", deleteAll, http.StatusOK)
	failed.Cause = r.solo.Replica.Position().Index
	r.sendJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: 1, Jobs: []*logpb.Job{failed}}}})
	end := func(end *logpb.JobEnd) {
		r.sendJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: end}})
	}
	expectFailing := func(when string, want bool) {
		listed := health.JobsOf(r.node.Cached(r.solo.Replica.View()), nil, "", time.Now()).Jobs
		if slices.ContainsFunc(listed, func(job *api.Job) bool { return job.State == "failing" }) != want {
			t.Errorf("%s, the jobs are %v", when, listed)
		}
	}
	end(&logpb.JobEnd{Id: failed.Id, Failure: "its seals are throttled", Unsealed: true})
	r.land(&logpb.Job{Kind: jobs.Delete, Table: "wind", MaxTime: int64(time.Second), Inputs: [][]byte{files[1].ID.Bytes()}},
		&logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(files[0])}})
	expectFailing("while it is open", true)
	end(&logpb.JobEnd{Id: failed.Id})
	expectFailing("once it is closed", false)
}
