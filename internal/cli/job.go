package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
)

type jobCommand struct {
	List         jobList         `cmd:"" default:"1" help:"List the work that is under way or stuck."`
	Deletes      jobDeletes      `cmd:"" help:"Show what each delete has removed, and whether an object still holds its rows."`
	Retry        jobRetry        `cmd:"" help:"Run a failing or parked job again now."`
	HoldSweep    jobHoldSweep    `cmd:"" help:"Stop the search for orphaned objects."`
	ReleaseSweep jobReleaseSweep `cmd:"" help:"Let the sweep delete orphaned objects again."`
	SweepPrefix  jobSweepPrefix  `cmd:"" help:"Let the sweep delete orphaned objects outside the cluster's own folder."`
	ConfirmClock jobConfirmClock `cmd:"" help:"Let retention and deletion catch up with the clock at once."`
	remote
}

type jobList struct{ anyTable }

func (c *jobList) Run(ctx context.Context, s *session) error {
	work, err := call(ctx, s, s.Maintenance.ListJobs, &api.ListJobsRequest{Table: c.Table})
	if err != nil {
		return err
	}
	return s.show(work, func() {
		printJobs(s.Out, work.Jobs)
		fmt.Fprintln(s.Err, describeCollection(work))
	})
}

func printJobs(out io.Writer, jobs []*api.Job) {
	rows := newTable(out, "JOB", "KIND", "TABLE", "STATE", "FOR", "ATTEMPTS", "STUCK ON")
	for _, j := range jobs {
		rows.row(j.Id, j.Kind, j.Table, j.State, age(j.Since), j.Attempts, j.StuckOn)
	}
	rows.flush()
}

func age(since *timestamppb.Timestamp) time.Duration {
	return roughly(max(0, time.Since(since.AsTime())))
}

func describeCollection(work *api.ListJobsResponse) string {
	text := count(work.GetTombstones(), "object") + " to delete"
	if work.GetSweepHeld() {
		text += "; the orphan sweep is held"
	}
	if behind := work.GetClockBehind().AsDuration(); behind >= time.Minute {
		text += fmt.Sprintf("; retention and deletion run %s behind the clock", formatDuration(roughly(behind)))
	}
	return text
}

type jobRetry struct {
	Job string `arg:"" help:"The job's id, from keelson job list."`
	retriable
}

func (c *jobRetry) Run(ctx context.Context, s *session) error {
	return order(ctx, s, &c.retriable, s.Maintenance.RetryJob, &api.RetryJobRequest{Id: c.id(), Job: c.Job}, "Asked for another attempt")
}

type jobConfirmClock struct {
	Time moment `arg:"" help:"The present time by a clock that you trust, or now for this machine's."`
	retriable
}

func (c *jobConfirmClock) Run(ctx context.Context, s *session) error {
	at := c.time(c.Time)
	done := "Confirmed the time " + formatCell(at.UTC())
	switch ahead := time.Until(at); {
	case ahead > confirmAhead:
		return usageError("%s has not come yet by this machine's clock", formatCell(at.UTC()))
	case ahead < -confirmAhead:
		done = fmt.Sprintf("Confirmed only that %s has passed, so retention catches up no further", formatCell(at.UTC()))
	}
	return order(ctx, s, &c.retriable, s.Maintenance.ConfirmClock, &api.ConfirmClockRequest{Id: c.id(), Time: timestamppb.New(at)}, done)
}
