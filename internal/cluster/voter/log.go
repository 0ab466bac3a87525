package voter

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Tail bounds the log that is kept behind the applied index, for peers that fall behind.
type Tail struct {
	Entries, Bytes uint64
	// Recent is the age up to which an entry may stretch the tail.
	Recent time.Duration
}

// DefaultTail outlasts two minutes' outage of a zone at 10,000 changes a second.
var DefaultTail = Tail{Entries: 300_000, Bytes: 64 << 20, Recent: 2 * time.Minute}

// TailWithin returns as much of DefaultTail as suits a process that may hold so many bytes alive.
func TailWithin(heap int64) Tail {
	const ampleHeap = 2 << 30 // At its longest, the tail's payload takes an eighth.
	share := uint64(min(heap, ampleHeap))
	return Tail{DefaultTail.Entries * share / ampleHeap, DefaultTail.Bytes * share / ampleHeap, DefaultTail.Recent}
}

// tailStretch is how far the tail grows for entries that are recent, or that a live peer or the archive still needs.
// A node that falls off the log must load the whole catalog, and must not end behind the log again.
const tailStretch = 4

// entryBytes is the memory that an entry takes besides its payload.
const entryBytes = 128

// logMark says how far the log had been applied at some time.
type logMark struct {
	at    time.Duration
	index uint64
}

// Log is the durable part of the Raft log, held in memory.
type Log struct {
	*raft.MemoryStorage
	replica *replica.Replica
	tail    Tail
	// feedBytes bounds a batch for a learner.
	feedBytes uint64
	// opened is the configuration as of the snapshot, from which Raft replays.
	opened *raftpb.ConfState
	// bytes is the payload held.
	bytes uint64
	// marks are a second apart. The first is the newest that is no longer recent.
	marks []logMark
	// awaited, unless it is zero, is the first entry that a follower lacks which is catching up from a snapshot.
	awaited uint64
	// tight is set while the writer has no memory to spare for entries that are only recent.
	tight bool
}

// SetMemoryTight says whether the catalog is close to filling this writer's memory. The tail then stretches only for those
// who need it now, since a node that returns later can load the catalog, while a full writer refuses every client.
func (c *Core) SetMemoryTight(tight bool) { c.log.tight = tight }

// Log returns the durable log, which other goroutines may read.
func (c *Core) Log() *Log { return c.log }

// JoinLog returns the log that a snapshot and some stored entries make. The two are written apart, so a crash may leave
// the snapshot ahead of the entries, or at odds with an uncommitted tail, which is then dropped.
func JoinLog(snapshot model.Position, stored []*raftpb.Entry) (base model.Position, entries []*raftpb.Entry, dropped bool, _ error) {
	if len(stored) == 0 {
		return snapshot, nil, false, nil
	}
	switch first := stored[0].GetIndex(); {
	case first > snapshot.Index+1:
		return snapshot, nil, false, fmt.Errorf("%w: its log starts at %d but its snapshot ends at %d", ErrStartOver, first, snapshot.Index)
	case first == snapshot.Index+1:
		return snapshot, stored, false, nil
	case snapshot.Index-first < uint64(len(stored)) && stored[snapshot.Index-first].GetTerm() == snapshot.Term:
		return positionOf(stored[0]), stored[1:], false, nil
	}
	return snapshot, nil, true, nil
}

func (c *Core) openLog(stored Stored) error {
	l := &Log{MemoryStorage: raft.NewMemoryStorage(), replica: c.Replica, tail: c.Tail, feedBytes: c.Batches.MessageBytes / 2, opened: confState(c.roster)}
	base, entries, dropped, err := JoinLog(c.applied, stored.Entries)
	if err != nil {
		return err
	}
	if base.Index > 0 {
		l.reset(base)
	}
	l.append(entries)

	term, vote := stored.HardState.GetTerm(), stored.HardState.GetVote()
	if term < c.applied.Term {
		term, vote = c.applied.Term, raft.None
	}
	commit := max(stored.HardState.GetCommit(), c.applied.Index)
	if commit > l.last().Index {
		return fmt.Errorf("%w: its log ends at %d, before the commit at %d", ErrStartOver, l.last().Index, commit)
	}
	c.log, c.last, c.disk.term, c.hard = l, l.last(), term, &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}
	c.committedAtStart.Index = commit
	c.committedAtStart.Term, _ = l.Term(commit) // The log reaches it.
	c.changes.appended(entries)
	if dropped {
		// The disk must drop them too. Otherwise later entries would be appended to that tail, and the
		// next start would take all of it for the saved log.
		c.Logger.Info("dropping a log that does not lead to the snapshot", "snapshot", base.Index)
		c.write(pendingWrite{Write: Write{HardState: c.hard, Reset: true}})
	}
	return l.SetHardState(c.hard)
}

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard, _, err := l.MemoryStorage.InitialState()
	return hard, l.opened, err
}

// Snapshot describes the applied state and carries none of it: the receiver fetches that itself.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	return snapshotAt(l.replica.Position(), l.replica.Roster()), nil
}

func snapshotAt(at model.Position, r roster.Roster) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: confState(r)}}
}

func (l *Log) reset(base model.Position) {
	must(l.ApplySnapshot(snapshotAt(base, roster.Roster{})))
	l.bytes = 0
}

func (l *Log) append(entries []*raftpb.Entry) {
	if last := l.last().Index; len(entries) > 0 && entries[0].GetIndex() <= last {
		l.bytes -= l.payloadOf(entries[0].GetIndex(), last)
	}
	must(l.Append(entries))
	l.bytes += payload(entries)
}

// payloadOf returns that of the entries from one index through another, which must be held.
func (l *Log) payloadOf(from, through uint64) uint64 {
	entries, err := l.Entries(from, through+1, math.MaxUint64)
	must(err)
	return payload(entries)
}

// First returns the index of the oldest entry held.
func (l *Log) First() uint64 {
	first, _ := l.FirstIndex()
	return first
}

func (l *Log) last() model.Position {
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return model.Position{Index: index, Term: term}
}

// lacks reports whether the log is known not to hold the entry at p.
func (l *Log) lacks(p model.Position) bool {
	term, err := l.Term(p.Index)
	return p.Index > l.last().Index || err == nil && p.Term != 0 && term != p.Term
}

// trim drops the oldest eighth of the applied log once it outgrows its bound. needed tells whether a
// live peer, a learner or the archive lacks the entry at an index.
func (l *Log) trim(now time.Duration, applied uint64, needed func(index uint64) bool) {
	tail := l.tail
	aged := l.mark(logMark{now, applied}, tail.Recent)
	first := l.First()
	held := applied + 1 - first
	within := func(factor uint64) bool { return held <= factor*tail.Entries && l.bytes <= factor*tail.Bytes }
	if held < 2 || within(1) {
		return
	}
	through := first + held/8
	keptAsRecent := through > aged && !l.tight
	if within(tailStretch) && (keptAsRecent || needed(through)) {
		return
	}
	// That follower would land behind the log after every snapshot, so the count of entries may use the room that their bytes leave.
	if l.awaited != 0 && l.awaited <= through && held*entryBytes+l.bytes <= tailStretch*(tail.Entries*entryBytes+tail.Bytes) {
		return
	}
	l.bytes -= l.payloadOf(first, through)
	must(l.Compact(through))
}

// mark notes the present, and returns an index through which no entry is recent.
func (l *Log) mark(now logMark, recent time.Duration) uint64 {
	if recent == 0 {
		return now.index
	}
	if n := len(l.marks); n == 0 || now.at-l.marks[n-1].at >= time.Second {
		l.marks = append(l.marks, now)
	}
	for len(l.marks) > 1 && now.at-l.marks[1].at >= recent {
		l.marks = l.marks[1:]
	}
	return l.marks[0].index
}

func (c *Core) trimLog() {
	c.log.awaited = 0
	for _, p := range c.peers.all {
		next := c.evidence.Acknowledged(p.ID) + 1
		p.fromSnapshot = p.fromSnapshot && c.leading != nil && next <= c.applied.Index && c.awake < p.loadingUntil+timers.MaxVoterLag
		if p.fromSnapshot && p.present() { // A snapshot may take so long to store that its disk passes for dead.
			c.log.awaited = min(next, cmp.Or(c.log.awaited, next))
		}
	}
	c.log.trim(c.awake, c.applied.Index, c.needed)
}

func (c *Core) needed(index uint64) bool {
	return c.archives() && c.archive.End().Last.Index < index || c.fleet.Lacks(index) || c.leading != nil && slices.ContainsFunc(c.peers.all, func(p *peer) bool {
		_, member := c.roster.Member(p.ID)
		return member && p.live() && c.evidence.Acknowledged(p.ID) < index
	})
}

func payload(entries []*raftpb.Entry) (bytes uint64) {
	for _, e := range entries {
		bytes += uint64(len(e.GetData()))
	}
	return bytes
}

func positionOf(e *raftpb.Entry) model.Position {
	return model.Position{Index: e.GetIndex(), Term: e.GetTerm()}
}

// ErrGap says that the log does not continue a learner's state.
var ErrGap = errors.New("the log does not continue this state")

// Following returns the next of the applied entries that follow a learner's position, or nil if
// there are none yet. Any goroutine may call it.
func (l *Log) Following(after model.Position, applied uint64) (*peerpb.Entries, error) {
	if after.Index >= applied {
		return nil, nil
	}
	term, err := l.Term(after.Index)
	if last := l.last().Index; err != nil || term != after.Term || applied > last {
		return nil, ErrGap
	}
	entries, err := l.Entries(after.Index+1, applied+1, l.feedBytes)
	if err != nil {
		return nil, ErrGap
	}
	first := StateEntry(entries[0])
	batch := &peerpb.Entries{First: first.Index, Term: first.Term, Reconfigures: first.Reconfigures, Data: make([][]byte, 0, len(entries))}
	for _, e := range entries {
		entry := StateEntry(e)
		if entry.Term != first.Term || entry.Reconfigures != first.Reconfigures {
			break
		}
		batch.Data = append(batch.Data, entry.Data)
	}
	if !l.replica.View().BlankVoids(batch.First, batch.Data) {
		return nil, ErrGap
	}
	return batch, nil
}

// Applied returns the applied entries after one index and through another, or none if the log lacks any of them.
func (l *Log) Applied(after, through uint64) (applied []state.Entry) {
	if after >= through || through > l.last().Index {
		return nil
	}
	entries, _ := l.Entries(after+1, through+1, math.MaxUint64) // It fails only if the first has been trimmed.
	for _, e := range entries {
		applied = append(applied, StateEntry(e))
	}
	return applied
}
