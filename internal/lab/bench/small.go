package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// The scenarios in this file give maintenance many small things to do.

const (
	smallWindows  = 10 // of each table
	smallInFlight = 64
)

// inParallel calls a function for each number below n, and ends at its first error.
func inParallel(ctx context.Context, n int, do func(context.Context, int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(smallInFlight)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		calls.Go(func() error { return do(ctx, i) })
	}
	return calls.Wait()
}

// smallFeed is one field of one series for each turbine.
func (r *run) smallFeed(table string) turbines.Feed {
	return turbines.Feed{Shape: turbines.Shape{Sensors: 1, Fields: []string{"value"}}, Table: r.prefix + "_" + table, Seed: r.Seed, Gateways: 1}
}

// tables gives some windows of many tables a file each, and times them from the resumption of their
// rollups until all are on a reader.
func (r *run) tables(ctx context.Context) error {
	if err := r.needKeelson(); err != nil {
		return err
	}
	feedOf := func(table int) turbines.Feed { return r.smallFeed(fmt.Sprint("small", table)) }
	first := spanAround(time.Now().Add(-time.Hour).UnixNano(), time.Minute)
	lineOf := func(table, window int) turbines.Line {
		return turbines.Line{Time: first.Min + int64(window)*int64(time.Minute) + int64(table)}
	}
	policy := func(table int) tier { return tier{feedOf(table).Table, rollupOf(feedOf(table).Table), time.Minute} }
	// The policies are paused while the points arrive, so that the time is of maintenance alone.
	err := inParallel(ctx, r.Tables, func(ctx context.Context, table int) error {
		if err := r.setRollup(ctx, policy(table)); err != nil {
			return err
		}
		return r.pauseRollup(ctx, feedOf(table).Table, true)
	})
	const tablesPerRequest = 100
	requests := (r.Tables + tablesPerRequest - 1) / tablesPerRequest
	for window := 0; window < smallWindows && err == nil; window++ {
		err = inParallel(ctx, requests, func(ctx context.Context, request int) error {
			var lines []byte
			for table := request; table < r.Tables; table += requests {
				lines = feedOf(table).AppendLine(lines, lineOf(table, window))
			}
			_, err := r.save(ctx, request, lines)
			return err
		})
	}
	if err != nil {
		return err
	}
	began := time.Now()
	_, before, err := r.files(ctx, r.prefix, first, 0)
	if err == nil {
		err = inParallel(ctx, r.Tables, func(ctx context.Context, table int) error { return r.pauseRollup(ctx, feedOf(table).Table, false) })
	}
	var after uint64
	for table := 0; table < r.Tables && err == nil; table++ {
		after, err = r.awaitRows(ctx, policy(table).table, smallWindows)
	}
	if err != nil {
		return err
	}
	windows, row := float64(r.Tables*smallWindows), Row{Scenario: "tables"}
	row.add("windows", windows)
	row.add("windows_per_s", windows/time.Since(began).Seconds())
	row.add("entries_per_window", (float64(after-before)-float64(r.Tables))/windows) // A resumption is not maintenance.
	r.publish(row)
	return inParallel(ctx, r.Tables, func(ctx context.Context, table int) error {
		var lines []turbines.Line
		for window := range smallWindows {
			lines = append(lines, lineOf(table, window))
		}
		return r.checkLines(ctx, policy(table).table, feedOf(table), time.Minute, lines)
	})
}

// awaitRows returns the index at which a reader listed a number of rows in a table.
func (r *run) awaitRows(ctx context.Context, table string, want uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	for ; ; machine.Sleep(ctx, listEvery) {
		files, index, err := r.files(ctx, table, model.AllTime(), 0)
		if err != nil {
			return 0, fmt.Errorf("%s does not have %d rows: %w", table, want, err)
		}
		var rows uint64
		for _, file := range files {
			rows += file.Rows
		}
		if rows >= want {
			return index, nil
		}
	}
}

// checkLines judges a table that must hold these lines and no others, each in a step of its own.
func (r *run) checkLines(ctx context.Context, table string, feed turbines.Feed, step time.Duration, lines []turbines.Line) error {
	answer, err := r.query(ctx, &api.QueryRequest{Table: table, Field: feed.Fields[0], Every: durationpb.New(step), Linearizable: true})
	if err != nil {
		return err
	}
	r.verdicts.expect(len(answer.Rows) == len(lines), func() string { return fmt.Sprintf("%s has %d steps, not %d", table, len(answer.Rows), len(lines)) })
	for i, row := range answer.Rows[:min(len(lines), len(answer.Rows))] {
		want := summaryOf(feed.Hundredths(lines[i], 0))
		into := time.Unix(0, lines[i].Time).Sub(row.Time.AsTime())
		r.verdicts.expect(want.matches(row) && 0 <= into && into < step, func() string {
			return fmt.Sprintf("%s has %v; the saved points make %+v in hundredths", table, row, want)
		})
	}
	return nil
}

// smallFiles erases a turbine from many small files, each of which has another turbine too.
func (r *run) smallFiles(ctx context.Context) error {
	if err := r.needKeelson(); err != nil {
		return err
	}
	// Files of different months are never merged.
	const apart = 32 * 24 * time.Hour
	feed, kept := r.smallFeed("files"), make([]turbines.Line, r.Tables)
	const history = 250 * 365 * 24 * time.Hour
	for i := range kept {
		kept[i] = turbines.Line{Turbine: 1, Time: time.Now().Add(-time.Duration(len(kept)-i) * min(apart, history/time.Duration(len(kept)))).UnixNano()}
	}
	err := inParallel(ctx, len(kept), func(ctx context.Context, i int) error {
		_, err := r.save(ctx, i, feed.AppendLine(feed.AppendLine(nil, kept[i]), turbines.Line{Time: kept[i].Time}))
		return err
	})
	if err == nil {
		_, err = r.awaitRows(ctx, feed.Table, 2*uint64(len(kept)))
	}
	var order erasure
	var trials changeTrials
	if err == nil {
		order, err = r.erase(ctx, feed.Table, 0, time.Now().UnixNano())
	}
	if err == nil {
		err = r.awaitErased(ctx, order, &trials)
	}
	if err != nil {
		return err
	}
	row := Row{Scenario: "small-files"}
	row.count("files", int64(len(order.before)))
	row.add("files_per_s", float64(len(order.before))/trials.erased.worst().Seconds())
	r.publish(row)
	return r.checkLines(ctx, feed.Table, feed, time.Hour, kept)
}
