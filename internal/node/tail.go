package node

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// A writer archives only what it knows to be committed, and with no leader it learns of no more. Its log may then hold
// the only copy of a change that was confirmed. So it leaves the rest in the bucket, and its witness says so. A restore
// then needs neither a way to the writer nor a credential for it.

// tailPatience is how long a writer has no leader before it leaves its tail. An election takes far less.
const tailPatience = time.Second

var errTailTooLong = errors.New("the archive lacks more of this log than one object can hold")

// keepTail keeps the tail of the log in the bucket while there is no leader, and only then.
func (w *writer) keepTail(ctx context.Context) error {
	runtime := w.cfg.Runtime
	ledAt := runtime.Now()
	for runtime.Sleep(ctx, timers.Witness/4) == nil {
		switch {
		case w.node.led():
			ledAt = runtime.Now()
			w.takeTailBack(ctx)
		case runtime.Now().Sub(ledAt) >= tailPatience && w.mayLeaveTail():
			w.leaveTail(ctx)
		}
	}
	return nil
}

func (w *writer) takeTailBack(ctx context.Context) {
	w.left.Store(nil)
	if w.mayHaveTail.Load() && w.records.Delete(ctx, []string{layout.TailKey(w.self.ID)}) == nil {
		w.mayHaveTail.Store(false)
	}
}

func (w *writer) mayLeaveTail() bool {
	return w.applied() > 0 && w.cfg.Replica.Roster().Level >= level.Seven && w.node.mayArchive() && !w.bucketFails.Load()
}

// leaveTail stores the tail, unless that has not changed. After a failure the witness names none, so a restore does not count on it.
func (w *writer) leaveTail(ctx context.Context) {
	tail, err := w.tail(ctx)
	if left := w.left.Load(); err == nil && left != nil && *left == tail.Last() {
		return
	}
	w.left.Store(nil)
	if err == nil && len(tail.Entries) > 0 {
		w.mayHaveTail.Store(true)
		err = archive.LeaveTail(ctx, w.archiver.chain.Store, w.self.ID, tail)
	}
	if err == nil {
		w.left.Store(new(tail.Last()))
	}
}

// tail returns the part of the log that the archive lacks.
func (w *writer) tail(ctx context.Context) (archive.Tail, error) {
	var tail archive.Tail
	_, err := w.call(ctx, func(c *voter.Core, done requests.Done) {
		start, entries, known := c.Unarchived()
		tail = tailOf(start, entries)
		if known && archive.Fits(tail.Entries) {
			done(model.Position{}, nil)
		} else {
			done(model.Position{}, errTailTooLong)
		}
	})
	if err != nil {
		return archive.Tail{}, err
	}
	return tail, nil
}
