package tables_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// byMinute returns a planner whose raw table is rolled up by the minute, and a minute long ago.
func byMinute(t testing.TB, at level.Level) (*planner, model.Span) {
	p := plannerAt(t, at)
	p.must(p.rollUp("raw", "minutes", time.Minute))
	return p, spans.Window(p.Now.Add(-1000*day).UnixNano(), int64(time.Minute))
}

// landOneFile has rows in every minute from one to another, and one file of the rollup for them all.
func (p *planner) landOneFile(first, last model.Span) {
	p.add("raw", spans.Hull(first, last))
	p.begin("minutes", spans.Hull(first, last))()
}

// writeSparse adds one file with a row in every second minute.
func (p *planner) writeSparse(first model.Span, rows int) error {
	file := p.File("raw", "0", model.Span{Min: first.Min, Max: minute(first, 2*rows-2).Min})
	for n := range rows - 1 {
		file.Gaps = append(file.Gaps, model.Span{Min: minute(first, 2*n).Min + 1, Max: minute(first, 2*n+2).Min - 1})
	}
	return p.Apply(p.Encode(model.Change{Add: []model.File{file}})).Err()
}

func (p *planner) isDue(window model.Span) bool {
	return p.jobs().Table("minutes").Rollup.InputIndex(window) != 0
}

func TestABackfillMakesNoUntouchedWindowDue(t *testing.T) {
	const minutes = 20_000
	for at, again := range map[level.Level]bool{level.Four: true, level.Five: false} {
		p, untouched := byMinute(t, at)
		p.landOneFile(untouched, untouched)
		for n := range minutes {
			p.add("raw", minute(untouched, 10+2*n))
		}
		p.add("raw", minute(untouched, -10))
		p.equal("the untouched window is due", p.isDue(untouched), again)
		p.equal("the stretches are fewer than the files", len(p.due("minutes")) < 17_000, true)
		p.equal("the last windows are due", p.isDue(minute(untouched, -10)) && p.isDue(minute(untouched, 8+2*minutes)), true)
	}
}

func TestALongBackfillBetweenLandedWindowsKeepsThemApart(t *testing.T) {
	const rows = 20_000
	p, first := byMinute(t, level.Five)
	p.landOneFile(first, minute(first, 4*rows))
	p.must(p.writeSparse(first, rows))
	for n := range 2 * rows {
		if p.isDue(minute(first, n)) != (n%2 == 0) {
			t.Fatalf("minute %d is due: %v", n, n%2 != 0)
		}
	}
	// Neighbours that touch are joined, since no landed window lies between them.
	for n := range 100 {
		p.add("raw", minute(first, 2*rows-1+n))
	}
	p.equal("stretches", len(p.due("minutes")), rows)
}

func TestAFilesGapsAreBridgedOnlyWhereNothingHasLanded(t *testing.T) {
	p, first := byMinute(t, level.Five)
	p.landOneFile(minute(first, 3), minute(first, 3))
	p.add("raw", minute(first, 7))
	land := p.begin("minutes", minute(first, 7))
	p.must(p.writeSparse(first, 7))
	land()
	p.equal("due", p.due("minutes"), []model.Span{
		spans.Hull(first, minute(first, 2)), spans.Hull(minute(first, 4), minute(first, 6)), spans.Hull(minute(first, 8), minute(first, 12)),
	})
	p.equal("the catalog keeps no gaps", slices.ContainsFunc(p.files("raw", model.AllTime()), func(f model.File) bool { return f.Gaps != nil }), false)

	old, first := byMinute(t, level.Four)
	old.refused(old.writeSparse(first, 2), model.Precondition, "needs level 5")
}

func TestARollupThatHasTooManySpansWaitingRefusesOnlyLateRows(t *testing.T) {
	need.Long(t)
	const rows = model.MaxChangeGaps
	p, first := byMinute(t, level.Five)
	p.landOneFile(first, minute(first, 20*rows))
	n := 0
	for ; n*rows < tables.MaxWaiting; n++ {
		p.must(p.writeSparse(minute(first, 2*n*rows), rows))
	}
	p.refused(p.write("raw", minute(first, 2*n*rows)), model.Precondition, "until it has caught up")
	p.must(p.write("raw", p.minuteAgo(0)))
	p.must(p.clear())
	p.must(p.write("raw", minute(first, 2*n*rows)))
}

// BenchmarkTheMostGaps applies a change whose every gap holds a landed window.
func BenchmarkTheMostGaps(b *testing.B) {
	for b.Loop() {
		p, first := byMinute(b, level.Five)
		p.landOneFile(first, minute(first, 2*model.MaxChangeGaps))
		p.must(p.writeSparse(first, model.MaxChangeGaps))
	}
}
