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
	// A backlog is saved in requests of preloadSeconds each, of which about preloadBytes are under way.
	preloadSeconds, preloadBytes = 5, 256 << 20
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
	past, span, err := f.backlogOf(ctx)
	if err != nil {
		return err
	}
	length := time.Duration(r.Windows) * r.Window[0]
	if err := r.pauseRollup(ctx, past.Table, true); err != nil {
		return err
	}
	if err := r.preload(ctx, past, int(length.Seconds())); err != nil {
		return err
	}
	r.tell("the backlog is saved")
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
	return r.checkBacklog(ctx, f.tiers[0], past, span)
}

// preload saves the first seconds of a feed. Each series arrives in order of time, as it would have then.
func (r *run) preload(ctx context.Context, feed turbines.Feed, seconds int) (err error) {
	for from := 0; from < seconds && err == nil; from += preloadSeconds {
		posts := make([][]turbines.Post, feed.Gateways)
		for second := from; second < min(from+preloadSeconds, seconds); second++ {
			for _, post := range feed.Posts(second) {
				posts[post.Gateway] = append(posts[post.Gateway], post)
			}
		}
		var gateways errgroup.Group
		gateways.SetLimit(preloadBytes / preloadSeconds / postBytes(feed))
		for gateway, posts := range posts {
			gateways.Go(func() error {
				text := make([]byte, 0, len(posts)*postBytes(feed))
				for _, post := range posts {
					text = feed.AppendPost(text, post)
				}
				_, err := r.save(ctx, gateway, text)
				return err
			})
		}
		err = gateways.Wait()
	}
	return err
}

// together times one window of many tables, from the instant at which all of them fall due.
func (r *run) together(ctx context.Context) error {
	if err := r.needKeelson(); err != nil {
		return err
	}
	const ordersInFlight, tablesPerRequest, timePerTable = 1024, 100, 1500 * time.Microsecond
	feeds := make([]turbines.Feed, r.Tables)
	var orders errgroup.Group
	orders.SetLimit(ordersInFlight)
	for i := range feeds {
		feeds[i] = r.smallFeed(fmt.Sprint("small", i))
		orders.Go(func() error { return r.setRollup(ctx, bySecond(feeds[i])) })
	}
	if err := orders.Wait(); err != nil {
		return err
	}
	r.tell("the rollups are set")
	// The points are dated ahead, so that all are saved before their window is due.
	line := turbines.Line{Time: time.Now().Add(time.Duration(r.Tables) * timePerTable).UnixNano()}
	window, row := spanAround(line.Time, time.Second), Row{Scenario: "together"}
	var texts [][]byte
	for batch := range slices.Chunk(feeds, tablesPerRequest) {
		var text []byte
		for _, feed := range batch {
			text = feed.AppendLine(text, line)
		}
		texts = append(texts, text)
	}
	row.count("tables", int64(r.Tables))
	if err := r.saveAll(ctx, &row, texts); err != nil {
		return err
	}
	row.trouble("load_overran_ms", max(0, time.Since(dueOf(window)).Milliseconds()))
	machine.Sleep(ctx, time.Until(dueOf(window)))
	r.tell("the windows are due")
	var late samples
	err := inParallel(ctx, r.Tables, func(ctx context.Context, i int) error {
		_, err := r.awaitRows(ctx, bySecond(feeds[i]).table, 1)
		late.add(time.Since(dueOf(window)))
		return err
	})
	if err != nil {
		return err
	}
	row.ms("caught_up", late.worst())
	r.publish(row)
	return inParallel(ctx, r.Tables, func(ctx context.Context, i int) error {
		return r.checkSeries(ctx, bySecond(feeds[i]), feeds[i], window, []turbines.Line{line})
	})
}

func bySecond(feed turbines.Feed) tier { return tier{feed.Table, rollupOf(feed.Table), time.Second} }

// backfill returns the scenario that loads batches of lines into windows of a second. The lines' times count
// those windows from zero.
func backfill(name string, batchesOf func(windows int, seed uint64) [][]turbines.Line) scenario {
	return scenario{name: name, group: "backlogs", alone: true, run: func(r *run, ctx context.Context) error {
		if err := r.needKeelson(); err != nil {
			return err
		}
		feed, batches, row := r.smallFeed("history"), batchesOf(r.Backfill, r.Seed), Row{Scenario: name}
		policy, length := bySecond(feed), time.Duration(r.Backfill)*time.Second
		start := time.Now().Add(-length - time.Hour).Truncate(time.Second).UnixNano()
		span := model.Span{Min: start, Max: start + int64(length) - 1}
		texts := make([][]byte, len(batches))
		for n, batch := range batches {
			for i := range batch {
				batch[i].Time = start + batch[i].Time*int64(time.Second)
				texts[n] = feed.AppendLine(texts[n], batch[i])
			}
		}
		row.count("windows", int64(r.Backfill))
		err := r.besideLiveWindows(ctx, &row, feed, func() error {
			return r.catchUpOn(ctx, &row, policy, span, func() error { return r.saveAll(ctx, &row, texts) })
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

func (r *run) saveAll(ctx context.Context, row *Row, texts [][]byte) error {
	began := time.Now()
	clients, ctx := errgroup.WithContext(ctx)
	clients.SetLimit(backfillClients)
	for i, text := range texts {
		clients.Go(func() error {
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
	policy := bySecond(feed)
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
