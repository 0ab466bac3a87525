package voter

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/model"
)

// forward sends the queue to the leader. Raft's own forwarding is off: it gives no answer, and a
// delayed proposal could land under a later leader.
func (c *Core) forward(leader *contact) {
	rs := &c.requests
	batch, bytes := &peerpb.Forward{Term: c.term()}, 0
	rs.queue = slices.DeleteFunc(rs.queue, func(r *request) bool {
		if r.term != 0 {
			return false
		}
		if bytes >= maxBatchBytes {
			c.World.Send(leader.Member, batch)
			batch, bytes = &peerpb.Forward{Term: c.term()}, 0
		}
		op := r.op.Attempt(rs.seq+1, c.term())
		rs.seq++
		rs.forwarded[rs.seq] = r
		batch.Ops, bytes = append(batch.Ops, op), bytes+len(op.GetCommand())
		return true
	})
	if len(batch.GetOps()) > 0 {
		c.World.Send(leader.Member, batch)
	}
}

// forwardedBefore returns, in order, the forwarded requests that were submitted by the given time.
func (rs *requests) forwardedBefore(limit time.Duration) []uint64 {
	var seqs []uint64
	for seq, r := range rs.forwarded {
		if r.since <= limit {
			seqs = append(seqs, seq)
		}
	}
	slices.Sort(seqs)
	return seqs
}

// recallForwarded queues again what the last term's leader has not answered.
func (c *Core) recallForwarded() {
	var recalled []*request
	for _, seq := range c.requests.forwardedBefore(c.awake) {
		recalled = append(recalled, c.requests.forwarded[seq])
	}
	clear(c.requests.forwarded)
	c.requeue(recalled)
}

func (c *Core) receiveForward(from *contact, m *peerpb.Forward) {
	if m.GetTerm() == 0 {
		return
	}
	boot := from.boot
	for _, op := range m.GetOps() {
		c.enqueue(&request{op: op, term: m.GetTerm(), relayed: true, done: func(at model.Position, err error) {
			if from.boot == boot {
				from.answers = append(from.answers, peerpb.NewAnswer(op.GetSeq(), at, err))
			}
		}})
	}
}

func (c *Core) sendAnswers() {
	for _, p := range c.contacts.all {
		if len(p.answers) > 0 {
			c.World.Send(p.Member, &peerpb.Answers{Boot: p.boot, Answers: p.answers})
			p.answers = nil
		}
	}
}

func (c *Core) receiveAnswers(m *peerpb.Answers) {
	if m.GetBoot() != c.Boot {
		return
	}
	for _, a := range m.GetAnswers() {
		r := c.requests.forwarded[a.GetSeq()]
		if r == nil {
			continue
		}
		delete(c.requests.forwarded, a.GetSeq())
		r.conclude(a.Result())
	}
}
