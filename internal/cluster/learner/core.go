// Package learner makes the decisions of a reader or compactor.
//
// Such a learner is a committed member that replicates the whole log, but it stands outside Raft's
// configuration: it starts from a checkpoint, pulls committed entries or their effects from a follower, and holds no
// code that could vote or campaign. The leader's work does not depend on how many there are.
//
// Like package voter, it does no I/O, reads no clock and starts no goroutine.
package learner

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// TickInterval is how often Tick must be called. Each tick refreshes the staleness bound.
	TickInterval = 100 * time.Millisecond
	// maxStride is the most that one tick adds to the awake clock, which every timeout counts.
	maxStride = 2 * TickInterval
)

// World carries out a Core's decisions. No method blocks or calls back into the Core.
type World interface {
	// Dial opens a feed, and is answered by Dialed.
	Dial(to roster.Member)
	// LoadCheckpoint reads the newest checkpoint in the bucket, and LoadSnapshot a writer's state.
	// Each is answered by Loaded.
	LoadCheckpoint()
	LoadSnapshot(from roster.Member)
	// TestBucket makes a small read, and is answered by BucketTested.
	TestBucket()
}

// Feed is an open connection to a writer. It delivers in order until it is lost. No method blocks.
type Feed interface {
	Send(m proto.Message)
	Close()
}

// Config describes one run of one learner.
type Config struct {
	Self  roster.Member
	Build roster.Build
	Zone  string
	// Certified is as in rights.Learner.
	Certified bool
	Replica   *replica.Replica
	World     World
	Logger    *slog.Logger
}

// Core is a learner. It has one user at a time.
type Core struct {
	Config
	// Refusal, Expiry and Full are set directly, and only passed on. They are as in roster.Condition.
	Refusal, Expiry string
	Full            bool

	now   time.Time
	awake time.Duration

	sources  sources
	loading  loading
	reach    reach
	backlog  backlog
	requests requests.Queue
	// sent numbers the requests that are passed to a writer.
	sent uint64
	// asks are the unanswered ones, oldest first.
	asks []ask
	seq  uint64

	news   *peerpb.News
	newsAt time.Duration
	// leader is the last that news has named, and led is when. A writer that is cut off names none,
	// and the learner that leaves it must still know whom to spare.
	leader  string
	led     time.Duration
	reports map[uint64]roster.Report

	ready   bool
	stopped error
}

// New returns a learner that knows no writer yet. now is monotonic.
func New(cfg Config, now time.Time) *Core {
	return &Core{Config: cfg, now: now, requests: requests.Queue{Node: cfg.Self.Name, MaxCount: MaxRequests, MaxBytes: maxRequestBytes}}
}

// Tick advances time. After an error the Core must be dropped.
func (c *Core) Tick(now time.Time) error {
	c.awake += min(now.Sub(c.now), maxStride)
	c.now = now
	c.checkRoster()
	c.steer()
	c.load()
	c.testBucket()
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
	case *logpb.Effects:
		c.applyEffects(m)
	case *peerpb.News:
		c.receiveNews(m)
	case *peerpb.Answers:
		c.receiveAnswers(m)
	case *peerpb.Keepalive: // The writer is receiving a long message from this node.
		c.Receiving(from)
	case *peerpb.Gap:
		c.reload("the log no longer continues this node's catalog")
	}
}

// reload gives up following the log from the present state.
func (c *Core) reload(why string) {
	c.Logger.Warn(why, "index", c.Replica.Position().Index)
	c.loading.held = false
	c.replaceFeed(nil, nil) // A feed subscribes once.
	c.steer()
}

func (c *Core) apply(m *peerpb.Entries) {
	if !c.loading.held || m.GetFirst() != c.Replica.Position().Index+1 || c.Replica.Received() != c.Replica.Position() {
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

// applyEffects stops the node unless they lead to the state that its source has. The last state that it showed did.
func (c *Core) applyEffects(m *logpb.Effects) {
	if !c.loading.held || m.GetAfter() != c.Replica.Received().Index {
		c.Lost(c.sources.feed)
		return
	}
	if err := c.Replica.ApplyEffects(m); err != nil {
		c.stopped = fmt.Errorf("this reader stops, since it cannot reach the state that %s has at index %d: %w", c.sources.current.Name, m.GetIndex(), err)
	}
	if m.GetPatch() != nil { // Until it has caught up, a load may yet turn out too old.
		c.loading.attempts = 0
	}
}

// subscribe asks for effects only for a reader. A compactor goes on running the rules, which checks the writers' results.
func (c *Core) subscribe() {
	if !c.loading.held || c.sources.feed == nil {
		return
	}
	form := peerpb.Subscribe_FORM_ENTRIES
	if c.Self.Role == model.Reader {
		form = peerpb.Subscribe_FORM_EFFECTS
	}
	c.sources.feed.Send(&peerpb.Subscribe{After: peerpb.NewPosition(c.Replica.Received()), Patched: c.Replica.Position().Index, Form: form, TakesChunks: true})
}

// checkRoster learns of writers from the replicated roster, and gives up a name that is another's.
func (c *Core) checkRoster() {
	if !c.loading.held {
		return
	}
	for _, m := range c.Replica.Roster().Members {
		if m.Role == model.Writer {
			c.sources.of(m).listed = m.Address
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
