package sim

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	follow "github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

const (
	handshakeTimeout = 2 * time.Second
	feedPace         = 1500 * time.Microsecond
)

// learner runs a follow.Core and is its World.
type learner struct {
	*process
	core *follow.Core
	// feeds are those that the Core has been given and has not closed.
	feeds []*feed
	ready bool
}

func (p *process) runLearner() {
	n, l := p.node, &learner{process: p}
	l.core = follow.New(follow.Config{Self: n.member(p.c.randomID()), Replica: n.replica, World: l, Logger: n.logger}, p.Now())
	n.learner = l
	p.every(follow.TickInterval, l.tick)
	p.spawn(func() { p.search(l.core.Introduce) })
	if n.Role == model.Compactor {
		p.spawn(func() { maintenance.Compact(p.ctx, p, p.maintenanceDeps()) })
	}
	l.tick()
}

func (l *learner) tick() {
	if err := l.core.Tick(l.Now()); err != nil {
		l.node.fail(err)
		return
	}
	l.c.checkServing(l)
	l.c.checkLabel(l.node)
}

func (l *learner) hangUp() {
	for len(l.feeds) > 0 {
		l.feeds[0].Close()
	}
}

// Source returns the writer that feeds a running learner, or nil.
func (n *Node) Source() *Node {
	if n.learner == nil || len(n.learner.feeds) == 0 {
		return nil
	}
	return n.learner.feeds[0].writer.node
}

// Dial implements follow.World.
func (l *learner) Dial(to roster.Member) {
	l.spawn(func() {
		f := &feed{learner: l}
		err := l.call(to, handshakeTimeout, func(_ context.Context, w *writer) error {
			if !w.hasState() {
				return errRefused
			}
			f.writer, w.feeds = w, append(w.feeds, f)
			return nil
		})
		if err != nil || f.lost {
			l.core.Dialed(to.ID, nil)
			return
		}
		l.c.tracef(l.node.Name, "has a feed from %s", to.Name)
		l.feeds = append(l.feeds, f)
		l.core.Dialed(to.ID, f)
	})
}

// LoadCheckpoint implements follow.World. The load runs goroutines, so it counts as one request.
func (l *learner) LoadCheckpoint() {
	l.spawn(func() {
		var loaded *state.State
		err := l.bucket().do(l.ctx, func(m *bucket.Memory) (err error) {
			loaded, err = checkpoint.Load(context.Background(), machine.System(), m, 1)
			return err
		})
		if err == nil {
			l.c.note(l.node.Name, "a learner loads a checkpoint")
		}
		l.core.Loaded(unlessFailed(loaded, err), err)
	})
}

// LoadSnapshot implements follow.World.
func (l *learner) LoadSnapshot(from roster.Member) {
	l.spawn(func() { l.core.Loaded(l.fetchSnapshot(from, 0)) })
}

// feed is a learner's connection to a writer. Each direction keeps its order until it is lost.
type feed struct {
	learner *learner
	writer  *writer
	// up and down are the times of the last delivery each way.
	up, down time.Duration
	// closed is set once the writer's end has closed, and lost once the learner's has.
	closed, lost bool
	// after is the writer's place in the log, or zero.
	after model.Position
}

// Send implements follow.Feed.
func (f *feed) Send(m proto.Message) {
	if f.learner.c.TraceMessages {
		f.learner.c.tracef(f.learner.node.Name, "to %s: %T %v", f.writer.node.Name, m, m)
	}
	f.toWriter(func() { f.serve(m) })
}

// Close implements follow.Feed.
func (f *feed) Close() {
	f.lost, f.learner.feeds = true, slices.DeleteFunc(f.learner.feeds, func(open *feed) bool { return open == f })
	f.toWriter(func() { f.closed = true })
}

// lose closes the writer's end.
func (f *feed) lose() {
	f.toLearner(func() {
		f.lost = true
		f.learner.core.Lost(f)
	})
	f.closed = true
}

func (f *feed) toWriter(arrive func()) {
	c := f.writer.c
	c.carry(c.link(f.learner.node, f.writer.node), &f.up, func() {
		if !f.closed {
			f.writer.handle(arrive)
		}
	})
}

func (f *feed) toLearner(arrive func()) {
	if c := f.writer.c; !f.closed {
		c.carry(c.link(f.writer.node, f.learner.node), &f.down, func() { f.learner.handle(arrive) })
	}
}

func (f *feed) reply(m proto.Message) { f.toLearner(func() { f.learner.core.Receive(f, m) }) }

func (f *feed) serve(message proto.Message) {
	w, from := f.writer, f.learner.core.Self
	switch m := message.(type) {
	case *peerpb.Subscribe:
		f.after = m.GetAfter().Model()
		w.wakeFeeds()
	case *peerpb.Ask:
		_, label := w.node.Read()
		f.reply(voter.News(m, label, w.core.Status()))
		w.tell(func(c *voter.Core) { c.Attend(from, m) })
	case *peerpb.Forward:
		for _, op := range m.GetOps() {
			done := func(at model.Position, err error) {
				f.reply(&peerpb.Answers{Answers: []*peerpb.Answer{peerpb.NewAnswer(op.GetSeq(), at, err)}})
			}
			w.tell(func(c *voter.Core) { c.SubmitFor(from.Role, op, done) })
		}
	}
}

func (w *writer) wakeFeeds() {
	w.feeds = slices.DeleteFunc(w.feeds, func(f *feed) bool { return f.closed })
	if w.feedsDue || len(w.feeds) == 0 {
		return
	}
	w.feedsDue = true
	w.after(w.c.around(feedPace), func() {
		w.feedsDue = false
		for _, f := range w.feeds {
			f.sendEntries()
		}
	})
}

func (f *feed) sendEntries() {
	for w := f.writer; f.after.Index != 0 && !f.closed; {
		batch, err := w.core.Log().Following(f.after, w.node.replica.Position().Index)
		switch {
		case err != nil:
			f.after = model.Position{}
			f.reply(&peerpb.Gap{})
		case batch == nil:
			return
		default:
			f.after = model.Position{Index: f.after.Index + uint64(len(batch.GetData())), Term: batch.GetTerm()}
			f.reply(batch)
		}
	}
}
