package maintenance

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/fence"
)

func (w *Runner) newGate(term Term, progress *progress) *fence.Gate {
	d := w.deps
	return fence.NewGate(fence.Leader{
		Node: d.Node, Term: term, View: d.Replica.View, Bucket: d.Bucket, Runtime: d.Runtime, Logger: d.Logger,
		Begin:  func() fence.Step { return gateStep{progress.begin(nil, "the gate", 0)} },
		Fenced: d.countFenced,
	}, random(d.Runtime), &w.peeks)
}

// gateStep is a step that all jobs wait for.
type gateStep struct{ step *step }

func (s gateStep) Advance()       { s.step.advance(0) }
func (s gateStep) Fail(err error) { s.step.fail(err) }
func (s gateStep) End()           { s.step.end() }

// Peek reads the head for a term that this node may be about to lead.
func (w *Runner) Peek(ctx context.Context) { w.peeks.Read(ctx, w.deps.Runtime, w.deps.Bucket) }

// DropOldPeek must be called when this node wins a term. See fence.Peeks.DropOld.
func (w *Runner) DropOldPeek() bool { return w.peeks.DropOld(w.deps.Runtime.Now()) }
