package tables_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// describing makes a change as a writer does, by the schema of this moment.
func (p *planner) describing(table string, span model.Span, columns ...string) model.Change {
	set := map[string]bool{}
	for _, name := range columns {
		set[name] = true
	}
	change := model.Change{Add: []model.File{p.File(table, "0", span)}}
	if described, ok := p.jobs().Table(table).Schema.Describe(set); ok {
		change.Schemas = map[string]model.SchemaChange{table: described}
	}
	return change
}

func (p *planner) save(change model.Change) { p.must(p.Apply(p.Encode(change)).Err()) }

func (p *planner) hasSchema(table, columns string, undescribed ...model.Span) {
	schema := p.jobs().Table(table).Schema
	p.equal("the columns", strings.Join(slices.Collect(schema.Known().All()), " "), columns)
	var unknown []model.Span
	if span, some := schema.Unknown(); some {
		unknown = append(unknown, span)
	}
	p.equal("the undescribed span", unknown, undescribed)
}

func TestWritersThatRaceToNameColumnsLeaveEachOnce(t *testing.T) {
	p := newPlanner(t)
	now := p.minuteAgo(time.Hour)
	for _, round := range [][2][]string{{{"a", "b"}, {"b", "c"}}, {{"a", "e"}, {"d", "e"}}} {
		first, second := p.describing("wind", now, round[0]...), p.describing("wind", now, round[1]...)
		p.save(first)
		p.save(second)
	}
	p.hasSchema("wind", "a b c e d")
	p.equal("what a later change adds to the log", p.describing("wind", now, "a", "d").Schemas["wind"].Added, model.Columns(""))
}

func TestRowsThatNoChangeDescribedAreKnownAsSuch(t *testing.T) {
	p := newPlanner(t)
	old, late, now := p.minuteAgo(3*time.Hour), p.minuteAgo(2*time.Hour), p.minuteAgo(time.Hour)
	p.add("wind", old)
	p.hasSchema("wind", "", model.AllTime())
	p.save(p.describing("wind", now, "a"))
	unknown, _ := p.jobs().Table("wind").Schema.Unknown()
	p.equal("whether just the old rows are undescribed", unknown.Covers(old) && !unknown.Overlaps(late), true)
	p.add("wind", late)
	p.hasSchema("wind", "a", model.Span{Min: old.Min, Max: late.Max})
}

func TestAChangeThatReliesOnADroppedSchemaDescribesNothing(t *testing.T) {
	p := newPlanner(t)
	before, now := p.minuteAgo(2*time.Hour), p.minuteAgo(time.Hour)
	p.save(p.describing("wind", before, "a"))
	overtaken := p.describing("wind", now, "a")
	p.must(p.drop("wind"))
	p.purge("wind")
	p.hasSchema("wind", "", model.AllTime())
	p.save(p.describing("wind", before, "b"))
	p.save(overtaken)
	p.hasSchema("wind", "b", now)
}

// surveying makes the change of a survey that found some columns in table wind at this moment.
func (p *planner) surveying(columns ...string) model.Change {
	found := p.describing("wind", model.Span{}, columns...).Schemas["wind"]
	found.CompleteAsOf = p.index()
	return model.Change{Schemas: map[string]model.SchemaChange{"wind": found}}
}

func TestASurveyCompletesASchemaOnlyIfItSawEveryUndescribedRow(t *testing.T) {
	p := newPlanner(t)
	old, now := p.minuteAgo(2*time.Hour), p.minuteAgo(time.Hour)
	p.add("wind", old)
	p.save(p.surveying("a"))
	p.equal("whether the first survey leaves rows undescribed", p.jobs().Table("wind").Schema.Undescribed.Covers(old), true)

	survey := p.surveying("a")
	p.save(p.describing("wind", now, "b"))
	p.save(survey)
	p.hasSchema("wind", "b a")

	p.add("wind", old)
	overtaken := p.surveying("c")
	p.add("wind", old)
	p.save(overtaken)
	p.hasSchema("wind", "b a", old)
}

func TestARestoreHasSurveyedTablesSurveyedAgain(t *testing.T) {
	p := newPlanner(t)
	now := p.minuteAgo(time.Hour)
	p.save(p.describing("solar", now, "a"))
	p.save(p.describing("wind", now, "a"))
	p.add("wind", now)
	p.save(p.surveying("a"))
	p.hasSchema("wind", "a")
	p.restore()
	p.hasSchema("solar", "a")
	unknown, _ := p.jobs().Table("wind").Schema.Unknown()
	p.equal("whether the rows are undescribed", unknown.Covers(now), true)
}

func TestADigestOutlastsNewColumnsAndUndescribedRows(t *testing.T) {
	p := newPlanner(t)
	now := p.minuteAgo(time.Hour)
	p.save(p.describing("wind", now, "a"))
	p.save(model.Change{Schemas: map[string]model.SchemaChange{"wind": {CompleteAsOf: p.index(), Digest: "found"}}})
	p.save(p.describing("wind", now, "b"))
	p.add("wind", now)
	p.equal("the digest", p.jobs().Table("wind").Schema.Digest, "found")
}

func TestASurveyFromBeforeADropNamesNothing(t *testing.T) {
	p := newPlanner(t)
	p.add("wind", p.minuteAgo(2*time.Hour))
	first, second := p.surveying("a"), p.surveying("a")
	p.must(p.drop("wind"))
	p.purge("wind")
	p.save(first)
	p.hasSchema("wind", "", model.AllTime())
	p.save(p.describing("wind", p.minuteAgo(time.Hour), "b"))
	p.save(second)
	p.hasSchema("wind", "b")
}

func TestSchemasAreBoundedAndRefuseNoWrite(t *testing.T) {
	p := newPlanner(t)
	now, long := p.minuteAgo(time.Hour), strings.Repeat("x", model.MaxSchemaBytes-1)
	for i := range tables.MaxSchemasBytes / model.MaxSchemaBytes {
		p.save(p.describing(fmt.Sprint("t", i), now, long))
	}
	p.hasSchema("t0", long)
	p.save(p.describing("t0", now, "a"))
	p.hasSchema("t0", long, now)
	p.save(p.describing("wind", now, "a"))
	p.hasSchema("wind", "", model.AllTime())
	p.equal("the schemas that later changes carry", len(p.describing("wind", now, "a").Schemas), 0)

	p.must(p.drop("t1"))
	p.save(p.describing("solar", now, "a"))
	p.hasSchema("solar", "a")
}

func TestLevel4TakesNoSchema(t *testing.T) {
	p := plannerAt(t, level.Four)
	if p.Apply(p.Encode(p.describing("wind", p.minuteAgo(time.Hour), "a"))).Err() == nil {
		t.Fatal("level 4 applied a change that its release cannot read")
	}
}

func TestAColumnLeavesOnlyAfterTwoListsLackIt(t *testing.T) {
	for at, left := range map[level.Level]string{level.Five: "a b c", level.Six: "a b"} {
		p := plannerAt(t, at)
		now := p.minuteAgo(time.Hour)
		listing := func(columns model.Columns) model.Change {
			list, _ := new(model.Schema).Describe(nil)
			list.Added, list.CompleteAsOf = columns, p.index()
			return model.Change{Schemas: map[string]model.SchemaChange{"wind": list}}
		}
		p.save(p.describing("wind", now, "a", "b", "c"))
		first, stale := listing("a\x00"), listing("a\x00")
		p.save(p.describing("wind", now, "b")) // Neither list has seen this.
		p.save(first)
		p.save(stale)
		schema := p.jobs().Table("wind").Schema
		p.equal("the columns that queries use", schema.Columns+schema.Leaving, model.Columns("a\x00b\x00c\x00"))
		p.save(listing("a\x00b\x00"))
		p.hasSchema("wind", left)
		p.equal("the leaving columns", p.jobs().Table("wind").Schema.Leaving, model.Columns(""))
	}
}
