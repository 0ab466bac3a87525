package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (p *planner) writeAsOf(index uint64, table string, span model.Span) error {
	return p.Apply(p.Encode(model.Change{Add: []model.File{p.File(table, "0", span)}, AsOf: index})).Err()
}

func TestAPendingDeleteWinsOverAChangeThatItOvertook(t *testing.T) {
	p, hour := chained(t)
	before := p.index()
	p.must(p.erase("raw", minute(hour, 0), 0))
	after := p.index()

	p.must(p.writeAsOf(before, "raw", minute(hour, 0)))
	p.equal("deletes that a watch is told of", len(p.State.Hidden()[0].Output.PendingDeletes), 1)
	p.must(p.writeAsOf(after, "raw", model.Span{Min: hour.Min + 1, Max: hour.Min + 1}))
	p.must(p.writeAsOf(before, "raw", minute(hour, 1)))
	var pending []int
	for _, file := range p.files("raw", hour) {
		pending = append(pending, len(file.PendingDeletes))
	}
	p.equal("pending deletes of each file", pending, []int{1, 0, 0})
}

func TestAFinishedDeleteRefusesAChangeThatItOvertook(t *testing.T) {
	p := newPlanner(t)
	hour, before := spans.Window(p.Now.Add(-day).UnixNano(), int64(time.Hour)), p.index()
	p.must(p.erase("raw", minute(hour, 0), 0))
	p.must(p.drop("dropped"))
	after := p.index()
	p.purge("raw")
	p.purge("dropped")

	p.refused(p.writeAsOf(before, "raw", hour), model.Conflict, "leave those out")
	p.refused(p.writeAsOf(before, "dropped", hour), model.Conflict, "leave those out")
	p.refused(p.writeAsOf(p.index()+1, "raw", hour), model.Invalid, "had not reached")
	p.must(p.writeAsOf(before, "raw", minute(hour, 1)))
	p.must(p.writeAsOf(before, "other", hour))
	p.must(p.writeAsOf(after, "raw", hour))
	p.equal("tags of the delete to leave out", p.jobs().DeletesAfter(before)["raw"][0].Tags, map[string]string{"turbine": "t7"})
	p.equal("later deletes", len(p.jobs().DeletesAfter(after)), 0)
}

func TestADeleteFromARollupRefusesTheRawRowsThatItOvertook(t *testing.T) {
	p, hour := chained(t)
	before := p.index()
	p.must(p.erase("hours", hour, 0))
	p.refused(p.writeAsOf(before, "raw", hour), model.Conflict, `of table "hours"`)
	p.must(p.writeAsOf(p.index(), "raw", hour))
}

func TestManyFilesBehindManyDeletesAreRefused(t *testing.T) {
	p := newPlanner(t)
	hour, before := spans.Window(p.Now.Add(-day).UnixNano(), int64(time.Hour)), p.index()
	for i := range 20 {
		p.must(p.erase("raw", minute(hour, i), 0))
	}
	write := func(files int, asOf uint64) error {
		change := model.Change{AsOf: asOf}
		for range files {
			change.Add = append(change.Add, p.File("raw", "0", hour))
		}
		return p.Apply(p.Encode(change)).Err()
	}
	p.refused(write(5001, before), model.Conflict, "fewer files")
	p.must(write(5000, before))
	p.must(write(5001, p.index()))
}
