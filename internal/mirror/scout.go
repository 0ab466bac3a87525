package mirror

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/model"
)

// scoutLead is how many reads a scout may be ahead of the loop.
const scoutLead = 32

// scout reads the cluster's archive ahead of the loop, and copies the objects that its entries name. The loop is given a read
// only once those copies have ended, so it never waits for the objects of a later entry than the standby is about to get.
//
// A scout decides nothing. The loop still finds in the state what each entry has made live, and copies whatever the scout
// has not. It runs only while the mirror is in step, since any other judgement needs a read that is newer than its cause.
type scout struct {
	Config
	copier *copier
	found  *machine.Queue[*sighting]
	tasks  machine.Group
	cancel context.CancelFunc
	// held has those that the loop has taken from found, and whose turn has not come.
	held []*sighting
}

// sighting is one read of the archive.
type sighting struct {
	segments []*archive.Segment
	// isBehind is set if the read may have stopped short of the end. A scout cannot tell, and never sets it.
	isBehind bool
	err      error
	// copied holds by key the files whose objects the standby now has. It is whole once copies has ended.
	copied map[string]model.File
	copies machine.Group
	ended  atomic.Bool
}

// keepScout runs a scout for just as long as the standby has all that the mirror has read, and by its own hand.
func (m *mirror) keepScout(ctx context.Context, failure error) {
	s := m.source
	inStep := failure == nil && s != nil && s.stopper == nil && m.yieldsSince.IsZero() && m.end.Last == s.view.Position() && m.isListed()
	switch {
	case !inStep:
		m.dismissScout()
	case m.scout == nil:
		ctx, cancel := context.WithCancel(ctx)
		next := &scout{
			Config: m.Config, copier: m.copier,
			found: machine.NewQueue[*sighting](m.Runtime, scoutLead), tasks: m.Runtime.NewGroup(), cancel: cancel,
		}
		ahead := newLookout(m.chainIn(m.Primary, clusterOf(s.view)), next.tasks, s.cursor, s.width)
		next.tasks.Go(func() { next.run(ctx, ahead) })
		m.scout = next
	}
}

func (m *mirror) dismissScout() {
	if m.scout != nil {
		m.scout.cancel()
		m.scout.tasks.Wait()
		m.scout = nil
	}
}

// run ends with its first failure, and at a stopper.
func (s *scout) run(ctx context.Context, ahead *lookout) {
	for {
		seen := &sighting{copied: map[string]model.File{}, copies: s.Runtime.NewGroup()}
		seen.segments, seen.err = ahead.next(ctx)
		admitted := s.Runtime.NewSignal()
		seen.copies.Go(func() { s.copy(ctx, seen, admitted) })
		s.tasks.Go(seen.copies.Wait)
		if s.found.Put(ctx, seen) != nil || seen.err != nil {
			return
		}
		// The oldest objects get their room first. Otherwise the standby would gain nothing until all that has been read is copied.
		if admitted.Wait(ctx) != nil || slices.ContainsFunc(seen.segments, func(segment *archive.Segment) bool { return segment.Stopper }) {
			return
		}
	}
}

// copy raises a signal once all of its copies have begun. It leaves each failure to the loop, which meets it again.
func (s *scout) copy(ctx context.Context, seen *sighting, admitted machine.Signal) {
	defer seen.ended.Store(true)
	var named []model.File
	for _, segment := range seen.segments {
		for _, e := range segment.Entries {
			if e.Verdict == state.Applied {
				named = append(named, state.FilesNamedBy(e.Data)...)
			}
		}
	}
	files := func(yield func(model.File) bool) {
		slices.Values(named)(yield)
		admitted.Raise()
	}
	_ = s.copier.copyAll(ctx, files, func(file model.File, err error) {
		if err == nil {
			seen.copied[file.Key] = file
		}
	})
}

// next waits for the oldest read and its copies, and returns it with those behind it that are ready too.
func (s *scout) next(ctx context.Context) ([]*sighting, error) {
	for len(s.held) == 0 {
		if err := s.found.Wait(ctx); err != nil {
			return nil, err
		}
		s.held = append(s.held, s.found.Take()...)
	}
	s.held[0].copies.Wait()
	if len(s.held) < scoutLead {
		s.held = append(s.held, s.found.Take()...)
	}
	count := 1
	for count < len(s.held) && s.held[count].ended.Load() && s.held[count].err == nil {
		count++
	}
	ready := s.held[:count]
	s.held = slices.Clone(s.held[count:])
	return ready, ready[0].err
}

// hasCopied reports whether a file's object has been checked against just what the catalog says of it, and stored.
func (s *sighting) hasCopied(file model.File) bool {
	copied, found := s.copied[file.Key]
	return found && copied.Bytes == file.Bytes && bytes.Equal(copied.Meta, file.Meta)
}
