package node

import (
	"context"
	"errors"
	"time"

	follow "github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// Propose saves an idempotent command through whichever node leads, waiting out a short gap. After
// a *model.Refusal it was certainly not applied.
func (n *Node) Propose(ctx context.Context, command []byte) (model.Position, error) {
	return n.submit(ctx, &peerpb.Op{Command: command})
}

// ReadIndex returns an index at or above every change that was saved before the call.
func (n *Node) ReadIndex(ctx context.Context) (uint64, error) {
	at, err := n.submit(ctx, &peerpb.Op{Read: true})
	return at.Index, err
}

// Transfer moves the lead to the named writer, or with no name to the best, and returns its term.
func (n *Node) Transfer(ctx context.Context, to string) (uint64, error) {
	at, err := n.submit(ctx, &peerpb.Op{Transfer: &peerpb.Transfer{To: to}})
	return at.Term, err
}

// Remove takes a member out of the cluster for good, and returns an index at which it is gone.
func (n *Node) Remove(ctx context.Context, name string) (uint64, error) {
	index, err := n.ReadIndex(ctx)
	if err == nil {
		err = n.cfg.Replica.WaitApplied(ctx, index)
	}
	if err != nil {
		return 0, err
	}
	m, ok := n.cfg.Replica.Roster().Named(name)
	if !ok {
		return 0, model.Refuse(model.NotFound, "no member is named %q", name)
	}
	at, err := n.submit(ctx, &peerpb.Op{Remove: m.ID})
	return at.Index, err
}

// Resign hands the lead over, if this node has it, and keeps the node from taking it again. Changes
// are still passed on, so that requests can drain.
func (n *Node) Resign(ctx context.Context) error {
	n.resigning.Store(true)
	errLeading := errors.New("still leading")
	w := n.writer.Load()
	for w != nil {
		_, err := w.call(ctx, func(c *voter.Core, done voter.Done) {
			if c.Resign(); c.Resigned() {
				done(model.Position{}, nil)
			} else {
				done(model.Position{}, errLeading)
			}
		})
		if !errors.Is(err, errLeading) || !machine.Sleep(ctx, time.Millisecond) {
			break
		}
	}
	return ctx.Err()
}

func (n *Node) submit(ctx context.Context, op *peerpb.Op) (model.Position, error) {
	if w := n.writer.Load(); w != nil {
		return w.call(ctx, func(c *voter.Core, done voter.Done) { c.Submit(op, done) })
	}
	if l := n.learner.Load(); l != nil {
		return await(ctx, l.ctx, func(done voter.Done) bool {
			return l.with(func(c *follow.Core) { c.Submit(op, done) })
		})
	}
	return model.Position{}, model.Refuse(model.NoMajority, "%s is not in the cluster yet: %s", n.cfg.Name, n.Status().Waiting)
}

// await makes a request of a Core that lives as long as running, and waits for the answer. start
// reports false if the Core never saw it.
func await(ctx, running context.Context, start func(done voter.Done) bool) (model.Position, error) {
	type result struct {
		at  model.Position
		err error
	}
	answer := make(chan result, 1)
	if !start(func(at model.Position, err error) { answer <- result{at, err} }) {
		return model.Position{}, model.Refuse(model.Unreachable, "the node is stopping")
	}
	select {
	case a := <-answer:
		return a.at, a.err
	case <-ctx.Done():
		return model.Position{}, ctx.Err()
	case <-running.Done():
		return model.Position{}, errors.New("the node stopped before the outcome was known")
	}
}
