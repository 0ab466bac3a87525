package restore_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func TestADamagedReportStopsOnlyARestoreThatGoesBackBehindIt(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	first, second := r.backUp(t), r.backUp(t)
	r.erase(t, "wind", firstHour)
	r = r.restore(t, from(first))
	r.overwrite(t, layout.ReportKey(2), func(body []byte) []byte { return bytes.Replace(body, []byte(`"wind"`), []byte(`"wine"`), 1) })
	_, err := r.plan(t, from(second))
	expectRefusal(t, err, "report is damaged")
	if !must(r.plan(t, toTheEnd)).Lossless {
		t.Error("the usual restore gives something up")
	}
}

// forgetOrders gives more orders than a state remembers.
func (r ruin) forgetOrders(t *testing.T) {
	given, _ := r.State.View().Jobs().OrderCount()
	for forgotten := uint64(0); forgotten <= given; _, forgotten = r.State.View().Jobs().OrderCount() {
		for i := range int64(500) {
			r.retain(t, "other", hour+i)
		}
		r.archive(t)
	}
	r.checkpoint(t)
}

func TestAnOrderWhoseOnlyRecordIsLostIsRecalledOrNamedAsAGap(t *testing.T) {
	for _, drops := range []bool{false, true} {
		r := newRuinAt(t, level.Served)
		r.save(t, model.Span{Min: 1, Max: 2})
		r.checkpoint(t)
		first, second := r.backUp(t), r.backUp(t)
		if drops {
			r.drop(t, "wind")
		} else {
			r.erase(t, "wind", at(2))
		}
		index := r.State.Position().Index
		r.Apply(state.EncodeRaise(level.Newest)) // A finish must hide no earlier delete.
		r.archive(t)
		r.forgetOrders(t)
		if gaps := must(r.plan(t, from(first))).DeleteGaps; len(gaps) > 0 {
			t.Fatalf("with nothing lost it names %v", gaps)
		}
		r.lose(t, r.chain().Key(1), r.chain().Key(2)) // So it looks like a chain that has been trimmed.
		r = r.restore(t, from(second))
		named := slices.ContainsFunc(r.report.DeleteGaps, func(gap past.Gap) bool { return gap.After < index && index < gap.Before })
		if named != drops {
			t.Errorf("for a drop (%v), the gaps are %v", drops, r.report.DeleteGaps)
		}
		if !drops {
			r.shows(t, 1)
		}
	}
}

func TestADamagedReceiptStopsARestoreThatNeedsIt(t *testing.T) {
	r := newRuinAt(t, level.Four)
	r.checkpoint(t)
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	for o, err := range bucket.Objects(t.Context(), r.store, layout.OrderPrefix("test")) {
		check(t, err)
		r.overwrite(t, o.Key, flipABit)
	}
	_, err := r.plan(t, toTheEnd)
	expectRefusal(t, err, "order is damaged")
}

func TestAnUndoneDeleteThatStoodAgainIsNamedWhenItsRowsReturn(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	backup := r.backUp(t)
	erasure := r.byMistake().erase(t, "wind", firstHour)
	between := r.backUp(t)
	r = r.undo(t, erasure).revive(t, between)
	r.shows(t)
	r = r.restore(t, from(backup))
	if r.shows(t, 1); len(r.report.Deletes) != 1 || r.report.Deletes[0].NotApplied == "" {
		t.Errorf("the report names %+v", r.report.Deletes)
	}
}
