package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/verify/record"
)

func (l *Load) pointTables() []string {
	return []string{l.Record.Lasting, l.Record.Expiring, record.RollupOf(l.Record.Lasting), record.RollupOf(l.Record.Expiring)}
}

// anyBlock is usually fresh, often late, and sometimes past the retention.
func (l *Load) anyBlock(series int, length time.Duration) record.Block {
	late := rand.N(pick([]time.Duration{1, 1, time.Second, 5 * time.Second, record.Keep * 3 / 2}))
	to, first := max(l.Record.Now()-late, length).Truncate(record.Slot), rand.N(record.Series-series+1)
	return record.Block{First: first, Last: first + series - 1, From: to - length, To: to}
}

func (l *Load) wall(t record.Time) time.Time { return l.Record.Origin.Add(t).UTC() }

// write gives every point of a block a value that no other write has.
func (l *Load) write(ctx context.Context) {
	op := &record.Op{
		Kind: record.Write, Node: l.anyWriter(), Table: pick(l.pointTables()[:2]),
		Block: l.anyBlock(1+rand.N(4), 4*record.Slot), Value: l.values.Add(1),
	}
	if op.Table == l.Record.Expiring && chance(0.02) {
		op.Block.From, op.Block.To = -24*time.Hour, -24*time.Hour
	}
	var lines []byte
	for series := op.Block.First; series <= op.Block.Last; series++ {
		for t := op.Block.From; t <= op.Block.To; t += record.Slot {
			lines = fmt.Appendf(lines, "%s,series=%d value=%di %d\n", op.Table, series, op.Value, l.wall(t).UnixNano())
		}
	}
	l.do(ctx, op, func(ctx context.Context) *record.Failure {
		fail := l.Client.post(ctx, op.Node+"/api/v2/write", "text/plain", lines, nil)
		if fail != nil {
			fail.Refused = fail.HTTP/100 == 4
		}
		return fail
	})
}

// selecting returns a request for the points of a block of one series, or of all.
func (l *Load) selecting(op *record.Op) message {
	request := message{"table": op.Table, "minTime": l.wall(op.Block.From), "maxTime": l.wall(op.Block.To)}
	if op.Block.First == op.Block.Last {
		request["tags"] = message{"series": strconv.Itoa(op.Block.First)}
	}
	return request
}

func (l *Load) delete(ctx context.Context) {
	op := &record.Op{Kind: record.Delete, Node: l.anyNode(), Table: l.Record.Lasting, Block: l.anyBlock(1, 3*time.Second)}
	if chance(0.2) {
		op.Block = l.anyBlock(record.Series, 5*record.Slot)
	}
	request := l.selecting(op)
	request["id"] = newID()
	if l.submit(ctx, op, "MaintenanceService/Delete", request).OK() {
		block := op.Block
		block.Last = block.First
		l.query(ctx, &record.Op{Node: l.anyNode(), Table: op.Table, Block: block, Want: record.Want{MinIndex: op.Index}})
	}
}

func (l *Load) queryAny(ctx context.Context) {
	table := l.pointTables()[pick([]int{0, 0, 0, 1, 1, 1, 2, 3})]
	l.query(ctx, &record.Op{Node: l.anyNode(), Table: table, Block: l.anyBlock(1, 4*time.Second), Want: l.anyWant()})
}

// query asks for one row for each point of a series.
func (l *Load) query(ctx context.Context, op *record.Op) *record.Op {
	op.Kind = record.Query
	request := wanting(op.Want, l.selecting(op))
	request["field"], request["every"] = "value", duration(record.Slot)
	return l.do(ctx, op, func(ctx context.Context) *record.Failure {
		var reply struct {
			Rows []struct {
				Time          time.Time
				Count         int64 `json:",string"`
				Sum, Min, Max float64
			}
			Read read
		}
		if fail := l.Client.Call(ctx, op.Node, "QueryService/Query", request, &reply); fail != nil {
			return fail
		}
		op.Labels = []record.Label{reply.Read.label(op.Sent)}
		for _, r := range reply.Rows {
			op.Rows = append(op.Rows, record.Row{Time: r.Time.Sub(l.Record.Origin), Count: r.Count, Sum: int64(r.Sum), Min: int64(r.Min), Max: int64(r.Max)})
		}
		return nil
	})
}

// listRuns reads the latest runs of a table of points, or all of them if latest is zero.
func (l *Load) listRuns(ctx context.Context, op *record.Op, latest int) *record.Op {
	op.Kind = record.Runs
	if op.Table == "" {
		op.Table = pick(l.pointTables()[:2])
	}
	return l.do(ctx, op, func(ctx context.Context) *record.Failure {
		var reply struct {
			Runs      []record.Run
			Forgotten int64 `json:",string"`
		}
		fail := l.Client.Call(ctx, op.Node, "MaintenanceService/ListRuns", message{"table": op.Table, "latest": latest}, &reply)
		op.Runs, op.Size = reply.Runs, reply.Forgotten
		return fail
	})
}
