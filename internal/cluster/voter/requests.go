package voter

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxRequests     = 1 << 16
	maxRequestBytes = 256 << 20
	maxBatchBytes   = 1 << 20
	// answerPatience is how long a request waits for a leader that has a majority.
	answerPatience = 5 * time.Second
	expiryInterval = 5 * TickInterval
)

var (
	errTermEnded = model.Refuse(model.Fenced, "the term has ended")
	errNoAnswer  = errors.New("the leader did not answer in time")
)

// Done receives the answer to a request. A *model.Refusal means that it was certainly not applied;
// any other error leaves that open.
type Done func(model.Position, error)

// request is a change on its way into the log. It is in exactly one of three places: the queue, the
// forwarded map, or the tenure's placed list. When a term ends the last two go back to the queue,
// which is safe because every command that may be sent again is idempotent.
type request struct {
	op   *peerpb.Op
	done Done
	// term, if set, is the only term in which it may be appended.
	term uint64
	// relayed is set if it came from a peer, which sends it again itself when the term ends.
	relayed bool
	// inDoubt is set once an attempt may have been applied.
	inDoubt bool
	since   time.Duration
	// index is its place in the log, once it is placed.
	index uint64
	// handoverTerm is the last term in which it started a handover. It gets one in each.
	handoverTerm uint64
	owner        *requests
}

type requests struct {
	queue     []*request
	forwarded map[uint64]*request
	seq       uint64
	// held and bytes count the requests that are not yet answered.
	held, bytes int
	nextExpiry  time.Duration
}

// answer passes on the verdict of the state machine or the leader, which covers earlier attempts.
func (r *request) answer(at model.Position, err error) {
	r.release()
	r.done(at, err)
}

// conclude passes on a result. An error with no position says nothing of an earlier attempt.
func (r *request) conclude(at model.Position, err error) {
	if at.Index == 0 && err != nil {
		r.fail(err)
	} else {
		r.answer(at, err)
	}
}

// fail gives up. It is no refusal if an earlier attempt may have been applied.
func (r *request) fail(err error) {
	if r.inDoubt {
		err = peerpb.InDoubt(err)
	}
	r.answer(model.Position{}, err)
}

func (r *request) release() {
	r.owner.held--
	r.owner.bytes -= len(r.op.GetCommand())
}

// Submit takes a request for whichever node leads. The Core owns op from now on.
func (c *Core) Submit(op *peerpb.Op, done Done) {
	switch {
	case !c.clearing.cleared: // Refusing at once sends the client to a writer that can serve it.
		done(model.Position{}, model.Refuse(model.NoMajority, "%s has restarted and is not yet cleared to take part", c.Self.Name))
	case op.GetRead():
		c.read(done)
	default:
		c.enqueue(&request{op: op, done: done})
	}
}

// SubmitInTerm takes a command that this node may append as the leader of term, and nobody else.
func (c *Core) SubmitInTerm(term uint64, command []byte, done Done) {
	c.enqueue(&request{op: &peerpb.Op{Command: command}, term: term, done: done})
}

func (c *Core) enqueue(r *request) {
	rs := &c.requests
	r.owner, r.since = rs, c.awake
	rs.held++
	rs.bytes += len(r.op.GetCommand())
	if rs.held > maxRequests || rs.bytes > maxRequestBytes {
		r.fail(model.Refuse(model.Overloaded, "%s has too many changes waiting", c.Self.Name))
		return
	}
	if err := state.CheckProposal(c.roster.Level, r.op.GetCommand()); err != nil {
		r.fail(err)
		return
	}
	rs.queue = append(rs.queue, r)
}

// requeue takes back requests whose term has ended with no answer.
func (c *Core) requeue(unanswered []*request) {
	for _, r := range unanswered {
		r.inDoubt = true
	}
	c.requests.queue = append(unanswered, c.requests.queue...)
}

// routeRequests moves the queue into the log or on to the leader.
func (c *Core) routeRequests() {
	rs := &c.requests
	if len(rs.queue) == 0 {
		return
	}
	rs.queue = slices.DeleteFunc(rs.queue, c.dropIfTermEnded)
	if leader := c.leader(); leader != nil {
		c.forward(leader)
	} else if c.tenure != nil && c.accepting() {
		rs.queue = slices.DeleteFunc(rs.queue, c.serveOperator)
		c.place()
	}
}

func (c *Core) dropIfTermEnded(r *request) bool {
	switch {
	case r.term == 0 || r.term == c.term() && c.tenure != nil:
		return false
	case !r.relayed:
		r.fail(errTermEnded)
	case r.term >= c.term():
		return false // A leader that lost its majority refuses this when it expires.
	default:
		r.release()
	}
	return true
}

func (c *Core) serveOperator(r *request) (answered bool) {
	if transfer := r.op.GetTransfer(); transfer != nil {
		transfer.Pin(c.term())
		return c.serveTransfer(r)
	}
	return r.op.GetRemove() != 0 && c.serveRemove(r)
}

// place appends the queued commands as one batch; the library would send each to every peer alone.
func (c *Core) place() {
	placeable := func(r *request) bool {
		return r.op.GetTransfer() == nil && r.op.GetRemove() == 0 && (r.term == 0 || r.term == c.term())
	}
	if h := c.tenure.handover; h != nil && h.started {
		return
	}
	entries := make([]*raftpb.Entry, 0, len(c.requests.queue))
	for _, r := range c.requests.queue {
		if placeable(r) {
			entries = append(entries, &raftpb.Entry{Data: r.op.GetCommand()})
		}
	}
	index := c.last.Index
	if len(entries) == 0 || !c.propose(entries...) {
		return
	}
	c.requests.queue = slices.DeleteFunc(c.requests.queue, func(r *request) bool {
		if !placeable(r) {
			return false
		}
		index++
		r.index, c.tenure.placed = index, append(c.tenure.placed, r)
		return true
	})
}

// answerApplied answers the placed requests among entries that were just applied.
func (c *Core) answerApplied(entries []state.Entry, outcomes []state.Outcome) {
	t := c.tenure
	for t != nil && len(t.placed) > 0 && t.placed[0].index <= entries[len(entries)-1].Index {
		r := t.placed[0]
		t.placed[0], t.placed = nil, t.placed[1:]
		outcome := outcomes[r.index-entries[0].Index]
		r.conclude(outcome.Position, outcome.Err())
	}
}

func (c *Core) expireRequests() {
	rs := &c.requests
	if c.awake < rs.nextExpiry {
		return
	}
	rs.nextExpiry = c.awake + expiryInterval
	patience, cause := peerpb.GapPatience, peerpb.ErrNoMajority
	if c.leader() != nil || c.tenure != nil && c.accepting() {
		patience, cause = answerPatience, errNoAnswer
	} else if c.tenure != nil && !c.formed() {
		cause = model.Refuse(model.NoMajority, "%s", c.notFormed())
	}
	expire := func(sent bool) func(*request) bool {
		return func(r *request) bool {
			if c.awake-r.since < patience {
				return false
			}
			r.inDoubt = r.inDoubt || sent
			r.fail(cause)
			return true
		}
	}
	rs.queue = slices.DeleteFunc(rs.queue, expire(false))
	if c.tenure != nil {
		c.tenure.placed = slices.DeleteFunc(c.tenure.placed, expire(true))
	}
	for _, seq := range rs.forwardedBefore(c.awake - patience) {
		expire(true)(rs.forwarded[seq])
		delete(rs.forwarded, seq)
	}
}
