package voter

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/archiving"
	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive/chain"
	"github.com/tidewell-grid/keelson/model"
)

// segmentBytes bounds the entries of a segment, unless it has only one.
const segmentBytes = 4 << 20

// outbidBytes bounds those of a segment that is offered beside another. A longer one takes its time for its bytes.
const outbidBytes = 128 << 10

// Extension is a segment that a writer is to offer.
type Extension struct {
	After chain.Cursor
	// Resumes is set if Start is not where After ends. Checkpoint, Unformed and Founded are then those of an archive.Checkpoint.
	Resumes, Unformed bool
	Checkpoint        string
	Founded           *roster.Roster
	// Entries follow Start.
	Start   model.Position
	Entries []*raftpb.Entry
	// Saved holds the archive.Entry.Saved of each.
	Saved []int64
	// View has applied the entries.
	View *state.View
}

// Found is what a call to the archive has shown.
type Found struct {
	// End is a segment of the chain other than the stopper, or zero if there is none.
	End chain.Cursor
	// Own is set if that is the segment which was offered, and Stopper if the stopper follows it.
	Own, Stopper bool
	// Created is set if this very call has put it there. Another writer may have offered the same bytes long before.
	Created bool
	// Dropped is set, with nothing else, if World.DropArchiveCall has ended the call.
	Dropped bool
	Err     error
}

// archiver is a writer's part in keeping the archive.
type archiver struct {
	archiving.Tracker
	schedule archiving.Schedule
	times    archiving.Times
	// on is set once the cluster is known to be at a level that has an archive.
	on bool
	// empty is set once the bucket has shown that the chain has not begun.
	empty bool
	// shown is where the last segment ends that this writer has seen in the bucket, whether or not it is of this history.
	shown model.Position
	// offeredAfter is the segment that the last offer followed.
	offeredAfter chain.Cursor
	// unformed is the index of the last snapshot that this writer has loaded from before the cluster formed.
	unformed uint64
	// founding is set if this run has loaded the first state of its epoch.
	founding *founding
	// needsCheckpoint is set while the chain can go on neither from this log nor from the newest checkpoint.
	needsCheckpoint bool
	// leftTo names the peer that is to continue the chain, since its log reaches the end and this one does not.
	leftTo string
	// proves is the moment for which the segment under way is proof of the epoch, if it is an empty one.
	proves  epoch.Instant
	failure error
}

// appliedLog is a Core as an chain.Log.
type appliedLog struct{ *Core }

func (l appliedLog) Applied() model.Position               { return l.applied }
func (l appliedLog) Contradicts(saved model.Position) bool { return l.contradicts(saved) }

// archived returns the index up to which the applied log is known to be in the archive.
func (c *Core) archived() uint64 { return c.archive.End().Through(appliedLog{c}) }

// archives is false only while this writer has no state, or awaits a conversion from a level that had no archive.
func (c *Core) archives() bool {
	if c.roster.Level >= level.Five {
		c.startArchive()
	}
	return c.archive.on
}

func (c *Core) startArchive() {
	if !c.archive.on {
		c.archive.on = true
		c.archive.Start(c.awake)
	}
}

// onceArchived returns a Done that holds a success back until the entry is archived.
//
// The writer that has taken a request does the waiting, and not the leader. So the wait outlasts a change of leader, and
// takes no room from the changes that are on their way there, which must go on while the bucket is down.
func (c *Core) onceArchived(done requests.Done) requests.Done {
	return func(at model.Position, err error) {
		if err != nil {
			done(at, err)
			return
		}
		c.startArchive() // This writer may have no state yet.
		c.archive.Await(c.awake, appliedLog{c}, at, done)
	}
}

// heedingStandby makes a change wait for the archive after all, if a promotion calls for that once it is saved.
// The writer that let it go without may not have known of that, and only the leader is sure to.
func (c *Core) heedingStandby(op *peerpb.Op, done requests.Done) requests.Done {
	if op.Archived() || !state.IsChange(op.GetCommand()) {
		return done
	}
	return func(at model.Position, err error) {
		if view := c.Replica.View(); c.knowsOfMove() || view != nil && view.WaitsForPromotion(op.GetCommand()) {
			c.onceArchived(done)(at, err)
		} else {
			done(at, err)
		}
	}
}

// NoteMove tells a leader whether the bucket holds a promotion's announcement.
func (c *Core) NoteMove(isAnnounced bool) {
	if c.leading != nil {
		c.leading.moveAnnounced = &isAnnounced
	}
}

// moveAnnounced returns what the next tick is to say. A leader that has yet to look in the bucket repeats the last one's word.
func (c *Core) moveAnnounced() bool {
	if seen := c.leading.moveAnnounced; seen != nil {
		return *seen
	}
	return c.Replica.View().MoveAnnounced()
}

// knowsOfMove reports whether this writer leads, and has read an announcement. Below level 8 no state shows that.
func (c *Core) knowsOfMove() bool {
	return c.leading != nil && c.leading.moveAnnounced != nil && *c.leading.moveAnnounced
}

// AwaitArchived answers once an entry that this writer has applied is in the archive.
func (c *Core) AwaitArchived(index uint64, done requests.Done) {
	at := c.applied // It stands for an entry that has been trimmed.
	if term, err := c.log.Term(index); err == nil {
		at = model.Position{Index: index, Term: term}
	}
	c.onceArchived(done)(at, nil)
}

// NeedsCheckpoint reports whether the archive waits for a newer checkpoint than the state has.
func (c *Core) NeedsCheckpoint() bool { return c.archive.needsCheckpoint }

// keepArchive starts a call to the archive if one is due.
func (c *Core) keepArchive() {
	a := &c.archive
	a.schedule.Enter(c.term())
	if c.knowsOfMove() { // The promotion waits for a tick, and a gap in the chain would have it load the state again.
		a.Hurry(c.applied.Index)
	}
	c.outbid()
	end := a.End()
	if c.roster.Level < level.Five || c.Epoch.Standing() == epoch.Ended || c.applied.Index <= end.Last.Index || !a.schedule.Due(c.awake, a.Urgency(), c.archiveTurn()) {
		return
	}
	if end.Number == 0 && !a.empty {
		a.schedule.Begin(c.awake)
		c.World.FindArchive()
		return
	}
	if c.contradicts(end.Last) {
		return
	}
	extension, possible := c.extension(end)
	a.needsCheckpoint, a.proves = !possible, epoch.Instant{}
	a.leftTo = c.peerToAwait(end)
	if a.leftTo != "" {
		possible, a.needsCheckpoint = false, false
	}
	if !possible && end.Number > 0 { // A checkpoint may take long, and an empty segment ends this writer's doubt too.
		extension, a.proves = Extension{After: end, Start: end.Last, View: c.Replica.View()}, c.Epoch.Unproven()
	}
	if possible || !a.proves.IsZero() {
		a.schedule.Begin(c.awake)
		c.World.ExtendArchive(extension)
	}
	if possible && !extension.Resumes && payload(extension.Entries) <= outbidBytes {
		a.offeredAfter = end
		a.schedule.Offered(c.applied.Index)
	}
}

// outbid makes a second offer for the key that the call under way is to take, if one is due.
func (c *Core) outbid() {
	a := &c.archive
	end := a.End()
	if c.leading == nil || !a.schedule.OutbidDue(c.awake, min(a.Awaited(), c.applied.Index)) {
		return
	}
	a.schedule.Offered(0)
	if end != a.offeredAfter || end.Last.Index+1 < c.log.First() || c.peers.faults.Throttled || !c.Epoch.Standing().Confirms() {
		return
	}
	if extension := c.extensionFrom(end, end.Last.Index); payload(extension.Entries) <= outbidBytes {
		a.schedule.Outbid()
		c.World.OutbidArchive(extension)
	}
}

// archiveTurn does not leave to the leader what that will not do: a chain that waits for a checkpoint
// proves the epoch only to the writer that adds an empty segment.
func (c *Core) archiveTurn() archiving.Turn {
	end := c.archive.End()
	needsOwn := end.Number > 0 && end.Last.Index+1 < c.log.First() && !c.Epoch.Unproven().IsZero()
	if c.leading != nil || needsOwn {
		return 0
	}
	if i := slices.Index(c.quorums.New, c.Self.ID); i >= 0 {
		return archiving.Turn(1 + i)
	}
	return archiving.Turn(1 + len(c.quorums.New))
}

// peerToAwait names a peer that can continue the chain where this writer would leave a gap, which no restore could go back into.
//
// That peer may be unable to use the bucket, and no write is confirmed meanwhile. So a majority that lacks the entries
// goes on without it.
func (c *Core) peerToAwait(end chain.Cursor) string {
	next := end.Last.Index + 1
	if end.Number == 0 || c.log.First() <= next {
		return ""
	}
	holds := func(p *peer) bool {
		return p.present() && p.pulse != nil && p.pulse.GetFirst() <= next && next <= p.pulse.GetApplied()
	}
	lacks := func(id uint64) bool {
		p := c.peers.byID[id]
		return id == c.Self.ID || p.present() && p.pulse != nil && !holds(p)
	}
	majorityLacks := c.quorums.Quorum(lacks)
	for _, writer := range c.roster.Writers() {
		if !majorityLacks && !lacks(writer.ID) {
			return writer.Name
		}
	}
	return ""
}

// ArchiveEnd returns the index after which the archive may lack entries. If the cluster has none, it lacks nothing.
func (c *Core) ArchiveEnd() uint64 {
	if !c.archives() {
		return c.applied.Index
	}
	return c.archive.End().Last.Index
}

// ArchiveCursor names the last segment that is known to be of this writer's history.
func (c *Core) ArchiveCursor() chain.Cursor { return c.archive.End() }

// extension continues the chain from the log if that still reaches its end, and otherwise from the newest checkpoint.
func (c *Core) extension(end chain.Cursor) (_ Extension, possible bool) {
	if end.Number > 0 && end.Last.Index+1 >= c.log.First() {
		return c.extensionFrom(end, end.Last.Index), true
	}
	checkpoint, base := c.Replica.View().Jobs().Checkpoint(), c.log.First()-1
	switch {
	case checkpoint.GetTerm() == 0 || checkpoint.Index <= end.Last.Index: // One from below level 5 has no term.
		return Extension{}, false
	case checkpoint.Index < base:
		// The log has moved on meanwhile. If each checkpoint takes that long, the chain must advance by checkpoints alone.
		start := model.Position{Index: checkpoint.Index, Term: checkpoint.Term}
		return Extension{After: end, Resumes: true, Checkpoint: checkpoint.Keys[0], Start: start, View: c.Replica.View()}, true
	}
	// An undo may reach back across a restore, and then needs the entries before the epoch's first checkpoint too.
	// The chain must still never end before that checkpoint, or no replay could begin.
	if end.Number == 0 && c.roster.Epoch > 1 && base >= c.roster.ArchivedAfter() {
		if e := c.extensionFrom(end, base); base+uint64(len(e.Entries)) >= checkpoint.Index {
			e.Unformed, e.Founded = base <= c.archive.unformed, c.foundedAt(base)
			return e, true
		}
	}
	e := c.extensionFrom(end, checkpoint.Index)
	e.Checkpoint = checkpoint.Keys[0]
	return e, true
}

// extensionFrom returns the segment with the applied entries after an index that the log reaches.
func (c *Core) extensionFrom(end chain.Cursor, start uint64) Extension {
	term, err := c.log.Term(start)
	must(err)
	entries, err := c.log.Entries(start+1, c.applied.Index+1, segmentBytes)
	must(err)
	saved := make([]int64, len(entries))
	for i, e := range entries {
		saved[i] = c.archive.times.Of(e.GetIndex())
	}
	return Extension{After: end, Resumes: start != end.Last.Index, Start: model.Position{Index: start, Term: term}, Entries: entries, Saved: saved, View: c.Replica.View()}
}

// noteSaved dates entries that this leader has applied, and has yet to answer. One of an earlier term may have been answered long ago.
func (c *Core) noteSaved(batch []state.Entry) {
	own := slices.IndexFunc(batch, func(e state.Entry) bool { return e.Term == c.leading.term })
	now, known := c.World.Wall()
	if own >= 0 && known && c.archives() {
		c.archive.times.Note(batch[own].Index, batch[len(batch)-1].Index, now)
	}
}

// FoundInArchive answers World.FindArchive and World.ExtendArchive.
func (c *Core) FoundInArchive(found Found) {
	a := &c.archive
	proves := a.proves
	a.proves = epoch.Instant{}
	if found.Err == nil && !found.Dropped {
		if found.Stopper {
			c.Fenced()
		}
		if found.Created {
			c.Epoch.Extended(proves)
		}
		a.shown, a.empty = found.End.Last, found.End.Number == 0
		own := found.Own || a.schedule.HasOutbid() // The answer may be that of the offer which lost to the other.
		if c.advanceArchive(found.End, own) && own {
			c.peers.pulseSoon() // Their clients may be waiting.
		}
		if found.End.Number > a.End().Number {
			found.Err = fmt.Errorf("the archive ends at entry %d of term %d, which this writer has not applied", a.shown.Index, a.shown.Term)
		}
	}
	if found.Err == nil {
		a.schedule.Answered(c.awake)
		return
	}
	if a.failure == nil && c.leading != nil {
		c.Logger.Warn("cannot extend the archive", "error", found.Err)
	}
	a.failure = found.Err
	a.schedule.Failed(c.awake)
}

func (c *Core) advanceArchive(to chain.Cursor, own bool) bool {
	a := &c.archive
	if !a.Advance(appliedLog{c}, to) {
		return false
	}
	a.schedule.Grew(c.awake, own)
	a.times.Forget(to.Last.Index)
	a.failure, a.needsCheckpoint, a.leftTo = nil, false, ""
	return true
}

func (c *Core) hearOfArchive(pulse *peerpb.Pulse) {
	grew := c.advanceArchive(pulse.GetArchived().Model(), false)
	if grew && !c.archive.proves.IsZero() { // Its empty segment has lost the key, and saves wait for one at the next.
		c.World.DropArchiveCall()
	}
	if awaited := pulse.GetAwaited(); awaited <= c.last.Index { // A higher one may be of a history that was lost.
		c.archive.Hurry(awaited)
	}
}

func (c *Core) archiveStatus() *roster.Archive {
	a := &c.archive
	if !c.archives() {
		return nil
	}
	status := &roster.Archive{Index: c.archived(), Lag: a.Lag(c.awake)}
	switch {
	case c.MovedTo != "":
		status.Failure = "a promotion has ended it"
	case c.Epoch.Standing() == epoch.Ended:
		status.Failure = "a restore has ended it"
	case a.leftTo != "":
		status.Failure = fmt.Sprintf("it waits for %s, since this writer's log does not reach back to its end", a.leftTo)
	case a.needsCheckpoint:
		status.Failure = "it waits for a checkpoint to go on from"
	case a.failure != nil:
		status.Failure = a.failure.Error()
	}
	return status
}
