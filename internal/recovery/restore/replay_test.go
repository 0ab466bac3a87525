package restore_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

var toTheEnd restore.Request

func (r ruin) chain() archive.Chain {
	return archive.Chain{Runtime: machine.System(), Store: r.store, Cluster: "test", Epoch: r.State.View().Roster().Epoch}
}

func TestARestoreHasAllThatWasArchivedAndDoubtsNothing(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	r.lose(t, raw.Key)
	r.save(t, at(r.Now.UnixNano()))
	r.erase(t, "solar", firstHour)
	r.Apply(r.Encode(model.Change{Remove: []model.File{raw}})) // It is refused.
	r.Pass(time.Second)
	old, hash := r.State.View(), r.State.View().Catalog().Records().Hash()

	for epoch := range uint64(3) { // The second has no checkpoint, and the third no segment either.
		if r = r.restore(t, toTheEnd); epoch == 1 {
			r.recorder.Drop()
		}
		view := r.State.View()
		if !r.report.Lossless || r.report.Start.Epoch != epoch+2 || view.Catalog().Records().Hash() != hash || r.pending("solar") != 1 {
			t.Fatalf("the report is %+v", r.report)
		}
		if !r.isWhole("hours", firstHour) || r.counted("hours") != 1 || view.Jobs().Table("wind").Retention.GetKeep() != hour {
			t.Errorf("the tables are %+v and %+v", view.Jobs().Table("wind"), view.Jobs().Table("hours"))
		}
		if !view.Jobs().Sweep().Held {
			t.Error("the sweep is not held")
		}
		for loss := range view.Jobs().LossesSince(old.Jobs()) {
			t.Errorf("it doubts %+v", loss)
		}
	}
}

// Each of these lost a confirmed write when a restore went by the objects' ids and times.
func TestARestoreGoesByNoClock(t *testing.T) {
	for name, write := range map[string]func(ruin){
		"committed long after its upload": func(r ruin) {
			file := r.upload(t, "wind", at(1))
			r.Pass(2 * time.Minute)
			r.checkpoint(t)
			r.Commit([]model.File{file}, nil)
		},
		"uploaded before a delete, and committed after it": func(r ruin) {
			file := r.upload(t, "wind", at(1))
			r.Pass(2 * time.Second)
			r.erase(t, "wind", firstHour)
			r.Commit([]model.File{file}, nil)
		},
		"just after a delete": func(r ruin) {
			r.erase(t, "wind", firstHour)
			r.save(t, at(1))
		},
		"under way as the clocks are set back": func(r ruin) {
			reserved := r.State.Position().Index
			r.Apply(statetest.Tick(r.State.Level(), r.Now.Add(10*time.Minute), 0))
			r.checkpoint(t)
			r.Pass(0)
			check(t, r.Apply(r.Encode(model.Change{Add: []model.File{r.upload(t, "wind", at(1))}, AsOf: reserved})).Err())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			r.checkpoint(t)
			r.upload(t, "wind", at(2)) // It is never committed.
			write(r)
			r.restore(t, toTheEnd).shows(t, 1)
		})
	}
}

func TestARestoreFencesTheArchive(t *testing.T) {
	atBothLevels(t, func(t *testing.T, r ruin) {
		backup, chain := r.backUp(t), r.chain()
		r.Pass(time.Second)
		r.checkpoint(t)
		r.restore(t, from(backup))
		if last := must(chain.Last(t.Context())); last == nil || !last.Stopper {
			t.Errorf("the chain ends with %+v", last)
		}
	})
}

// beforeTheStopper runs a function just before a segment is created.
type beforeTheStopper struct {
	bucket.Store
	do func()
}

func (b beforeTheStopper) Create(ctx context.Context, key string, body []byte) (string, error) {
	if strings.HasPrefix(key, layout.LogPrefix) {
		b.do()
	}
	return b.Store.Create(ctx, key, body)
}

func TestARestoreThatLosesTheRaceForTheNextSegmentChangesNothing(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	plan := must(restore.Plan(t.Context(), on(beforeTheStopper{r.store, func() { r.save(t, at(1)); r.archive(t) }}), toTheEnd))
	err := plan.Apply(t.Context(), restore.Options{})
	if head, _, _ := layout.ReadHead(t.Context(), r.store); !errors.Is(err, restore.ErrAlive) || head.Epoch != 1 {
		t.Errorf("got %v, and the head %+v", err, head)
	}
}

func TestARestoreSkipsNoHoleAndRepeatsTheDeletesBehindIt(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		r := newRuin(t)
		r.checkpoint(t)
		r.save(t, model.Span{Min: 1, Max: 2})
		r.archive(t)
		good := r.State.Position().Index
		r.save(t, at(3))
		r.archive(t)
		r.erase(t, "wind", at(2))
		r.archive(t)
		if r.lose(t, r.chain().Key(3)); damaged {
			must(r.store.Create(t.Context(), r.chain().Key(3), []byte("no segment")))
		}
		_, err := r.plan(t, toTheEnd)
		if broken, ok := errors.AsType[*past.BrokenError](err); !ok || broken.Good != good || !errors.Is(err, archive.ErrHole) {
			t.Fatalf("got %v", err)
		}
		r = r.restore(t, restore.Request{To: good})
		if r.shows(t, 1); r.report.Lossless || !r.report.DoubtsAll {
			t.Errorf("the report is %+v", r.report)
		}
	}
}

// After a long outage of the bucket the chain resumes from a checkpoint. Without that one, there is a hole.
func TestARestoreStartsFromTheCheckpointThatTheChainResumesFrom(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	before := must(r.chain().Last(t.Context())).Cursor
	r.save(t, at(1))
	r.recorder.Drop()
	key := checkpoint.ManifestKey(r.State.View(), model.NewID())
	r.copyOfState(t, key)
	must(r.chain().Extend(t.Context(), &archive.Segment{After: before, Resume: &archive.Checkpoint{Key: key, Position: r.State.Position()}}))
	r.save(t, at(2))
	if plan := must(r.plan(t, toTheEnd)); !plan.Lossless || plan.Files != 3 {
		t.Errorf("the report is %+v", plan.Report)
	}
	r.lose(t, key)
	if _, err := r.plan(t, toTheEnd); !errors.Is(err, archive.ErrHole) {
		t.Errorf("got %v", err)
	}
}

func TestAReplayFailsOnAnotherResultOrHash(t *testing.T) {
	for name, forge := range map[string]func(*archive.Segment){
		"is now valid": func(s *archive.Segment) { s.Entries[0].Verdict = state.Verdict(model.Conflict) },
		"has the hash": func(s *archive.Segment) { s.Hash++ },
	} {
		r := newRuin(t)
		r.checkpoint(t)
		good := r.State.Position().Index
		r.save(t, at(1))
		r.archive(t)
		last := must(r.chain().Last(t.Context()))
		r.lose(t, r.chain().Key(last.Cursor.Number))
		forge(last)
		must(r.chain().Extend(t.Context(), last))
		_, err := r.plan(t, toTheEnd)
		if broken, ok := errors.AsType[*past.BrokenError](err); !ok || broken.Good != good || !strings.Contains(err.Error(), name) {
			t.Errorf("got %v", err)
		}
	}
}

// A copy of a bucket is made in no order. To drop a merge's output would lose the rows of its inputs.
func TestARestoreOfACopyNamesTheLastIndexWhoseObjectsAreAllThere(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	inputs := []model.File{r.save(t, at(1)), r.save(t, at(2))}
	merged := r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	r.Commit([]model.File{merged}, inputs)
	r.lose(t, merged.Key)
	_, err := r.plan(t, toTheEnd)
	absent, ok := errors.AsType[*restore.AbsentError](err)
	if !ok {
		t.Fatalf("got %v", err)
	}
	if plan := must(r.plan(t, restore.Request{To: absent.End})); len(plan.Missing) != 1 {
		t.Errorf("the report is %+v", plan.Report)
	}
	r.restore(t, restore.Request{To: absent.Whole}).shows(t, 1, 2)
}

// leaveWitness stores that of a writer which has used the bucket named prod.
func (r ruin) leaveWitness(t *testing.T) {
	cluster := discovery.Cluster{ID: "test", Epoch: r.State.View().Roster().Epoch}
	witness := discovery.Witness{Cluster: cluster, Writer: 1, Bucket: placeOf("prod").String()}
	check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{}))
}

func placeOf(name string) bucket.Place { return bucket.Place{Location: bucket.Location{Bucket: name}} }

// planAt is plan, for a bucket that has a name.
func (r ruin) planAt(t *testing.T, name string, request restore.Request) (*restore.Restore, error) {
	r.archive(t)
	return restore.Plan(t.Context(), watching(r.store, restore.Watch{Place: placeOf(name), Ask: nothingListens}), request)
}

func TestTheUsualRestoreNamesALostObjectAndKeepsItsFile(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r.leaveWitness(t)
	lost := r.save(t, at(1))
	r.lose(t, lost.Key)
	r = r.apply(t, must(r.planAt(t, "prod", toTheEnd)), restore.Options{})
	if r.shows(t, 1); len(r.report.Lost) != 1 || r.report.Lost[0].Key != lost.Key {
		t.Errorf("the report is %+v", r.report)
	}
}

// unlistable fails a listing of the whole bucket.
type unlistable struct{ bucket.Store }

func (u unlistable) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if prefix == "" {
		return nil, false, errThrottled
	}
	return u.Store.List(ctx, prefix, after)
}

func TestNoRestoreGoesOnWithoutListingTheBucket(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r.leaveWitness(t)
	for _, endpoint := range []string{"", "http://mirror"} {
		watch := restore.Watch{Place: bucket.Place{Location: placeOf("prod").Location, Endpoint: endpoint}, Ask: nothingListens}
		_, err := restore.Plan(t.Context(), watching(unlistable{r.store}, watch), toTheEnd)
		if !errors.Is(err, errThrottled) {
			t.Errorf("at %q: %v", endpoint, err)
		}
	}
}

func TestARestoreAtAnotherEndpointRefusesToLackAnObject(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r.leaveWitness(t)
	r.lose(t, r.save(t, at(1)).Key)
	r.archive(t)
	watch := restore.Watch{Place: bucket.Place{Location: placeOf("prod").Location, Endpoint: "http://mirror"}, Ask: nothingListens}
	_, err := restore.Plan(t.Context(), watching(r.store, watch), toTheEnd)
	if len(refusal[*restore.AbsentError](t, err).Files) != 1 {
		t.Errorf("got %v", err)
	}
}

func TestABucketWithAnArchiveAndNoWitnessCountsAsACopy(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	if plan := must(r.planAt(t, "standby", toTheEnd)); plan.Lossless || !plan.Copy {
		t.Errorf("the report is %+v", plan.Report)
	}
}

// The original may have confirmed points that were never copied, for any time that its retention took.
func TestARestoredCopyIsNotWholeWhereTheOriginalTookWrites(t *testing.T) {
	for _, watch := range []restore.Watch{
		{Place: bucket.Place{Location: bucket.Location{Bucket: "standby"}}, Ask: nothingListens},
		{Place: bucket.Place{Location: bucket.Location{Bucket: "prod"}, Endpoint: "http://mirror"}},
	} {
		r := newRuin(t)
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "seconds", Window: int64(time.Second)}}})
		r.retain(t, "wind", hour)
		r.checkpoint(t)
		closed := at(r.Now.Add(-2 * time.Hour).UnixNano())
		witness := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1, Bucket: "s3://prod/"}
		check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{}))
		before, after := at(r.Now.Add(-10*time.Second).UnixNano()), at(r.Now.Add(10*time.Second).UnixNano())
		r = r.apply(t, must(restore.Plan(t.Context(), watching(r.store, watch), toTheEnd)), restore.Options{})
		if !r.report.Copy || !r.isWhole("seconds", closed) || r.isWhole("seconds", before) || r.isWhole("seconds", after) {
			t.Errorf("the report is %+v", r.report)
		}
	}
}

func nothingListens(context.Context, string) (string, error) { return "", nil }

func TestTheWayForwardIsHeldUntilTheSweepIsReleased(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	shared := r.save(t, at(1))
	back := r.State.Position().Index
	r.save(t, at(2))
	r.checkpoint(t)
	end := r.State.Position().Index
	r = r.restore(t, restore.Request{To: back})
	r.Commit([]model.File{r.upload(t, "wind", at(1))}, []model.File{shared})
	r.Pass(2 * time.Hour)
	r = r.restore(t, restore.Request{To: end})
	if r.shows(t, 1, 2); len(r.report.Missing) > 0 {
		t.Errorf("the restore has left out %v", r.report.Missing)
	}
	r.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}})
	r.Pass(time.Second)
	for hold := range r.State.View().Jobs().Holds(jobs.Clock(r.State.Clock())) {
		t.Errorf("the release has left %v", hold)
	}
}

func TestARestoreGoesBackToAnIndexOrATimeAndForwardAgain(t *testing.T) {
	for _, byTime := range []bool{false, true} {
		r := newRuin(t)
		r.checkpoint(t)
		r.save(t, model.Span{Min: 1, Max: 2})
		early, late := r.upload(t, "wind", at(1)), r.upload(t, "wind", at(3))
		r.Now = r.Now.Add(10 * time.Millisecond)
		r.Commit([]model.File{early}, nil) // No tick lies between the two.
		request := restore.Request{To: r.State.Position().Index}
		if byTime {
			request = restore.Request{ToTime: r.Now.Add(time.Millisecond)}
		}
		want := r.State.Position().Index
		r.Now = r.Now.Add(10 * time.Millisecond)
		r.Commit([]model.File{late}, nil)
		r.Pass(time.Second)
		r.erase(t, "wind", at(2))
		r.checkpoint(t)
		end := r.State.Position().Index

		r = r.restore(t, request)
		if r.shows(t, 1); r.report.Source.Index != want || r.report.Lossless {
			t.Errorf("the report is %+v", r.report)
		}
		r.checkpoint(t)
		r.restore(t, restore.Request{To: end}).shows(t, 1, 3)
	}
}

func TestRetentionStaysLateUnlessTheOperatorConfirmsTheTime(t *testing.T) {
	for _, confirms := range []bool{false, true} {
		r, options := newRuin(t), restore.Options{}
		if r.checkpoint(t); confirms {
			options.ConfirmedTime = time.Now().Add(time.Hour) // It counts only as far as the clocks agree.
		}
		r = r.apply(t, must(r.plan(t, toTheEnd)), options)
		if lag := r.report.Start.Time.Sub(time.Unix(0, r.State.Clock().Now)); lag < 0 || (lag == 0) != confirms || !confirms && lag < 59*time.Second {
			t.Errorf("with the time confirmed (%v), retention is %v late", confirms, lag)
		}
	}
}

// staleBackup goes through the file's format.
func staleBackup(s *state.State) restore.Request {
	var file bytes.Buffer
	if err := errors.Join(snapshot.Write(&file, s.View()), past.EndBackup(&file, true)); err != nil {
		panic(err)
	}
	return restore.Request{From: must(past.ReadBackup(&file))}
}

func TestASurvivorCountsOnlyIfItIsAheadOfTheArchive(t *testing.T) {
	for _, learner := range []bool{false, true} {
		for _, ahead := range []bool{false, true} {
			r := newRuin(t)
			r.landCheckpoint(t)
			r.save(t, at(1))
			behind := staleBackup(r.State)
			r.save(t, at(2))
			r.archive(t)
			r.save(t, at(3))
			r.recorder.Drop()
			if learner {
				r.State.Follow()
			}
			if ahead {
				r = r.restore(t, staleBackup(r.State))
				r.shows(t, 1, 2, 3)
			} else {
				r = r.restore(t, behind)
				r.shows(t, 1, 2)
			}
			if !r.report.Lossless {
				t.Errorf("the report is %+v", r.report)
			}
		}
	}
}

func TestASurvivorBridgesAHole(t *testing.T) {
	r := newRuin(t)
	r.landCheckpoint(t)
	r.archive(t)
	r.save(t, at(1))
	r.archive(t)
	hole := must(r.chain().Last(t.Context())).Cursor.Number
	r.save(t, at(2))
	survivor := staleBackup(r.State)
	survivor.From.State.Follow()
	r.Apply(r.Encode(model.Change{Add: []model.File{r.kept}})) // Only a writer knows that its id is used.
	r.save(t, at(3))
	r.archive(t)
	r.lose(t, r.chain().Key(hole))
	r.restore(t, survivor).shows(t, 1, 2, 3)
}

func TestASurvivorWhoseDiskWasRolledBackIsNotUsed(t *testing.T) {
	for name, lost := range map[string]func(ruin){
		"a checkpoint": func(r ruin) { r.save(t, at(1)); r.landCheckpoint(t) },
		"a write":      func(r ruin) { r.save(t, at(1)) },
		"a delete":     func(r ruin) { r.erase(t, "wind", at(2)) },
	} {
		for _, halts := range []bool{false, true} {
			r := newRuin(t)
			r.save(t, at(2))
			r.landCheckpoint(t)
			old := r.backUp(t)
			lost(r)
			want := r.shown()
			if r.rollBack(t, old); halts {
				r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: &logpb.JobsCommand_Halt{Term: r.Term, Reason: "rolled back"}}})
			}
			// The first attempt replaces the head, and then fails.
			fork := r.State
			if must(restore.Plan(t.Context(), on(dying{r.store, layout.ClaimKey, false}), staleBackup(fork))).Apply(t.Context(), restore.Options{}) == nil {
				t.Fatal("the first attempt did not fail")
			}
			for range 2 {
				t.Run(name, func(t *testing.T) { r.restore(t, staleBackup(fork)).shows(t, want...) })
				r.recorder.Drop()
			}
		}
	}
}

// At level 4 nothing stops such disks from confirming a delete.
func TestADeleteOnDisksThatWereRolledBackIsRepeated(t *testing.T) {
	r := newRuinAt(t, level.Four)
	old := r.backUp(t)
	r.save(t, at(1))
	r.checkpoint(t)
	r.State = old
	r.erase(t, "solar", firstHour)
	r.rollBack(t, old)
	r = r.restore(t, from(old))
	if r.shows(t, 1); r.pending("solar") != 1 || len(r.report.Caveats) != 1 {
		t.Errorf("the report is %+v", r.report)
	}
}

func TestABucketWithNoArchiveRestoresToItsCheckpointOnlyIfThatIsNamed(t *testing.T) {
	const want = level.Served
	for _, stored := range []level.Level{level.Two, level.Three, level.Four} {
		r := newRuinAt(t, stored)
		r.save(t, at(1))
		if r.setRollup(t, "hours"); stored >= level.Three {
			r.land(t, "hours", firstHour)
		}
		r.checkpoint(t)
		later := r.save(t, at(2))
		_, err := r.plan(t, toTheEnd)
		r = r.restore(t, restore.Request{To: refusal[*restore.UnarchivedError](t, err).Last})
		if r.shows(t, 1); r.State.Level() != want || must(discovery.ReadClaim(t.Context(), r.store)).Level != want || r.isWhole("hours", firstHour) {
			t.Errorf("level %d is restored at level %d, and the hour is whole: %v", stored, r.State.Level(), r.isWhole("hours", firstHour))
		}
		if r.report.Archived || len(r.report.Unlisted) != 1 || r.report.Unlisted[0].Key != later.Key {
			t.Errorf("the report is %+v", r.report)
		}
	}
}

func TestAWitnessShowsThatTheArchiveHasLostItsEnd(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	good := r.State.Position().Index
	r.save(t, at(1))
	r.archive(t)
	witness := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1, Bucket: placeOf("prod").String()}
	check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{Term: 9, Segment: 2}))
	r.lose(t, r.chain().Key(2))
	if _, err := r.planAt(t, "prod", toTheEnd); refusal[*past.BrokenError](t, err).Good != good {
		t.Errorf("got %v", err)
	}
}
