package learner

import (
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

const (
	// MaxRequests bounds a learner's unanswered requests.
	MaxRequests     = 4096
	maxRequestBytes = 64 << 20
)

// Submit takes a request for a writer, which sees it to the leader and answers it in time. If the feed
// closes first, the request is sent again on the next.
func (c *Core) Submit(op *peerpb.Op, done requests.Done) {
	c.requests.Add(&requests.Request{Op: op, Done: done, Since: c.awake})
	c.sendRequests()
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
