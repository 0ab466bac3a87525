package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func (p *planner) announce(table string, change model.ID) error {
	return p.send(p.ID(), noting(&logpb.JobsCommand_Note{Foreign: []string{table}, Change: change[:]}))
}

// announced returns what commits a foreign file.
func (p *planner) announced(table string, asOf uint64) func() error {
	change := model.Change{ID: p.ID(), AsOf: asOf, Add: []model.File{p.File(table, "0", p.minuteAgo(time.Hour))}}
	p.must(p.announce(table, change.ID))
	return func() error { return p.Apply(p.Encode(change)).Err() }
}

func (p *planner) writeRows(asOf uint64) error {
	const table = "wind"
	schema, _ := p.jobs().Table(table).Schema.Describe(map[string]bool{"power": true})
	add := []model.File{p.File(table, "0", p.minuteAgo(time.Hour))}
	return p.Apply(p.Encode(model.Change{AsOf: asOf, Add: add, Schemas: map[string]model.SchemaChange{table: schema}})).Err()
}

func TestAnEmptyTableGoesToTheFormatThatLandsFirst(t *testing.T) {
	p := newPlanner(t)
	empty := func() {
		for file := range p.State.View().Files(model.Selection{Table: "wind", Span: model.AllTime()}) {
			p.Commit(nil, []model.File{file})
		}
	}
	for range 2 { // The second round begins with the schema of rows that have gone.
		reserved := p.index()
		first, second := p.announced("wind", 0), p.announced("wind", reserved)
		p.must(first())
		p.refused(p.writeRows(reserved), model.Precondition, "another program's files")
		p.refused(p.writeRows(p.index()), model.Precondition, "another program's files")
		p.must(second())
		empty()

		late := p.announced("wind", 0)
		p.must(p.writeRows(reserved))
		p.refused(late(), model.Precondition, "the database's own files")
		p.must(p.writeRows(reserved))
		empty()
	}
}
