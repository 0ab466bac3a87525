package learner

import (
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxRequests bounds a learner's unanswered requests.
	MaxRequests     = 4096
	maxRequestBytes = 64 << 20
)

// Submit takes a request for a writer, which sees it to the leader and answers it in time. If the feed
// closes first, the request is sent again on the next.
func (c *Core) Submit(op *peerpb.Op, done requests.Done) {
	if err := (rights.Learner{Member: c.Self, Certified: c.Certified}).CheckKind(op); err != nil {
		done(model.Position{}, err)
		return
	}
	if op.GetRead() {
		done = c.unlessForked(done)
	}
	c.requests.Add(&requests.Request{Op: op, Done: done, Since: c.awake})
	c.sendRequests()
}

// unlessForked refuses a read whose index this node has passed only in a history that was lost.
func (c *Core) unlessForked(done requests.Done) requests.Done {
	return func(at model.Position, err error) {
		if err == nil && c.forkedFrom(at) {
			at, err = model.Position{}, model.Refuse(model.Stale, "%s holds changes that the writers have lost", c.Self.Name)
		}
		done(at, err)
	}
}

// hopeful reports whether a request sent now may reach a leader. Otherwise it is held, where it can
// still be refused for certain.
func (c *Core) hopeful() bool {
	everLed := c.led > 0 || c.news.GetLeader() != ""
	return c.sources.feed != nil && everLed && c.awake-c.led <= timers.StaleSource
}

func (c *Core) sendRequests() {
	if !c.hopeful() {
		return
	}
	c.requests.Send(func(*requests.Request) bool { return true }, func(batch []*requests.Request) (uint64, bool) {
		first := c.sent + 1
		for _, r := range batch {
			c.sent++
			c.sources.feed.Send(&peerpb.Forward{Ops: []*peerpb.Op{r.Op.Attempt(c.sent, c.news.GetTerm())}})
		}
		return first, true
	})
}

func (c *Core) expireRequests() {
	if c.requests.Tick(c.awake); c.hopeful() {
		c.requests.Shed()
	}
	c.requests.Expire(c.awake-timers.NoLeader, requests.ErrNoMajority)
	c.requests.ExpireUnanswered(timers.LongAnswer) // Each new feed's writer starts its own count.
}

func (c *Core) receiveAnswers(m *peerpb.Answers) {
	for _, a := range m.GetAnswers() {
		at, err := a.Result()
		c.requests.Conclude(a.GetSeq(), at, err)
	}
	c.sendRequests()
}
