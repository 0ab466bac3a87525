package service

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/timers"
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
// An operator needs reports and a stale backup most when no majority answers, so here a leader that cannot
// confirm the read still answers. Its label then does not claim to be linearizable.
func (s *Service) Read(ctx context.Context, fresh model.Freshness) (*state.View, model.Read, error) {
	return s.read(ctx, fresh, func() bool { return fresh.Linearizable })
}

// read confirms every read of a leader with a majority, and any that the node could not otherwise answer.
// It asks mustConfirm again after a failure, since a leader may have stepped down meanwhile.
func (s *Service) read(ctx context.Context, fresh model.Freshness, mustConfirm func() bool) (*state.View, model.Read, error) {
	if err := s.awaitIndex(ctx, fresh.MinIndex); err != nil {
		return nil, model.Read{}, err
	}
	view, read := s.labeled()
	var unconfirmed error
	if needed := mustConfirm() || tooStale(read, fresh); needed || s.consensus.Status().Leading {
		asked := time.Now()
		unconfirmed = s.confirm(ctx, needed)
		if unconfirmed != nil && fresh.Linearizable {
			return nil, model.Read{}, unconfirmed
		}
		if view, read = s.labeled(); unconfirmed == nil && !isHalted(view) {
			read.Linearizable, read.Staleness = true, min(read.Staleness, replica.Elapsed(asked, time.Now()))
		}
	}
	switch {
	case view == nil:
		return nil, model.Read{}, model.Refuse(model.Stale, "this node has no catalog yet: %s", s.Waiting())
	case read.Index < fresh.MinIndex:
		return nil, model.Read{}, model.Refuse(model.Stale, "this node has started again from index %d", read.Index)
	case tooStale(read, fresh):
		return nil, model.Read{}, refuseAsStale(read.Staleness, *fresh.MaxStaleness)
	case unconfirmed != nil && mustConfirm():
		return nil, model.Read{}, unconfirmed
	}
	return view, read, nil
}

func refuseAsStale(staleness, limit time.Duration) error {
	if staleness == model.UnknownStaleness {
		return model.Refuse(model.Stale, "this node has no bound on its staleness, and maxStaleness is %v", limit)
	}
	return model.Refuse(model.Stale, "this node may be %v stale, and maxStaleness is %v", staleness, limit)
}

// labeled returns the newest view, or nil while that is too old to serve.
// A halted cluster lacks changes that were saved, so nothing bounds its staleness.
func (s *Service) labeled() (*state.View, model.Read) {
	view, read := s.replica.Read(time.Now())
	if view != nil && view.Level().NeedsConversion() {
		return nil, model.Read{Staleness: model.UnknownStaleness}
	}
	if isHalted(view) {
		read.Staleness, read.FreshAt = model.UnknownStaleness, time.Time{}
	}
	if view != nil {
		view = view.ForClients()
	}
	return view, read
}

func isHalted(view *state.View) bool { return view != nil && view.Jobs().Halt() != "" }

// ReadCatalog is Read for a caller to whom linearizable means every change that was ever saved.
// A node that leads confirms such a read or refuses it, whatever was demanded.
func (s *Service) ReadCatalog(ctx context.Context, fresh model.Freshness) (*state.View, model.Read, error) {
	view, read, err := s.read(ctx, fresh, func() bool { return fresh.Linearizable || s.consensus.Status().Leading })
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

// Scan calls look with the view of ReadCatalog, for an answer that goes over much of the state.
func (s *Service) Scan(ctx context.Context, fresh model.Freshness, look func(*state.View, model.Read)) error {
	return s.scan(ctx, s.ReadCatalog, fresh, look)
}

// Report is Scan with the view of Read, for what an operator asks about the node's own state.
func (s *Service) Report(ctx context.Context, look func(*state.View, model.Read)) error {
	return s.scan(ctx, s.Read, model.Freshness{}, look)
}

type readFunc func(context.Context, model.Freshness) (*state.View, model.Read, error)

// scan builds only one answer for each core, since an answer counts against no budget until it is built.
func (s *Service) scan(ctx context.Context, from readFunc, fresh model.Freshness, look func(*state.View, model.Read)) error {
	asked := time.Now()
	view, read, err := from(ctx, fresh)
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
