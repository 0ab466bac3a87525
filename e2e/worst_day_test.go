package e2e_test

import (
	"context"
	"flag"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

var (
	busyTables = flag.Int("busy-tables", 100, "the tables that take points when every disk is lost")
	busyFor    = flag.Duration("busy-for", 8*time.Second, "how long they have taken points by then")
)

const (
	// Every table gets so many points a second. A gateway sends those of some tables, once in each round.
	pointsPerTable, tablesPerGateway = 100, 50
	round                            = 5 * time.Second
	busyWindow                       = 10 * time.Second
)

// gateway sends rounds in order, each until it is confirmed. Every value in round n is n+1.
type gateway struct {
	first, confirmed, sent int
}

func busyTable(n int) string { return "t" + strconv.Itoa(n) }

func (g *gateway) lines(start time.Time, n int) string {
	var body []byte
	for table := g.first; table < g.first+tablesPerGateway; table++ {
		for second := range int(round / time.Second) {
			at := start.Add(time.Duration(n)*round + time.Duration(second)*time.Second).UnixNano()
			for series := range pointsPerTable {
				body = fmt.Appendf(body, "t%d,s=%d v=%d %d\n", table, series, n+1, at)
			}
		}
	}
	return string(body)
}

// With -busy-tables 10000 this is a million points a second. It logs how soon the points and the rollups are back.
func TestEveryConfirmedPointIsBackAfterEveryDiskIsLostUnderLoad(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, Compactors: 1})
	cl, writers := c.client(c.Nodes(model.Writer)...), c.Nodes(model.Writer)
	c.forEachBusyTable(func(ctx context.Context, n int) error {
		request := &api.SetRollupRequest{Id: model.NewID().String(), Table: busyTable(n), Into: busyTable(n) + "_sums", Window: durationpb.New(busyWindow)}
		_, err := cl.Maintenance.SetRollup(ctx, connect.NewRequest(request))
		return err
	})

	gateways, began := make([]gateway, *busyTables/tablesPerGateway), time.Now()
	start := began.Truncate(busyWindow).Add(-round)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	for i := range gateways {
		g, phase := &gateways[i], round*time.Duration(i)/time.Duration(len(gateways))
		g.first = i * tablesPerGateway
		load.Go(func() {
			for attempt := i; ctx.Err() == nil; attempt++ {
				lines := g.lines(start, g.confirmed)
				time.Sleep(time.Until(began.Add(phase + time.Duration(g.confirmed)*round)))
				if g.sent = g.confirmed + 1; c.postLines(ctx, writers[attempt%len(writers)], lines) == nil {
					g.confirmed++
				}
			}
		})
	}
	time.Sleep(*busyFor)
	for _, w := range writers {
		w.Kill()
	}
	stop()
	load.Wait()
	rounds := 0
	for _, g := range gateways {
		rounds += g.confirmed
	}
	for _, w := range writers {
		c.check(w.Wipe())
	}

	lost := time.Now()
	report := c.restore()
	back := time.Now()
	c.eventuallyAllWhole(start, start.Add(*busyFor+2*busyWindow).Truncate(busyWindow))
	wholeAfter := time.Since(back)

	// No point was written since, so what is there now was there as the writers came back.
	cl = c.client(c.Nodes(model.Reader)...)
	c.forEachBusyTable(func(ctx context.Context, n int) error {
		var found [2][2]float64
		for i, table := range []string{busyTable(n), busyTable(n) + "_sums"} {
			answer, err := cl.Query.Query(ctx, connect.NewRequest(&api.QueryRequest{Table: table, Field: "v", Linearizable: true}))
			if err != nil {
				return err
			}
			for _, row := range answer.Msg.Rows {
				found[i] = [2]float64{found[i][0] + float64(row.Count), found[i][1] + row.Sum}
			}
		}
		totals := func(rounds int) [2]float64 {
			points := pointsPerTable * round.Seconds()
			return [2]float64{points * float64(rounds), points * float64(rounds*(rounds+1)/2)}
		}
		if g := gateways[n/tablesPerGateway]; found[0] != found[1] || found[0] != totals(g.confirmed) && found[0] != totals(g.sent) {
			return fmt.Errorf("%s and its rollup have the counts and sums %v, after %+v", busyTable(n), found, g)
		}
		return nil
	})
	if rounds == 0 || !report.Lossless {
		t.Errorf("after %d rounds the report is %+v", rounds, report)
	}
	t.Logf("%.0f points a second were confirmed, in %d files; the writers were back after %.1f s, and every rollup was whole %.1f s later",
		float64(rounds*tablesPerGateway*pointsPerTable)*round.Seconds()/busyFor.Seconds(), report.Files, back.Sub(lost).Seconds(), wholeAfter.Seconds())
}

func (c cluster) forEachBusyTable(do func(ctx context.Context, n int) error) {
	c.t.Helper()
	group, ctx := errgroup.WithContext(c.t.Context())
	group.SetLimit(64)
	for n := range *busyTables {
		group.Go(func() error { return do(ctx, n) })
	}
	c.check(group.Wait())
}

// eventuallyAllWhole waits until every rollup is whole from one time to another.
func (c cluster) eventuallyAllWhole(from, until time.Time) {
	cl, next := c.client(c.Nodes(model.Reader)...), 0
	c.eventually("every rollup is whole", func(ctx context.Context) error {
		for ; next < *busyTables; next++ {
			listing, err := cl.List(ctx, model.Selection{Table: busyTable(next) + "_sums", Span: model.Span{Min: from.UnixNano(), Max: until.UnixNano() - 1}}, model.Freshness{})
			if err != nil {
				return err
			}
			if whole := listing.Read.WholeUntil; whole.Before(until) {
				return fmt.Errorf("that of %s is whole until %v", busyTable(next), whole)
			}
		}
		return nil
	})
}
