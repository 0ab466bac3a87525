package restore_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// loseUnsynced restores a cluster that has lost a point at some time, and gives the vouches that the restore advises.
func (r ruin) loseUnsynced(t *testing.T, lost int64, meanwhile func(ruin)) ruin {
	r.uploadUnsynced(t, at(lost))
	plan := must(r.plan(t, toTheEnd))
	r = r.apply(t, plan, restore.Options{})
	meanwhile(r)
	for _, rows := range plan.InDoubt() {
		span := &logpb.Span{MinTime: rows.From.UnixNano(), MaxTime: rows.To.UnixNano()}
		r.order(t, &logpb.Order{Table: rows.Table, Action: &logpb.Order_Vouch{Vouch: span}})
	}
	return r
}

func withAnHour(t *testing.T) (r ruin, raw model.File) {
	r = newRuin(t)
	raw = r.save(t, model.Span{Min: 0, Max: hour - 1})
	r.rollUp(t, "hours", firstHour)
	r.checkpoint(t)
	return r, raw
}

func TestTheAdvisedVouchEndsTheDoubtOfAFrozenWindow(t *testing.T) {
	r, raw := withAnHour(t)
	r.expire(t, raw)
	if r = r.loseUnsynced(t, 5, func(ruin) {}); !r.isWhole("hours", firstHour) {
		t.Error("the hour is not whole")
	}
}

func TestTheAdvisedVouchEndsTheDoubtOfAWindowThatFreezesAsRetentionCatchesUp(t *testing.T) {
	r, raw := withAnHour(t)
	r.retain(t, "wind", 2*hour)
	if r = r.loseUnsynced(t, 5, func(r ruin) { r.expire(t, raw) }); !r.isWhole("hours", firstHour) {
		t.Error("the hour is not whole")
	}
}

func TestTheAdvisedVouchEndsNoOtherDoubtOfAFrozenWindow(t *testing.T) {
	r, raw := withAnHour(t)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_LeftBehind{LeftBehind: &logpb.Span{MinTime: 100, MaxTime: 100}}})
	r.expire(t, raw)
	if r = r.loseUnsynced(t, 5, func(ruin) {}); r.isWhole("hours", firstHour) {
		t.Error("the hour is whole, though nobody has vouched for the points that were left behind")
	}
}

func TestTheVouchOfARestoreThatGoesBackEndsNoOlderDoubt(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.save(t, at(hour))
	r.rollUp(t, "hours", firstHour)
	r.land(t, "hours", secondHour)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_LeftBehind{LeftBehind: &logpb.Span{MinTime: 5, MaxTime: 5}}})
	r.checkpoint(t)
	backup := r.backUp(t)
	r.save(t, at(-hour))
	r.save(t, at(hour+1))
	plan := must(r.plan(t, from(backup)))
	r = r.apply(t, plan, restore.Options{})
	for _, rows := range plan.InDoubt() {
		r.order(t, &logpb.Order{Table: rows.Table, Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MinTime: rows.From.UnixNano(), MaxTime: rows.To.UnixNano()}}})
	}
	if r.isWhole("hours", firstHour) || !r.isWhole("hours", secondHour) {
		t.Errorf("the first hour lacks points for good, and it advises %v", plan.InDoubt())
	}
}

func TestTheAdvisedVouchTakesInAWindowThatARollupsRetentionFreezes(t *testing.T) {
	r, _ := withAnHour(t)
	r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "days", Window: 24 * hour}}})
	r.retain(t, "hours", 2*hour)
	r.uploadUnsynced(t, at(5))
	plan := must(r.plan(t, toTheEnd))
	r.apply(t, plan, restore.Options{})
	if got := plan.InDoubt(); len(got) != 1 || got[0].From.UnixNano() != 0 || got[0].To.UnixNano() != 24*hour-1 {
		t.Errorf("it advises %v, and not the first day", got)
	}
}

func TestTheAdvisedVouchEndsTheDoubtOfAWindowThatFreezesAfterTheRestore(t *testing.T) {
	r, raw := withAnHour(t)
	r = r.loseUnsynced(t, hour/2, func(r ruin) { r.expire(t, raw) })
	if !r.isWhole("hours", firstHour) {
		t.Error("the hour is not whole")
	}
}
