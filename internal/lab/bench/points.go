package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// The shape of the engine's load.
const (
	pointTables      = 8
	maxBatchLines    = 5000 // what InfluxDB advises
	queriesPerSecond = 20
	queryWidth       = time.Second
	rollupWindow     = time.Minute
	rollupDelay      = 2 * time.Second
	keepPoints       = 3 * time.Minute
	// writePatience allows for an upload as well as a commit.
	writePatience = 2 * time.Second
)

// engine is a Node that stores points.
type engine interface {
	Write(ctx context.Context, lines []byte) error
	Total(ctx context.Context, table, field string, span model.Span, maxStaleness time.Duration) (total, error)
	SetRollup(ctx context.Context, id model.ID, table, into string, window, delay time.Duration) error
}

// total is the count and the sum of one field.
type total struct {
	count uint64
	sum   float64
}

func (t total) plus(o total) total { return total{t.count + o.count, t.sum + o.sum} }

// points writes turbine readings through the engine, queries them, and follows their rollups.
type points struct {
	*run
	fleet turbines.Fleet
	tally atomic.Pointer[pointTally]
}

// pointTally holds what became of the points that were scheduled during one stretch.
type pointTally struct {
	saved, retried, failed atomic.Int64
	write, query           samples
	liveFiles              int     // at the end
	rollup                 samples // from the end of a window until a reader has its whole rollup
}

// period is what was written for a span of time, in the first field of each table.
type period struct {
	span   model.Span
	writes sync.WaitGroup

	mu      sync.Mutex
	totals  [pointTables]total
	inDoubt bool
}

func newPoints(ctx context.Context, r *run) (*points, error) {
	p := &points{run: r, fleet: turbines.Fleet{Seed: r.Seed, Turbines: 14_000, Tables: pointTables}}
	p.cut()
	for table := range pointTables {
		id, raw := newID(), p.table(table)
		_, err := tryInTurn(ctx, r.writers, table, eagerPatience, func(ctx context.Context, writer Node) error {
			return writer.(engine).SetRollup(ctx, id, raw, rollupOf(raw), rollupWindow, rollupDelay)
		})
		if err != nil {
			return nil, fmt.Errorf("set the rollup of %s: %w", raw, err)
		}
		if err := r.setRetention(ctx, keepPoints, raw, rollupOf(raw)); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *points) table(table int) string { return p.prefix + "_" + turbines.Table(table) }
func rollupOf(table string) string       { return table + "_rollup" }

// cut begins a new tally and returns it.
func (p *points) cut() *pointTally {
	t := &pointTally{}
	p.tally.Store(t)
	return t
}

// offer writes batches on an even schedule until ctx ends. Each is stamped with its schedule.
func (p *points) offer(ctx context.Context) {
	linesPerSecond := max(1, p.Points/len(turbines.Fields))
	lines := min(maxBatchLines, max(1, linesPerSecond/20))
	every := time.Duration(lines) * time.Second / time.Duration(linesPerSecond)
	var work sync.WaitGroup
	defer work.Wait()
	var second, window *period
	// advance hands a period that has ended to its check, and returns the one that holds an instant.
	advance := func(current *period, at time.Time, width time.Duration, check func(context.Context, *period)) *period {
		if current != nil && at.UnixNano() <= current.span.Max {
			return current
		}
		if current != nil {
			work.Go(func() { check(ctx, current) })
		}
		return &period{span: spanAround(at.UnixNano(), width)}
	}
	for batch, due := 0, time.Now(); machine.Sleep(ctx, time.Until(due)); batch, due = batch+1, due.Add(every) {
		second = advance(second, due, queryWidth, p.query)
		window = advance(window, due, rollupWindow, p.followRollup)
		periods := []*period{second, window}
		for _, in := range periods {
			in.writes.Add(1)
		}
		work.Go(func() { p.write(ctx, batch, lines, due, periods) })
	}
}

func (p *points) write(ctx context.Context, batch, lines int, due time.Time, periods []*period) {
	const bytesPerLine = 240
	t, body := p.tally.Load(), make([]byte, 0, lines*bytesPerLine)
	var totals [pointTables]total
	for i := range lines {
		reading := p.fleet.Reading(uint64(batch*lines+i), due.UnixNano())
		body = reading.AppendLine(append(append(body, p.prefix...), '_'))
		totals[reading.Table] = totals[reading.Table].plus(total{1, reading.Values[0]})
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	retries, err := tryInTurn(ctx, p.writers, batch, writePatience, func(ctx context.Context, writer Node) error {
		return writer.(engine).Write(ctx, body)
	})
	t.write.add(time.Since(due))
	t.retried.Add(int64(min(retries, 1)))
	if err == nil {
		t.saved.Add(int64(lines * len(turbines.Fields)))
	} else {
		t.failed.Add(1)
	}
	for _, in := range periods {
		in.mu.Lock()
		in.inDoubt = in.inDoubt || err != nil
		for table := range totals {
			in.totals[table] = in.totals[table].plus(totals[table])
		}
		in.mu.Unlock()
		in.writes.Done()
	}
}

// ask has some reader total a period of a table. Its staleness must be such that the answer holds
// everything that was saved at a given instant.
func (p *points) ask(ctx context.Context, table string, in *period, saved time.Time) (got total, err error) {
	_, err = tryInTurn(ctx, p.readers, rand.IntN(len(p.readers)), giveUpAfter, func(ctx context.Context, reader Node) (err error) {
		got, err = reader.(engine).Total(ctx, table, turbines.Fields[0], in.span, time.Since(saved))
		return err
	})
	return got, err
}

// query checks one second of points, with queries spread over the second after it was all saved.
func (p *points) query(ctx context.Context, in *period) {
	in.writes.Wait()
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	var queries sync.WaitGroup
	defer queries.Wait()
	saved := time.Now()
	machine.Sleep(ctx, time.Second)
	for i := 0; i < queriesPerSecond && !in.inDoubt && machine.Sleep(ctx, queryWidth/queriesPerSecond); i++ {
		queries.Go(func() {
			t, table, began := p.tally.Load(), i%pointTables, time.Now()
			got, err := p.ask(ctx, p.table(table), in, saved)
			if t.query.add(time.Since(began)); err != nil {
				t.failed.Add(1)
				return
			}
			p.expectTotal(p.table(table), in, got, in.totals[table])
		})
	}
}

// followRollup waits until each table's rollup of a window counts every point. It may count fewer
// before that, since a point that is saved late is rolled up again.
func (p *points) followRollup(ctx context.Context, in *period) {
	const askEvery = 250 * time.Millisecond
	in.writes.Wait()
	ctx, cancel := context.WithTimeout(ctx, keepPoints/2)
	defer cancel()
	t, saved := p.tally.Load(), time.Now()
	for table := 0; table < pointTables && !in.inDoubt; table++ {
		var got total
		for into := rollupOf(p.table(table)); got.count < in.totals[table].count; {
			var err error
			if got, err = p.ask(ctx, into, in, saved); err != nil {
				t.failed.Add(1)
				return
			}
			if got.count >= in.totals[table].count {
				p.expectTotal(into, in, got, in.totals[table])
			} else if !machine.Sleep(ctx, askEvery) {
				t.failed.Add(1)
				return
			}
		}
	}
	t.rollup.add(time.Since(time.Unix(0, in.span.Max)))
}

// liveFiles counts the files of the busiest table, which shows whether compaction keeps up.
func (p *points) liveFiles(ctx context.Context) (n int, err error) {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	_, err = tryInTurn(ctx, p.readers, 0, askTimeout, func(ctx context.Context, reader Node) error {
		files, _, err := reader.List(ctx, model.Selection{Table: p.table(0), Span: model.AllTime()}, 0)
		n = len(files)
		return err
	})
	return n, err
}

func (p *points) expectTotal(table string, in *period, got, want total) {
	p.verdicts.expect(got == want, func() string {
		return fmt.Sprintf("a query of %s in %v gave %+v; the saved points make %+v", table, in.span, got, want)
	})
}

func (t *pointTally) addTo(row *Row, length time.Duration) {
	row.add("points_per_s", float64(t.saved.Load())/length.Seconds())
	row.latency("write", &t.write)
	row.latency("query", &t.query)
	row.spread("rollup_after_window", &t.rollup)
	row.count("busiest_table_files", int64(t.liveFiles))
	row.trouble("writes_retried", t.retried.Load())
	row.trouble("engine_failed", t.failed.Load())
}
