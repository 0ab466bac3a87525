package learner

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxRequests bounds a learner's unanswered requests.
	MaxRequests     = 4096
	maxRequestBytes = 64 << 20
)

// request is on its way to a writer, which sees it to the leader. If the feed closes first it is
// sent again on the next, which is safe because every request is idempotent.
type request struct {
	op   *peerpb.Op
	done func(model.Position, error)
	// inDoubt is set once an attempt may have been applied.
	inDoubt bool
	since   time.Duration
}

type requests struct {
	queue []*request
	sent  map[uint64]*request
	seq   uint64
	bytes int
}

func (rs *requests) count() int { return len(rs.queue) + len(rs.sent) }

// finish answers a request. An error that came before the log says nothing of an earlier attempt.
func (rs *requests) finish(r *request, at model.Position, err error) {
	rs.bytes -= len(r.op.GetCommand())
	if r.inDoubt && at.Index == 0 && err != nil {
		err = peerpb.InDoubt(err)
	}
	r.done(at, err)
}

// Submit takes a request. A *model.Refusal given to done means that it was certainly not applied.
func (c *Core) Submit(op *peerpb.Op, done func(model.Position, error)) {
	rs, r := &c.requests, &request{op: op, done: done, since: c.awake}
	if rs.bytes += len(op.GetCommand()); rs.count() >= MaxRequests || rs.bytes > maxRequestBytes {
		rs.finish(r, model.Position{}, model.Refuse(model.Overloaded, "%s has too many requests waiting", c.Self.Name))
		return
	}
	rs.queue = append(rs.queue, r)
	c.sendRequests()
}

// hopeful reports whether a request sent now may reach a leader. Otherwise it is held, where it can
// still be refused for certain.
func (c *Core) hopeful() bool {
	everLed := c.led > 0 || c.news.GetLeader() != ""
	return c.sources.feed != nil && everLed && c.awake-c.led <= staleSource
}

func (c *Core) sendRequests() {
	rs := &c.requests
	if !c.hopeful() {
		return
	}
	for _, r := range rs.queue {
		rs.seq++
		rs.sent[rs.seq] = r
		c.sources.feed.Send(&peerpb.Forward{Ops: []*peerpb.Op{r.op.Attempt(rs.seq, c.news.GetTerm())}})
	}
	rs.queue = nil
}

func (c *Core) receiveAnswers(m *peerpb.Answers) {
	for _, a := range m.GetAnswers() {
		if r := c.requests.sent[a.GetSeq()]; r != nil {
			delete(c.requests.sent, a.GetSeq())
			at, err := a.Result()
			c.requests.finish(r, at, err)
		}
	}
}

func (c *Core) recallRequests() {
	rs := &c.requests
	var recalled []*request
	for _, seq := range slices.Sorted(maps.Keys(rs.sent)) {
		r := rs.sent[seq]
		r.inDoubt = !r.op.GetRead()
		recalled = append(recalled, r)
	}
	clear(rs.sent)
	rs.queue = append(recalled, rs.queue...)
}

// expireRequests refuses what no writer has taken. A writer answers all that it takes, in time.
func (c *Core) expireRequests() {
	c.requests.queue = slices.DeleteFunc(c.requests.queue, func(r *request) bool {
		expired := c.awake-r.since >= peerpb.GapPatience
		if expired {
			c.requests.finish(r, model.Position{}, peerpb.ErrNoMajority)
		}
		return expired
	})
}
