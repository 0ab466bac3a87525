package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

func TestARetentionOnADroppedRollupHidesNoWindowEarly(t *testing.T) {
	for _, undone := range []bool{false, true} {
		p := plannerAt(t, level.Newest)
		p.UndoWindow = time.Hour
		p.Pass(time.Second)
		last := spans.Window(p.Now.Add(-9*day).UnixNano(), int64(day))
		first := spans.Window(last.Min-1, int64(day))
		p.must(p.rollUp("raw", "days", day))
		p.add("raw", minute(first, 0))
		p.add("raw", minute(last, 0))
		p.land("days")
		drop := p.mistake(p.dropOf("days"))
		keep := p.Now.UnixNano() - last.Min - int64(time.Hour)
		p.mistake(&logpb.Order{Table: "days", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: keep}}})
		p.veil("days", first)
		if undone {
			p.must(p.undo(drop))
		} else {
			p.must(p.rollUp("raw", "days", day))
		}
		p.equal("veiled: the day before the cutoff, and the one that holds it", []bool{p.jobs().Table("days").Veils(first), p.jobs().Table("days").Veils(last)}, []bool{true, false})
	}
}
