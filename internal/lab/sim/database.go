package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// The tables that clients write. All but the last are compacted.
const (
	keptTable  = "kept"  // rolled up, with deletes and late data
	briefTable = "brief" // rolled up, and soon expired
	looseTable = "loose" // clients remove its files
	bulkTable  = "bulk"  // makes changes and snapshots large

	window    = time.Second
	briefKeep = 2 * time.Second
)

var (
	writtenTables = []string{keptTable, briefTable, looseTable}
	allTables     = slices.Concat(targetsOf(lowTiers), targetsOf(upperTiers), writtenTables)
)

func sumsOf(table string) string { return table + "-sums" }

func targetsOf(tiers []tier) (tables []string) {
	for _, t := range tiers {
		tables = append(tables, sumsOf(t.source))
	}
	return tables
}

// row is a point of the simulated database. Values are random, so a row that is lost or counted
// twice changes its window's sum.
type row struct {
	Time  int64
	Value uint64
}

const rowBytes = 16

// tag gives each row the tag "kind".
func (r row) tag(string) string { return [...]string{"a", "b"}[r.Value%2] }

// executor is the model.Executor of that database.
type executor struct{ node *Node }

func (e executor) read(ctx context.Context, objects model.Objects, files []model.File) ([]row, error) {
	if n := e.node; n.ExecutorHangs {
		n.c.note(n.Name, "an executor call hangs")
		p := n.c.running.p
		freed := p.freed
		n.c.wait(&p.hung, func() bool { return p.freed > freed })
	}
	e.node.c.running.p.compute(ctx)
	if e.node.ReadsFail {
		return nil, errors.New("access to the data is denied")
	}
	return readRows(ctx, objects, files)
}

// freeHung lets the calls that hang go on.
func (p *process) freeHung() {
	p.freed++
	p.after(0, p.hung.wakeAll)
}

func (e executor) Owns(model.File) bool {
	if e.node.OwnsNothing {
		e.node.c.data.disowned = max(e.node.c.data.disowned, e.node.c.now)
	}
	return !e.node.OwnsNothing
}

func (e executor) Key(table, _ string, id model.ID) string { return e.node.c.keyOf(table, id) }

func (c *Cluster) keyOf(table string, id model.ID) string {
	return c.folder() + table + "/" + id.String()
}

// folder is empty until there is a cluster.
func (c *Cluster) folder() string {
	if view := c.View(); view != nil {
		return garbage.Folder(view.Roster().Cluster)
	}
	return ""
}

func (executor) Pick(_ time.Time, candidates []model.File) []model.File {
	const fewest = 4
	if len(candidates) < fewest || candidates[0].Table == bulkTable {
		return nil
	}
	return candidates[len(candidates)-fewest:]
}

func (e executor) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	rows, err := e.read(ctx, objects, inputs)
	return encodeRows(rows), err
}

func (e executor) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	rows, err := e.read(ctx, objects, task.Inputs)
	return e.rollUp(rows, task), err
}

func (e executor) rollUp(rows []row, task model.RollupTask) model.Output {
	return encodeRows(e.node.c.sums(slices.DeleteFunc(rows, func(r row) bool { return !task.Span.Holds(r.Time) }), task.Window))
}

// sums returns one row for each window, in order. With Tiers there is one for each kind, which its lowest bit keeps.
func (c *Cluster) sums(rows []row, size time.Duration) (totals []row) {
	var tagBit uint64
	if c.Tiers {
		tagBit = 1
	}
	bySeries := map[row]uint64{}
	for _, r := range rows {
		bySeries[row{spans.Window(r.Time, int64(size)).Min, r.Value & tagBit}] += r.Value &^ tagBit
	}
	inOrder := func(a, b row) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Value, b.Value)) }
	for _, series := range slices.SortedFunc(maps.Keys(bySeries), inOrder) {
		totals = append(totals, row{series.Time, bySeries[series] | series.Value})
	}
	return totals
}

func readRows(ctx context.Context, objects model.Objects, files []model.File) (rows []row, err error) {
	for _, file := range files {
		body, err := objects.GetRange(ctx, file.Key, 0, int64(file.Bytes))
		if err != nil {
			return nil, err
		}
		for encoded := range slices.Chunk(body, rowBytes) {
			r := row{int64(binary.BigEndian.Uint64(encoded)), binary.BigEndian.Uint64(encoded[8:])}
			if !file.Hides(r.Time, r.tag) {
				rows = append(rows, r)
			}
		}
	}
	return rows, nil
}

func encodeRows(rows []row) (output model.Output) {
	if len(rows) == 0 {
		return output
	}
	for _, r := range rows {
		output.Body = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(output.Body, uint64(r.Time)), r.Value)
	}
	byTime := func(a, b row) int { return cmp.Compare(a.Time, b.Time) }
	output.Span, output.Rows = model.Span{Min: slices.MinFunc(rows, byTime).Time, Max: slices.MaxFunc(rows, byTime).Time}, uint64(len(rows))
	return output
}

func filesOf(view *state.View, table string) []model.File {
	return slices.Collect(view.Files(model.Selection{Table: table, Span: model.AllTime()}))
}
