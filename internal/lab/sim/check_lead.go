package sim

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// leadWithin is how long a majority that is up and connected may take to save a change.
	leadWithin = 10 * time.Second
	// answerWithin is how long a running node may keep a request without an answer.
	answerWithin = 15 * time.Second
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

// checkServing demands that a learner that has been ready stays so, whatever becomes of the writers.
func (c *Cluster) checkServing(l *reader) {
	waiting := l.core.Status().Waiting
	if l.ready && (waiting != "" || l.node.replica.View() == nil) {
		c.violate(Lead, "%s has stopped serving: %s", l.node.Name, waiting)
	}
	l.ready = waiting == ""
}
