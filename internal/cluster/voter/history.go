package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// ErrOnlyCopy is wrapped by the reason to stop of a writer whose peers have lost saved changes that it
// holds. It must not take part again, since Raft would bring its log into line with theirs.
var ErrOnlyCopy = errors.New("keep this directory, which holds them")

func errGoneOn(p *peer) error {
	return fmt.Errorf("%s has gone on without changes that were saved here, so several disks must have been rolled back; %w", p.Name, ErrOnlyCopy)
}

// history notices when saved changes have been lost after all. The writers that lack them halt the
// cluster, and one that holds them stops.
type history struct {
	trust.History
	// shown is the newest entry that a peer has applied, or the ledger has named.
	shown model.Position
	// inherited is the last that the ledger has named of an earlier term before the records were read, since this
	// writer's own write may replace it. A later sight proves no loss: a deposed leader's write can land late.
	inherited model.Position
	// lost says how the loss showed, and nextHalt is when the cluster is told again.
	lost     string
	nextHalt time.Duration
}

// contradicts reports whether the applied log cannot be of one history with a saved entry.
func (c *Core) contradicts(saved model.Position) bool {
	return c.history.Contradicts(saved) || saved.Index > 0 && saved.Index <= c.applied.Index && c.log.lacks(saved)
}

// saved returns the last entry of this log that is known to be saved. The commit index on disk lags, so
// after a restart the bucket may know of a later one.
func (c *Core) saved() model.Position {
	saved := trust.Newest(c.applied, c.committedAtStart)
	for _, named := range c.restart.Records().Named() {
		if term, err := c.log.Term(named.Index); err == nil && term == named.Term {
			saved = trust.Newest(saved, named)
		}
	}
	return saved
}

func savedBy(p *peer) model.Position { return trust.Newest(appliedBy(p), p.pulse.GetSaved().Model()) }

// outlived reports whether this log has gone on without an entry that a peer holds as saved. The peer is
// told, since it cannot see that from the end of a log that is longer than its own.
func (c *Core) outlived(p *peer) bool {
	return savedBy(p).Term < c.applied.Term && c.contradicts(savedBy(p))
}

// compareHistory stops the holder of the older of two histories, once the peer has seen the loss too.
func (c *Core) compareHistory(p *peer) {
	c.history.shown = trust.Newest(c.history.shown, appliedBy(p))
	switch theirs := savedBy(p); {
	case !c.contradicts(theirs):
	case theirs.Term <= c.applied.Term:
		c.history.lost = fmt.Sprintf("%s holds saved entry %d of term %d, which this log lacks", p.Name, theirs.Index, theirs.Term)
	case p.answer(c.Boot) != nil:
		c.stop(errGoneOn(p))
	}
}

// keepsSaved reports whether an append or a snapshot's hint must not reach Raft, since it may replace the
// only copy of a saved entry. The library takes all that it has committed to be the leader's too, without
// comparing terms. What else is saved only the bucket can tell, so that gets a moment to answer.
func (c *Core) keepsSaved(from *peer, m *raftpb.Message) bool {
	differs := func(at model.Position) bool { return at.Index <= c.log.last().Index && c.log.lacks(at) }
	first := model.Position{Index: m.GetIndex(), Term: m.GetLogTerm()}
	if meta := m.GetSnapshot().GetMetadata(); meta != nil {
		first = model.Position{Index: meta.GetIndex(), Term: meta.GetTerm()}
	} else if !differs(first) {
		i := slices.IndexFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return differs(positionOf(e)) })
		if i < 0 {
			return false
		}
		first = positionOf(m.GetEntries()[i])
	}
	if m.GetTerm() < max(c.term(), c.restart.Records().HighestTerm()) {
		return false // A leader that has been deposed may lack what was saved since.
	}
	if differs(first) && first.Index <= c.saved().Index {
		c.stop(errGoneOn(from))
		return true
	}
	return c.last.Index > c.saved().Index && c.restart.AwaitsRecords(c.awake)
}

// heedLedger takes each sight of the ledger.
func (c *Core) heedLedger(saved model.Position) {
	h := &c.history
	if h.shown = trust.Newest(h.shown, saved); saved.Term < c.term() && c.restart.Records() == nil {
		h.inherited = trust.Newest(h.inherited, saved)
	}
}

func (c *Core) reviewHistory() {
	h := &c.history
	for _, named := range append(c.restart.Records().Named(), h.inherited, c.archive.End().Last, c.archive.shown) {
		if c.contradicts(named) {
			h.lost = fmt.Sprintf("the bucket names saved entry %d of term %d, which this log lacks", named.Index, named.Term)
		}
	}
	if h.lost == "" || c.awake < h.nextHalt || c.Replica.View().Jobs().Halt() != "" {
		return
	}
	h.nextHalt = c.awake + timers.Presence
	c.Logger.Error("halting the cluster", "because", h.lost)
	halt := &logpb.JobsCommand_Halt{Term: c.term(), Reason: "it has been rolled back: " + h.lost}
	command, err := state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: halt}})
	must(err)
	c.Submit(&peerpb.Op{Command: command}, func(model.Position, error) {})
}
