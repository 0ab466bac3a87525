package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// beatInterval is the rest between two beats.
	beatInterval = 50 * time.Millisecond
	// lagInStep is the lag at which a mirror has caught up.
	lagInStep = 2 * time.Second
)

// beat is a point that is written only once the one before is confirmed. The nth has the value n.
type beat struct {
	confirmed time.Time
	// archived is an index that is no lower than the point's.
	archived uint64
}

// pulse follows the beats to the standby.
type pulse struct {
	table string

	mu    sync.Mutex
	beats []beat
	// mirrored holds the standby's segments in the form of beats.
	mirrored []beat
}

// loseRegion measures a mirror under load. It then loses the first region at the worst moment, just before a minute's rollups fall due.
func (r *run) loseRegion(ctx context.Context) error {
	return r.withStandby(ctx, func(g *region, p *pulse, stopLoad func()) error {
		closed := spanAround(time.Now().UnixNano(), rollupWindow)
		machine.Sleep(ctx, time.Until(time.Unix(0, closed.Max).Add(rollupDelay/2)))
		g.loseTheFirst()
		stopLoad()
		row, began := Row{Scenario: "region-lost"}, time.Now()
		if err := errors.Join(g.promote(ctx, "--lose-the-rest"), r.writeThere(ctx, g)); err != nil {
			return err
		}
		row.ms("writes_saved_after", time.Since(began))
		if err := r.awaitRollups(ctx, g, closed); err != nil {
			return err
		}
		row.ms("rollups_count_all_after", time.Since(began))
		kept, err := r.beatsThere(ctx, g, p)
		if kept < len(p.beats) {
			row.ms("lost", began.Sub(p.beats[kept].confirmed))
		}
		r.publish(row)
		return err
	})
}

// moveRegion measures a mirror under load and after a kill, and then promotes the standby while that goes on.
func (r *run) moveRegion(ctx context.Context) error {
	return r.withStandby(ctx, func(g *region, p *pulse, stopLoad func()) error {
		if err := r.restartMirror(ctx, g, p); err != nil {
			return err
		}
		row, began := Row{Scenario: "region-moved"}, time.Now()
		if err := errors.Join(g.promote(ctx), r.writeThere(ctx, g)); err != nil {
			return err
		}
		resumed := time.Now()
		stopLoad()
		row.ms("writes_saved_after", resumed.Sub(began))
		row.ms("pause", resumed.Sub(p.beats[len(p.beats)-1].confirmed))
		kept, err := r.beatsThere(ctx, g, p)
		r.verdicts.expect(err != nil || kept >= len(p.beats), func() string { return fmt.Sprintf("a move has kept %d of %d confirmed points", kept, len(p.beats)) })
		r.publish(row)
		return err
	})
}

// restartMirror kills the mirror, and starts it again after a stretch.
func (r *run) restartMirror(ctx context.Context, g *region, p *pulse) error {
	g.standby.Mirror.Kill()
	machine.Sleep(ctx, r.Duration)
	row, began := Row{Scenario: "mirror-restarted"}, time.Now()
	err := g.standby.Mirror.Start()
	if err == nil {
		err = await(ctx, "the restarted mirror", func(context.Context) error { return p.checkMirrored(time.Now().Add(-lagInStep)) })
	}
	if err == nil {
		row.ms("down", r.Duration)
		row.ms("in_step_after", time.Since(began))
		r.publish(row)
	}
	return err
}

// withStandby offers points with no standby, and then with one. The load still runs when it calls next.
func (r *run) withStandby(ctx context.Context, next func(g *region, p *pulse, stopLoad func()) error) error {
	first, ok := r.cluster.(*localCluster)
	if !ok {
		return ErrUnsupported
	}
	if r.Points == 0 {
		return errors.New("it needs --points")
	}
	load, err := newPoints(ctx, r)
	if err != nil {
		return err
	}
	p := &pulse{table: r.prefix + "_beats"}
	loading, cancel := context.WithCancel(ctx)
	var offering sync.WaitGroup
	stopLoad := func() { cancel(); offering.Wait() }
	defer stopLoad()
	offering.Go(func() { load.offer(loading) })
	offering.Go(func() { r.beat(loading, p) })
	machine.Sleep(ctx, r.Pause)
	r.publish(r.watchPoints(ctx, load, Row{Scenario: "no-standby"}))

	began := time.Now()
	g, err := r.openRegion(ctx, first, p.noteMirrored)
	defer g.close()
	if err == nil {
		err = p.awaitMirrored(ctx, began)
	}
	if err != nil {
		return err
	}
	row, mirror := Row{Scenario: "standby"}, Process{PID: g.standby.Mirror.PID()}
	row.ms("first_copy", time.Since(began))
	if err := g.startNodes(r.Setup); err != nil {
		return err
	}
	machine.Sleep(ctx, r.Pause)
	from, before := time.Now(), usageOf(mirror)
	row = r.watchPoints(ctx, load, row)
	until, used := time.Now(), usageOf(mirror).since(before)
	if err := p.awaitMirrored(ctx, until); err != nil {
		return err
	}
	row.latency("lag", p.lags(from, until))
	if used != nil {
		row.add("mirror_cores", used.cpu.Seconds()/until.Sub(from).Seconds())
		row.mib("mirror_peak", used.peakMemory)
	}
	r.publish(row)
	return next(g, p, stopLoad)
}

func (r *run) watchPoints(ctx context.Context, load *points, row Row) Row {
	tally := load.cut()
	machine.Sleep(ctx, r.Duration)
	load.cut()
	row.add("points_per_s", float64(tally.saved.Load())/r.Duration.Seconds())
	row.latency("write", &tally.write)
	row.trouble("engine_failed", tally.failed.Load())
	return row
}

// beat writes the beats until ctx ends.
func (r *run) beat(ctx context.Context, p *pulse) {
	for n := 1; machine.Sleep(ctx, beatInterval); n++ {
		r.saveBeat(ctx, p, n, fmt.Appendf(nil, "%s n=%d %d", p.table, n, r.began.UnixNano()+int64(n)*int64(time.Microsecond)))
	}
}

// saveBeat sends lines until they are confirmed or ctx ends.
func (r *run) saveBeat(ctx context.Context, p *pulse, turn int, lines []byte) {
	var saved beat
	for saved.confirmed.IsZero() && ctx.Err() == nil {
		_, _ = tryInTurn(ctx, r.writers, turn, writePatience, func(ctx context.Context, writer Node) error {
			err := writer.(engine).Write(ctx, lines)
			if err == nil {
				saved.confirmed = time.Now()
				status, _ := writer.(*keelsonNode).status(ctx) // Without it, the beat gives no lag.
				saved.archived = status.GetArchive().GetIndex()
			}
			return err
		})
	}
	if !saved.confirmed.IsZero() {
		p.mu.Lock()
		p.beats = append(p.beats, saved)
		p.mu.Unlock()
	}
}

// forget drops the beats and segments from before a time.
func (p *pulse) forget(before time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isOld := func(b beat) bool { return b.confirmed.Before(before) }
	p.beats, p.mirrored = slices.DeleteFunc(p.beats, isOld), slices.DeleteFunc(p.mirrored, isOld)
}

func (p *pulse) noteMirrored(index uint64, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mirrored = append(p.mirrored, beat{at, index})
}

// arrival returns when the standby first had a beat, or zero.
func (p *pulse) arrival(b beat) (first time.Time) {
	for _, segment := range p.mirrored {
		if b.archived != 0 && segment.archived >= b.archived && (first.IsZero() || segment.confirmed.Before(first)) {
			first = segment.confirmed
		}
	}
	return first
}

func (p *pulse) awaitMirrored(ctx context.Context, since time.Time) error {
	return await(ctx, "the standby", func(context.Context) error { return p.checkMirrored(since) })
}

// checkMirrored returns nil once the standby has a beat from after a time.
func (p *pulse) checkMirrored(since time.Time) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.ContainsFunc(p.beats, func(b beat) bool { return b.confirmed.After(since) && !p.arrival(b).IsZero() }) {
		return errors.New("it is behind")
	}
	return nil
}

// lags returns the time from its confirmation until the standby had it, for each beat between two instants.
func (p *pulse) lags(from, until time.Time) *samples {
	p.mu.Lock()
	defer p.mu.Unlock()
	lags := &samples{}
	for _, b := range p.beats {
		if b.archived != 0 && b.confirmed.After(from) && b.confirmed.Before(until) {
			lags.add(max(0, p.arrival(b).Sub(b.confirmed)))
		}
	}
	return lags
}

// writeThere returns once the second region has confirmed a point.
func (r *run) writeThere(ctx context.Context, g *region) error {
	return await(ctx, "a write in the second region", func(ctx context.Context) error {
		_, err := tryInTurn(ctx, g.writers, 0, writePatience, func(ctx context.Context, writer Node) error {
			return writer.(engine).Write(ctx, fmt.Appendf(nil, "%s_north n=1", r.prefix))
		})
		return err
	})
}

func (g *region) total(ctx context.Context, table, field string, span model.Span) (total, error) {
	return g.readers[0].(engine).Total(ctx, table, field, span, time.Second)
}

// awaitRollups returns once the rollup of each table counts all of its points in a window.
func (r *run) awaitRollups(ctx context.Context, g *region, window model.Span) error {
	for table := range pointTables {
		raw, want := (&points{run: r}).table(table), total{}
		err := await(ctx, "the rollup of "+raw, func(ctx context.Context) (err error) {
			got, err := g.total(ctx, rollupOf(raw), turbines.Fields[0], window)
			if err == nil && got.count > 0 && want.count == 0 {
				want, err = g.total(ctx, raw, turbines.Fields[0], window)
			}
			if err == nil && (got.count == 0 || got != want) {
				return fmt.Errorf("it has %+v, and the table %+v", got, want)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// beatsThere counts the beats in the second region, which must be the first so many.
func (r *run) beatsThere(ctx context.Context, g *region, p *pulse) (int, error) {
	var got total
	err := await(ctx, "the beats", func(ctx context.Context) (err error) {
		got, err = g.total(ctx, p.table, "n", model.Span{Min: r.began.UnixNano(), Max: time.Now().UnixNano()})
		return err
	})
	r.verdicts.expect(err != nil || got.sum == float64(got.count*(got.count+1)/2), func() string { return fmt.Sprintf("the beats have a gap: they make %+v", got) })
	return int(got.count), err
}
