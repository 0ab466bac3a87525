package service

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// MaxStaleness is how far behind a node may be before it counts as cut off.
const MaxStaleness = 30 * time.Second

// genesis is the index of a cluster's first state, which has no files.
const genesis = 1

var errStopping = model.Refuse(model.Unreachable, "this node is stopping; watch on another")

// Watch calls send with each batch of changes to a table after an index, until send fails or ctx
// ends. The first batch comes at once, and may be empty. Nothing queues for a slow watcher: it
// reads the replica's bounded history, and is refused once that has moved past it. A batch holds only
// the events for which hasRoom agreed, and the others wait. It is for send to keep or change.
//
// A watch has no label, and a quiet one would pass for a quiet table. So a node that has sent all
// it has, and may be over MaxStaleness behind, refuses to go on.
func (s *Service) Watch(ctx context.Context, table string, afterIndex uint64, hasRoom func(bytes int) bool, send func([]model.Event) error) error {
	if err := model.ValidateTable(table); err != nil {
		return err
	}
	if s.replica.Roster().Level.NeedsConversion() {
		return model.Refuse(model.Stale, "this node has no catalog yet: %s", s.Waiting())
	}
	afterIndex = max(afterIndex, genesis)
	recheck := time.Tick(time.Second)
	for first := true; s.stopping.Err() == nil; first = false {
		changed := s.replica.Changed()
		quiet, from := s.replica.AwaitChange(table)
		events, through, err := s.replica.WatchWithin(table, afterIndex, hasRoom)
		if err == nil && len(events) == 0 {
			err = s.checkFollowing()
		}
		if err == nil && (first || len(events) > 0) {
			err = send(events)
		}
		caughtUp := through >= from
		if caughtUp {
			changed = quiet.Broken
		}
		if err == nil && (caughtUp || through == afterIndex) {
			select {
			case <-changed:
			case <-recheck:
			case <-s.stopping.Done():
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		if unchanged := s.replica.EndWait(quiet); caughtUp {
			through = max(through, unchanged)
		}
		if afterIndex = through; err != nil {
			return err
		}
	}
	return errStopping
}

// checkFollowing gives a node that has no bound yet the same time, from its start. Were that counted for each
// watch, the node would accept every one that it had just ended.
func (s *Service) checkFollowing() error {
	_, read := s.labeled()
	if read.Staleness == model.UnknownStaleness {
		read.Staleness = time.Since(s.started)
	}
	if read.Staleness > MaxStaleness {
		return model.Refuse(model.Stale, "this node may be over %v behind; watch on another", MaxStaleness)
	}
	return nil
}
