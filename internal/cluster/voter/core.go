// Package voter makes every decision that a writer takes about consensus: what to append, whom to
// vote for, when to stand, when to hand over, whom to admit, and whether its own disk can be
// trusted. It does no I/O, reads no clock and starts no goroutine, so the simulator runs it as is.
//
// One goroutine owns a Core. It passes in what happened (Tick, Receive, Submit, Written and the
// like) and then calls Flush, which acts through the World.
//
// To read it, start with core.go and ready.go, which drive the Raft library. A change goes through
// requests.go and forward.go. The lead moves by election.go and handover.go, as health.go advises.
// The roster follows membership.go and learners.go, and a restart must pass clearing.go.
package voter

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// TickInterval is how often Tick must be called.
	TickInterval = 10 * time.Millisecond
	// maxStride is the most that one tick adds to the awake clock. Missed ticks are never made up,
	// so a node that wakes from a pause blames no peer for its own absence.
	maxStride = 4 * TickInterval
)

// ErrStartOver is wrapped by a reason to stop that a new, empty directory would cure.
var ErrStartOver = errors.New("this directory cannot be trusted")

// World carries out a Core's decisions. No method blocks or calls back into the Core.
type World interface {
	// Send may lose or reorder messages. The message must not be changed.
	Send(to roster.Member, m proto.Message)
	// Write makes w durable, in order, and is answered by Written.
	Write(w Write)
	// Fetch gets a peer's state at minIndex or later, and is answered by Fetched.
	Fetch(from roster.Member, minIndex uint64)
	// Testify reads every witness in the bucket, and is answered by Testified if it can.
	Testify()
}

// Config describes one run of one node.
type Config struct {
	Self roster.Member
	// Boot is random, and tells this process from any other with the same id.
	Boot     uint64
	Build    roster.Build
	Settings state.Settings
	// Tail is how much of the applied log stays at hand; the zero value means DefaultTail.
	Tail    Tail
	Replica *replica.Replica
	World   World
	Logger  *slog.Logger
}

// Stored is what a node found in its directory.
type Stored struct {
	// Fresh is set only if this process made the id, which can then have promised nothing.
	Fresh bool
	// State is the newest snapshot, or nil.
	State     *state.State
	HardState *raftpb.HardState
	// Entries are consecutive. They may start before the snapshot, and end anywhere.
	Entries []*raftpb.Entry
}

// Core is one node's part in consensus.
type Core struct {
	Config
	raft *raft.RawNode
	log  *Log

	now, wall time.Time
	// awake is the time that this process has spent running. Every timeout counts it.
	awake time.Duration

	// What Raft last reported, and the roster as of applied.
	hard    *raftpb.HardState
	lead    uint64
	last    model.Position
	applied model.Position
	roster  roster.Roster
	voters  roster.Voters
	// seated is the index at which this node first found itself a settled voter, or zero.
	seated uint64
	// abandoned is the last term that this process has stopped leading.
	abandoned uint64
	// acknowledged is the highest index that this process has told the leader of a term that it holds.
	acknowledged model.Position
	// unapplied holds committed entries for the next Flush.
	unapplied []*raftpb.Message

	contacts   contacts
	learners   learners
	disk       disk
	requests   requests
	reads      reads
	health     health
	clearing   clearing
	objections objections
	election   election
	jitter     jitter
	catchUp    catchUp
	// tenure is nil unless this node leads.
	tenure  *tenure
	leaving bool
	// benchedUntil keeps a writer whose entries did not get through from leading again at once.
	benchedUntil time.Duration
	stopped      error
}

// New starts a Core as a follower. now is monotonic.
func New(cfg Config, stored Stored, now time.Time) (*Core, error) {
	if cfg.Self.Role != model.Writer {
		return nil, errors.New("only a writer takes part in Raft")
	}
	c := &Core{Config: cfg, now: now, wall: now}
	c.contacts.byID = map[uint64]*contact{}
	c.learners.byID = map[uint64]*learner{}
	c.requests.forwarded = map[uint64]*request{}
	c.clearing = clearing{restarted: !stored.Fresh, cleared: stored.Fresh}
	c.election.reason = reasonStart
	if stored.State != nil {
		c.restore(stored.State)
	}
	var err error
	if c.log, err = openLog(c, stored); err != nil {
		return nil, err
	}
	c.hard, _, _ = c.log.InitialState()
	c.disk.term, c.disk.commit, c.last = c.hard.GetTerm(), c.hard.GetCommit(), c.log.last()
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        cfg.Self.ID,
		Storage:                   c.log,
		Applied:                   c.applied.Index,
		HeartbeatTick:             int(heartbeatInterval / TickInterval),
		ElectionTick:              int(quorumCheckInterval / TickInterval),
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		AsyncStorageWrites:        true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		MaxSizePerMsg:             512 << 10,
		MaxCommittedSizePerReady:  512 << 10,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          16 << 20,
		MaxUncommittedEntriesSize: 64 << 20,
		Logger:                    raftLogger(cfg.Logger),
	})
	return c, err
}

// raftLogger keeps the library's text at debug level; the Core logs what matters itself.
func raftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}

// Tick advances time. now is monotonic; wall is what the machine's clock says.
func (c *Core) Tick(now, wall time.Time) {
	elapsed := now.Sub(c.now)
	c.now, c.wall = now, wall
	c.awake += min(elapsed, maxStride)

	c.health.tick(c.awake, elapsed, c.diskStall())
	if c.stopped != nil {
		return
	}
	c.tickClearing()
	if c.clearing.cleared {
		c.tickElection()
	}
	c.tickPulses()
	c.tickAttendance()
	c.expireRequests()
	c.expireReads()
	c.trimLog()
}

// Sender is the authenticated origin of a message.
type Sender struct {
	roster.Member
	Boot uint64
}

// Receive takes one message from a peer.
func (c *Core) Receive(from Sender, message proto.Message) {
	peer := c.honour(from)
	if peer == nil || c.stopped != nil {
		return
	}
	switch m := message.(type) {
	case *raftpb.Message:
		c.receiveRaft(peer, m)
	case *peerpb.Pulse:
		c.receivePulse(peer, m)
	case *peerpb.Forward:
		c.receiveForward(peer, m)
	case *peerpb.Answers:
		c.receiveAnswers(m)
	case *peerpb.Attendance:
		c.receiveAttendance(m)
	}
}

// Flush acts on everything passed in since the last Flush. After an error the Core must be dropped.
func (c *Core) Flush() error {
	c.drain()
	c.applyNext()
	if c.drain(); c.stopped != nil {
		return c.stopped
	}
	if c.tenure != nil {
		c.govern()
	} else {
		c.stand()
	}
	c.routeRequests()
	c.startRead()
	c.drain()
	c.sendAnswers()
	return c.stopped
}

// stop ends the Core's part in consensus at once.
func (c *Core) stop(reason error) {
	c.stopped = cmp.Or(c.stopped, reason)
}

// Log returns the durable log, which other goroutines may read.
func (c *Core) Log() *Log { return c.log }

func (c *Core) term() uint64 { return c.hard.GetTerm() }

// restore replaces the state with a snapshot.
func (c *Core) restore(s *state.State) {
	c.Replica.Restore(s)
	c.applied = c.Replica.Position()
	c.adoptRoster()
}

func (c *Core) adoptRoster() {
	c.roster = c.Replica.Roster()
	c.voters = c.roster.Voters()
	if self, _ := c.roster.Member(c.Self.ID); self.Seat == roster.Voter && c.seated == 0 {
		c.seated = c.applied.Index
	}
	for _, m := range c.roster.Writers() {
		c.Introduce(m)
	}
}
