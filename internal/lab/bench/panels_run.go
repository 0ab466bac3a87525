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

const (
	// These end the names of the fleet's rollups.
	byMinute, byHour = "_1m", "_1h"
	// A history ends in unmergedMinutes that are rolled up one by one, as many as a live one has on average.
	// Each of its refreshes adds another.
	unmergedMinutes, refreshes = 7, 8
	// dashboardReaderMemory is in MiB. With no limit, a cache would never fill.
	dashboardReaderMemory = 3072
)

// dashboards times the panels of one fleet.
type dashboards struct {
	*run
	local *localCluster
	model *fleetModel
	// written counts the model's minutes that have been saved.
	written int
}

// dashboards loads a fleet's history, and times each kind of panel on new readers. Given a rate of queries, it then
// mixes the panels while the fleet reports at its full rate.
func (r *run) dashboards(ctx context.Context) error {
	return r.showPanels(ctx, (*dashboards).timePanels, (*dashboards).mix)
}

// dashboardMix leaves out the single panels.
func (r *run) dashboardMix(ctx context.Context) error {
	if r.Queries+r.Alerts == 0 {
		return fmt.Errorf("%w: it needs --queries or --alerts", ErrUnsupported)
	}
	return r.showPanels(ctx, (*dashboards).mix)
}

func (r *run) showPanels(ctx context.Context, stages ...func(*dashboards, context.Context, []panel) error) error {
	cluster, ok := r.cluster.(*localCluster)
	if !ok || r.Feed != "A" {
		return fmt.Errorf("%w: it needs feed A, and a cluster that the benchmark has started", ErrUnsupported)
	}
	history := max(r.History, time.Hour)
	d := r.newDashboards(cluster, r.feedOf("fleet"), history)
	if err := d.load(ctx); err != nil {
		return err
	}
	for _, stage := range stages {
		if err := stage(d, ctx, d.model.panels(history)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) newDashboards(cluster *localCluster, feed turbines.Feed, history time.Duration) *dashboards {
	feed.Start = math.MaxInt64 // Only the mix starts the feed.
	d, end := &dashboards{run: r, local: cluster, model: &fleetModel{feed: feed}}, time.Now().Truncate(time.Minute)
	d.model.extend(end.Add(-history-(refreshes+2)*time.Minute).Truncate(time.Hour), end, time.Minute)
	return d
}

// load writes all of the history but the refreshes, and leaves its files as a fleet that had reported all along would.
func (d *dashboards) load(ctx context.Context) error {
	began, raw, row := time.Now(), d.model.feed.Table, Row{Scenario: "dashboards"}
	if err := d.writeAndRollUp(ctx); err != nil {
		return err
	}
	row.ms("rolled_up", time.Since(began))
	if err := d.awaitMerges(ctx); err != nil {
		return err
	}
	row.ms("merged", time.Since(began))
	for range unmergedMinutes {
		if err := d.addMinutes(ctx, 1); err != nil {
			return err
		}
	}
	files, _, err := d.files(ctx, raw+byMinute, model.AllTime(), 0)
	row.count("rollup_files", int64(len(files)))
	row.mib("rollup", float64(bytesOf(files)))
	d.publish(row)
	return err
}

// writeAndRollUp makes the windows of the history late, and waits for no merge.
func (d *dashboards) writeAndRollUp(ctx context.Context) error {
	raw := d.model.feed.Table
	err := d.order(ctx, "set the stripe tag", func(ctx context.Context, writer *keelsonNode, id model.ID) error {
		_, err := writer.maintenance.SetStripe(ctx, connect.NewRequest(&api.SetStripeRequest{Id: id.String(), Table: raw, Tag: turbines.TurbineTag}))
		return finalIfRefused(err)
	})
	if err := errors.Join(err, d.write(ctx, len(d.model.ticks)-unmergedMinutes-refreshes)); err != nil {
		return err
	}
	for _, t := range []tier{{raw, raw + byMinute, time.Minute}, {raw + byMinute, raw + byHour, time.Hour}} {
		if err := errors.Join(d.setRollup(ctx, t), d.awaitRollup(ctx, t.table, t.width)); err != nil {
			return err
		}
	}
	return nil
}

// end returns the end of what has been written.
func (d *dashboards) end() time.Time { return time.Unix(0, d.model.ticks[d.written-1].span.Max+1) }

// write saves the model's next minutes.
func (d *dashboards) write(ctx context.Context, minutes int) error {
	const postsAtOnce = 48
	posts, ctx := errgroup.WithContext(ctx)
	posts.SetLimit(postsAtOnce)
	for turn, minute := range d.model.ticks[d.written:][:minutes] {
		posts.Go(func() error {
			var text []byte
			for site := range minute.sites {
				d.model.sumsOf(minute, site) // The judges have no time for that later.
				for line := range d.model.lines(minute, site, everyTurbine) {
					text = d.model.feed.AppendLine(text, line)
				}
			}
			_, err := d.save(ctx, turn, text)
			return err
		})
	}
	d.written += minutes
	return posts.Wait()
}

func (d *dashboards) awaitRollup(ctx context.Context, table string, width time.Duration) error {
	span := model.Span{Min: d.model.ticks[0].span.Min - int64(width), Max: d.end().Truncate(width).UnixNano() - 1}
	_, _, err := d.awaitWhole(ctx, table, &sums{span: span})
	return err
}

func (d *dashboards) addMinutes(ctx context.Context, minutes int) error {
	if err := d.write(ctx, minutes); err != nil {
		return err
	}
	return d.awaitRollup(ctx, d.model.feed.Table+byMinute, time.Minute)
}

// awaitMerges returns once the files of the rollup by minutes have stayed the same for the time to settle.
func (d *dashboards) awaitMerges(ctx context.Context) error {
	var known []model.File
	for changed := time.Now(); time.Since(changed) < d.Settle; machine.Sleep(ctx, time.Second) {
		files, _, err := d.files(ctx, d.model.feed.Table+byMinute, model.AllTime(), 0)
		if err != nil {
			return err
		}
		if !slices.EqualFunc(files, known, func(a, b model.File) bool { return a.ID == b.ID }) {
			known, changed = files, time.Now()
		}
	}
	return nil
}

// viewer shows one panel, from a reader of its own.
type viewer struct {
	panel
	reader                    *keelsonNode
	asked                     atomic.Int64
	cold, warm, busy, refresh phase
}

// phase adds up what some queries took.
type phase struct {
	took        samples
	cpu         time.Duration
	gets, bytes int64
}

// timePanels times each panel on new readers (cold), then as often as the reader can answer (busy), then by itself (warm),
// and then once after each new minute (refresh). No two queries of a panel have the same range.
func (d *dashboards) timePanels(ctx context.Context, panels []panel) (err error) {
	var viewers []*viewer
	for _, p := range panels {
		v := &viewer{panel: p}
		defer func() { err = errors.Join(err, d.dismiss(ctx, v)) }()
		if err := d.timeCold(ctx, v); errors.Is(err, ErrUnsupported) {
			d.tell("%s is left out: %v", p.name, err)
		} else if viewers = append(viewers, v); err != nil {
			return err
		}
	}
	for _, v := range viewers { // These come after all of the cold queries, whose readers would otherwise be given hints.
		const busyClients = 8
		if err := errors.Join(d.timePhase(ctx, v, &v.busy, busyClients, d.Duration), d.timePhase(ctx, v, &v.warm, 1, d.Duration/4)); err != nil {
			return err
		}
	}
	for range refreshes {
		if err := d.addMinutes(ctx, 1); err != nil {
			return err
		}
		for _, v := range viewers {
			if err := d.timePhase(ctx, v, &v.refresh, 1, 0); err != nil {
				return err
			}
		}
	}
	for _, v := range viewers {
		row := Row{Scenario: v.name}
		for i, p := range []*phase{&v.cold, &v.busy, &v.warm, &v.refresh} {
			p.addTo(&row, []string{"cold", "busy", "warm", "refresh"}[i])
		}
		d.publish(row)
	}
	return nil
}

// timeCold asks one new reader after another once, and keeps the last.
func (d *dashboards) timeCold(ctx context.Context, v *viewer) error {
	const slowestPanel = 20 * time.Second
	for trial := range d.Trials {
		if err := d.dismiss(ctx, v); err != nil {
			return err
		}
		reader, err := d.join(ctx, new(samples))
		if err != nil {
			return err
		}
		v.reader = reader.(*keelsonNode)
		if err := errors.Join(pinToPair(reader.Process().PID, trial), d.timePhase(ctx, v, &v.cold, 1, 0)); err != nil {
			return err
		}
		if v.cold.took.worst() > slowestPanel {
			row := Row{Scenario: v.name}
			v.cold.addTo(&row, "cold")
			d.publish(row)
			return fmt.Errorf("%w: it is too slow to ask again", ErrUnsupported)
		}
	}
	return nil
}

func (d *dashboards) dismiss(ctx context.Context, v *viewer) error {
	if v.reader == nil {
		return nil
	}
	reader := v.reader
	v.reader = nil
	return d.local.RemoveReader(ctx, reader)
}

// timePhase has each of some clients ask once, and then until the time is over.
func (d *dashboards) timePhase(ctx context.Context, v *viewer, p *phase, clients int, length time.Duration) error {
	// The panels demand no freshness, so the reader must first have all that was written.
	current := api.ListFilesRequestOf(model.Selection{Table: d.prefix, Span: model.AllTime()}, model.Freshness{Linearizable: true})
	if _, err := v.reader.catalog.ListFiles(ctx, connect.NewRequest(current)); err != nil {
		return err
	}
	defer d.charge(p, func() []Node { return []Node{v.reader} })()
	var asking errgroup.Group
	for began := time.Now(); clients > 0; clients-- {
		asking.Go(func() error {
			for first := true; first || time.Since(began) < length; first = false {
				n, sent := int(v.asked.Add(1)), time.Now()
				got, err := v.ask(ctx, v.reader, n, d.end().Add(scatter(n)%time.Minute-time.Minute))
				if err != nil {
					return fmt.Errorf("%s: %w", v.name, err)
				}
				p.took.add(time.Since(sent))
				d.judge(v.panel, got, math.MaxInt64)
			}
			return nil
		})
	}
	return asking.Wait()
}

func (d *dashboards) judge(p panel, got panelAnswer, settled int64) {
	err := got.judge(settled)
	d.verdicts.expect(err == nil, func() string { return fmt.Sprintf("an answer of %s is wrong: %v", p.name, err) })
}

// charge adds to a phase what some readers use until the returned function is called. More may join them meanwhile.
func (d *dashboards) charge(p *phase, readers func() []Node) (stop func()) {
	add := func(sign int64) {
		for _, reader := range readers() {
			gets, bytes := d.local.dataReads.of(reader.Name())
			p.gets, p.bytes, p.cpu = p.gets+sign*gets, p.bytes+sign*bytes, p.cpu+time.Duration(sign)*cpuOf(reader.Process())
		}
	}
	add(-1)
	return func() { add(1) }
}

func (p *phase) addTo(row *Row, name string) {
	answers := float64(p.took.count())
	row.spread(name, &p.took)
	row.add(name+"_per_core_s", answers/max(p.cpu, time.Millisecond).Seconds())
	if p.gets > 0 && answers > 0 { // They are counted only where they pass a proxy.
		row.add(name+"_gets", float64(p.gets)/answers)
		row.mib(name, float64(p.bytes)/answers)
	}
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
