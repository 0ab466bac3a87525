package restore_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

func TestGoingBackPastAnExpiryAloneDoubtsNoRow(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	sums := r.rollUp(t, "hours", firstHour)
	r.expire(t, sums)
	r.checkpoint(t)
	backup := r.backUp(t)
	r.expire(t, raw)
	if doubted := r.restore(t, from(backup)).report.Doubted; len(doubted) > 0 {
		t.Errorf("it doubts %v, in which no point was given up", doubted)
	}
}

func TestGoingForwardEndsTheDoubtOfThePointsThatReturn(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	backup := r.backUp(t)
	r.save(t, at(1))
	end := r.State.Position().Index
	r = r.restore(t, from(backup)).restore(t, restore.Request{To: end})
	r.shows(t, 1)
	r.rollUp(t, "hours", firstHour)
	if !r.isWhole("hours", firstHour) {
		t.Error("every point is back, and their window is not whole")
	}
}

// The first restore has doubted that hour already, so the two states show nothing of the point.
func TestGoingForwardDoubtsAPointThatCameAndExpiredInBetween(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	backup := r.backUp(t)
	r.save(t, firstHour)
	end := r.State.Position().Index
	r = r.restore(t, from(backup))
	r.expire(t, r.save(t, at(1)))
	r = r.restore(t, restore.Request{To: end})
	r.rollUp(t, "hours", firstHour)
	if r.isWhole("hours", firstHour) {
		t.Errorf("the report is %+v", r.report)
	}
}

// In each history a late point has expired, and the archive lacks its commit.
func TestNoDoubtEndsOnTheWordOfAnArchiveThatLacksCommits(t *testing.T) {
	lateRowExpires := func(t *testing.T, r ruin) { r.expire(t, r.save(t, at(1))) }
	inALostSegment := func(t *testing.T, r ruin) {
		lateRowExpires(t, r)
		r.archive(t)
		r.Pass(0)
		r.checkpoint(t)
		r.lose(t, r.chain().Key(2))
	}
	beyondItsEnd := func(t *testing.T, r ruin) {
		observe := r.Observe
		r.Observe = nil
		lateRowExpires(t, r)
		r.copyOfState(t, checkpoint.ManifestKey(r.State.View(), model.NewID()))
		r.Observe = observe
	}
	for name, hide := range map[string]func(*testing.T, ruin){"a segment is lost": inALostSegment, "a checkpoint is ahead": beyondItsEnd} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			r.checkpoint(t)
			first, again := r.backUp(t), r.backUp(t)
			hide(t, r)
			for i, backup := range []*state.State{first, again} {
				r = r.apply(t, must(restore.Plan(t.Context(), on(r.store), from(backup))), restore.Options{})
				r.save(t, at(2))
				r.rollUp(t, "hours", firstHour)
				if r.isWhole("hours", firstHour) {
					t.Errorf("after restore %d the report is %+v", i+1, r.report)
				}
				r.archive(t)
			}
		})
	}
}

func TestRowsThatHaveExpiredAndGoneSinceTheBackupLeaveNoWindowWhole(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	r.checkpoint(t)
	backup := r.backUp(t)
	r.expire(t, raw)
	r.lose(t, raw.Key)
	r = r.restore(t, from(backup))
	r.save(t, at(2))
	r.rollUp(t, "hours", firstHour)
	if r.isWhole("hours", firstHour) {
		t.Errorf("the report is %+v", r.report)
	}
}
