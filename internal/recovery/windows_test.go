package recovery_test

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// counted returns how often a rollup shows the row of the first hour.
func (h *host) counted(table string) (times int) {
	for file := range h.State.View().Files(model.Selection{Table: table, Span: firstHour}) {
		if !file.Hides(firstHour.Min, nil) {
			times++
		}
	}
	return times
}

func (h *host) isWhole(span model.Span) bool {
	until, _ := h.State.View().Jobs().WholeUntil("hours", span, h.Log.Now.UnixNano())
	return until > span.Max
}

// outlived restores a backup from before an hour of which only the rollup is left, and sets that again.
func outlived(t *testing.T) *host {
	h := outlivedUnset(t)
	h.setRollup(t, "hours")
	return h
}

func outlivedUnset(t *testing.T) *host {
	r := newRuin(t)
	backup := r.backUp(t)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	check(t, r.store.Delete(t.Context(), []string{raw.Key}))
	r.checkpoint(t)
	return r.restore(t, backup)
}

func TestARollupWhoseRawRowsAreGoneIsTakenBack(t *testing.T) {
	h := outlived(t)
	for range 2 {
		if taken := h.takeBack(t); h.counted("hours") != 1 || len(taken.Left) > 0 {
			t.Fatalf("got %+v, and the hour is counted %d times", taken, h.counted("hours"))
		}
		check(t, h.store.Delete(t.Context(), []string{"_keelson/restores/2.json.taken"}))
	}
	if !h.State.View().Jobs().Table("hours").Rollup.IsFrozen(firstHour) {
		t.Error("the window could be made again from nothing")
	}
}

func TestARollupsWindowIsTakenBackAfterASecondRestore(t *testing.T) {
	for _, between := range []string{"nothing", "take-back", "a point"} {
		for _, fromFirst := range []bool{false, true} {
			r := newRuin(t)
			r.setRollup(t, "hours")
			backup, again := r.backUp(t), r.backUp(t)
			r.outlive(t)
			r.checkpoint(t)
			h := r.restore(t, backup)
			switch between {
			case "take-back":
				h.takeBack(t)
			case "a point":
				h.reopen(t)
				h.save(t, firstHour)
			}
			if h.checkpoint(t); !fromFirst {
				again = nil
			}
			if h = h.restore(t, again); between != "a point" {
				h.tookBack(t, "hours")
			} else if taken := h.takeBack(t); h.counted("hours") != 0 || len(taken.Left) != 1 {
				t.Errorf("the old window has taken the place of a later point: %+v", taken)
			}
		}
	}
}

func TestAnEarlierPointKeepsNoWindowFromBeingTakenBack(t *testing.T) {
	h := outlived(t)
	h.save(t, model.Span{Min: -1, Max: -1})
	h.tookBack(t, "hours")
}

func TestADeleteThatCutsAWindowKeepsOnlyItsOwnSeriesFromBeingTakenBack(t *testing.T) {
	h := outlived(t)
	h.reopen(t)
	rows := &logpb.RowDelete{Id: h.ID().Bytes(), MinTime: 1, MaxTime: 1, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "erased"}}}
	h.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: rows}})
	var hidden []model.Delete
	h.rewritten = func(file model.File) { hidden = file.PendingDeletes }
	if taken := h.takeBack(t); h.counted("hours") != 1 || len(taken.Left) != 1 || h.isWhole(firstHour) || len(hidden) != 1 || hidden[0].Span != firstHour {
		t.Errorf("got %+v; the hour is counted %d times, less %+v", taken, h.counted("hours"), hidden)
	}
}

// tookBack fails unless the first hour is counted once, by a copy, and nothing is left.
func (h *host) tookBack(t *testing.T, table string) {
	t.Helper()
	if taken := h.takeBack(t); h.counted(table) != 1 || taken.Rows == 0 || len(taken.Left) > 0 || !h.State.View().Jobs().Table(table).Rollup.IsFrozen(firstHour) {
		t.Errorf("got %+v, and %s counts the hour %d times", taken, table, h.counted(table))
	}
}

// outlive saves and rolls up a point of the first hour, and lets it expire and its object go.
func (r ruin) outlive(t *testing.T) (sums model.File) {
	raw := r.save(t, firstHour)
	sums = r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	check(t, r.store.Delete(t.Context(), []string{raw.Key}))
	return sums
}

func TestAFrozenWindowThatWasLoadedAgainIsTakenBack(t *testing.T) {
	for _, held := range []bool{true, false} {
		r := newRuin(t)
		old := r.outlive(t)
		backup := r.backUp(t)
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Reopen{Reopen: &logpb.Span{MinTime: firstHour.Min, MaxTime: firstHour.Max}}})
		if r.outlive(t); !held {
			check(t, r.store.Delete(t.Context(), []string{old.Key}))
		}
		r.checkpoint(t)
		h := r.restore(t, backup)
		if held { // The restore may have been for the sake of the old window.
			if taken := h.takeBack(t); taken.Rows > 0 || len(taken.Left) != 1 || h.counted("hours") != 1 {
				t.Errorf("before the reopen is repeated, got %+v", taken)
			}
			h.reopen(t) // The restore has cleared the retention.
		}
		h.tookBack(t, "hours")
	}
}

func TestAFrozenWindowIsTakenBackThoughSomeOfItsRawRowsAreBack(t *testing.T) {
	r := newRuin(t)
	old := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	backup := r.backUp(t)
	r.outlive(t)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	r.expire(t, old)
	r.checkpoint(t)
	r.restore(t, backup).tookBack(t, "hours")
}

func TestARollupOfARollupIsTakenBackOnlyIfItsSourceIsNot(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		r := newRuin(t)
		r.setRollup(t, "hours")
		r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "upper", Window: 2 * hour}}})
		backup, both := r.backUp(t), model.Span{Min: 0, Max: 2*hour - 1}
		raw := r.save(t, both)
		sums := r.land(t, "hours", both)
		r.land(t, "upper", both)
		r.expire(t, raw)
		check(t, r.store.Delete(t.Context(), []string{raw.Key}))
		r.checkpoint(t)
		h := r.restore(t, backup)
		if damaged {
			check(t, r.store.Delete(t.Context(), []string{sums.Key}))
			must(r.store.Create(t.Context(), sums.Key, []byte("rots")))
			if taken := h.takeBack(t); len(taken.Left) != 1 || h.counted("upper") != 1 {
				t.Errorf("got %+v, and the upper window is counted %d times", taken, h.counted("upper"))
			}
			continue
		}
		taken := h.takeBack(t)
		if upper := h.State.View().Jobs().Table("upper").Rollup; len(taken.Left) > 0 || h.counted("hours") != 1 || upper.HasFrozen(both) || upper.InputIndex(both) == 0 {
			t.Errorf("got %+v; the upper window is frozen: %v", taken, upper.HasFrozen(both))
		}
	}
}

func TestARollupOfARollupIsTakenBackIfItsSourceHasLostRowsSinceTheRestore(t *testing.T) {
	setUpper := &logpb.Order{Table: "hours", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "upper", Window: 2 * hour}}}
	for _, expires := range []bool{true, false} {
		r, both := newRuin(t), model.Span{Min: 0, Max: 2*hour - 1}
		raw := r.save(t, both)
		sums := r.rollUp(t, "hours", both)
		r.expire(t, raw)
		backup := r.backUp(t)
		r.order(t, setUpper)
		r.land(t, "upper", both)
		r.checkpoint(t)
		h := r.restore(t, backup)
		if expires {
			h.expire(t, sums)
		} else {
			h.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Lost{Lost: jobs.InputOf(sums)}})
		}
		h.order(t, setUpper)
		h.tookBack(t, "upper")
	}
}

func TestAMergeThatIsTakenBackIsCountedOnBothSidesOfAFrozenWindow(t *testing.T) {
	r := newRuin(t)
	nth := func(n int64) model.Span { return model.Span{Min: n * hour, Max: (n+1)*hour - 1} }
	var raws []model.File
	for _, window := range []model.Span{nth(0), nth(2), nth(4)} {
		raws = append(raws, r.save(t, window))
		r.rollUp(t, "hours", window)
	}
	for _, raw := range raws {
		r.expire(t, raw)
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	}
	backup := r.backUp(t)
	r.upload(t, "wind", model.Span{Min: hour, Max: 3 * hour})
	h := r.restore(t, backup)
	taken, rollup := h.takeBack(t), h.State.View().Jobs().Table("hours").Rollup
	if len(taken.Doubts) > 0 || rollup.HasFrozen(nth(1)) || rollup.HasFrozen(nth(3)) || !rollup.IsFrozen(nth(2)) {
		t.Errorf("got %+v, and the frozen windows are %v", taken, rollup.Frozen(model.AllTime()))
	}
}

func TestRowsThatHavePassedTheRetentionSinceAreTakenBackForTheirRollup(t *testing.T) {
	for _, rolledUp := range []bool{true, false} {
		r := newRuin(t)
		if rolledUp {
			r.setRollup(t, "hours")
		}
		backup := r.backUp(t)
		r.save(t, firstHour)
		r.checkpoint(t)
		h := r.restore(t, backup)
		h.retain(t, "wind", hour)
		if taken := h.takeBack(t); (len(h.shown()) > 0) != rolledUp || (len(taken.Left) == 0) != rolledUp {
			t.Errorf("with a rollup: %v; the table shows %v after %+v", rolledUp, h.shown(), taken)
		}
	}
}

func TestAWindowThatIsTakenBackUndoesNothingThatOvertakesIt(t *testing.T) {
	// Without this, a delete on the rollup is refused until take-back has ended.
	vouch := &logpb.Order{Table: "wind", Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MinTime: firstHour.Min, MaxTime: firstHour.Max}}}
	for name, overtake := range map[string]func(*host){
		"a write":            func(h *host) { h.reopen(t); h.save(t, firstHour) },
		"a delete":           func(h *host) { h.order(t, vouch); h.erase(t, "hours", firstHour) },
		"a delete below":     func(h *host) { h.erase(t, "wind", firstHour) },
		"a delete of a part": func(h *host) { h.reopen(t); h.erase(t, "wind", model.Span{Min: 1, Max: 1}) },
	} {
		h := outlived(t)
		h.beforeCommit = func() { overtake(h) }
		if h.takeBack(t); h.counted("hours") != 0 {
			t.Errorf("after %s the old window is back", name)
		}
	}
}

// deletedBeside restores a backup from before two rollups were made, and one of them was deleted from.
func deletedBeside(t *testing.T) *host { return deletedBesideAt(t, level.Four) }

func deletedBesideAt(t *testing.T, at level.Level) *host {
	r := newRuinAt(t, at)
	raw := r.save(t, firstHour)
	r.setRollup(t, "beside")
	backup := r.backUp(t)
	r.rollUp(t, "beside", firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	return r.restore(t, backup)
}

func TestARepeatedDeleteSparesAnotherRollupThatIsYetToBeMade(t *testing.T) {
	h := deletedBeside(t)
	h.setRollup(t, "hours")
	if h.takeBack(t); h.counted("beside") != 1 || h.counted("hours") != 0 {
		t.Errorf("the other rollup counts the hour %d times, and the delete's %d", h.counted("beside"), h.counted("hours"))
	}
}

func TestARollupOutlivesADropThatOnlyAReceiptShows(t *testing.T) {
	second := model.Span{Min: hour, Max: 2*hour - 1}
	for _, made := range []bool{true, false} {
		r := newRuin(t)
		r.save(t, second)
		r.rollUp(t, "hours", second)
		backup := r.backUp(t)
		if r.save(t, firstHour); made {
			r.rollUp(t, "hours", firstHour)
		}
		r.checkpoint(t)
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
		r.leaveReceipt(t, r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}}))
		h := r.restore(t, backup)
		if h.takeBack(t); h.isWhole(firstHour) || !h.isWhole(second) || made != (h.counted("hours") == 1) {
			t.Errorf("made: %v; the hour is counted %d times; whole: %v and %v", made, h.counted("hours"), h.isWhole(firstHour), h.isWhole(second))
		}
	}
}

// lateLoss restores a backup that has two hours, and lacks a late point of the first.
func lateLoss(t *testing.T) (h *host, late model.File, second model.Span) {
	r, second := newRuin(t), model.Span{Min: hour, Max: 2*hour - 1}
	for _, window := range []model.Span{firstHour, second} {
		r.save(t, window)
		r.rollUp(t, "hours", window)
	}
	backup := r.backUp(t)
	late = r.save(t, model.Span{Min: 1, Max: 1})
	return r.restore(t, backup), late, second
}

func TestThePastIsWholeAgainOnlyOnceTakeBackHasSeenEveryObject(t *testing.T) {
	h, _, second := lateLoss(t)
	if h.isWhole(firstHour) {
		t.Error("the first hour is whole without its late point")
	}
	h.takeBack(t)
	if h.rollUp(t, "hours", firstHour); !h.isWhole(firstHour) || !h.isWhole(second) {
		t.Error("the past is not whole after taking back")
	}
}

func TestAPointThatWasGivenUpStaysLackingThroughAnotherRestore(t *testing.T) {
	h, late, _ := lateLoss(t)
	backup := h.backUp(t)
	h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}})
	check(t, h.store.Delete(t.Context(), []string{late.Key}))
	h.save(t, model.Span{Min: 5 * hour, Max: 5 * hour})
	h.checkpoint(t)
	h = h.restore(t, backup)
	if h.takeBack(t); h.isWhole(firstHour) {
		t.Error("the first hour is whole without its late point")
	}
}

func TestTakingBackAgainOnceTheRowsHaveExpiredChangesNothing(t *testing.T) {
	h, late, _ := lateLoss(t)
	h.takeBack(t)
	h.rollUp(t, "hours", firstHour)
	h.expire(t, slices.Collect(h.State.View().Files(model.Selection{Table: "wind", Span: firstHour}))[0])
	for range 2 {
		if taken := h.takeBack(t); taken.Objects != 1 || len(taken.Left) > 0 || !h.isWhole(firstHour) || h.untaken(t) > 0 {
			t.Fatalf("got %+v; the hour is whole: %v", taken, h.isWhole(firstHour))
		}
		check(t, h.store.Delete(t.Context(), []string{late.Key}))
	}
}

func TestTheRollupOfATableThatTheBackupLacksIsNotWholeUntilTakeBack(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	r.save(t, firstHour)
	h := r.restore(t, backup)
	if h.setRollup(t, "hours"); h.isWhole(firstHour) {
		t.Error("the hour is whole without its points")
	}
}

func TestADryRunNamesTheWindowsThatTheLogWouldRefuse(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	r.outlive(t)
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "hours", Window: hour, From: new(hour)}}})
	if dry, left := must(recovery.TakeBack(t.Context(), h, h.store, 0, true)).Left, h.takeBack(t).Left; len(left) != 1 || !slices.Equal(dry, left) {
		t.Errorf("the dry run leaves %v, and the real one %v", dry, left)
	}
}

func TestARollupThatWasClearedSinceTheBackupIsTakenBack(t *testing.T) {
	clearRollup := func() *logpb.Order {
		return &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}}
	}
	for _, inCheckpoint := range []bool{true, false} {
		r := newRuin(t)
		r.save(t, model.Span{Min: hour, Max: hour})
		r.rollUp(t, "hours", model.Span{Min: hour, Max: 2*hour - 1})
		backup := r.backUp(t)
		r.save(t, firstHour)
		r.rollUp(t, "hours", firstHour)
		r.checkpoint(t)
		if r.leaveReceipt(t, r.order(t, clearRollup())); inCheckpoint {
			r.checkpoint(t)
		}
		h := r.restore(t, backup)
		h.order(t, clearRollup())
		h.tookBack(t, "hours")
	}
}

func TestTheWindowsOfAClearedRollupThatTheBackupLacksAreNamed(t *testing.T) {
	h := clearedSinceTheBackup(t)
	if taken := h.takeBack(t); len(taken.Left) != 1 || h.untaken(t) != 1 {
		t.Errorf("got %+v, and %d objects stand in the way of the sweep", taken, h.untaken(t))
	}
}

// clearedSinceTheBackup restores a backup from before a rollup was set, made and cleared.
func clearedSinceTheBackup(t *testing.T) *host {
	r := newRuin(t)
	backup := r.backUp(t)
	r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
	r.checkpoint(t)
	return r.restore(t, backup)
}

// A cleared rollup that has no rows is otherwise forgotten.
func TestARollupThatIsClearedAgainBeforeTakeBackGetsItsRows(t *testing.T) {
	for _, released := range []bool{false, true} {
		h := clearedSinceTheBackup(t)
		h.setRollup(t, "hours")
		if h.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}}); !released {
			h.tookBack(t, "hours")
		} else if h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}}); h.State.View().Jobs().Table("hours").Rollup != nil {
			t.Error("the empty rollup is kept for good")
		}
	}
}

func TestARollupWithNoRowInTheBackupOutlivesARepeatedDrop(t *testing.T) {
	r, backup, _ := beforeMistake(t, false)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}})
	r.checkpoint(t)
	r.restore(t, backup).tookBack(t, "hours")
}

// A cleared rollup's frozen window refuses no write.
func TestAPointThatIsNewerThanTheWindowPutOverItIsNamed(t *testing.T) {
	for span, named := range map[model.Span]bool{{Min: 1, Max: 1}: true, {Min: hour, Max: hour}: false} {
		r, backup, _ := beforeMistake(t, false)
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
		r.checkpoint(t)
		late := r.save(t, span)
		taken := r.restore(t, backup).takeBack(t)
		if named != slices.ContainsFunc(taken.Doubts, func(f recovery.Finding) bool { return f.Key == late.Key }) {
			t.Errorf("with a point at %d, got %+v", span.Min, taken)
		}
	}
}

// mayExpire reports whether the retention of wind may take the first hour.
func (h *host) mayExpire() bool {
	work := h.State.View().Jobs()
	return slices.ContainsFunc(slices.Collect(work.ExpirableSpans(work.Table("wind"), h.Log.Now.UnixNano())), firstHour.Overlaps)
}

func TestTheRetentionOfANewTableWaitsFromTheFirstObjectThatIsTakenBackToTheLast(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	r.save(t, firstHour)
	r.save(t, firstHour)
	h := r.restore(t, backup)
	h.setRollup(t, "hours")
	h.retain(t, "wind", hour)
	before := h.mayExpire()
	must(recovery.TakeBack(t.Context(), h, h.store, 1, false))
	h.land(t, "hours", firstHour)
	between := h.mayExpire()
	h.takeBack(t)
	if h.land(t, "hours", firstHour); !before || between || !h.mayExpire() {
		t.Errorf("the hour may expire before take-back: %v; during it: %v; after it: %v", before, between, h.mayExpire())
	}
}

func TestARestoredTablesRetentionWaitsOnlyForObjectsThatMayBeItsOwn(t *testing.T) {
	for _, listed := range []bool{true, false} {
		for table, waits := range map[string]bool{"wind": true, "sun": false, "new": !listed} {
			r := newRuin(t)
			r.save(t, firstHour)
			r.Commit([]model.File{r.upload(t, "sun", firstHour)}, nil)
			r.rollUp(t, "hours", firstHour)
			backup := r.backUp(t)
			if r.Commit([]model.File{r.upload(t, table, firstHour)}, nil); listed {
				r.checkpoint(t)
			}
			h := r.restore(t, backup)
			if h.retain(t, "wind", hour); h.mayExpire() == waits {
				t.Errorf("with an object of %s (listed: %v), the hour may expire: %v", table, listed, waits)
			}
		}
	}
}

func TestARestoreThatLeavesNoObjectEndsTheWaitOfAnEarlierOne(t *testing.T) {
	h, late, _ := lateLoss(t)
	backup := h.backUp(t)
	check(t, h.store.Delete(t.Context(), []string{late.Key}))
	h.checkpoint(t)
	h = h.restore(t, backup)
	h.retain(t, "wind", hour)
	if h.takeBack(t); !h.mayExpire() || h.isWhole(firstHour) {
		t.Errorf("the hour may expire: %v; it is whole without its late point: %v", h.mayExpire(), h.isWhole(firstHour))
	}
}
