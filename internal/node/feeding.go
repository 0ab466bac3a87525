package node

import (
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	follow "github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/model"
)

const (
	feedPurpose = "feed"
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
	// feedBacklog holds an answer to every request that a learner may have in flight, and some news.
	feedBacklog = follow.MaxRequests + 64
)

// feeds wakes the open feeds when there are new entries.
type feeds struct {
	mu    sync.Mutex
	wakes map[chan struct{}]bool
}

func (fs *feeds) open() (wake chan struct{}, closeFeed func()) {
	wake = make(chan struct{}, 1)
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.wakes[wake] = true
	return wake, func() {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		delete(fs.wakes, wake)
	}
}

func (fs *feeds) wakeAll() (count int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for wake := range fs.wakes {
		signal(wake)
	}
	return len(fs.wakes)
}

func (w *writer) paceFeeds() error {
	for sent := w.cfg.Replica.Position().Index; ; {
		changed, applied := w.cfg.Replica.Changed(), w.cfg.Replica.Position().Index
		time.Sleep(feedPace(w.feeds.wakeAll(), applied-sent))
		sent = applied
		select {
		case <-changed:
		case <-w.ctx.Done():
			return nil
		}
	}
}

func feedPace(feeds int, entries uint64) time.Duration {
	return max(minFeedPace, time.Duration(feeds)*pacePerFeed) + time.Duration(min(entries, uint64(maxLoadPace/pacePerEntry)))*pacePerEntry
}

// serveFeed serves one learner. It keeps no entries of its own for it, only a place in the shared
// log, so a slow learner delays nobody and costs bounded memory.
func (w *writer) serveFeed(response http.ResponseWriter, request *http.Request) {
	if !w.hasState() {
		http.Error(response, w.cfg.Name+" has no catalog yet", http.StatusServiceUnavailable)
		return
	}
	conn, from, err := w.endpoint.Accept(response, request, model.Reader, model.Compactor)
	if err != nil {
		return
	}
	out := newOutbox(w.ctx, conn, feedBacklog)
	defer out.Close()
	go w.sendFeed(out)
	conn.ReadTimeout = feedTimeout
	learner := rights.Learner{Member: from.Member, Boot: from.Boot, Certified: from.Certified}
	for {
		m, err := conn.Receive()
		if err != nil {
			return
		}
		w.receiveFeed(learner, m, out)
	}
}

func (w *writer) receiveFeed(from rights.Learner, message proto.Message, out *outbox) {
	view := w.cfg.Replica.View()
	if !from.OwnsID(view) {
		out.Close()
		return
	}
	switch m := message.(type) {
	case *peerpb.Subscribe:
		out.Send(m) // The sending goroutine owns the place in the log.
	case *peerpb.Ask:
		_, label := w.cfg.Replica.Read(time.Now())
		out.Send(voter.News(m, label, w.node.Status()))
		w.tell(func(c *voter.Core) { c.Attend(from.Member, m) })
	case *peerpb.Forward:
		for _, op := range m.GetOps() {
			done := func(at model.Position, err error) {
				out.Send(&peerpb.Answers{Answers: []*peerpb.Answer{peerpb.NewAnswer(op.GetSeq(), at, err)}})
			}
			if err := from.Check(view, op); err != nil {
				done(model.Position{}, err)
				continue
			}
			w.tell(func(c *voter.Core) { c.SubmitFor(from.Role, op, done) })
		}
	}
}

func (w *writer) sendFeed(out *outbox) {
	defer out.Close()
	wake, closeFeed := w.feeds.open()
	defer closeFeed()
	var after model.Position // zero until the learner subscribes
	for err := error(nil); err == nil; err = out.flushIfIdle() {
		select {
		case m := <-out.queue:
			if subscribe, ok := m.(*peerpb.Subscribe); ok {
				after = subscribe.GetAfter().Model()
				signal(wake)
			} else if out.conn.Send(m) != nil {
				return
			}
		case <-wake:
			if after.Index == 0 {
				continue
			}
			applied := w.cfg.Replica.Position().Index
			if after, err = w.sendEntries(out.conn, after, applied); err != nil {
				return
			}
			if after.Index < applied {
				signal(wake)
			}
		case <-out.ctx.Done():
			return
		}
	}
}

// sendEntries sends one batch, and returns the new place in the log; after a gap, none.
func (w *writer) sendEntries(conn *peer.Conn, after model.Position, applied uint64) (model.Position, error) {
	batch, err := w.raftLog.Following(after, applied)
	switch {
	case err != nil:
		return model.Position{}, conn.Send(&peerpb.Gap{})
	case batch == nil:
		return after, nil
	}
	return model.Position{Index: after.Index + uint64(len(batch.GetData())), Term: batch.GetTerm()}, conn.Send(batch)
}
