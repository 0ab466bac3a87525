package client

import (
	"context"
	"errors"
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
	request := api.CommitRequestOf(change)
	r := race{
		client:  c,
		attempt: attempt{ctx: ctx, request: request, size: proto.Size(request), answers: make(chan answer, len(c.nodes))},
		tally:   retry.Begin(len(c.nodes)),
		next:    int(c.preferred.Load()),
		waiting: make([]bool, len(c.nodes)),
	}
	return r.run(ctx)
}

// checkText refuses what protobuf cannot encode, which would fail the other changes of a batch.
func checkText(change model.Change) error {
	for _, files := range [][]model.File{change.Add, change.Remove} {
		for _, f := range files {
			if !utf8.ValidString(f.Key) || !utf8.ValidString(f.Table) || !utf8.ValidString(f.Shard) {
				return model.Refuse(model.Invalid, "the key, table or shard of file %s is not UTF-8", f.ID)
			}
		}
	}
	return nil
}

// maxRacing reaches past any minority of five writers. More copies, or copies in quicker succession,
// would only swell the backlog that a new leader finds.
const maxRacing = 3

// race is the attempts of one Commit, of which at most one waits on each node.
type race struct {
	client  *Client
	attempt attempt
	tally   retry.Tally
	next    int    // the node to try next
	waiting []bool // by node
	pending int    // how many are waiting
}

func (r *race) run(ctx context.Context) (model.Position, error) {
	again := time.NewTimer(r.launch())
	defer again.Stop()
	for {
		select {
		case <-again.C:
			again.Reset(r.launch())
		case a := <-r.attempt.answers:
			if a.err == nil {
				r.client.preferred.Store(int32(a.node))
				return a.at, nil
			}
			r.waiting[a.node] = false
			r.pending--
			r.tally.Add(a.err)
			switch {
			case !r.tally.Exhausted(ctx):
				again.Reset(r.tally.Pause())
			case r.pending == 0:
				return model.Position{}, r.tally.Err()
			default:
				again.Stop() // one that is still waiting may yet be saved
			}
		case <-ctx.Done():
			if r.pending > 0 {
				r.tally.Add(errors.New("the change was sent and not answered, so its outcome is unknown"))
			}
			return model.Position{}, errors.Join(ctx.Err(), r.tally.Err())
		}
	}
}

// launch sends the change to the next node that does not hold it, and returns how long to wait
// before another.
func (r *race) launch() time.Duration {
	if r.pending == min(maxRacing, len(r.waiting)) {
		return retry.Limit // an answer comes sooner
	}
	for r.waiting[r.next] {
		r.next = (r.next + 1) % len(r.waiting)
	}
	at := r.next
	r.next, r.waiting[at], r.attempt.node = (at+1)%len(r.waiting), true, at
	r.pending++
	return r.client.nodes[at].enqueue(r.attempt) * time.Duration(r.pending*r.pending)
}
