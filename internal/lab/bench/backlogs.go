package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// The scenarios in this file write history as fast as the cluster takes it, and time its rollup beside live windows.

const (
	// An export has exportSeries, one after another, and is loaded in batches of exportBatch lines.
	exportSeries, exportBatch = 20, 5000
	// The other backfills write smallBatch lines at once, which is few enough for each window to get a file.
	smallBatch = 100
	// backfillClients send the batches side by side.
	backfillClients = 8
)

// drain times a backlog of the farm's feed, while the feed goes on. Unlike backlog, it does not wait for one to build up.
func (r *run) drain(ctx context.Context) error {
	if err := r.needKeelson(); err != nil {
		return err
	}
	f, err := newFarm(ctx, r)
	if err != nil {
		return err
	}
	past, width, target := f.feed, r.Window[0], f.tiers[0].table
	length := time.Duration(r.Windows) * width
	// The last posts reach into one more window, which is rolled up but not timed.
	past.Start = spanAround(f.feed.Start, width).Min - int64(length+width)
	span := model.Span{Min: past.Start, Max: past.Start + int64(length) - 1}
	if err := errors.Join(r.pauseRollup(ctx, past.Table, true), r.setRetention(ctx, r.Keep+length+time.Hour, past.Table)); err != nil {
		return err
	}
	err = inParallel(ctx, int(length.Seconds())*r.Gateways, func(ctx context.Context, i int) error {
		post := past.Posts(i / r.Gateways)[i%r.Gateways]
		_, err := r.save(ctx, i, past.AppendPost(make([]byte, 0, postBytes(past)), post))
		return err
	})
	if err != nil {
		return err
	}
	f.feed.Start = time.Now().Truncate(time.Second).UnixNano()
	f.books.feed = f.feed
	r.background.Go(func() { f.work(ctx) })

	row := Row{Scenario: "drain"}
	row.add("backlog_seconds", length.Seconds())
	err = r.besideLiveWindows(ctx, &row, r.smallFeed("live"), func() error {
		return r.catchUpOn(ctx, &row, f.tiers[0], span, func() error { return r.pauseRollup(ctx, past.Table, false) })
	})
	if err != nil {
		return err
	}
	row.latency("whole", &f.tally.Load().whole[0])
	row.latency("write", &f.tally.Load().write)
	r.publish(row)
	return inParallel(ctx, r.Windows, func(ctx context.Context, i int) error {
		return r.check(ctx, target, sumsOf(past, spanAround(span.Min+int64(i)*int64(width), width)))
	})
}

// backfill returns the scenario that loads batches of lines into windows of a second. The lines' times count
// those windows from zero.
func backfill(name string, batchesOf func(windows int, seed uint64) [][]turbines.Line) scenario {
	return scenario{name: name, group: "backlogs", alone: true, run: func(r *run, ctx context.Context) error {
		if err := r.needKeelson(); err != nil {
			return err
		}
		feed, batches, row := r.smallFeed("history"), batchesOf(r.Backfill, r.Seed), Row{Scenario: name}
		policy, length := tier{feed.Table, rollupOf(feed.Table), time.Second}, time.Duration(r.Backfill)*time.Second
		start := time.Now().Add(-length - time.Hour).Truncate(time.Second).UnixNano()
		span := model.Span{Min: start, Max: start + int64(length) - 1}
		for _, batch := range batches {
			for i := range batch {
				batch[i].Time = start + batch[i].Time*int64(time.Second)
			}
		}
		row.count("windows", int64(r.Backfill))
		err := r.besideLiveWindows(ctx, &row, feed, func() error {
			return r.catchUpOn(ctx, &row, policy, span, func() error { return r.saveBatches(ctx, &row, feed, batches) })
		})
		if err != nil {
			return err
		}
		r.publish(row)
		return r.checkSeries(ctx, policy, feed, span, slices.Concat(batches...))
	}}
}

// inTimeOrder has a line in each window.
func inTimeOrder(windows int, _ uint64) [][]turbines.Line {
	return slices.Collect(slices.Chunk(seriesBySeries(1, windows), smallBatch))
}

// scattered has a line in each window, in no order. So most windows fall due between others that have landed.
func scattered(windows int, seed uint64) [][]turbines.Line {
	lines := seriesBySeries(1, windows)
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	return slices.Collect(slices.Chunk(lines, smallBatch))
}

// asExported is the order of an InfluxDB export, in which each series makes every window due again.
func asExported(windows int, _ uint64) [][]turbines.Line {
	return slices.Collect(slices.Chunk(seriesBySeries(exportSeries, windows), exportBatch))
}

func seriesBySeries(series, windows int) (lines []turbines.Line) {
	for turbine := range series {
		for window := range int64(windows) {
			lines = append(lines, turbines.Line{Turbine: turbine, Time: window})
		}
	}
	return lines
}

func (r *run) saveBatches(ctx context.Context, row *Row, feed turbines.Feed, batches [][]turbines.Line) error {
	began := time.Now()
	clients, ctx := errgroup.WithContext(ctx)
	clients.SetLimit(backfillClients)
	for i, batch := range batches {
		clients.Go(func() error {
			var text []byte
			for _, line := range batch {
				text = feed.AppendLine(text, line)
			}
			_, err := r.save(ctx, i, text)
			return err
		})
	}
	err := clients.Wait()
	row.ms("load", time.Since(began))
	return err
}

// catchUpOn times a span of a rollup from the end of the call that makes it due, until it is whole on a reader.
func (r *run) catchUpOn(ctx context.Context, row *Row, policy tier, span model.Span, makeDue func() error) error {
	leader, firstTerm, err := r.leader(ctx)
	if err != nil {
		return err
	}
	before, _, err := r.files(ctx, policy.source, span, 0)
	if err != nil {
		return err
	}
	reads := &readLog{node: leader.Name(), bytes: map[string]int64{}}
	if c, ok := r.cluster.(*localCluster); ok {
		c.readLog.Store(reads)
	}
	if err := makeDue(); err != nil {
		return err
	}
	began := time.Now()
	whole, index, err := r.awaitWhole(ctx, policy.table, &sums{span: span})
	if err != nil {
		return err
	}
	row.ms("caught_up", whole.Sub(began))
	after, _, err := r.files(ctx, policy.source, span, index)
	if err != nil {
		return err
	}
	var stored uint64
	for _, file := range before {
		stored += file.Bytes
	}
	if read := reads.take(slices.Concat(before, after)); stored > 0 && read > 0 {
		row.mib("stored", float64(stored))
		row.add("read_per_stored", float64(read)/float64(stored))
	}
	_, lastTerm, err := r.leader(ctx)
	row.trouble("terms", int64(lastTerm-firstTerm))
	return err
}

// readLog sums the bytes that one node has read of each object.
type readLog struct {
	node  string
	mu    sync.Mutex
	bytes map[string]int64
}

func (l *readLog) add(key string, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes[key] += bytes
}

// take returns what was read of some files, and forgets it.
func (l *readLog) take(files []model.File) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, file := range files {
		bytes += l.bytes[file.Key]
		delete(l.bytes, file.Key)
	}
	return bytes
}

// besideLiveWindows rolls a feed up by the second, and gives it a point each second while something is done. It adds
// how long after they were due those windows were whole.
func (r *run) besideLiveWindows(ctx context.Context, row *Row, feed turbines.Feed, do func() error) error {
	policy := tier{feed.Table, rollupOf(feed.Table), time.Second}
	if err := r.setRollup(ctx, policy); err != nil {
		return err
	}
	var late samples
	var lines []turbines.Line
	var windows errgroup.Group
	writing, stop := context.WithCancel(ctx)
	windows.Go(func() error {
		for more := true; more; more = machine.Sleep(writing, time.Second) {
			line := turbines.Line{Time: time.Now().UnixNano()}
			lines = append(lines, line)
			windows.Go(func() error {
				if _, err := r.save(ctx, rand.IntN(len(r.writers)), feed.AppendLine(nil, line)); err != nil {
					return err
				}
				window := spanAround(line.Time, policy.width)
				machine.Sleep(ctx, time.Until(dueOf(window)))
				whole, _, err := r.awaitWhole(ctx, policy.table, &sums{span: window})
				late.add(whole.Sub(dueOf(window)))
				return err
			})
		}
		return nil
	})
	err := do()
	stop()
	if err := errors.Join(err, windows.Wait()); err != nil {
		return err
	}
	row.spread("live", &late)
	return r.checkSeries(ctx, policy, feed, model.Span{Min: spanAround(lines[0].Time, policy.width).Min, Max: time.Now().UnixNano()}, lines)
}

// checkSeries judges a span of a rollup that must count these lines and no others, each turbine's in windows of their own.
func (r *run) checkSeries(ctx context.Context, policy tier, feed turbines.Feed, span model.Span, lines []turbines.Line) error {
	type slot struct {
		turbine string
		start   int64
	}
	want, series := map[slot]summary{}, 1
	for _, line := range lines {
		want[slot{turbines.Turbine(line.Turbine), spanAround(line.Time, policy.width).Min}] = summaryOf(feed.Hundredths(line, 0))
		series = max(series, line.Turbine+1)
	}
	for step := int64(maxRows/2/series) * int64(policy.width); span.Min <= span.Max; span.Min += step {
		page := &sums{shape: feed.Shape, span: model.Span{Min: span.Min, Max: min(span.Min+step-1, span.Max)}}
		request := question{byTurbine: true}.request(policy.table, page)
		request.Every = durationpb.New(policy.width)
		answer, err := r.query(ctx, request)
		if err != nil {
			return err
		}
		for _, row := range answer.Rows {
			at := slot{row.Tags[turbines.TurbineTag], row.Time.AsTime().UnixNano()}
			r.verdicts.expect(want[at].matches(row), func() string {
				return fmt.Sprintf("%s has %v; the saved points make %+v in hundredths", policy.table, row, want[at])
			})
			delete(want, at)
		}
	}
	for at := range want {
		r.verdicts.reject(fmt.Sprintf("%s lacks %s at %d", policy.table, at.turbine, at.start))
	}
	return nil
}
