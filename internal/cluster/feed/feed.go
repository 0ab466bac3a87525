// Package feed serves the applied log to readers and compactors. A feed is only a place in that log, so a slow learner delays
// nobody and costs bounded memory. Each batch is made and compressed once, for all the feeds that come to its place.
package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Entries go out at most once in this time, which grows with the number of feeds. It makes the
	// cost of a feed depend on the bytes and not on the number of changes.
	minPace     = 1500 * time.Microsecond
	pacePerFeed = 40 * time.Microsecond
	// Under load the pace also grows with the last batch. Waking a learner costs as much as applying
	// 50 changes, and a larger batch copies less of its catalog for each.
	pacePerEntry = 40 * time.Microsecond
	maxLoadPace  = 10 * time.Millisecond
)

// Source holds applied entries. Any goroutine may call it.
type Source interface {
	// Following returns the next of the entries after a position, up to the index applied, or nil if there are none yet.
	// It fails if the entries that it holds do not continue that position.
	Following(after model.Position, applied uint64) (*peerpb.Entries, error)
	// Term returns that of the entry at an index, from the one before First.
	Term(index uint64) (uint64, error)
	First() uint64
}

// Server holds the feeds that are open.
type Server struct {
	runtime machine.Runtime
	replica *replica.Replica
	source  Source
	batches *batches

	mu   sync.Mutex
	open []*Feed
}

// NewServer returns a Server of what the source holds, as far as the replica has applied it.
func NewServer(runtime machine.Runtime, replica *replica.Replica, source Source) *Server {
	shared := &batches{replica: replica, source: source, compressor: peerpb.NewCompressor(), cached: map[place]*batch{}}
	return &Server{runtime: runtime, replica: replica, source: source, batches: shared}
}

// Run wakes the feeds when there are new entries, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	for sent := s.replica.Position().Index; ; {
		changed, view, applied := s.replica.Changed(), s.replica.View(), sent
		if view != nil {
			applied = view.Position().Index
			s.batches.advance(view)
		}
		s.replica.Retain(s.source.First())
		if s.runtime.Sleep(ctx, pace(s.wakeAll(), applied-sent)) != nil || s.runtime.Await(ctx, changed) != nil {
			return nil
		}
		sent = applied
	}
}

func pace(feeds int, entries uint64) time.Duration {
	return max(time.Duration(feeds)*pacePerFeed, minPace+time.Duration(min(entries, uint64(maxLoadPace/pacePerEntry)))*pacePerEntry)
}

func (s *Server) wakeAll() (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.open {
		f.wake()
	}
	return len(s.open)
}

// Open begins a feed on a learner's connection. The caller must run Feed.Run, and then call release.
func (s *Server) Open(ctx context.Context, conn peer.Conn) (f *Feed, release func()) {
	f = &Feed{Outbox: NewOutbox(ctx, s.runtime), server: s, conn: conn}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = append(s.open, f)
	return f, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open = slices.DeleteFunc(s.open, func(open *Feed) bool { return open == f })
		f.Close()
	}
}

// Feed is the serving end of one learner's connection. A *peerpb.Subscribe that is put in its Outbox is not sent,
// but moves its place in the log.
type Feed struct {
	*Outbox
	server *Server
	conn   peer.Conn
	// due is set when there may be entries to send.
	due atomic.Bool
	// at is zero while the feed has no place in the log. Only Run uses it, and what follows.
	at        place
	watermark *state.Watermark
	// sending leads on from there, and so many of its chunks have been sent.
	sending    *batch
	sentChunks int
}

func (f *Feed) wake() {
	f.due.Store(true)
	f.Queue.Raise()
}

// Run sends the Outbox and the entries until ctx ends or the connection fails.
func (f *Feed) Run(ctx context.Context) {
	for f.Queue.Wait(ctx) == nil {
		for _, m := range f.Queue.Take() {
			if subscribe, ok := m.(*peerpb.Subscribe); ok {
				f.at = place{subscribe.GetForm(), subscribe.GetAfter().Model(), subscribe.GetPatched()}
				f.watermark, f.sending = nil, nil
				f.due.Store(true)
			} else if f.conn.Send(m) != nil {
				return
			}
		}
		if f.due.Swap(false) && f.at.after.Index != 0 && f.sendBatch() != nil || f.conn.Flush() != nil {
			return
		}
	}
}

// sendBatch sends only one, or one of its chunks, so that answers do not wait behind a long backlog.
func (f *Feed) sendBatch() error {
	if f.sending == nil {
		f.sending, f.sentChunks = f.server.batches.following(f.at, f.watermark), 0
	}
	batch := f.sending
	switch {
	case batch == nil:
		return nil
	case batch.err != nil:
		f.at, f.sending = place{}, nil
		return f.conn.Send(&peerpb.Gap{})
	case f.sentChunks < len(batch.chunks):
		return f.sendChunk(batch.chunks[f.sentChunks])
	}
	f.at, f.watermark, f.sending = batch.to, batch.watermark, nil
	if f.at.after.Index < f.server.batches.end() {
		f.wake()
	}
	return f.sendAll(batch.messages)
}

func (f *Feed) sendChunk(chunk []byte) error {
	messages, err := f.server.batches.compressor.Compress(&peerpb.Batch{Chunk: chunk})
	if err != nil {
		return err
	}
	f.sentChunks++
	f.wake()
	return f.sendAll(messages)
}

func (f *Feed) sendAll(messages []proto.Message) error {
	for _, m := range messages {
		if err := f.conn.Send(m); err != nil {
			return err
		}
	}
	return nil
}

// News answers a learner. The label must have been read after its Ask arrived.
func News(ask *peerpb.Ask, learner roster.Member, label model.Read, status roster.Status) *peerpb.News {
	census := status.Census[learner.Role]
	if own := status.Fleet[learner.ID]; own.Live && own.Condition.Bucket == roster.Reading && census.Reading > 0 {
		census.Reading-- // It would take an earlier report of its own for that of a peer which can read the bucket.
	}
	news := &peerpb.News{
		Seq: ask.GetSeq(), Index: label.Index, IndexTerm: label.Term, Staleness: int64(label.Staleness),
		Term: status.Term, Leader: status.Leader, Tolerance: int32(status.Tolerance),
		ReadingBucket: census.Reading, LackingBucket: census.Lacking,
	}
	for _, id := range slices.Sorted(maps.Keys(status.Near)) {
		news.Writers = append(news.Writers, peerpb.NewReport(id, status.Near[id]))
	}
	return news
}
