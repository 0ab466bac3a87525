package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// anyBlock is usually fresh, often late, and sometimes past the retention.
func (l *Load) anyBlock(series int, length time.Duration) record.Block {
	late := rand.N(pick([]time.Duration{1, 1, time.Second, 5 * time.Second, l.Keep * 3 / 2}))
	to, first := (l.Record.Now() - late).Truncate(record.Slot), rand.N(record.Series-series+1)
	return record.Block{First: first, Last: first + series - 1, From: to - length, To: to}
}

func (l *Load) wall(t record.Time) time.Time { return l.Record.Origin.Add(t).UTC() }

func (l *Load) writeAny(ctx context.Context) {
	table, block := pick(l.rolledUp()), l.anyBlock(1+rand.N(4), 4*record.Slot)
	if table == l.Record.Expiring && chance(0.02) {
		block.From, block.To = -24*time.Hour, -24*time.Hour
	}
	if l.lulls.Load() > 0 && table == l.Record.Lasting {
		block.To = l.Record.Now().Truncate(record.Slot)
		block.From = block.To
	}
	persist(ctx, l.writing(table, block))
}

// Lull keeps late points and deletes from the lasting table until end is called.
func (l *Load) Lull() (end func()) {
	l.lulls.Add(1)
	return func() { l.lulls.Add(-1) }
}

// Offer sends the points of a block once, whatever comes of it.
func (l *Load) Offer(table string, block record.Block) { l.writing(table, block)(false) }

// Write saves the points of a block.
func (l *Load) Write(table string, block record.Block) error {
	return l.insist(l.writing(table, block))
}

// writing gives every point of a block a value that no other write has.
func (l *Load) writing(table string, block record.Block) attempt {
	value := l.values.Add(1)
	var lines []byte
	for series := block.First; series <= block.Last; series++ {
		for t := block.From; t <= block.To; t += record.Slot {
			lines = fmt.Appendf(lines, "%s,series=%d value=%di %d\n", table, series, value, l.wall(t).UnixNano())
		}
	}
	return func(again bool) *record.Op {
		op := &record.Op{Kind: record.Write, Node: l.anyWriter(), Table: table, Block: block, Value: value, Again: again}
		return l.do(op, func(ctx context.Context) *record.Failure { return l.Client.Write(ctx, op.Node, lines) })
	}
}

// selecting returns a request for the points of a block of one series, or of all.
func (l *Load) selecting(op *record.Op) message {
	request := message{"table": op.Table, "minTime": l.wall(op.Block.From), "maxTime": l.wall(op.Block.To + record.Slot - 1)}
	if op.Block.First == op.Block.Last {
		request["tags"] = message{"series": strconv.Itoa(op.Block.First)}
	}
	return request
}

// ordering sends an order to the MaintenanceService, each time under the same id.
func (l *Load) ordering(order record.Op, method string, request message) attempt {
	order.ID = newID()
	order.Erase = order.Kind != record.Undo && (l.Erase || order.Erase && l.Record.UndoWindow > 0)
	if request["id"] = order.ID; order.Erase {
		request["erase"] = true
	}
	return func(again bool) *record.Op {
		op := order
		op.Node, op.Again = l.anyNode(), again
		return l.submit(&op, "MaintenanceService/"+method, request)
	}
}

func (l *Load) retaining(table string, keep time.Duration, final bool) attempt {
	order := record.Op{Kind: record.Retention, Table: table, Keep: keep, Erase: final}
	return l.ordering(order, "SetRetention", message{"table": table, "keep": duration(keep)})
}

// SetRetention saves a table's policy, which is final at once.
func (l *Load) SetRetention(table string, keep time.Duration) error {
	return l.insist(l.retaining(table, keep, true))
}

func (l *Load) deleting(block record.Block, final bool) attempt {
	order := record.Op{Kind: record.Delete, Table: l.Record.Lasting, Block: block, Erase: final}
	return l.ordering(order, "Delete", l.selecting(&order))
}

// Delete saves a delete from the lasting table, of one series or of all. It is final at once.
func (l *Load) Delete(block record.Block) error { return l.insist(l.deleting(block, true)) }

// deleteAny looks for the deleted points at once. With an undo window, it then regrets half of its deletes.
func (l *Load) deleteAny(ctx context.Context) {
	if l.lulls.Load() > 0 {
		return
	}
	block := l.anyBlock(1, 3*time.Second)
	if chance(0.2) {
		block = l.anyBlock(record.Series, 5*record.Slot)
	}
	if op := persist(ctx, l.deleting(block, chance(0.25))); op.OK() {
		if l.lookAt(block, op); l.Record.UndoWindow > 0 && chance(0.5) {
			l.regret(ctx, op)
		}
	}
}

// lookAt asks for the first series of a block, as an order has left it.
func (l *Load) lookAt(block record.Block, order *record.Op) {
	block.Last = block.First
	l.Query(&record.Op{Table: order.Table, Block: block, Want: record.Want{MinIndex: order.Index}})
}

func (l *Load) queryAny(context.Context) {
	table, series := pick(l.rolledUp()), pick([]int{1, 1, 1, 1, record.Series})
	l.Query(&record.Op{Table: table, Block: l.anyBlock(series, 4*time.Second), Want: l.anyWant()})
}

func (l *Load) queryAnyTier(context.Context) {
	series := pick([]int{1, 1, 1, 1, record.Series})
	l.Query(&record.Op{Table: pick(l.Record.Tiers()).Table, Block: l.anyBlock(series, record.TopWindow), Want: l.anyWant()})
}

// Query asks op's node, or any, for one row for each slot of a raw table or each window of a rollup.
// It widens the block to whole windows, since a rollup answers for nothing less.
func (l *Load) Query(op *record.Op) *record.Op {
	op.Kind, op.Node = record.Query, cmp.Or(op.Node, l.anyNode())
	step := l.Record.Step(op.Table)
	op.Block.From, op.Block.To = record.Floor(op.Block.From, step), record.Floor(op.Block.To, step)+step-record.Slot
	request := wanting(op.Want, l.selecting(op))
	request["field"], request["every"] = "value", duration(step)
	return l.do(op, func(ctx context.Context) *record.Failure {
		var reply struct {
			Rows []struct {
				Time          time.Time
				Count         int64 `json:",string"`
				Sum, Min, Max float64
			}
			Read       read
			WholeUntil *time.Time
		}
		if fail := l.Client.Call(ctx, op.Node, "QueryService/Query", request, &reply); fail != nil {
			return fail
		}
		op.Labels = []record.Label{reply.Read.label(op.Sent)}
		if reply.WholeUntil != nil {
			op.WholeUntil = new(reply.WholeUntil.Sub(l.Record.Origin))
		}
		for _, r := range reply.Rows {
			op.Rows = append(op.Rows, record.Row{Time: r.Time.Sub(l.Record.Origin), Count: r.Count, Sum: int64(r.Sum), Min: int64(r.Min), Max: int64(r.Max)})
		}
		return nil
	})
}

// listRuns reads the latest runs of a table of points, or all of them if latest is zero.
func (l *Load) listRuns(op *record.Op, latest int) *record.Op {
	op.Kind = record.Runs
	return l.do(op, func(ctx context.Context) *record.Failure {
		var reply struct {
			Runs      []record.Run
			Forgotten int64 `json:",string"`
		}
		fail := l.Client.Call(ctx, op.Node, "MaintenanceService/ListRuns", message{"table": op.Table, "latest": latest}, &reply)
		op.Runs, op.Size = reply.Runs, reply.Forgotten
		return fail
	})
}
