package load

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// askStandby records the index that the cluster says its standby has.
func (l *Load) askStandby() *record.Op {
	op := &record.Op{Kind: record.Standby, Node: l.anyNode()}
	return l.do(op, func(ctx context.Context) *record.Failure {
		var reply struct{ Standbys []position }
		fail := l.Client.Call(ctx, op.Node, "RecoveryService/ListStandbys", message{}, &reply)
		for _, standby := range reply.Standbys {
			op.Index = standby.Index
		}
		return fail
	})
}

// seekCopies looks in the standby for the newest file of a table that it is said to have.
func (l *Load) seekCopies(context.Context) {
	said := l.askStandby()
	listing := l.listObjects(&record.Op{Node: l.anyNode(), Table: pick(l.Record.PointTables()), Want: record.Want{MinIndex: said.Index}})
	had := slices.DeleteFunc(slices.Clone(listing.Objects), func(f record.File) bool { return f.Index > said.Index })
	if said.OK() && len(had) > 0 {
		l.seek(copyOf(slices.MaxFunc(had, func(a, b record.File) int { return int(a.Index - b.Index) }), listing))
		l.listObjects(&record.Op{Node: l.anyNode(), Table: listing.Table, Want: linearizable}) // shows whether it is still live
	}
}

func copyOf(f record.File, listing *record.Op) *record.Op {
	op := objectOf(f, listing)
	op.Kind = record.Copy
	return op
}

// readStandby waits until the standby is said to have each table's last listing, and looks for the object of every file.
func (e *ending) readStandby() {
	var listings []*record.Op
	var last uint64
	for _, table := range e.Record.PointTables() {
		listing := e.read(record.Op{Table: table}, e.listObjects)
		for _, f := range listing.Objects {
			last = max(last, f.Index)
		}
		listings = append(listings, listing)
	}
	e.must("the standby to catch up", func(context.Context) *record.Failure {
		if said := e.askStandby(); said.Index < last {
			return owed("it has index %d of %d", said.Index, last)
		}
		return nil
	})
	for _, listing := range listings {
		for _, f := range listing.Objects {
			e.find(*copyOf(f, listing))
		}
		e.read(record.Op{Table: listing.Table}, e.listObjects) // shows which of them were live throughout
	}
}
