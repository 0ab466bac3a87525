package node

import (
	"context"
	"sync"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/model"
)

// Lead is one term of this node's leadership. Holding it proves nothing, since the process may be
// paused while another leads: only what commits in its term counts.
type Lead struct {
	writer *writer
	term   uint64
	ctx    context.Context
	end    context.CancelFunc
}

// Term returns the term that is led.
func (l *Lead) Term() uint64 { return l.term }

// Context ends when this node learns that the term has.
func (l *Lead) Context() context.Context { return l.ctx }

// Propose appends a command in this term or not at all. It is never sent twice.
func (l *Lead) Propose(ctx context.Context, command []byte) (model.Position, error) {
	return l.writer.call(ctx, func(c *voter.Core, done voter.Done) { c.SubmitInTerm(l.term, command, done) })
}

// ReportGate counts an attempt to swap the head toward this writer's health.
func (l *Lead) ReportGate(err error) {
	if l.ctx.Err() == nil {
		l.writer.tell(func(c *voter.Core) { c.Gated(err) })
	}
}

// leads passes each Lead from the loop to whoever waits for one.
type leads struct {
	mu      sync.Mutex
	current *Lead
	changed chan struct{}
}

// set makes term, or with zero none, the one that is led.
func (ls *leads) set(w *writer, term uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.current != nil && ls.current.term != term {
		ls.current.end()
		ls.current = nil
	}
	if ls.current == nil && term != 0 {
		ctx, end := context.WithCancel(w.ctx)
		ls.current = &Lead{w, term, ctx, end}
		close(ls.changed)
		ls.changed = make(chan struct{})
	}
}

// AwaitLead returns once this node leads a formed cluster and has applied an entry of its term.
func (n *Node) AwaitLead(ctx context.Context) (*Lead, error) {
	for {
		n.leads.mu.Lock()
		lead, changed := n.leads.current, n.leads.changed
		n.leads.mu.Unlock()
		if lead != nil && lead.ctx.Err() == nil {
			return lead, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
