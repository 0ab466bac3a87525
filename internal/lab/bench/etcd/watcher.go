package main

import (
	"context"
	"fmt"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidewell-grid/keelson/internal/lab/bench"
	"github.com/tidewell-grid/keelson/model"
)

// watcher stands for a reader that keeps a copy of the catalog by watching a voter. It receives
// every event and spends nothing on a copy: once a revision has reached it, the voter lists.
// It starts from the present and does not outlive its voter, so it serves only to measure load.
type watcher struct {
	*member
	number int
	stop   func()

	mu       sync.Mutex
	revision uint64
	advanced chan struct{}
}

func newWatcher(voter *member, number int) (*watcher, error) {
	w := &watcher{member: voter, number: number, stop: func() {}, advanced: make(chan struct{})}
	conn, err := voter.dial()
	if err != nil {
		return w, err
	}
	w.stop = func() { conn.Close() }
	stream, err := pb.NewWatchClient(conn).Watch(context.Background())
	if err != nil {
		return w, err
	}
	everything := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	go w.follow(stream)
	return w, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: everything}})
}

func (w *watcher) follow(stream pb.Watch_WatchClient) {
	for {
		reply, err := stream.Recv()
		if err != nil {
			return
		}
		revision := reply.Header.Revision
		if n := len(reply.Events); n > 0 {
			revision = reply.Events[n-1].Kv.ModRevision
		}
		w.mu.Lock()
		close(w.advanced)
		w.revision, w.advanced = uint64(revision), make(chan struct{})
		w.mu.Unlock()
	}
}

func (w *watcher) Name() string           { return fmt.Sprint("watcher-", w.number) }
func (w *watcher) Process() bench.Process { return bench.Process{} }

func (w *watcher) List(ctx context.Context, of model.Selection, minIndex uint64) ([]model.File, uint64, error) {
	for {
		w.mu.Lock()
		revision, advanced := w.revision, w.advanced
		w.mu.Unlock()
		if revision >= minIndex {
			return w.member.List(ctx, of, minIndex)
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		}
	}
}
