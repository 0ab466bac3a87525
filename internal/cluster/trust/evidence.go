package trust

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Ledger is an object in the bucket that stands in for the missing member of a strong quorum. Like a
// voter, it gives each term to one candidate, refuses a candidate whose log lacks what it has
// recorded, and records nothing for a term that has passed.
type Ledger struct {
	Term uint64 `json:"term"`
	// Owner is the process that wrote it.
	Owner uint64 `json:"owner,string"`
	// Saved is the last entry that it has recorded, and Voters are those that held it.
	Saved  model.Position `json:"saved"`
	Voters Configuration  `json:"voters"`
}

// Stored is the ledger as the bucket held it at some time. With no ETag there was none.
type Stored struct {
	Ledger
	ETag string
}

// Evidence holds back votes and acknowledgements from Raft until they have their evidence. To Raft
// that is a slow network, so its own proof stands, and nothing is elected, committed, applied or
// read that one forgetful disk could undo.
//
// Without it: of three writers, C is down. A and B save a change, and both die. B returns from a copy
// that is a moment too old, and elects C. The change is gone, and A has a history of its own.
type Evidence struct {
	// Boot names this process.
	Boot uint64

	round round
	// ledger is the newest that is known. A write that builds on an older one fails, and teaches this.
	ledger  Stored
	writing bool
	pace    pace
}

// round gathers the answers of one kind to one term's leader or candidate. Each answer is a mark: an
// acknowledgement has its index, and a vote has 1.
type round struct {
	kind  raftpb.MessageType
	term  uint64
	marks map[uint64]uint64
	held  []*raftpb.Message
	// first is the index of a leader's first entry.
	first uint64
	// proven is the highest mark that has its evidence.
	proven uint64
	// A majority has had the mark awaited since the time since.
	awaited uint64
	since   time.Duration
}

// Situation is what Evidence needs to know of its writer.
type Situation struct {
	Now     time.Duration
	Quorums Quorums
	// Term is its own, and Last is the end of its log.
	Term uint64
	Last model.Position
}

func markOf(m *raftpb.Message) uint64 {
	if m.GetType() == raftpb.MsgAppResp {
		return m.GetIndex()
	}
	return 1
}

// Lead begins a term whose first entry is at first. Raft commits no earlier entry by counting its
// copies, so acknowledgements of those need no evidence.
func (e *Evidence) Lead(term, first uint64) {
	e.round = round{kind: raftpb.MsgAppResp, term: term, marks: map[uint64]uint64{}, proven: first - 1, first: first}
}

// Reset drops what is held, as Raft drops its own count when it starts again or follows.
func (e *Evidence) Reset() { e.round = round{} }

// Hold takes a vote or an acknowledgement that Raft is waiting for.
func (e *Evidence) Hold(m *raftpb.Message) {
	r := &e.round
	if r.kind != m.GetType() || r.term != m.GetTerm() {
		*r = round{kind: m.GetType(), term: m.GetTerm(), marks: map[uint64]uint64{}}
	}
	// A repeat of one that is still held adds nothing, which bounds them by the entries in flight.
	if mark, before := markOf(m), r.marks[m.GetFrom()]; mark > before || mark <= r.proven {
		r.marks[m.GetFrom()], r.held = max(mark, before), append(r.held, m)
	}
}

// Acknowledged returns the last index that a writer has acknowledged to this leader, held or not.
func (e *Evidence) Acknowledged(id uint64) uint64 {
	if e.round.kind != raftpb.MsgAppResp {
		return 0
	}
	return e.round.marks[id]
}

// Voted reports whether a writer has voted for this candidate, held or not.
func (e *Evidence) Voted(id uint64) bool {
	return e.round.kind == raftpb.MsgVoteResp && e.round.marks[id] > 0
}

// Proven returns the last index that has its evidence.
func (e *Evidence) Proven() uint64 { return e.round.proven }

// Release returns the messages that now have their evidence, in the order in which they came.
func (e *Evidence) Release(s Situation) (released []*raftpb.Message) {
	r := &e.round
	if len(r.held) == 0 {
		return nil
	}
	r.proven = max(r.proven, s.Quorums.strongMark(r.mark), e.recorded(s))
	if r.awaited <= r.proven {
		r.awaited, r.since = s.Quorums.majorityMark(r.mark), s.Now
	}
	r.held = slices.DeleteFunc(r.held, func(m *raftpb.Message) bool {
		if markOf(m) <= r.proven {
			released = append(released, m)
		}
		return markOf(m) <= r.proven
	})
	return released
}

func (r *round) mark(id uint64) uint64 { return r.marks[id] }

// recorded returns the highest mark for which the ledger is evidence.
func (e *Evidence) recorded(s Situation) uint64 {
	switch l := e.ledger; {
	case l.Term != e.round.term || l.Owner != e.Boot:
	case e.round.kind == raftpb.MsgAppResp && l.Saved.Term == l.Term:
		return l.Saved.Index
	case e.round.kind != raftpb.MsgAppResp && !Newer(l.Saved, s.Last):
		return 1
	}
	return 0
}

// Wait returns how long a majority has waited for its evidence.
func (e *Evidence) Wait(now time.Duration) time.Duration {
	if r := &e.round; r.awaited > r.proven {
		return now - r.since
	}
	return 0
}

// Next returns the write that would give a waiting majority its evidence, to be answered by Wrote.
// If the ledger has gone on to a later term it returns that term instead, which the writer must enter.
// live tells the voters whose answers may yet come.
func (e *Evidence) Next(s Situation, live func(id uint64) bool) (write *Stored, overtaken uint64) {
	r := &e.round
	if r.awaited <= r.proven || e.writing || !e.pace.allows(s.Now, max(s.Quorums.majorityMark(r.mark), r.awaited)-r.proven) {
		return nil, 0
	}
	next := e.ledger
	next.Term, next.Owner = r.term, e.Boot
	switch leading := r.kind == raftpb.MsgAppResp; {
	case leading && e.Wait(s.Now) < timers.Straggler && s.Quorums.Strong(live) && s.Quorums.strongMark(r.mark) >= e.recorded(s):
		return nil, 0 // A strong quorum has been keeping up, and is quicker.
	case leading && e.Wait(s.Now) < timers.Straggler && s.Quorums.majorityMark(r.mark) == r.first:
		return nil, 0 // That entry is empty, and the changes behind it would have to wait for a second write.
	case leading && e.Wait(s.Now) < timers.Straggler && s.Quorums.majorityMark(r.mark) < s.Last.Index && e.pace.slow():
		return nil, 0 // The changes that were held back during the last write are just behind.
	case !leading && Newer(e.ledger.Saved, s.Last):
		return nil, 0
	// A leader may find its own term there, taken by a candidate that then lost to a strong quorum.
	case e.ledger.Term > r.term, !leading && e.ledger.Term == r.term:
		return nil, e.ledger.Term
	case leading:
		next.Saved, next.Voters = model.Position{Index: s.Quorums.majorityMark(r.mark), Term: r.term}, s.Quorums.Configuration
	}
	e.writing = true
	if e.pace.started(s.Now, r.term); s.Quorums.Sole() { // It never has a quicker way.
		e.pace.next = s.Now
	}
	return &next, 0
}

// Wrote takes the ledger that stands after a write, whether that won or lost.
func (e *Evidence) Wrote(now time.Duration, stands Stored, err error) {
	e.pace.ended(now, err)
	if e.writing = false; err == nil {
		e.ledger = stands
	}
}

// Saw takes the ledger as it was read at any time. It spares the next write a failed attempt.
func (e *Evidence) Saw(s Stored) {
	if s.Term > e.ledger.Term || s.Term == e.ledger.Term && Newer(s.Saved, e.ledger.Saved) {
		e.ledger = s
	}
}

// Pending reports whether a majority waits for evidence that the ledger may yet give to a log that ends at last.
func (e *Evidence) Pending(last model.Position) bool {
	return e.round.awaited > e.round.proven && !Newer(e.ledger.Saved, last)
}

// Failing reports whether a majority waits for a ledger that cannot be written.
func (e *Evidence) Failing() bool { return e.pace.failing() && e.round.awaited > e.round.proven }

// Newer reports whether a log that ends at a is more up to date than one that ends at b.
func Newer(a, b model.Position) bool { return a.Term > b.Term || a.Term == b.Term && a.Index > b.Index }

// Newest returns the more up to date of two positions.
func Newest(a, b model.Position) model.Position {
	if Newer(b, a) {
		return b
	}
	return a
}
