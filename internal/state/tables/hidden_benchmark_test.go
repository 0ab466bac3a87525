package tables_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// hideOne deletes one person from a table: for all time, or else in one hour of the last month.
func (p *planner) hideOne(table string, person int, allTime bool) {
	span := model.AllTime()
	if !allTime {
		span = spans.Window(p.Now.Add(-rand.N(30*day)).UnixNano(), int64(time.Hour))
	}
	tags := []*logpb.RowDelete_Tag{{Name: "person", Value: fmt.Sprint("person-", person)}}
	p.mistake(&logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: p.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Tags: tags}}})
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func TestAnOrderCostsNoMoreBesideManyThatCanBeUndone(t *testing.T) {
	need.Long(t)
	p, made := newPlanner(t), 0
	p.UndoWindow = 1000 * day
	p.Pass(time.Second)
	bytesEach := func(orders int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range orders {
			made++
			p.mistake(&logpb.Order{Table: fmt.Sprint("table-", made), Action: &logpb.Order_Set{Set: keeping(day)}})
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(orders)
	}
	few := bytesEach(2000)
	bytesEach(50_000)
	many := bytesEach(2000)
	if many > 3*few {
		t.Errorf("an order allocates %d bytes beside %d others, and %d beside few", many, len(p.jobs().Revocables()), few)
	}
}

// BenchmarkHiddenDeletes measures what every node does, with no hidden deletes and with 10,000 on each of ten tables.
// A reader's state follows each step.
func BenchmarkHiddenDeletes(b *testing.B) {
	for _, count := range []int{0, 100_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			p := newPlanner(b)
			p.UndoWindow = 1000 * day
			p.Pass(time.Second)
			p.must(p.rollUp("table-0", "minutes", time.Minute))
			old := p.add("table-0", p.minuteAgo(40*day))
			p.land("minutes")
			before := liveBytes()
			for i := range count {
				p.hideOne(fmt.Sprint("table-", i%10), i, i%20 < 10)
			}
			each := (liveBytes() - before) / float64(max(count, 1))
			p.Pass(time.Second)

			follow := p.reader()
			step := func(name string, do func()) {
				b.Run(name, func(b *testing.B) {
					b.ReportAllocs()
					for b.Loop() {
						do()
						follow()
					}
					if count > 0 {
						b.ReportMetric(each, "B/delete")
					}
				})
			}
			step("tick", func() { p.Pass(time.Minute) })
			step("write and rollup", func() {
				p.Pass(time.Minute)
				p.add("table-0", p.minuteAgo(2*time.Minute))
				p.land("minutes")
			})
			step("plan a merge", func() { p.jobs().Table("table-0").Generation(&old) })
			step("list an old file", func() { _ = slices.Collect(p.State.View().Files(model.Selection{Table: "table-0", Span: old.Span})) })
			step("delete and undo", func() {
				p.hideOne("table-0", 0, true)
				p.must(p.undo(p.index()))
			})
		})
	}
}

// reader returns a function that brings a copy of the state up to date, as a feed does.
func (p *planner) reader() (follow func()) {
	base := p.jobs()
	copied, err := tables.Load(encoded(base))
	p.must(err)
	return func() {
		now := p.jobs()
		copied, err = copied.Patch(now.PatchSince(base.Watermark(), base))
		p.must(err)
		copied.Freeze()
		base = now
	}
}
