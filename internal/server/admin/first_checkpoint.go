package admin

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// formingPatience keeps the refusal of a cluster that lacks its writers within the promised 2 s.
	formingPatience = 1500 * time.Millisecond
	// checkpointPatience is many times what a new cluster's first checkpoint takes.
	checkpointPatience = 5 * time.Second
	viewInterval       = 10 * time.Millisecond
)

// awaitFirstCheckpoint holds back an order that can be undone, since its undo begins at a checkpoint from before it. If none
// comes, the order goes ahead, as it does in any other outage of the bucket.
func (s *operator) awaitFirstCheckpoint(ctx context.Context) error {
	if !s.awaitView(ctx, formingPatience, s.isUnderWay) { // In the log's queue, the order would be saved as the cluster forms.
		return model.Refuse(model.NoMajority, "the cluster has not formed or has no leader, or this node has yet to load its state; `keelson status` says what it waits for")
	}
	if view := s.node.Replica().View(); view == nil || hasCheckpoint(view) {
		return nil
	}
	if s.node.Status().Self.Role != model.Writer {
		s.awaitView(ctx, checkpointPatience, hasCheckpoint)
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointPatience)
	defer cancel()
	_ = s.node.AwaitArchived(ctx, s.node.Replica().Position().Index) // Nothing is archived before that checkpoint.
	return nil
}

// isUnderWay reports whether the cluster has formed, and has a leader to make any checkpoint that it needs.
func (s *operator) isUnderWay(view *state.View) bool {
	return view.Started() && (hasCheckpoint(view) || s.node.Status().Leader != "")
}

// hasCheckpoint passes over one from below level 5, which has no term, and which no archive follows.
func hasCheckpoint(view *state.View) bool { return view.Jobs().Checkpoint().GetTerm() != 0 }

// awaitView reports whether the node's state has passed a test in time.
func (s *operator) awaitView(ctx context.Context, patience time.Duration, passes func(*state.View) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if view := s.node.Replica().View(); view != nil && passes(view) {
			return true
		}
		if !machine.Sleep(ctx, viewInterval) {
			return false
		}
	}
}
