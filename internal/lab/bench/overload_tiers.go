package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// postedSecond is what has become of the posts of one second of a poster's feed.
type postedSecond struct {
	unsaved int
	// saved is when one last was.
	saved time.Time
}

func (p *poster) secondOf(instant int64) int {
	return int((instant - p.feed.Start) / int64(time.Second))
}

// second needs the lock.
func (p *poster) second(number int) *postedSecond {
	if p.seconds[number] == nil {
		p.seconds[number] = new(postedSecond)
	}
	return p.seconds[number]
}

// lastPost returns when a window last had a post saved, and whether no other is to come.
func (p *poster) lastPost(window model.Span) (last time.Time, final bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	final = p.latest-lateSeconds >= p.secondOf(window.Max)
	for number := p.secondOf(window.Min); number <= p.secondOf(window.Max); number++ {
		second := p.second(number)
		if final = final && second.unsaved == 0; second.saved.After(last) {
			last = second.saved
		}
	}
	return last, final || p.stopped.Load()
}

// followWindows times those that end within the run's duration, from their last post until they are whole. It returns a
// function that waits for them, once the poster has stopped.
func (p *poster) followWindows(ctx context.Context, r *run) func(*Row) error {
	var windows errgroup.Group
	late, began := make([]samples, len(p.tiers)), time.Now()
	for i, t := range p.tiers {
		for window := spanAround(began.UnixNano(), t.width); window.Max < began.Add(r.Duration).UnixNano(); window = spanAround(window.Max+1, t.width) {
			windows.Go(func() error {
				last, final := time.Time{}, false
				for !final && machine.Sleep(ctx, max(time.Until(dueOf(window)), healthEvery)) {
					last, final = p.lastPost(window)
				}
				// The last posts of one that was still open when the poster stopped were given up.
				if p.stopped.Load() {
					last = time.Now()
				}
				whole, _, err := r.awaitWhole(ctx, t.table, &sums{span: window})
				late[i].add(whole.Sub(last))
				return err
			})
		}
	}
	return func(row *Row) error {
		err := windows.Wait()
		for i := range late {
			row.spread(fmt.Sprint("tier", i+1, "_after_last_post"), &late[i])
		}
		return err
	}
}

// checkTier demands that a rollup counts so many lines, once its last window has closed.
func (p *poster) checkTier(ctx context.Context, r *run, t tier, lines uint64) error {
	all := model.Span{Min: p.feed.Start, Max: spanAround(p.feed.Start+int64(p.latest)*int64(time.Second), t.width).Max}
	machine.Sleep(ctx, time.Until(dueOf(all)))
	if _, _, err := r.awaitWhole(ctx, t.table, &sums{span: all}); err != nil {
		return err
	}
	return r.countOnAReader(ctx, func(ctx context.Context, reader *keelsonNode) error {
		got, err := reader.Total(ctx, t.table, p.feed.Fields[0], all, askTimeout)
		if err == nil {
			r.verdicts.expect(got.count == lines, func() string { return fmt.Sprintf("%s counts %d of %d lines", t.table, got.count, lines) })
		}
		return err
	})
}

// countOnAReader gives one attempt all of the run's patience, since a count of every point may take minutes.
func (r *run) countOnAReader(ctx context.Context, count func(context.Context, *keelsonNode) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	_, err := tryInTurn(ctx, r.readers, 0, r.Patience, func(ctx context.Context, node Node) error { return count(ctx, node.(*keelsonNode)) })
	return err
}
