package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// leadWithin is how long a majority that is up and connected may take to save a change.
	leadWithin = 10 * time.Second
	// answerWithin is how long a running node may keep a request without an answer.
	answerWithin = 15 * time.Second
	// longChange is the size from which an append must not be repeated at once.
	longChange = 64 << 10
)

// question is a request that a process has yet to answer.
type question struct {
	to       *process
	waited   time.Duration
	answered bool
}

// expectAnswer wraps done. The answer takes a moment to reach the client.
func (c *Cluster) expectAnswer(p *process, done requests.Done) requests.Done {
	q := &question{to: p}
	c.waiting = append(c.waiting, q)
	return func(at model.Position, err error) {
		q.answered = true
		c.After(c.Latency, func() { done(at, err) })
	}
}

func (c *Cluster) checkAnswered() {
	c.After(auditInterval, c.checkAnswered)
	c.waiting = slices.DeleteFunc(c.waiting, func(q *question) bool { return q.answered || q.to.dead })
	for _, q := range c.waiting {
		if q.to.paused {
			continue
		}
		if q.waited += auditInterval; q.waited > answerWithin {
			c.violate(Lead, "%s has neither saved nor refused a request in %v", q.to.node.Name, answerWithin)
		}
	}
}

// givingWay is how soon after its last failed request a learner must be ready again: the limits of that request and of the next.
const givingWay = 7 * time.Second

// checkServing demands that a learner that has been ready stays so, whatever becomes of the writers. It may
// only leave the balancer to another of its role that has lately read the bucket, while that fails its own requests.
// It must keep its catalog even then.
func (c *Cluster) checkServing(l *reader) {
	status := l.core.Status()
	waiting := status.Waiting
	if status.Near[status.Self.ID].Condition.Bucket == roster.Reading {
		l.node.readingAt = c.now
	}
	lately := func(at time.Duration) bool { return at != 0 && c.now-at < givingWay }
	doesBetter := func(n *Node) bool { return n != l.node && n.Role == l.node.Role && lately(n.readingAt) }
	givesWay := lately(l.node.mishapAt) && slices.ContainsFunc(c.Nodes, doesBetter)
	if l.ready && (waiting != "" && !givesWay || l.node.replica.View() == nil) {
		c.violate(Lead, "%s has stopped serving: %s", l.node.Name, waiting)
	}
	l.ready = l.ready || waiting == ""
}

// repeat counts the copies of one append since a time. Those to a process that has ended went with its connections.
type repeat struct {
	to     *writer
	after  model.Position
	since  time.Duration
	copies int
}

// checkRepeats demands that copies of a long append do not pile up. A narrow link would take minutes over them.
func (c *Cluster) checkRepeats(w *writer, m *raftpb.Message) {
	const mostInASecond = 4
	if !slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return len(e.GetData()) >= longChange }) {
		return
	}
	r, after := w.repeats[m.GetTo()], model.Position{Index: m.GetIndex(), Term: m.GetTerm()}
	var to *writer
	if i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.writer != nil && n.ID() == m.GetTo() }); i >= 0 {
		to = c.Nodes[i].writer
	}
	if r.after != after || c.now-r.since > time.Second || to != nil && to != r.to {
		r = repeat{to: to, after: after, since: c.now}
	}
	r.copies++
	if w.repeats[m.GetTo()] = r; r.copies > mostInASecond {
		c.violate(Lead, "%s has sent %x one long append %d times in %v", w.node.Name, m.GetTo(), r.copies, c.now-r.since)
	}
}
