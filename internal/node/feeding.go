package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Entries go out at most once in this time, which grows with the number of feeds. It makes the
	// cost of a feed depend on the bytes and not on the number of changes.
	minFeedPace = 1500 * time.Microsecond
	pacePerFeed = 40 * time.Microsecond
	// Under load the pace also grows with the last batch. Waking a learner costs as much as applying
	// 50 changes, and a larger batch copies less of its catalog for each.
	pacePerEntry = 40 * time.Microsecond
	maxLoadPace  = 10 * time.Millisecond
	// feedTimeout closes the feed of a learner that has stopped asking.
	feedTimeout = 10 * time.Second
	// maxConfirming is more merges than all compactors run at once.
	maxConfirming = 256
)

// feed is a writer's end of a learner's connection. It keeps no entries of its own, only a place in
// the shared log, so a slow learner delays nobody and costs bounded memory.
type feed struct {
	*outbox
	conn peer.Conn
	// due is set when there may be entries to send.
	due atomic.Bool
	// after is the place in the log, or zero while there is none. Only the sending task uses it.
	after model.Position
}

func (f *feed) wake() {
	f.due.Store(true)
	f.queue.Raise()
}

// feeds are those that are open.
type feeds struct {
	mu       sync.Mutex
	open     []*feed
	landings landings
}

func (fs *feeds) add(f *feed) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.open = append(fs.open, f)
}

func (fs *feeds) remove(f *feed) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.open = slices.DeleteFunc(fs.open, func(open *feed) bool { return open == f })
}

func (fs *feeds) wakeAll() (count int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.open {
		f.wake()
	}
	return len(fs.open)
}

// paceFeeds wakes the feeds when there are new entries.
func (w *writer) paceFeeds(ctx context.Context) error {
	for sent := w.cfg.Replica.Position().Index; ; {
		changed, applied := w.cfg.Replica.Changed(), w.cfg.Replica.Position().Index
		if w.cfg.Runtime.Sleep(ctx, feedPace(w.feeds.wakeAll(), applied-sent)) != nil || w.cfg.Runtime.Await(ctx, changed) != nil {
			return nil
		}
		sent = applied
	}
}

func feedPace(feeds int, entries uint64) time.Duration {
	return max(minFeedPace, time.Duration(feeds)*pacePerFeed) + time.Duration(min(entries, uint64(maxLoadPace/pacePerEntry)))*pacePerEntry
}

func (w *writer) serveFeed(call peer.Call) {
	if w.applied() == 0 {
		call.Decline(w.cfg.Name + " has no catalog yet")
		return
	}
	conn, from, err := w.accept(call, model.Reader, model.Compactor)
	if err != nil {
		return
	}
	f := &feed{outbox: newOutbox(w.ctx, w.cfg.Runtime), conn: conn}
	defer f.Close()
	w.feeds.add(f)
	defer w.feeds.remove(f)
	// The learner's asks wait behind a long change of its own, and it must not take that for silence.
	conn.receiving = func() { f.Send(&peerpb.Keepalive{}) }
	caller := rights.Learner{Member: from.Member, Boot: from.Boot, Certified: from.Certified, Host: from.Host}
	receive := func(m proto.Message) { w.receiveFeed(caller, m, f.outbox) }
	conn.converse(f.ctx, func(ctx context.Context) { w.sendFeed(ctx, f) }, conn.receiveAll(receive), conn.untilSilent(feedTimeout))
}

func (w *writer) receiveFeed(from rights.Learner, message proto.Message, out *outbox) {
	view := w.cfg.Replica.View()
	if !from.OwnsID(view) {
		out.Close()
		return
	}
	switch m := message.(type) {
	case *peerpb.Subscribe:
		out.Send(m) // The sending task owns the place in the log.
	case *peerpb.Ask:
		_, label := w.cfg.Replica.Read(w.cfg.Runtime.Now())
		out.Send(voter.News(m, label, w.node.Status()))
		w.tell(func(c *voter.Core) { c.Attend(from.Member, from.Host, m) })
	case *peerpb.Forward:
		for _, op := range m.GetOps() {
			done := func(at model.Position, err error) {
				out.Send(&peerpb.Answers{Answers: []*peerpb.Answer{peerpb.NewAnswer(op.GetSeq(), at, err)}})
			}
			if err := cmp.Or(from.Check(view, op), w.node.checkOrder(op.GetCommand())); err != nil {
				done(model.Position{}, err)
				continue
			}
			w.submitConfirmed(from.Role, op, done)
		}
	}
}

// submitConfirmed holds a merge's landing back until this writer has compared its outputs with its inputs,
// which will be deleted on the strength of it.
func (w *writer) submitConfirmed(role model.Role, op *peerpb.Op, done requests.Done) {
	conclude := func(err error) {
		if err != nil {
			done(model.Position{}, err)
			return
		}
		w.tell(func(c *voter.Core) { c.SubmitFor(role, op, done) })
	}
	command := op.GetCommand()
	if role != model.Compactor || !w.node.maintainer.runner.Unconfirmed(command) {
		conclude(nil)
	} else if first, err := w.feeds.landings.await(command, conclude); err != nil {
		conclude(err)
	} else if first {
		w.cfg.Runtime.NewGroup().Go(func() { w.feeds.landings.conclude(command, w.confirm(command)) })
	}
}

// landings are the commands of all feeds that are being confirmed, each with what awaits its verdict.
type landings struct {
	mu      sync.Mutex
	waiting map[string]func(error)
}

// await reports whether the command is new. A repeat takes the place of the request before it, which its sender has given up.
func (l *landings) await(command []byte, conclude func(error)) (first bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if first = l.waiting[string(command)] == nil; first && len(l.waiting) >= maxConfirming {
		return false, model.Refuse(model.Overloaded, "the writer has too many merges to confirm")
	}
	if l.waiting == nil {
		l.waiting = map[string]func(error){}
	}
	l.waiting[string(command)] = conclude
	return first, nil
}

func (l *landings) conclude(command []byte, verdict error) {
	l.mu.Lock()
	conclude := l.waiting[string(command)]
	delete(l.waiting, string(command))
	l.mu.Unlock()
	conclude(verdict)
}

// confirm turns to the other writers if this one cannot read the bucket, since a compactor keeps its feed for that.
func (w *writer) confirm(command []byte) error {
	if err := w.node.awaitMove(w.ctx); err != nil {
		return model.Refuse(model.NoMajority, "%v", err)
	}
	byPeer := func() bool {
		return slices.ContainsFunc(w.helpers.heard(w.node.Status().Near), func(m roster.Member) bool {
			result, err := w.sendErrand(w.ctx, m, errand{Landing: command})
			return err == nil && result.Confirmed
		})
	}
	peersFirst := w.bucketFails.Load() // Its own call may hang.
	if peersFirst && byPeer() {
		return nil
	}
	err := w.node.maintainer.runner.Confirm(w.ctx, compactorLog{w.node}, command)
	if refusal, ok := errors.AsType[*model.Refusal](err); !ok || refusal.Reason != model.Unreachable {
		return err
	}
	if !peersFirst && byPeer() {
		return nil
	}
	return model.Refuse(model.Precondition, "%v", err)
}

func (w *writer) sendFeed(ctx context.Context, f *feed) {
	for f.queue.Wait(ctx) == nil {
		for _, m := range f.queue.Take() {
			if subscribe, ok := m.(*peerpb.Subscribe); ok {
				f.after = subscribe.GetAfter().Model()
				f.due.Store(true)
			} else if f.conn.Send(m) != nil {
				return
			}
		}
		if f.due.Swap(false) && f.after.Index != 0 && w.sendEntries(f) != nil || f.conn.Flush() != nil {
			return
		}
	}
}

// sendEntries sends one batch, so that answers do not wait behind a long backlog.
func (w *writer) sendEntries(f *feed) error {
	applied := w.cfg.Replica.Position().Index
	batch, err := w.raftLog.Following(f.after, applied)
	switch {
	case err != nil:
		f.after = model.Position{}
		return f.conn.Send(&peerpb.Gap{})
	case batch == nil:
		return nil
	}
	f.after = model.Position{Index: f.after.Index + uint64(len(batch.GetData())), Term: batch.GetTerm()}
	if f.after.Index < applied {
		f.wake()
	}
	return f.conn.Send(batch)
}
