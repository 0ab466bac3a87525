package restore_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// syncTo copies every object that passes a test, and deletes none.
func (r ruin) syncTo(t *testing.T, target *bucket.Memory, wanted func(key string) bool) {
	r.archive(t)
	for o, err := range bucket.Objects(t.Context(), r.store, "") {
		check(t, err)
		if wanted(o.Key) {
			body, _, _ := r.store.Get(t.Context(), o.Key)
			check(t, target.Delete(t.Context(), []string{o.Key}))
			must(target.Create(t.Context(), o.Key, body))
		}
	}
}

func everyKey(string) bool { return true }

// onACopy returns a ruin on a copy of the bucket, which must be restored before it runs.
func (r ruin) onACopy(t *testing.T) ruin {
	second := newRuin(t)
	second.store = bucket.NewMemory(time.Now)
	second.recorder.Drop()
	r.syncTo(t, second.store, everyKey)
	return second
}

func expectRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want %q", err, words)
	}
}

func TestACopyThatWasRestoredAndThenCopiedOverIsRefused(t *testing.T) {
	for name, wanted := range map[string]func(string) bool{
		"everything":      everyKey,
		"but the claim":   func(key string) bool { return key != layout.ClaimKey && key != layout.HeadKey },
		"but the archive": func(key string) bool { return !strings.HasPrefix(key, layout.LogPrefix) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			r.checkpoint(t)
			standby := r.onACopy(t).restore(t, toTheEnd)
			standby.checkpoint(t)
			r.save(t, at(1))
			r.syncTo(t, standby.store, wanted)
			_, err := standby.plan(t, toTheEnd)
			expectRefusal(t, err, "two histories")
		})
	}
}

func TestTheCheckpointOfADrillDoesNotPassForTheOriginalsOfTheSameEpoch(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	standby := r.onACopy(t).restore(t, toTheEnd)
	for time := range int64(5) {
		standby.save(t, at(time))
	}
	standby.checkpoint(t)
	r = r.restore(t, toTheEnd)
	r.checkpoint(t)
	r.syncTo(t, standby.store, everyKey)
	_, err := standby.plan(t, toTheEnd)
	expectRefusal(t, err, "two histories")
}

func TestTheBackupOfASecondClusterIsRefused(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	staging := r.onACopy(t).restore(t, toTheEnd)
	for range 3 { // The original's epoch is lower, then the same, and then higher.
		_, err := r.plan(t, from(staging.backUp(t)))
		expectRefusal(t, err, "another history")
		r = r.restore(t, toTheEnd)
	}
}

func TestTheIndexThatACopyOffersHasAllOfItsObjects(t *testing.T) {
	for _, broken := range []bool{false, true} {
		r := newRuin(t)
		r.checkpoint(t)
		r.leaveWitness(t)
		once := r.rewrite(t, r.save(t, at(1)))
		between := r.State.Position().Index
		twice := r.rewrite(t, once)
		r.lose(t, once.Key, twice.Key)
		r.archive(t)
		r.Pass(time.Second)
		r.archive(t)
		if broken {
			r.overwrite(t, r.chain().Key(3), flipABit)
		}
		_, err := r.planAt(t, "standby", restore.Request{To: between})
		whole := refusal[*restore.AbsentError](t, err).Whole
		_, err = r.planAt(t, "standby", toTheEnd)
		if offered := refusal[*restore.AbsentError](t, err).Whole; offered != whole {
			t.Errorf("it offers index %d, and then %d", whole, offered)
		}
		r.apply(t, must(r.planAt(t, "standby", restore.Request{To: whole})), restore.Options{}).shows(t, 1)
	}
}

func TestASurvivorThatAnEarlierRestoreLackedIsNotCalledNeedless(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r.save(t, at(1))
	r.recorder.Drop()
	survivor := r.State
	r = r.restore(t, toTheEnd)
	_, err := r.plan(t, staleBackup(survivor))
	expectRefusal(t, err, fmt.Sprint("--to ", survivor.Position().Index))
	request := staleBackup(survivor)
	request.To = survivor.Position().Index
	r.restore(t, request).shows(t, 1)
}

func TestWithTheClaimLostNoRestoreBuildsOnAnUnfinishedOneThatWentBack(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	back := restore.Request{To: r.State.Position().Index}
	r.save(t, at(1))
	r.archive(t)
	r.lose(t, layout.ClaimKey)
	if must(restore.Plan(t.Context(), on(dying{r.store, layout.ClaimKey, false}), back)).Apply(t.Context(), restore.Options{}) == nil {
		t.Fatal("the first restore did not fail")
	}
	r.restore(t, toTheEnd).shows(t, 1)
}

func TestARestoredCopyCallsNoBackupWholeWhoseObjectsItLacks(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r.leaveWitness(t)
	whole, _ := r.hold(t, "whole")
	uncopied := r.save(t, at(1))
	lacking, _ := r.hold(t, "lacking")
	r.rewrite(t, uncopied)
	r.lose(t, uncopied.Key)
	work := r.apply(t, must(r.planAt(t, "standby", toTheEnd)), restore.Options{}).State.View().Jobs()
	if work.Hold(whole).Late || !work.Hold(lacking).Late {
		t.Errorf("the holds are %v and %v", work.Hold(whole), work.Hold(lacking))
	}
}

// fork is rollBack, with the record of its term that a leader begins with.
func (r ruin) fork(t *testing.T, old *state.State) {
	term := r.Term + 1
	first := old.Position().Index + 1
	record := &logpb.RosterCommand{Change: &logpb.RosterCommand_Term{Term: &logpb.Term{First: first}}}
	check(t, old.Apply(state.Entry{Index: first, Term: term, Data: state.EncodeRoster(record)}).Err())
	r.rollBack(t, old)
}

func TestNoStateOfRolledBackDisksPassesForTheArchives(t *testing.T) {
	for _, checkpointed := range []bool{false, true} {
		r := newRuin(t)
		removed := r.save(t, at(1))
		r.save(t, at(2))
		r.landCheckpoint(t)
		old := r.backUp(t)
		r.Commit(nil, []model.File{removed})
		r.fork(t, old)
		request := staleBackup(r.State)
		if checkpointed {
			r.checkpoint(t)
			request = toTheEnd
		}
		r.restore(t, request).shows(t, 2)
	}
}

func TestABackupThatIsOverAGraceNewerThanACopyIsUsed(t *testing.T) {
	r := newRuin(t)
	r.landCheckpoint(t)
	merged := r.save(t, at(1))
	standby := r.onACopy(t)
	r.rewrite(t, merged)
	r.save(t, at(2))
	(&wanderer{ruin: r, t: t}).collect()
	r.syncTo(t, standby.store, func(key string) bool { return !strings.HasPrefix(key, model.OwnPrefix) })
	standby.restore(t, from(r.backUp(t))).shows(t, 1, 2)
}

// retagged is a copy that has given every original another ETag.
type retagged struct{ bucket.Client }

func (c retagged) Do(ctx context.Context, request bucket.Request) (bucket.Reply, error) {
	const etag = "moved-2"
	alias, adopted := model.ParseAlias(request.Key)
	if adopted && alias.ETag != etag {
		return bucket.Reply{}, bucket.ErrReplaced
	}
	request.Key = model.ObjectKey(request.Key)
	reply, err := c.Client.Do(ctx, request)
	for i, o := range reply.Page {
		if strings.HasPrefix(o.Key, "old/") {
			reply.Page[i].ETag = etag
		}
	}
	return reply, err
}

func TestTheCopyOfAnOriginalIsNotedByTheRestoreAndNotByItsPlan(t *testing.T) {
	r := newRuin(t)
	must(r.store.Create(t.Context(), "old/f.parquet", []byte("rows")))
	const md5OfRows = "df347a373b8f92aa0ae3dd920a5ec2f6"
	r.adopts(t, model.Alias{Object: "old/f.parquet", ID: r.ID(), ETag: md5OfRows})
	r.checkpoint(t)
	notes := func() int {
		page, _, _ := r.store.List(t.Context(), model.OwnPrefix+"copies/", "")
		return len(page)
	}
	plan := must(restore.Plan(t.Context(), on(bucket.Methods{Client: retagged{bucket.ClientOf(r.store)}}), toTheEnd))
	planned := notes()
	r.apply(t, plan, restore.Options{}).shows(t, 1)
	if planned != 0 || notes() != 1 {
		t.Errorf("the plan left %d notes, and the restore %d", planned, notes())
	}
}
