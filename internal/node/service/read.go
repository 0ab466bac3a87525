package service

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// confirmTimeout keeps the refusal of a read within 2 s when there is no majority.
	confirmTimeout = 1900 * time.Millisecond
	// minIndexTimeout bounds the wait for an index, unless the caller has set a deadline.
	minIndexTimeout = 10 * time.Second
)

// Read returns a view that is as fresh as demanded, and its label. In a halted cluster that is as fresh as this
// log goes, which is enough to back it up or to audit it. ReadCatalog is for what clients ask.
//
// A leader confirms every read with a majority, and any node confirms one that it could not otherwise
// answer. If that fails, the read is refused only when it demanded more than the node can vouch for,
// so a leader that has been cut off still answers, with a label that does not claim to be linearizable.
func (s *Service) Read(ctx context.Context, fresh model.Freshness) (*state.View, model.Read, error) {
	if err := s.awaitIndex(ctx, fresh.MinIndex); err != nil {
		return nil, model.Read{}, err
	}
	view, read := s.labeled()
	if needed := fresh.Linearizable || tooStale(read, fresh); needed || s.consensus.Status().Leading {
		asked := time.Now()
		err := s.confirm(ctx, needed)
		if err != nil && fresh.Linearizable {
			return nil, model.Read{}, err
		}
		if view, read = s.labeled(); err == nil && !isHalted(view) {
			read.Linearizable, read.Staleness = true, min(read.Staleness, replica.Elapsed(asked, time.Now()))
		}
	}
	switch {
	case view == nil:
		return nil, model.Read{}, model.Refuse(model.Stale, "this node has no catalog yet: %s", s.Waiting())
	case read.Index < fresh.MinIndex:
		return nil, model.Read{}, model.Refuse(model.Stale, "this node has started again from index %d", read.Index)
	case !tooStale(read, fresh):
		return view, read, nil
	case read.Staleness == model.UnknownStaleness:
		return nil, model.Read{}, model.Refuse(model.Stale, "this node has no bound on its staleness, and maxStaleness is %v", *fresh.MaxStaleness)
	default:
		return nil, model.Read{}, model.Refuse(model.Stale, "this node may be %v stale, and maxStaleness is %v", read.Staleness, *fresh.MaxStaleness)
	}
}

// labeled returns the newest view, or nil while that is too old to serve.
// A halted cluster lacks changes that were saved, so nothing bounds its staleness.
func (s *Service) labeled() (*state.View, model.Read) {
	view, read := s.replica.Read(time.Now())
	if view != nil && view.Level().NeedsConversion() {
		return nil, model.Read{Staleness: model.UnknownStaleness}
	}
	if isHalted(view) {
		read.Staleness = model.UnknownStaleness
	}
	return view, read
}

func isHalted(view *state.View) bool { return view != nil && view.Jobs().Halt() != "" }

// ReadCatalog is Read for a caller to whom linearizable means every change that was ever saved.
func (s *Service) ReadCatalog(ctx context.Context, fresh model.Freshness) (*state.View, model.Read, error) {
	view, read, err := s.Read(ctx, fresh)
	if err == nil && fresh.Linearizable && isHalted(view) {
		return nil, model.Read{}, model.Refuse(model.Precondition, "the cluster is halted until it is restored, and lacks saved changes: %s", view.Jobs().Halt())
	}
	return view, read, err
}

// Select is ReadCatalog for a selection, which it checks first. The label of a rollup's table says how whole it is.
func (s *Service) Select(ctx context.Context, selection model.Selection, fresh model.Freshness) (*state.View, model.Read, error) {
	if err := selection.Validate(); err != nil {
		return nil, model.Read{}, err
	}
	view, read, err := s.ReadCatalog(ctx, fresh)
	if err != nil {
		return nil, model.Read{}, err
	}
	if until, rolledUp := view.WholeUntil(selection.Table, selection.Span); rolledUp {
		read.WholeUntil = time.Unix(0, until)
	}
	return view, read, nil
}

func tooStale(read model.Read, fresh model.Freshness) bool {
	return fresh.MaxStaleness != nil && (read.Staleness > *fresh.MaxStaleness || read.Staleness == model.UnknownStaleness)
}

// confirm returns nil once the replica holds every change saved before the call.
func (s *Service) confirm(ctx context.Context, needed bool) error {
	index, err := s.readIndex(ctx, needed)
	if err != nil {
		return model.Refuse(model.NoMajority, "no majority of writers confirmed the read: %v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	return s.awaitIndex(ctx, index)
}

// readIndex outlasts confirmTimeout only for a read that would otherwise be refused, and only under a leader.
// That one may be waiting for a slow bucket, and refuses the read itself if there is no hope.
func (s *Service) readIndex(ctx context.Context, needed bool) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, timers.LongAnswer)
	defer cancel()
	defer time.AfterFunc(confirmTimeout, func() {
		if !needed || s.consensus.Status().Leader == "" {
			cancel()
		}
	}).Stop()
	index, err := s.consensus.ReadIndex(ctx)
	if errors.Is(err, context.Canceled) {
		err = errors.New("no answer came in time")
	}
	return index, err
}

func (s *Service) awaitIndex(ctx context.Context, index uint64) error {
	if s.replica.Position().Index >= index {
		return nil
	}
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, minIndexTimeout)
		defer cancel()
	}
	if s.replica.WaitApplied(ctx, index) != nil {
		return model.Refuse(model.Stale, "this node has applied index %d and did not reach %d in time", s.replica.Position().Index, index)
	}
	return nil
}

// Scan calls look with a view, for an answer that goes over much of the state. Such an answer counts against
// no budget until it is built, so only one is built for each core.
func (s *Service) Scan(ctx context.Context, fresh model.Freshness, look func(*state.View, model.Read)) error {
	asked := time.Now()
	view, read, err := s.ReadCatalog(ctx, fresh)
	if err != nil {
		return err
	}
	release, err := s.budget.Cores(budget.Listing).Acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	look(view, replica.Aged(read, asked, time.Now()))
	return nil
}
