package sim

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// batchChance is how often the loop takes more events before it flushes.
	batchChance      = 0.1
	snapshotPatience = 5 * time.Second
	resignPatience   = 2 * time.Second
)

// writer runs a voter.Core and is its World.
type writer struct {
	*process
	core    *voter.Core
	self    voter.Sender
	witness discovery.Witness

	flushDue bool
	// checked is the last applied index that has been compared with the history.
	checked uint64
	lead    *lead

	// syncing is the batch on its way to the disk, and synced is set once it is there.
	queued, syncing []voter.Write
	synced          bool

	feeds    []*feed
	feedsDue bool

	testifying bool
	// witnessed is set once the disk has passed its witness.
	witnessed bool
}

func (p *process) runWriter(fresh bool) {
	n, d := p.node, &p.node.disk
	w := &writer{process: p, self: voter.Sender{Member: n.member(d.id), Boot: p.c.randomID()}}
	w.witness = discovery.Witness{
		Cluster: d.cluster, Writer: d.id, Name: n.Name, Address: n.Name, Boot: w.self.Boot, Progress: discovery.Progress{Writes: d.writes},
	}
	stored, err := d.open()
	if stored.Fresh = fresh; err == nil {
		w.core, err = voter.New(voter.Config{
			Self: w.self.Member, Boot: w.self.Boot, Settings: p.c.Settings, Tail: p.c.Tail, Replica: n.replica, World: w, Logger: n.logger,
		}, stored, p.Now())
	}
	if err != nil {
		n.fail(err)
		return
	}
	p.c.tracef(n.Name, "runs as %x with %d writes", d.id, d.writes)
	n.writer, p.c.votes.writers = w, append(p.c.votes.writers, d.id)
	p.after(0, w.tick) // It tells the Core the wall time before anything is decided.
	p.every(voter.TickInterval, w.tick)
	p.every(snapshotInterval, w.keepSnapshot)
	p.every(auditInterval, func() { p.c.checkLabel(n) })
	p.spawn(w.probeBucket)
	p.spawn(func() { p.search(func(m roster.Member) { w.tell(func(c *voter.Core) { c.Introduce(m) }) }) })
}

// tell passes an event to the Core. As on the real loop, several may come before one Flush.
func (w *writer) tell(event func(*voter.Core)) {
	if w.dead {
		return
	}
	if event(w.core); w.flushDue || w.waking || w.c.chance(batchChance) {
		w.flushSoon()
	} else {
		w.flush()
	}
}

func (w *writer) flushSoon() {
	if !w.flushDue {
		w.flushDue = true
		w.after(w.c.around(w.c.Latency), func() {
			w.flushDue = false
			w.flush()
		})
	}
}

func (w *writer) tick() {
	w.core.Loaded(w.node.Load)
	w.core.Tick(w.Now(), w.c.trueTime().Add(w.node.Skew))
	w.flush()
}

func (w *writer) flush() {
	err := w.core.Flush()
	if applied := w.core.Progress().Commit; applied.Index > w.checked {
		w.c.checkApplied(w, applied)
		w.wakeFeeds()
	}
	if err != nil {
		w.node.fail(err)
		return
	}
	if term, leader := w.core.Leader(); leader != 0 {
		w.c.checkLeader(term, leader)
	}
	if w.core.Busy() {
		w.flushSoon()
	}
	w.followLead(w.core.LeadingTerm())
}

func (w *writer) hasState() bool { return w.core.Progress().Commit.Index > 0 }

func (w *writer) resign() {
	w.tell((*voter.Core).Resign)
	ctx, cancel := w.WithTimeout(w.ctx, resignPatience)
	defer cancel()
	_ = w.await(ctx, w.core.Resigned) // It stops either way.
	w.node.halt("stop", false)
}

// hangUp closes every connection.
func (w *writer) hangUp() {
	for _, peer := range w.c.Nodes {
		w.c.Reset(w.node, peer)
	}
	for _, f := range w.feeds {
		f.lose()
	}
}

// Fetch implements voter.World.
func (w *writer) Fetch(from roster.Member, minIndex uint64) {
	w.spawn(func() {
		fetched, err := w.fetchSnapshot(from, minIndex)
		w.tell(func(c *voter.Core) { c.Fetched(fetched, err) })
	})
}

func (p *process) fetchSnapshot(from roster.Member, minIndex uint64) (*state.State, error) {
	var view *state.View
	err := p.call(from, snapshotPatience, func(ctx context.Context, source *writer) error {
		if !source.hasState() {
			return errRefused
		}
		if err := source.WaitApplied(ctx, minIndex); err != nil {
			return err
		}
		view = source.View()
		source.node.Served++
		return source.Sleep(ctx, p.c.between(time.Millisecond, 300*time.Millisecond))
	})
	if err != nil {
		return nil, err
	}
	p.c.note(p.node.Name, "a "+string(p.node.Role)+" loads a snapshot")
	return thaw(view)
}

// Testify implements voter.World.
func (w *writer) Testify() {
	if w.testifying {
		return
	}
	w.testifying = true
	w.spawn(func() {
		ctx, cancel := w.WithTimeout(w.ctx, maxProbeTimeout)
		defer cancel()
		behind := w.behindWitness()
		newest, err := discovery.Testify(ctx, w.bucket(), w.witness)
		switch w.testifying = false; {
		case err != nil:
		case behind:
			w.c.violate(Disks, "the witnesses passed %s, whose disk is behind its own", w.node.Name)
		case w.node.disk.rolledBack:
			// A witness cannot tell a copy made since its last probe from the real disk. The run stays
			// within that stated limit by going on as if the copy had been older.
			w.c.note(w.node.Name, "the witnesses would have passed an old copy")
			w.node.failWitness(discovery.ErrBehind)
		default:
			w.tell(func(c *voter.Core) { c.Testified(voter.Testimony{Term: newest.Term, Commit: newest.Commit}) })
		}
	})
}

const firstProbeTimeout, maxProbeTimeout = 600 * time.Millisecond, 5 * time.Second

func (w *writer) probeBucket() {
	keeper := discovery.NewKeeper(w.bucket(), w.witness)
	for timeout := firstProbeTimeout; ; {
		began, progress := w.c.now, w.core.Progress()
		ctx, cancel := w.WithTimeout(w.ctx, timeout)
		err := keeper.Raise(ctx, discovery.Progress{Writes: w.node.disk.writes, Term: progress.Term, Commit: progress.Commit})
		if cancel(); errors.Is(err, discovery.ErrBehind) {
			w.node.failWitness(err)
			return
		}
		took, wait := w.c.now-began, time.Second
		w.tell(func(c *voter.Core) { c.Probed(took, err) })
		if w.lead != nil {
			wait = 400 * time.Millisecond
		}
		if err != nil {
			wait, timeout = 200*time.Millisecond, min(2*timeout, maxProbeTimeout)
		} else {
			w.witnessed, timeout = true, max(firstProbeTimeout, timeout/2)
		}
		if w.Sleep(w.ctx, wait-took) != nil {
			return
		}
	}
}

// lead is a maintenance.Term.
type lead struct {
	w    *writer
	term uint64
	ctx  context.Context
	end  context.CancelFunc
}

// followLead runs maintenance, and clears away old witnesses, in each term that the writer leads.
func (w *writer) followLead(term uint64) {
	if w.lead != nil && w.lead.term != term {
		w.lead.end()
		w.lead = nil
	}
	if w.lead != nil || term == 0 {
		return
	}
	l := &lead{w: w, term: term}
	l.ctx, l.end = context.WithCancel(w.ctx)
	w.lead = l
	w.c.replayLandings(w.node)
	w.spawn(func() { maintenance.Lead(l.ctx, l, w.maintenanceDeps()) })
	w.spawn(func() {
		var dismissed int
		for w.Sleep(l.ctx, time.Second) == nil {
			if retired := w.View().Roster().Retired; len(retired) > dismissed && discovery.Dismiss(l.ctx, w.bucket(), retired) == nil {
				dismissed = len(retired)
			}
		}
	})
}

func (l *lead) Term() uint64 { return l.term }

func (l *lead) Propose(ctx context.Context, command []byte) (model.Position, error) {
	l.w.c.noteProposal(command)
	return l.w.request(ctx, func(done voter.Done) {
		l.w.tell(func(c *voter.Core) { c.SubmitInTerm(l.term, command, done) })
	})
}

func (l *lead) ReportGate(err error) {
	if l.ctx.Err() == nil {
		l.w.tell(func(c *voter.Core) { c.Gated(err) })
	}
}
