// Package archivetest writes archives for tests that have a log and no writers.
package archivetest

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Recorder collects the entries that a state applies, until they are flushed.
type Recorder struct {
	// Unformed and Founded are those of the checkpoint with which a chain begins.
	Unformed bool
	Founded  *roster.Roster
	// Now, if set, tells when each entry is saved.
	Now func() time.Time

	pending []state.Entry
	saved   []int64
}

// Note takes an entry that a state has applied. Below level 5 nothing is archived.
func (r *Recorder) Note(e state.Entry, at level.Level) {
	if at < level.Five {
		return
	}
	var saved int64
	if r.Now != nil {
		saved = r.Now().UnixNano()
	}
	r.pending, r.saved = append(r.pending, e), append(r.saved, saved)
}

// Drop forgets the entries that have not been flushed, as the loss of every disk does.
func (r *Recorder) Drop() { r.pending, r.saved = nil, nil }

// Flush adds the entries to the chain as one segment. The view must be that of the last of them.
func (r *Recorder) Flush(ctx context.Context, store bucket.Store, view *state.View) error {
	if len(r.pending) == 0 {
		return nil
	}
	chain := archive.Chain{Runtime: machine.System(), Store: store, Cluster: view.Roster().Cluster, Epoch: view.Roster().Epoch}
	var after archive.Cursor
	var resume *archive.Checkpoint
	switch last, err := chain.Last(ctx); {
	case err != nil:
		return err
	case last == nil:
		resume = &archive.Checkpoint{Position: model.Position{Index: r.pending[0].Index - 1, Term: r.pending[0].Term}, Unformed: r.Unformed, Founded: r.Founded}
	case last.Stopper:
		return errors.New("a restore has ended the chain")
	default:
		after = last.Cursor
	}
	segment, err := archive.Compose(view, after, resume, r.pending)
	defer r.Drop()
	if err != nil {
		return err
	}
	for i, saved := range r.saved {
		segment.Entries[i].Saved = saved
	}
	segment.Hash = view.Hash()
	_, err = chain.Extend(ctx, segment)
	return err
}
