package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// standIn costs its follower what a reader does: it joins, subscribes and asks for news. It only counts what it is sent.
type standIn struct {
	conn     peer.Conn
	received atomic.Int64
}

// feeds is steady, while the followers also feed more stand-ins than one machine could run as readers. It is
// then repeated without swaps.
func (r *run) feeds(ctx context.Context) error {
	cluster, isLocal := r.cluster.(*localCluster)
	if !isLocal || r.Realistic || len(r.writers) < 2 || r.Feeds < 1 {
		return fmt.Errorf("%w: it needs a stand-in, and a local follower without TLS", ErrUnsupported)
	}
	feeding, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	leader, _, err := r.leader(ctx)
	if err != nil {
		return err
	}
	change, _ := r.traffic.next(r.began, r.Pace, r.reach)
	at, _, err := r.commit(ctx, change, 0, bulkPatience)
	if err != nil {
		return err
	}
	followers := slices.DeleteFunc(cluster.processes.Running(model.Writer), func(n *local.Node) bool { return n.Name == leader.Name() })
	fleet, address := make([]standIn, r.Feeds), cluster.processes.Running(model.Reader)[0].Listen
	for i := range fleet {
		self := roster.Member{Name: fmt.Sprint("stand-in-", i), Role: model.Reader, Address: address}
		if fleet[i].conn, err = dialFeed(feeding, self, cluster.processes.Store, followers[i%len(followers)]); err != nil {
			return err
		}
		running.Go(func() { fleet[i].ask(feeding, at) })
		running.Go(fleet[i].discard)
	}
	if err := r.underLoad(ctx, r.Pace, func(l *load) error { return l.measureFeeds(ctx, "feeds", fleet) }); err != nil {
		return err
	}
	return r.underLoad(ctx, Pace{r.Rate, r.Burst, true}, func(l *load) error { return l.measureFeeds(ctx, "feeds-one-file", fleet) })
}

func (l *load) measureFeeds(ctx context.Context, name string, fleet []standIn) error {
	received := make([]int64, len(fleet))
	var entries float64
	s, err := l.observe(ctx, func() error {
		first := l.ledger.newestIndex()
		for i := range fleet {
			fleet[i].received.Store(0)
		}
		machine.Sleep(ctx, l.Duration)
		for i := range fleet {
			received[i] = fleet[i].received.Load()
		}
		entries = float64(max(1, l.ledger.newestIndex()-first))
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	row := Row{name, []Figure{{"feeds", float64(len(fleet))}}}
	row.add("bytes_per_entry_most", float64(slices.Max(received))/entries)
	row.add("bytes_per_entry_least", float64(slices.Min(received))/entries) // A feed that fell behind or closed shows here.
	l.publish(s.fullRow(row))
	return nil
}

// dialFeed opens a feed from a writer of a cluster that has never been restored.
func dialFeed(ctx context.Context, member roster.Member, store local.Store, writer *local.Node) (peer.Conn, error) {
	var stored struct {
		Identity struct {
			ID      uint64 `json:"id,string"`
			Cluster string `json:"cluster"`
		} `json:"identity"`
	}
	data, err := os.ReadFile(filepath.Join(writer.Data, "identity.json"))
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil {
		return nil, err
	}
	self := peer.Identity{Member: member, Boot: rand.Uint64() >> 1, Cluster: stored.Identity.Cluster + "/1", Bucket: store.InHandshake(), Level: level.Newest}
	self.ID = rights.LearnerID(self.Boot)
	return peer.TCP{}.Dial(ctx, self, roster.Member{ID: stored.Identity.ID, Name: writer.Name, Role: model.Writer, Address: writer.Listen}, peer.Purpose{Kind: peer.Feed})
}

// ask closes the feed when ctx ends.
func (s *standIn) ask(ctx context.Context, after model.Position) {
	defer s.conn.Close()
	const caughtUp = 1 << 40 // No writer keeps its log for a reader at this index.
	err := s.conn.Send(&peerpb.Subscribe{After: peerpb.NewPosition(after), Patched: after.Index, Form: peerpb.Subscribe_FORM_EFFECTS, TakesChunks: true})
	for seq, pause := uint64(1), rand.N(learner.TickInterval); err == nil && s.conn.Flush() == nil && machine.Sleep(ctx, pause); seq++ {
		err, pause = s.conn.Send(&peerpb.Ask{Seq: seq, Applied: caughtUp}), learner.TickInterval
	}
}

func (s *standIn) discard() {
	for buffer := make([]byte, 64<<10); ; {
		n, err := s.conn.Read(buffer)
		if s.received.Add(int64(n)); err != nil {
			return
		}
	}
}
