// Package service is what a node does for its callers: reads from its replica, and changes through
// consensus. The embedded API and the RPC server both call it. It knows no protocol and no credentials.
package service

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/paging"
	"github.com/tidewell-grid/keelson/model"
)

const statusPollInterval = 2 * time.Millisecond

// Consensus is the node's part in the cluster, as a voter or a learner. A *model.Refusal from any
// of its methods means that nothing was applied.
type Consensus interface {
	Propose(ctx context.Context, command []byte) (model.Position, error)
	// ProposeChanges is Propose for each of some changes of files, and sets their outcomes.
	ProposeChanges(ctx context.Context, changes []requests.Change)
	// AwaitArchived returns nil once a restore would replay the log up to a saved index. It needs a writer.
	AwaitArchived(ctx context.Context, index uint64) error
	// ReadIndex returns an index at or above every change saved before the call.
	ReadIndex(ctx context.Context) (uint64, error)
	Transfer(ctx context.Context, to string) (term uint64, err error)
	Remove(ctx context.Context, name string) (index uint64, err error)
	Status() roster.Status
}

// Config is what a Service stands on.
type Config struct {
	Replica   *replica.Replica
	Consensus Consensus
	Objects   Objects
	// Pager may be nil if the catalog is never paged.
	Pager *paging.Pager
	// Certify is that of the node's maintenance. Only the finish of an upgrade needs it.
	Certify func(context.Context, *maintenance.Certification) (obstacles []string)
	// Stir, if set, is told when somebody asks how the cluster is.
	Stir func() (rested bool)
	// Wall, if set, returns this machine's clock, corrected by the other writers' if it knows them.
	Wall func() (_ time.Time, corrected bool)
	// Budget defaults to a modest one.
	Budget *budget.Budget
}

// Objects is the bucket as the database's files use it.
type Objects interface {
	model.Objects
	Upload(ctx context.Context, key string, body []byte) error
}

// Service is safe for concurrent use.
type Service struct {
	replica   *replica.Replica
	consensus Consensus
	pager     *paging.Pager
	metrics   metrics
	started   time.Time

	objects     Objects
	executor    model.Streamer
	inspections *semaphore.Weighted
	announcing  tableTurns
	budget      *budget.Budget
	certifying  certifying
	stir        func() (rested bool)
	wall        func() (time.Time, bool)

	// cold is set until a new reader has filled its caches.
	cold atomic.Bool

	// stopping ends when the node begins to stop.
	stopping context.Context
	stop     context.CancelFunc
}

// New returns the service of a node.
func New(cfg Config) *Service {
	s := &Service{replica: cfg.Replica, consensus: cfg.Consensus, pager: cfg.Pager, metrics: newMetrics(), started: time.Now(), objects: cfg.Objects, inspections: semaphore.NewWeighted(maxInspections)}
	s.budget = cmp.Or(cfg.Budget, budget.New(budget.Config{}))
	s.certifying.run, s.stir, s.wall = cfg.Certify, cfg.Stir, cfg.Wall
	s.stopping, s.stop = context.WithCancel(context.Background())
	return s
}

// Budget returns the owner of the node's cores and memory.
func (s *Service) Budget() *budget.Budget { return s.budget }

// Replica returns the node's copy of the state, for a caller that must not wait.
func (s *Service) Replica() *replica.Replica { return s.replica }

// Stop makes the node unready and ends its watches. Reads and changes go on, so that requests can drain.
func (s *Service) Stop() { s.stop() }

// Stopping reports whether Stop has been called.
func (s *Service) Stopping() bool { return s.stopping.Err() != nil }

// Stir says that somebody has asked how the cluster is. It reports whether the writers' trials of the bucket may be old.
func (s *Service) Stir() (rested bool) { return s.stir != nil && s.stir() }

// Status returns the node's view of the cluster, without waiting.
func (s *Service) Status() roster.Status {
	status := s.consensus.Status()
	if s.Stopping() {
		status.Waiting = "the node is stopping"
	}
	if status.Waiting == "" {
		status.Waiting = unableToServe(status)
	}
	if status.Waiting == "" && s.cold.Load() {
		status.Waiting = warming
	}
	return status
}

// Waiting says why the node is not ready, or nothing. A missing leader is no reason: a reader still
// has labeled answers to give.
func (s *Service) Waiting() string { return s.Status().Waiting }

// AwaitReady waits until the node is ready.
func (s *Service) AwaitReady(ctx context.Context) error {
	status, err := s.awaitStatus(ctx, func(status roster.Status) bool { return status.Waiting == "" })
	if err != nil {
		return fmt.Errorf("%s: %w", status.Waiting, err)
	}
	return nil
}

// awaitStatus polls, which only rare calls do.
func (s *Service) awaitStatus(ctx context.Context, enough func(roster.Status) bool) (roster.Status, error) {
	for ; ; time.Sleep(statusPollInterval) {
		if status := s.Status(); enough(status) {
			return status, nil
		} else if ctx.Err() != nil {
			return status, ctx.Err()
		}
	}
}

// Commit saves a change.
func (s *Service) Commit(ctx context.Context, change model.Change) (model.Position, error) {
	outcome := s.CommitEach(ctx, change)[0]
	return outcome.Saved, outcome.Err
}

// CommitEach saves changes that succeed or fail each by itself, and returns their outcomes in order.
func (s *Service) CommitEach(ctx context.Context, changes ...model.Change) []requests.Change {
	return s.proposeChanges(ctx, encodeChanges(changes))
}

func encodeChanges(changes []model.Change) []requests.Change {
	encoded := make([]requests.Change, len(changes))
	for i, change := range changes {
		encoded[i].Command, encoded[i].Err = state.EncodeCommit(change)
		if encoded[i].Durability = change.Durability; change.Adopts() {
			encoded[i].Err = errAlias
		}
	}
	return encoded
}

func (s *Service) proposeChanges(ctx context.Context, changes []requests.Change) []requests.Change {
	began := time.Now()
	s.consensus.ProposeChanges(ctx, changes)
	for _, change := range changes {
		s.metrics.countChange(began, change.Err)
	}
	return changes
}

// Waits reports whether the answer to a change would wait for the archive, as far as this node can tell.
func (s *Service) Waits(change model.Change) bool {
	var owns func(model.File) bool
	if s.executor != nil {
		owns = s.executor.Owns
	}
	view := s.replica.View()
	return view != nil && view.Waits(change, owns)
}

// AwaitArchived is Consensus.AwaitArchived. An answer that rests on an entry, and has no commit of its own, must wait for it.
func (s *Service) AwaitArchived(ctx context.Context, index uint64) error {
	return s.consensus.AwaitArchived(ctx, index)
}

// Propose saves a command, or returns why it was not saved.
func (s *Service) Propose(ctx context.Context, command []byte) (model.Position, error) {
	began := time.Now()
	at, err := s.consensus.Propose(ctx, command)
	s.metrics.countChange(began, err)
	return at, err
}

// Transfer moves the lead to the named writer, or with no name to the best. It returns the first
// status that shows the new leader.
func (s *Service) Transfer(ctx context.Context, to string) (roster.Status, error) {
	term, err := s.consensus.Transfer(ctx, to)
	if err != nil {
		return roster.Status{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	status, err := s.awaitStatus(ctx, func(status roster.Status) bool { return status.Term >= term && status.Leader != "" })
	if err != nil {
		return roster.Status{}, fmt.Errorf("the lead moved in term %d, but this node has not heard who holds it", term)
	}
	return status, nil
}

// Remove takes a member out of the cluster, and returns an index at which it is gone.
func (s *Service) Remove(ctx context.Context, name string) (uint64, error) {
	return s.consensus.Remove(ctx, name)
}
