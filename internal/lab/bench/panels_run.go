package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// dashboards loads a fleet's history, and then times each kind of panel on a new reader.
func (r *run) dashboards(ctx context.Context) error {
	cluster, ok := r.cluster.(*localCluster)
	if !ok {
		return fmt.Errorf("%w: the benchmark did not start this cluster", ErrUnsupported)
	}
	minutes := int(max(r.History, time.Hour)/time.Minute) + refreshes
	h := &fleetHistory{
		fleet: turbines.Fleet{Seed: r.Seed, Turbines: r.feedOf("").Turbines(), Tables: 1}, raw: r.prefix + "_fleet", byMinute: r.prefix + "_fleet_1m",
		start: time.Now().Add(-time.Duration(minutes+1) * time.Minute).Truncate(time.Hour), minutes: minutes, sites: map[string][]powerSummary{},
	}
	row := Row{Scenario: "dashboards"}
	if err := r.loadFleet(ctx, h, &row); err != nil {
		return err
	}
	r.publish(row)
	for _, p := range h.panels() {
		reader, err := r.join(ctx, new(samples))
		if err != nil {
			return err
		}
		if err = r.timePanel(ctx, cluster, reader.(*keelsonNode), p); errors.Is(err, ErrUnsupported) {
			r.tell("%s is left out: %v", p.name, err)
			err = nil
		}
		if err := errors.Join(err, cluster.RemoveReader(ctx, reader)); err != nil {
			return err
		}
	}
	return nil
}

// loadFleet writes a history, and waits for its rollups by minute and by hour.
func (r *run) loadFleet(ctx context.Context, h *fleetHistory, row *Row) error {
	began := time.Now()
	err := r.order(ctx, "set the stripe tag", func(ctx context.Context, writer *keelsonNode, id model.ID) error {
		_, err := writer.maintenance.SetStripe(ctx, connect.NewRequest(&api.SetStripeRequest{Id: id.String(), Table: h.raw, Tag: turbines.TurbineTag}))
		return finalIfRefused(err)
	})
	if err := errors.Join(err, r.writeFleet(ctx, h)); err != nil {
		return err
	}
	row.ms("write", time.Since(began))
	span := model.Span{Min: h.timeOf(0), Max: h.timeOf(h.minutes) - 1}
	for _, t := range []tier{{h.raw, h.byMinute, time.Minute}, {h.byMinute, h.raw + "_1h", time.Hour}} {
		if err := r.setRollup(ctx, t); err != nil {
			return err
		}
		if _, _, err := r.awaitWhole(ctx, t.table, &sums{span: span}); err != nil {
			return err
		}
	}
	row.ms("load", time.Since(began))
	machine.Sleep(ctx, r.Settle)
	files, _, err := r.files(ctx, h.byMinute, span, 0)
	row.count("rollup_files", int64(len(files)))
	row.mib("rollup", float64(bytesOf(files)))
	return err
}

func (r *run) writeFleet(ctx context.Context, h *fleetHistory) error {
	const postsAtOnce = 24
	siteOf := make([][]powerSummary, h.fleet.Turbines)
	for turbine := range siteOf {
		site := turbines.Site(turbine)
		if h.sites[site] == nil {
			h.sites[site] = make([]powerSummary, h.minutes)
		}
		siteOf[turbine] = h.sites[site]
	}
	posts, ctx := errgroup.WithContext(ctx)
	posts.SetLimit(postsAtOnce)
	for minute := range h.minutes {
		posts.Go(func() error {
			var lines []byte
			for turbine, site := range siteOf {
				site[minute] = site[minute].plus(h.power(turbine, minute))
				start := len(lines)
				lines = slices.Replace(h.reading(turbine, minute).AppendLine(lines), start, start+len(turbines.Table(0)), []byte(h.raw)...)
			}
			_, err := r.save(ctx, minute, lines)
			return err
		})
	}
	return posts.Wait()
}

// timePanel times a panel's first query, then its refreshes one by one, and then as many as the reader can answer.
func (r *run) timePanel(ctx context.Context, cluster *localCluster, reader *keelsonNode, p panel) error {
	const busyClients = 8
	// A new reader may be ready before it has the whole history, and the panels demand no freshness.
	current := api.ListFilesRequestOf(model.Selection{Table: r.prefix, Span: model.AllTime()}, model.Freshness{Linearizable: true})
	if _, err := reader.catalog.ListFiles(ctx, connect.NewRequest(current)); err != nil {
		return err
	}
	row, asked := Row{Scenario: p.name}, new(atomic.Int64)
	for _, phase := range []struct {
		name             string
		clients, queries int
	}{{"cold", 1, 1}, {"refresh", 1, refreshes - 1}, {"busy", busyClients, math.MaxInt}} {
		var took samples
		var clients errgroup.Group
		reads, bytes := cluster.dataReads.of(reader.name)
		began, cpu := time.Now(), cpuOf(reader.Process())
		for range phase.clients {
			clients.Go(func() error {
				for i := 0; i < phase.queries && time.Since(began) < r.Duration; i++ {
					n, sent := int(asked.Add(1)-1), time.Now()
					judge, err := p.ask(ctx, reader, n)
					if err != nil {
						return fmt.Errorf("%s: %w", p.name, err)
					}
					took.add(time.Since(sent))
					r.verdicts.expect(judge(), func() string { return fmt.Sprintf("query %d of %s has a wrong answer", n, p.name) })
				}
				return nil
			})
		}
		if err := clients.Wait(); err != nil {
			return err
		}
		readsAfter, bytesAfter := cluster.dataReads.of(reader.name)
		answers := float64(took.count())
		row.ms(phase.name, took.median())
		if answers > 1 {
			row.ms(phase.name+"_worst", took.worst())
			row.add(phase.name+"_per_core_s", answers/max(cpuOf(reader.Process())-cpu, time.Millisecond).Seconds())
		}
		if r.Realistic { // Only then do requests pass a proxy.
			row.add(phase.name+"_gets", float64(readsAfter-reads)/answers)
			row.mib(phase.name, float64(bytesAfter-bytes)/answers)
		}
	}
	r.publish(row)
	return nil
}

// dataReads counts each node's requests for data files, and their bytes.
type dataReads struct {
	mu              sync.Mutex
	requests, bytes map[string]int64
}

func (d *dataReads) count(e fault.Exchange) {
	if e.Method != http.MethodGet || !strings.Contains(e.Key, "/data/") {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.requests == nil {
		d.requests, d.bytes = map[string]int64{}, map[string]int64{}
	}
	d.requests[e.Node]++
	d.bytes[e.Node] += e.Length
}

func (d *dataReads) of(node string) (requests, bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.requests[node], d.bytes[node]
}
