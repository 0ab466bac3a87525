package jobs

import (
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// RecordRun remembers what a job did as it landed.
func (s *State) RecordRun(job *logpb.Job, env Env, run *logpb.Run) {
	run.Kind, run.Table, run.Node = job.Kind, job.Table, job.Node
	run.Term, run.Index, run.At = env.At.Term, env.At.Index, env.Clock.Wall
	s.runs.PushMessage(run, maxRuns)
}

// Runs yields the latest effects that landed, newest first.
func (v *Board) Runs() iter.Seq[*logpb.Run] { return cow.Backward[logpb.Run](&v.runs) }

// ForgottenRuns counts the runs that Runs no longer yields.
func (v *Board) ForgottenRuns() uint64 { return v.runs.First() }

// RecordOrder remembers an order that has been applied. It leaves out what take-back reports: there is no bound on that, and it would push out the deletes.
func (s *State) RecordOrder(order *logpb.Order, env Env) {
	if order.GetLeftBehind() != nil || order.GetTookBack() {
		return
	}
	order.Index, order.At = env.At.Index, env.Clock.Wall
	if env.Level >= level.Five {
		order.Grace = int64(env.Clock.Grace)
	}
	if env.Level >= level.Six {
		order.Stamp = env.Clock.Now
	}
	s.orders.PushMessage(order, maxOrders)
}

// AmendDeletes changes the deletes among the orders at some indexes.
func (s *State) AmendDeletes(indexes map[uint64]bool, amend func(*logpb.RowDelete)) {
	s.orders.Amend(func(record []byte) []byte {
		var order logpb.Order
		if proto.Unmarshal(record, &order) != nil || order.GetDelete() == nil || !indexes[order.Index] {
			return record
		}
		amend(order.GetDelete())
		return cow.Marshal(&order)
	})
}

// Orders yields the latest orders that were applied, newest first.
func (v *Board) Orders() iter.Seq[*logpb.Order] { return cow.Backward[logpb.Order](&v.orders) }

// History is Orders, each with the index of the undo that has taken it back, or zero.
func (v *Board) History() iter.Seq2[*logpb.Order, uint64] {
	return func(yield func(*logpb.Order, uint64) bool) {
		undoneAt := map[uint64]uint64{}
		for order := range v.Orders() {
			for _, index := range order.GetUndo().GetLeftOut() {
				undoneAt[index] = order.Index
			}
			if !yield(order, undoneAt[order.Index]) {
				return
			}
		}
	}
}

// OrderCount counts the orders that were ever applied, and those of them that Orders no longer yields.
func (v *Board) OrderCount() (all, forgotten uint64) { return v.orders.End(), v.orders.First() }

// SweepOrderedSince reports whether the sweep has been held, released, given other prefixes or restarted by an undo after an index.
func (v *Board) SweepOrderedSince(index uint64) bool {
	for order := range v.Orders() {
		if order.Index <= index {
			break
		}
		switch order.Action.(type) {
		case *logpb.Order_HoldSweep, *logpb.Order_SweptPrefix, *logpb.Order_Undo:
			return true
		}
	}
	return false
}
