package load

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

var linearizable = record.Want{Linearizable: true}

// ending is the last part of a run, after the load and the faults.
type ending struct {
	*Load
	// nodes are each read in full. An empty URL stands for any node.
	nodes []string
	ended record.Time
	err   error
}

// Finish reads everything back, waits for maintenance to catch up, and reads its results. It reads
// from each of the given nodes, or from any if there are none. The first thing that does not
// happen within l.Settle is recorded as Stuck and returned; the rest is then tried only once.
func (l *Load) Finish(nodes ...string) error {
	e := &ending{Load: l, nodes: nodes, ended: l.Record.Now()}
	if len(nodes) == 0 {
		e.nodes = []string{""}
	}
	e.readCopies()
	e.catchUp(e.ended - l.Keep - record.Window)
	// The rollups must outlive their raw data. A short retention saves waiting for that.
	e.note("a shorter retention", l.SetRetention(l.Record.Expiring, record.Window))
	e.catchUp(e.ended)
	e.readResults()
	if l.Bucket != nil {
		e.readBucket()
	}
	if l.Standby != nil {
		e.readStandby()
	}
	return e.err
}

func (e *ending) note(what string, err error) {
	if err != nil && e.err == nil && e.ctx.Err() == nil {
		e.err = fmt.Errorf("waited in vain for %s: %w", what, err)
		e.Record.Note(record.Stuck, e.err.Error())
	}
}

func (e *ending) patience() time.Duration {
	if e.err != nil {
		return 0
	}
	return e.Settle
}

func (e *ending) must(what string, step func(context.Context) *record.Failure) {
	e.note(what, e.await(e.patience(), step))
}

// read repeats a linearizable read, which starts from a copy of op, until it is answered.
func (e *ending) read(op record.Op, send func(*record.Op) *record.Op) (answer *record.Op) {
	e.must("an answer on "+op.Table, func(context.Context) *record.Failure {
		next := op
		next.Node, next.Want = cmp.Or(op.Node, e.anyNode()), linearizable
		answer = send(&next)
		return answer.Fail
	})
	return answer
}

// everything covers all that the load wrote to some series.
func (e *ending) everything(first, last int) record.Block {
	return record.Block{First: first, Last: last, To: e.ended.Truncate(record.Slot)}
}

// readCopies comes first, so that lost data shows as such even if maintenance never catches up.
func (e *ending) readCopies() {
	for _, node := range e.nodes {
		for _, table := range e.Record.Catalogs {
			e.read(record.Op{Node: node, Table: table, Final: true}, e.list)
		}
		for _, table := range e.rolledUp() {
			e.read(record.Op{Node: node, Table: table, Block: e.everything(0, record.Series-1)}, e.Query)
		}
	}
}

// catchUp waits until maintenance has nothing left to do and the points up to a time have expired.
// It then records the files that are left.
func (e *ending) catchUp(expired record.Time) {
	e.must("maintenance to catch up", func(ctx context.Context) *record.Failure {
		node := e.anyWriter()
		if fail := e.swept(ctx, node, expired); fail != nil {
			return fail
		}
		if fail := e.idle(ctx, node); fail != nil {
			return fail
		}
		return e.rolled(node)
	})
	for _, table := range e.Record.RawTables() {
		e.read(record.Op{Table: table, Final: true}, e.listObjects)
	}
}

func owed(format string, args ...any) *record.Failure {
	return &record.Failure{Message: fmt.Sprintf(format, args...)}
}

// swept succeeds once no file has expired or waits for a delete. It ends the undo windows that are too long to wait for.
func (e *ending) swept(ctx context.Context, node string, expired record.Time) *record.Failure {
	for _, table := range e.rolledUp() {
		files, fail := e.pages(ctx, &record.Op{Node: node, Table: table, Want: linearizable}, 0)
		if fail != nil {
			return fail
		}
		for _, order := range e.inTheWay(table, files) {
			e.erase(ctx, order)
		}
		for _, f := range files {
			if len(f.PendingDeletes) > 0 || table == e.Record.Expiring && e.Record.At(f.MaxTime) <= expired {
				return owed("%s has expired or has a pending delete", f.Key)
			}
		}
	}
	return nil
}

// inTheWay returns the orders that may keep a table's hidden rows in its files.
func (e *ending) inTheWay(table string, files []file) (orders []uint64) {
	if table == e.Record.Expiring && e.veil != 0 {
		orders = append(orders, e.veil)
	}
	for _, f := range files {
		for _, d := range f.PendingDeletes {
			if d.Revocable && !slices.Contains(orders, d.Index) {
				orders = append(orders, d.Index)
			}
		}
	}
	return orders
}

// idle succeeds once the node knows of no work on the tables of points.
func (e *ending) idle(ctx context.Context, node string) *record.Failure {
	for _, tier := range e.Record.Tiers() {
		table := tier.Source
		var work struct {
			Jobs     []struct{ Kind, State, StuckOn string }
			Policies []struct{ Late duration }
		}
		for _, method := range []string{"ListPolicies", "ListJobs"} {
			if fail := e.Client.Call(ctx, node, "MaintenanceService/"+method, message{"table": table}, &work); fail != nil {
				return fail
			}
		}
		for _, policy := range work.Policies {
			if policy.Late > 0 {
				return owed("a policy of %s is %v late", table, time.Duration(policy.Late))
			}
		}
		for _, job := range work.Jobs {
			if job.Kind != "compaction" {
				return owed("%s has the job %+v", table, job)
			}
		}
	}
	return nil
}

// rolled succeeds once each rollup adds up to its source, where that lasts. A node is idle before that
// too, while the last windows are not yet due.
func (e *ending) rolled(node string) *record.Failure {
	if due := e.ended.Truncate(record.TopWindow) + record.TopWindow + RollupDelay; e.Record.Now() < due {
		return owed("the last window is not due yet")
	}
	for _, tier := range e.Record.Tiers() {
		if tier.Source == e.Record.Expiring {
			continue
		}
		var sums [2]int64
		for i, table := range []string{tier.Source, tier.Table} {
			op := e.Query(&record.Op{Node: node, Table: table, Block: e.everything(0, record.Series-1), Want: linearizable})
			if !op.OK() {
				return op.Fail
			}
			for _, row := range op.Rows {
				sums[i] += row.Sum
			}
		}
		if sums[0] != sums[1] {
			return owed("%s sums to %d, and its rollup to %d", tier.Source, sums[0], sums[1])
		}
	}
	return nil
}

func (e *ending) readResults() {
	for _, node := range e.nodes {
		for _, table := range e.Record.RawTables() {
			// Runs have no read options. A node has them all once it has confirmed another read.
			current := e.read(record.Op{Node: node, Table: table}, e.listObjects).Node
			e.read(record.Op{Node: current, Table: table, Final: true}, func(op *record.Op) *record.Op { return e.listRuns(op, 0) })
		}
	}
	tables := []string{e.Record.Lasting}
	for _, tier := range e.Record.Tiers() {
		tables = append(tables, tier.Table)
	}
	for _, table := range tables {
		for series := range record.Series {
			e.read(record.Op{Table: table, Block: e.everything(series, series), Final: true}, e.Query)
		}
	}
}

// readBucket looks for the object of every file that was ever listed, and for the foreign ones.
func (e *ending) readBucket() {
	e.mu.Lock()
	garbage := maps.Clone(e.keys)
	e.mu.Unlock()
	for _, table := range e.Record.PointTables() {
		listing := e.read(record.Op{Table: table, Final: true}, e.listObjects)
		for _, f := range listing.Objects {
			delete(garbage, f.Key)
			e.find(*objectOf(f, listing))
		}
		e.read(record.Op{Table: table}, e.listObjects) // shows which of them were live throughout
	}
	if e.Record.Grace <= e.Settle/2 && e.err == nil {
		deadline := time.Now().Add(e.Settle)
		for _, key := range slices.Sorted(maps.Keys(garbage)) {
			e.awaitGone(key, deadline)
			e.find(record.Op{Kind: record.Garbage, ID: key})
		}
	}
	for _, key := range e.foreignKeys() {
		e.find(record.Op{Kind: record.Foreign, ID: key, Value: int64(len(foreignBody))})
	}
}

// find asks until the bucket says whether it has an object.
func (e *ending) find(op record.Op) {
	e.must("the bucket to answer", func(context.Context) *record.Failure {
		if answer := e.seek(new(op)); !answer.Missing() {
			return answer.Fail
		}
		return nil
	})
}

// awaitGone records nothing: the checks judge an object that outlasts the deadline.
func (e *ending) awaitGone(key string, deadline time.Time) {
	_ = e.await(time.Until(deadline), func(ctx context.Context) *record.Failure {
		op := &record.Op{ID: key}
		if op.Fail = e.stat(ctx, op); op.Missing() {
			return nil
		}
		return owed("it is still there")
	})
}
