package load

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/verify/record"
)

// Finish waits for maintenance to catch up, and then reads everything once more.
// Whatever does not happen within l.Settle is recorded as Stuck, and ends the reading.
func (l *Load) Finish(ctx context.Context) {
	stuck := false
	await := func(what string, attempt func(context.Context) *record.Failure) {
		if stuck {
			return
		}
		if fail := Await(ctx, l.Settle, attempt); fail != nil {
			stuck = true
			l.Record.Note(record.Stuck, what+": "+fail.Message)
		}
	}
	var node string // has applied everything that maintenance had to do
	await("maintenance to catch up", func(ctx context.Context) *record.Failure {
		node = l.anyWriter()
		return l.idle(ctx, node)
	})
	final := func(table string) *record.Op {
		return &record.Op{Node: l.anyNode(), Table: table, Final: true, Want: record.Want{Linearizable: true}}
	}
	for _, table := range l.Record.Catalogs {
		await("a listing", func(ctx context.Context) *record.Failure { return l.list(ctx, final(table)).Fail })
	}
	for _, table := range l.pointTables()[:2] {
		await("the runs", func(ctx context.Context) *record.Failure {
			return l.listRuns(ctx, &record.Op{Node: node, Table: table, Final: true}, 0).Fail
		})
	}
	for _, table := range l.pointTables() {
		for series := range record.Series {
			await("a query", func(ctx context.Context) *record.Failure {
				op := final(table)
				op.Block = record.Block{First: series, Last: series, To: l.Record.Now().Truncate(record.Slot)}
				return l.query(ctx, op).Fail
			})
		}
	}
	if l.Bucket == nil {
		return
	}
	for _, table := range l.pointTables() {
		await("the listed objects", func(ctx context.Context) *record.Failure { return l.seekAll(ctx, final(table)) })
	}
	if l.Record.Grace <= l.Settle/2 && !stuck {
		l.seekExpired(ctx)
	}
	for _, key := range l.foreignKeys() {
		l.seek(ctx, &record.Op{Kind: record.Foreign, ID: key, Value: int64(len(foreignBody))})
	}
}

// idle succeeds once the expiring table is empty and the node knows of no work on the tables of points.
func (l *Load) idle(ctx context.Context, node string) *record.Failure {
	files, fail := l.pages(ctx, &record.Op{Node: node, Table: l.Record.Expiring, Want: record.Want{Linearizable: true}}, 0)
	if fail != nil {
		return fail
	}
	if len(files) > 0 {
		return &record.Failure{Message: fmt.Sprintf("retention has left %d files, such as %s", len(files), files[0].Key)}
	}
	for _, table := range l.pointTables()[:2] {
		var work struct {
			Jobs     []struct{ Kind, State, StuckOn string }
			Policies []struct{ Late duration }
		}
		for _, method := range []string{"ListPolicies", "ListJobs"} {
			if fail := l.Client.Call(ctx, node, "MaintenanceService/"+method, message{"table": table}, &work); fail != nil {
				return fail
			}
		}
		for _, policy := range work.Policies {
			if policy.Late > 0 {
				return &record.Failure{Message: fmt.Sprintf("a policy of %s is %v late", table, time.Duration(policy.Late))}
			}
		}
		for _, job := range work.Jobs {
			if job.Kind != "compaction" {
				return &record.Failure{Message: fmt.Sprintf("%s has the job %+v", table, job)}
			}
		}
	}
	return nil
}

func (l *Load) seekAll(ctx context.Context, listing *record.Op) *record.Failure {
	files, fail := l.pages(ctx, listing, 0)
	for _, f := range files {
		if op := l.seek(ctx, objectOf(f, listing)); !op.OK() && !op.Missing() {
			return op.Fail
		}
	}
	return fail
}

// seekExpired gives the objects of the expiring table until l.Settle to go.
func (l *Load) seekExpired(ctx context.Context) {
	deadline := time.Now().Add(l.Settle)
	for _, key := range l.expiring {
		op := &record.Op{Kind: record.Expired, ID: key}
		Await(ctx, time.Until(deadline), func(ctx context.Context) *record.Failure {
			if op.Fail = l.stat(ctx, op); op.Missing() {
				return nil
			}
			return &record.Failure{}
		})
		l.seek(ctx, op)
	}
}
