package state_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnIDThatTheSweepSpendsTwiceLeavesTheSnapshotReadable(t *testing.T) {
	l := statetest.New(t)
	send := func(command *logpb.JobsCommand) {
		data, err := state.EncodeJobs(model.ID{}, command)
		if err != nil {
			t.Fatal(err)
		}
		mustSave(t, l.Apply(data))
	}
	sweep, twice := &logpb.Job{Id: l.ID().Bytes(), Kind: jobs.Sweep}, l.ID().Bytes()
	send(&logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: l.Term, Jobs: []*logpb.Job{sweep}}}})
	committed := l.File("wind", "a", model.Span{Min: l.Now.UnixNano(), Max: l.Now.UnixNano()})
	l.Commit([]model.File{committed}, nil)
	result := &logpb.JobResult{Spent: [][]byte{committed.ID.Bytes(), twice, twice}}
	send(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: sweep.Id, Result: result}}})

	var stored bytes.Buffer
	if err := snapshot.Write(&stored, l.State.View()); err != nil {
		t.Fatal(err)
	}
	if _, err := snapshot.Read(&stored); err != nil {
		t.Fatal(err)
	}
}

func TestALearnerFollowsTheSweepOfAnIDThatItHasDropped(t *testing.T) {
	l := statetest.New(t)
	learner := learnerOf(t, l)
	orphan := l.IDAt(l.Now.Add(time.Hour))
	for _, result := range []*logpb.JobResult{{Spent: [][]byte{orphan.Bytes()}}, {Orphans: []string{"test/" + orphan.String()}}} {
		sweep := &logpb.Job{Id: l.ID().Bytes(), Kind: jobs.Sweep}
		for _, command := range []*logpb.JobsCommand{
			{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: l.Term, Jobs: []*logpb.Job{sweep}}}},
			{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: sweep.Id, Result: result}}},
		} {
			data, err := state.EncodeJobs(model.ID{}, command)
			if err != nil {
				t.Fatal(err)
			}
			mustSave(t, l.Apply(data))
		}
		l.Now = l.Now.Add(2 * time.Hour) // An outage takes the wall clock past the id, and leaves destructive time behind.
		l.Pass(0)
	}
	if learner.View().Spent(orphan) || learner.View().Hash() != l.State.View().Hash() {
		t.Fatal("the learner has kept the id, or has another state than the writer")
	}
}
