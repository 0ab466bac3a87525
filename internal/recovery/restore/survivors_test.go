package restore_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// unarchived returns the entries that a function adds to the log, and keeps them out of the archive.
func (r ruin) unarchived(t *testing.T, add func()) archive.Tail {
	r.archive(t)
	tail, observe := archive.Tail{Start: r.State.Position()}, r.Observe
	r.Observe = func(e state.Entry) { tail.Entries = append(tail.Entries, e) }
	add()
	r.Observe = observe
	return tail
}

// leave does what a writer with no leader does.
func (r ruin) leave(t *testing.T, writer uint64, tail archive.Tail) {
	check(t, archive.LeaveTail(t.Context(), r.store, writer, tail))
	witness := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: r.State.View().Roster().Epoch}, Writer: writer, Name: "survivor"}
	check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{Left: tail.Last()}))
}

func TestAnUndoPassesTheCommitsThatOnlyASurvivorHad(t *testing.T) {
	for name, later := range map[string]bool{"in that restore": false, "in a later one": true} {
		t.Run(name, func(t *testing.T) {
			r, mistake := mistaken(t)
			r.leave(t, 1, r.unarchived(t, func() { r.save(t, at(5)) }))
			if later {
				r = r.restore(t, toTheEnd)
				r.shows(t, 3, 5)
				r.checkpoint(t)
			}
			r.restore(t, toTheEnd).undo(t, mistake).shows(t, 1, 2, 3, 5)
		})
	}
}

func TestARestoreThatGoesBackRepeatsADeleteThatOnlyASurvivorHad(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	saved := r.save(t, at(2))
	r.checkpoint(t)
	r.Pass(time.Second)
	then := r.Now
	r.Pass(10 * time.Second)
	r.leave(t, 1, r.unarchived(t, func() {
		r.save(t, at(3))
		r.erase(t, "wind", saved.Span)
	}))
	r.restore(t, restore.Request{ToTime: then}).shows(t, 1)
}

func TestARestoreFollowsTheNewestLogThatContinuesTheArchive(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	longest := r.unarchived(t, func() {
		r.save(t, at(1))
		r.save(t, at(2))
	})
	r.leave(t, 1, longest)
	overwritten := archive.Tail{Start: longest.Start, Entries: slices.Clone(longest.Entries[:len(longest.Entries)-1])}
	overwritten.Entries[len(overwritten.Entries)-1].Term++
	r.leave(t, 2, overwritten)
	rolledBack := archive.Tail{Start: longest.Start, Entries: slices.Clone(longest.Entries)}
	rolledBack.Start.Term += 5
	for i := range rolledBack.Entries {
		rolledBack.Entries[i].Term += 5
	}
	r.leave(t, 3, rolledBack)
	r = r.restore(t, toTheEnd)
	if r.shows(t, 1); len(r.report.Caveats) != 1 || r.report.EveryCommit {
		t.Errorf("the report is %+v", r.report)
	}
}

// failingHead is a bucket whose head cannot be replaced.
type failingHead struct{ bucket.Store }

func (s failingHead) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if key == layout.HeadKey {
		return "", errors.New("the power fails")
	}
	return s.Store.Swap(ctx, key, body, etag)
}

func TestARestoreThatWasInterruptedAtItsStopperNeedsNoSurvivorAgain(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r.leave(t, 1, r.unarchived(t, func() { r.save(t, at(1)) }))
	first := must(restore.Plan(t.Context(), on(failingHead{r.store}), toTheEnd))
	expectRefusal(t, first.Apply(t.Context(), restore.Options{}), "the power fails")
	r.lose(t, layout.TailKey(1))
	r.restore(t, toTheEnd).shows(t, 1)
}

func TestARestoreExpectsAsManyWritersAsLastVoted(t *testing.T) {
	r := newRuin(t)
	members := r.State.View().Roster()
	members.ExpectWriters = 5
	r.State.Refound(members)
	r.checkpoint(t)
	r.restore(t, toTheEnd)
	if claim := must(discovery.ReadClaim(t.Context(), r.store)); claim.ExpectWriters != len(members.Voters().New) {
		t.Errorf("it expects %d writers, and the voters were %v", claim.ExpectWriters, members.Voters())
	}
}

func TestADeleteWhoseJobWasNotArchivedStaysInForce(t *testing.T) {
	r := newRuin(t)
	file := r.save(t, at(1))
	r.checkpoint(t)
	erasure := r.erase(t, "wind", firstHour)
	r.unarchived(t, func() { r.purge(t, erasure, file) })
	r = r.restore(t, toTheEnd)
	if r.shows(t); r.pending("wind") != 1 {
		t.Errorf("%d deletes are pending, and the job must run again", r.pending("wind"))
	}
}
