package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// tenantLines are in each write of a small table.
const tenantLines = 100

// tenants sends each of many small tables one write a second, to any writer. It gives their time and their requests.
func (r *run) tenants(ctx context.Context) error {
	if err := r.needKeelson(); err != nil {
		return err
	}
	var took samples
	var writes errgroup.Group
	saved, began, before := make([]atomic.Uint64, r.Tables), time.Now(), r.bucketRequests()
	feedOf := func(table int) turbines.Feed { return r.smallFeed(fmt.Sprint("tenant", table)) }
	for i := range r.Tables * int(r.Duration.Seconds()) {
		table, due := i%r.Tables, began.Add(time.Duration(i)*time.Second/time.Duration(r.Tables))
		machine.Sleep(ctx, time.Until(due))
		writes.Go(func() error {
			var text []byte
			for turbine := range tenantLines {
				text = feedOf(table).AppendLine(text, turbines.Line{Turbine: turbine, Time: due.UnixNano()})
			}
			_, err := r.save(ctx, rand.IntN(len(r.writers)), text)
			took.add(time.Since(due))
			saved[table].Add(tenantLines)
			return err
		})
	}
	row := Row{Scenario: "tenants"}
	row.count("tables", int64(r.Tables))
	stretch{tally: &tally{length: time.Since(began)}, bucket: r.bucketRequests().minus(before)}.addRequestsTo(&row)
	if err := writes.Wait(); err != nil {
		return err
	}
	row.latency("write", &took)
	r.publish(row)
	ended := time.Now()
	return inParallel(ctx, r.Tables, func(ctx context.Context, table int) error {
		return r.callAny(ctx, r.readers, func(ctx context.Context, reader *keelsonNode) error {
			feed := feedOf(table)
			got, err := reader.Total(ctx, feed.Table, feed.Fields[0], model.AllTime(), time.Since(ended))
			if want := saved[table].Load(); err == nil {
				r.verdicts.expect(got.count == want, func() string { return fmt.Sprintf("%s has %d of %d points", feed.Table, got.count, want) })
			}
			return err
		})
	})
}
