package sim

import (
	"context"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Attempt sends a change to the node once, and checks the answer against the history.
func (n *Node) Attempt(change *Change, done requests.Done) {
	change.attempts++
	sent, confirmed := n.c.now, n.c.checkEpoch(n)
	n.Submit(&peerpb.Op{Command: change.Command, Durability: uint32(change.Durability)}, func(at model.Position, err error) {
		if n.c.checkAnswer(change, at, err); err == nil && !n.c.ofRestoredEpoch(at) {
			n.c.checkArchived(change, sent)
			confirmed("change")
		}
		done(at, err)
	})
}

// NewChange uploads a file, and returns the plain commit that adds it.
func (c *Cluster) NewChange() *Change { return plain(c.NewWrite()) }

// NewWrite is NewChange for a change that waits for the archive, since the executor owns its file.
func (c *Cluster) NewWrite() *Change { return c.write(looseTable, 0, 0) }

// NewUnsynced returns the change of a write of points with no_sync. Its file has no object.
func (c *Cluster) NewUnsynced() *Change {
	id := c.newID()
	file := encodeRows([]row{{Time: c.trueTime().UnixNano()}}).File(id, c.keyOf(bulkTable, id), bulkTable)
	return plain(c.commit(model.Change{AsOf: c.View().Position().Index, Add: []model.File{file}}, func() {}))
}

// plain makes a change one that does not wait for the archive, though the executor owns every file here.
func plain(change *Change) *Change {
	change.Durability = model.Replicated
	return change
}

// NewLargeChange uploads many files, and returns the one change that adds them.
func (c *Cluster) NewLargeChange(files int) *Change {
	return plain(c.writeFiles(files, looseTable, 0, 0))
}

// A bulk change has this many files.
const smallBulk, largeBulk = 50, 400

func (c *Cluster) anyBulkChange() *Change { return c.newBulkChange(pick(c, smallBulk, largeBulk)) }

// newBulkChange returns a change that is long on the wire and costs the checks little: no maintenance looks
// at its table, and its files have no objects unless a mirror needs them.
func (c *Cluster) newBulkChange(files int) *Change {
	var change model.Change
	for range files {
		id := c.newID()
		key := c.keyOf(bulkTable, id) + strings.Repeat("-long", 40)
		output := encodeRows([]row{{Time: c.trueTime().UnixNano()}})
		if change.Add = append(change.Add, output.File(id, key, bulkTable)); c.mirrored {
			must(c.store.Create(context.Background(), key, output.Body))
		}
	}
	return plain(c.commit(change, func() {}))
}

func (c *Cluster) write(table string, age, spread time.Duration) *Change {
	return c.writeFiles(1, table, age, spread)
}

// writeFiles uploads rows that begin age ago, and are spread over a stretch of time.
func (c *Cluster) writeFiles(count int, table string, age, spread time.Duration) *Change {
	var change model.Change
	var written []row
	for range count {
		rows := make([]row, 1+c.dice.IntN(3))
		for i := range rows {
			rows[i] = row{c.trueTime().Add(-age).UnixNano() + c.dice.Int64N(int64(spread)+1), c.dice.Uint64()}
		}
		id, output := c.newID(), encodeRows(rows)
		file := output.File(id, c.keyOf(table, id), table)
		must(c.store.Create(context.Background(), file.Key, output.Body))
		change.Add, written = append(change.Add, file), append(written, rows...)
	}
	return c.commit(change, func() {
		for _, r := range written {
			c.data.rows[table][r] = true
		}
	})
}

// NewRemoval returns a file that NewChange or NewWrite has added, and the change that removes it.
func (c *Cluster) NewRemoval() (model.File, *Change) {
	file := filesOf(c.View(), looseTable)[0]
	return file, c.remove(file)
}

func (c *Cluster) remove(file model.File) *Change {
	rows := must(readRows(context.Background(), c.store, []model.File{file}))
	return c.commit(model.Change{Remove: []model.File{file}}, func() {
		for _, r := range rows {
			delete(c.data.rows[file.Table], r)
		}
	})
}

func (c *Cluster) commit(change model.Change, effect func()) *Change {
	change.ID = c.newID()
	return c.register(change.ID, must(state.EncodeCommit(change)), effect)
}

// deleteRows has an order delete, within a span, the rows of one kind, or with none all.
func (c *Cluster) deleteRows(order *logpb.Order, span model.Span, kind string) *Change {
	predicate := &logpb.RowDelete{Id: c.newID().Bytes(), MinTime: span.Min, MaxTime: span.Max}
	if kind != "" {
		predicate.Tags = []*logpb.RowDelete_Tag{{Name: "kind", Value: kind}}
		predicate.Opaque = order.Table == keptTable && !c.Tiers // its sums have no tags
	}
	order.Action = &logpb.Order_Delete{Delete: predicate}
	change := c.order(order)
	change.effect = func() {
		c.data.take(c.noteMistake(order), func(r row) bool { return span.Holds(r.Time) && (kind == "" || kind == r.tag("kind")) })
	}
	return change
}

func (c *Cluster) setPolicy(table string, policy *logpb.Policy) *Change {
	return c.order(&logpb.Order{Table: table, Action: &logpb.Order_Set{Set: policy}})
}

// NewPriority returns an operator's order that sets a writer's priority.
func (c *Cluster) NewPriority(n *Node, priority uint32) *Change {
	return c.order(&logpb.Order{Action: &logpb.Order_Priority{Priority: &logpb.Priority{Name: n.Name, Priority: priority}}})
}

func (c *Cluster) confirmClock() *Change {
	return c.order(&logpb.Order{Action: &logpb.Order_ConfirmClock{ConfirmClock: c.trueTime().UnixNano()}})
}

func (c *Cluster) order(order *logpb.Order) *Change {
	id := c.newID()
	return c.register(id, must(state.EncodeJobs(id, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})), func() {})
}

func (c *Cluster) register(id model.ID, command []byte, effect func()) *Change {
	change := &Change{ID: id, Command: command, effect: effect}
	c.history.changes[string(command)] = change
	return change
}

// must panics on an error that only a fault of the simulator can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
