package client

import (
	"context"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/retry"
	"github.com/tidewell-grid/keelson/model"
)

// Commit adds and removes files atomically, and returns where the change was saved.
//
// When a node is slow to answer, Commit also sends the change to the next one and takes whichever
// answer comes first. The id makes that safe, and it spares the caller the timeout that would tell
// a frozen or cut-off node from a busy one.
func (c *Client) Commit(ctx context.Context, change model.Change) (model.Position, error) {
	if err := checkText(change); err != nil {
		return model.Position{}, err
	}
	ctx, cancel := context.WithCancel(ctx) // withdraws the attempts that are still queued
	defer cancel()
	// An attempt can outlive the call, so it shares no memory with the caller.
	request := proto.CloneOf(api.CommitRequestOf(change))
	r := race{
		turns:   c.beginTurns(true),
		attempt: attempt{ctx: ctx, request: request, size: proto.Size(request), waits: c.waiting.expects(change), answers: make(chan answer, maxRacing)},
	}
	r.attempt.learn = func() { c.waiting.note(request) }
	return r.run(ctx)
}

// checkText refuses what protobuf cannot encode, which would fail the other changes of a batch.
func checkText(change model.Change) error {
	for _, files := range [][]model.File{change.Add, change.Remove} {
		for _, f := range files {
			if !utf8.ValidString(f.Key) || !utf8.ValidString(f.Table) || !utf8.ValidString(f.Shard) || !utf8.ValidString(f.Striping.Tag) {
				return model.Refuse(model.Invalid, "the key, table, shard or stripe tag of file %s is not UTF-8", f.ID)
			}
		}
	}
	return nil
}

// maxRacing reaches past any minority of seven writers, such as a zone with three of them. More copies, or copies in
// quicker succession, would only swell the backlog that a new leader finds.
const maxRacing = 4

// race is the attempts of one Commit, of which at most one waits on each node.
type race struct {
	*turns
	attempt attempt
	waiting []*node
}

func (r *race) run(ctx context.Context) (model.Position, error) {
	again := time.NewTimer(r.launch())
	defer again.Stop()
	for {
		select {
		case <-again.C:
			again.Reset(r.launch())
		case a := <-r.attempt.answers:
			r.attempt.waits = r.attempt.waits || a.waits
			if a.apart {
				again.Reset(r.sendTo(a.node))
				continue
			}
			if a.err == nil {
				r.answered(a.node)
				r.route.follow(a.leader, a.at.Term)
				return a.at, nil
			}
			r.waiting = slices.DeleteFunc(r.waiting, func(n *node) bool { return n == a.node })
			r.failed(a.node, a.err)
			switch {
			case !r.Exhausted(ctx):
				again.Reset(r.Pause())
			case len(r.waiting) == 0:
				return model.Position{}, r.Err()
			default:
				again.Stop() // one that is still waiting may yet be saved
			}
		case <-ctx.Done():
			if len(r.waiting) > 0 {
				r.Add(errors.New("the change was sent and not answered, so its outcome is unknown"))
			}
			return model.Position{}, errors.Join(ctx.Err(), r.Err())
		}
	}
}

// launch sends the change to the next node that does not hold it, and returns how long to wait
// before another.
func (r *race) launch() time.Duration {
	if len(r.waiting) >= min(maxRacing, len(r.route.nodes)) {
		return retry.Limit // an answer comes sooner
	}
	n := r.take()
	for slices.Contains(r.waiting, n) {
		n = r.take()
	}
	r.waiting = append(r.waiting, n)
	return r.sendTo(n)
}

// sendTo sends the change to one of the waiting nodes, and returns how long to wait before another.
func (r *race) sendTo(n *node) time.Duration {
	return n.enqueue(r.attempt) * time.Duration(len(r.waiting)*len(r.waiting))
}
