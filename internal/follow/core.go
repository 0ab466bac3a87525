// Package follow makes the decisions of a reader or compactor, and of the writer that feeds it.
//
// Such a learner is a committed member that replicates the whole log, but it stands outside Raft's
// configuration: it starts from a checkpoint, pulls committed entries from a follower, and holds no
// code that could vote or campaign. The leader's work does not depend on how many there are.
//
// Like package voter, it does no I/O, reads no clock and starts no goroutine.
package follow

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/peerpb"
	"github.com/tidewell-grid/keelson/internal/replica"
	"github.com/tidewell-grid/keelson/internal/roster"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// TickInterval is how often Tick must be called. Each tick refreshes the staleness bound.
	TickInterval = 100 * time.Millisecond
	// maxStride is the most that one tick adds to the awake clock, which every timeout counts.
	maxStride = 2 * TickInterval

	maxAsks     = 64
	reloadAfter = 300 * time.Millisecond
)

// World carries out a Core's decisions. No method blocks or calls back into the Core.
type World interface {
	// Dial opens a feed, and is answered by Dialed.
	Dial(to roster.Member)
	// LoadCheckpoint reads the newest checkpoint in the bucket, and LoadSnapshot a writer's state.
	// Each is answered by Loaded.
	LoadCheckpoint()
	LoadSnapshot(from roster.Member)
}

// Feed is an open connection to a writer. It delivers in order until it is lost. No method blocks.
type Feed interface {
	Send(m proto.Message)
	Close()
}

// Config describes one run of one learner.
type Config struct {
	Self    roster.Member
	Replica *replica.Replica
	World   World
	Logger  *slog.Logger
}

// Core is a learner. It has one user at a time.
type Core struct {
	Config
	now   time.Time
	awake time.Duration

	sources  sources
	loading  loading
	requests requests
	// asks are the unanswered ones, oldest first.
	asks []ask
	seq  uint64

	news   *peerpb.News
	newsAt time.Duration
	// led is when news last named a leader.
	led     time.Duration
	reports map[uint64]roster.Report

	ready   bool
	stopped error
}

type ask struct {
	seq uint64
	at  time.Time
}

// loading tracks the whole state, which a learner needs at start and whenever it falls off the log.
type loading struct {
	// held is set while the replica has a state that the log is believed to continue.
	held, busy bool
	// attempts counts the loads since the log last continued. They alternate between the bucket and a
	// writer, so that neither a dead bucket nor an old checkpoint can trap a learner.
	attempts int
	retryAt  time.Duration
}

// New returns a learner that knows no writer yet. now is monotonic.
func New(cfg Config, now time.Time) *Core {
	return &Core{Config: cfg, now: now, requests: requests{sent: map[uint64]*request{}}}
}

// Tick advances time. After an error the Core must be dropped.
func (c *Core) Tick(now time.Time) error {
	c.awake += min(now.Sub(c.now), maxStride)
	c.now = now
	c.checkRoster()
	c.steer()
	c.load()
	c.ask()
	c.expireRequests()
	return c.stopped
}

// Receive takes one message from a feed.
func (c *Core) Receive(from Feed, message proto.Message) {
	if from != c.sources.feed || c.stopped != nil {
		return
	}
	c.sources.heard = c.awake
	switch m := message.(type) {
	case *peerpb.Entries:
		c.apply(m)
	case *peerpb.News:
		c.receiveNews(m)
	case *peerpb.Answers:
		c.receiveAnswers(m)
	case *peerpb.Gap:
		c.Logger.Warn("the log no longer continues this node's catalog", "index", c.Replica.Position().Index)
		c.loading.held = false
		c.replaceFeed(nil, nil) // A feed subscribes once.
		c.steer()
	}
}

func (c *Core) apply(m *peerpb.Entries) {
	if !c.loading.held || m.GetFirst() != c.Replica.Position().Index+1 {
		c.Lost(c.sources.feed)
		return
	}
	entries := make([]state.Entry, len(m.GetData()))
	for i, data := range m.GetData() {
		entries[i] = state.Entry{Index: m.GetFirst() + uint64(i), Term: m.GetTerm(), Data: data, Reconfigures: m.GetReconfigures()}
	}
	if outcomes := c.Replica.Apply(entries); len(outcomes) > 0 {
		c.stopped = outcomes[len(outcomes)-1].Halt
	}
	c.loading.attempts = 0
}

func (c *Core) load() {
	l := &c.loading
	switch {
	case l.held || l.busy || c.awake < l.retryAt:
	case l.attempts%2 == 0:
		l.busy, l.attempts = true, l.attempts+1
		c.World.LoadCheckpoint()
	case c.sources.feed == nil || c.news == nil:
		if c.awake-l.retryAt > time.Second {
			l.attempts++ // No writer answers, so the bucket is the only hope.
		}
	case c.sources.current == c.bestSource(): // which is not the leader, if there is any other
		l.busy, l.attempts = true, l.attempts+1
		c.World.LoadSnapshot(c.sources.current.Member)
	}
}

// Loaded answers a load. A state older than the one being served is of no use.
func (c *Core) Loaded(s *state.State, err error) {
	l := &c.loading
	if err == nil && c.ready && s.Position().Index < c.Replica.Position().Index {
		err = fmt.Errorf("it ends at index %d, which this node has passed", s.Position().Index)
	}
	l.busy, l.held = false, err == nil
	if err != nil {
		c.Logger.Info("could not load the catalog", "error", err)
		if l.retryAt = c.awake; l.attempts%2 == 0 {
			l.retryAt += reloadAfter
		}
		c.load()
		return
	}
	s.Follow()
	c.Replica.Restore(s)
	c.checkRoster()
	c.subscribe()
}

func (c *Core) subscribe() {
	if c.loading.held && c.sources.feed != nil {
		c.sources.feed.Send(&peerpb.Subscribe{After: peerpb.NewPosition(c.Replica.Position())})
	}
}

// checkRoster learns of writers from the replicated roster, and gives up a name that is another's.
func (c *Core) checkRoster() {
	if !c.loading.held {
		return
	}
	for _, m := range c.Replica.Roster().Members {
		if m.Role == model.Writer {
			c.sources.learn(m, false)
			if m.Name == c.Self.Name {
				c.stopped = cmp.Or(c.stopped, fmt.Errorf("the name %s belongs to a writer", m.Name))
			}
		}
	}
}

// Leave tells the cluster that this learner is stopping, so that it need not wait to expire it.
func (c *Core) Leave() {
	if c.sources.feed != nil {
		c.sources.feed.Send(&peerpb.Ask{Leaving: true})
	}
}
