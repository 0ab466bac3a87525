package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/paging"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// These bound the load that paged readers put on one writer while the bucket is down.
	maxFileRequests     = 16
	maxFileRequestBytes = 16 << 10
	// fileRequestWait is how long such a request waits for its turn, and for the writer to reach the reader's index.
	fileRequestWait = 2 * time.Second
)

// Pager returns the way to the files of the replica's views.
func (n *Node) Pager() *paging.Pager { return n.pager }

func (n *Node) newPager() *paging.Pager {
	return paging.New(paging.Config{
		Runtime: n.cfg.Runtime, Replica: n.cfg.Replica, Budget: n.cfg.Budget, Logger: n.cfg.Logger,
		Bucket: n.cfg.Bucket.As(transfer.Query), Background: n.cfg.Bucket.As(transfer.Maintenance), Ask: n.askForFiles,
	})
}

// filesAnswer has a reply, or says why there is none.
type filesAnswer struct {
	paging.Reply
	Failure string `json:",omitempty"`
}

func (n *Node) askForFiles(ctx context.Context, turn int, request paging.Request) (paging.Reply, error) {
	r := n.reader.Load()
	if r == nil {
		return paging.Reply{}, errors.New("this node is not following the cluster")
	}
	writers := inOrderOfAsking(n.cfg.Replica.Roster(), n.Status())
	to := writers[turn%len(writers)]
	conn, err := n.dial(ctx, r.self, to, peer.Purpose{Kind: peer.Files})
	if err != nil {
		return paging.Reply{}, err
	}
	var answer filesAnswer
	conn.converse(ctx, func(context.Context) {
		if err = conn.writeJSON(request); err == nil {
			err = json.NewDecoder(conn).Decode(&answer)
		}
	})
	if err == nil && answer.Failure != "" {
		err = errors.New(answer.Failure)
	}
	if err != nil {
		return paging.Reply{}, fmt.Errorf("%s: %w", to.Name, err)
	}
	return answer.Reply, nil
}

// inOrderOfAsking puts the live followers first, and then a live leader. A reader that knows none to be live still asks
// the last leader last. Each reader begins with another.
func inOrderOfAsking(members roster.Roster, status roster.Status) []roster.Member {
	writers, leader := members.Writers(), status.Leader
	if n := len(members.Terms); leader == "" && n > 0 {
		leader = members.Terms[n-1].Leader
	}
	first := int(status.Self.ID % uint64(len(writers)))
	writers = slices.Concat(writers[first:], writers[:first])
	rank := func(m roster.Member) (rank int) {
		if !status.Near[m.ID].Live {
			rank += 2
		}
		if m.Name == leader {
			rank++
		}
		return rank
	}
	slices.SortStableFunc(writers, func(a, b roster.Member) int { return rank(a) - rank(b) })
	return writers
}

func (w *writer) serveFiles(call peer.Call) {
	conn, _, err := w.accept(call, model.Reader)
	if err != nil {
		return
	}
	ctx, cancel := w.cfg.Runtime.WithTimeout(w.ctx, timers.SilentSnapshot)
	defer cancel()
	conn.converse(ctx, func(ctx context.Context) {
		var request paging.Request
		if json.NewDecoder(io.LimitReader(conn, maxFileRequestBytes)).Decode(&request) != nil {
			return
		}
		waiting, cancel := w.cfg.Runtime.WithTimeout(ctx, fileRequestWait)
		defer cancel()
		answer := filesAnswer{Failure: "it is behind this reader, or busy with others"}
		if w.node.waitApplied(waiting, request.Index) == nil && w.node.fileRequests.Acquire(waiting) == nil {
			defer w.node.fileRequests.Release()
			reply, err := w.answerWithFiles(waiting, request)
			if answer = (filesAnswer{Reply: reply}); err != nil {
				answer.Failure = err.Error()
			}
		}
		_ = conn.writeJSON(answer) // The reader sees a failure as an answer cut short.
	})
}

func (w *writer) answerWithFiles(ctx context.Context, request paging.Request) (paging.Reply, error) {
	release, err := w.cfg.Budget.Cores(budget.Listing).Acquire(ctx)
	if err != nil {
		return paging.Reply{}, errors.New("it has no core to spare")
	}
	defer release()
	return paging.Answer(w.cfg.Replica, request)
}
