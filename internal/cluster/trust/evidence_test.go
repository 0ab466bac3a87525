package trust

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// voters returns the ids from 1 to n.
func voters(n int) Quorums {
	var q Quorums
	for id := range n {
		q.New = append(q.New, uint64(id+1))
	}
	return q
}

func at(index, term uint64) model.Position { return model.Position{Index: index, Term: term} }

func upTo(n uint64) func(uint64) bool { return func(id uint64) bool { return id <= n } }

func TestAStrongQuorumSharesTwoVotersWithEveryMajority(t *testing.T) {
	for n := 1; n <= roster.MaxWriters; n++ {
		for size := range n + 1 {
			shared := size + roster.Majority(n) - n
			if got := voters(n).Strong(upTo(uint64(size))); got != (shared >= 2) {
				t.Errorf("%d of %d share %d, and Strong is %v", size, n, shared, got)
			}
		}
	}
	joint, alone := voters(4), voters(1)
	joint.Old, alone.Alone = []uint64{2, 3, 4}, true
	if joint.Strong(upTo(3)) || !joint.Strong(upTo(4)) || !alone.Strong(upTo(1)) {
		t.Error("a joint configuration needs both halves, and a lone writer only itself")
	}
}

// rig is the Evidence of process 7, among five voters.
type rig struct {
	Evidence
	Situation
	t *testing.T
}

func newRig(t *testing.T) *rig {
	return &rig{Evidence{Boot: 7}, Situation{Now: time.Second, Quorums: voters(5), Last: at(10, 2)}, t}
}

func (r *rig) hold(kind raftpb.MessageType, index uint64, from ...uint64) {
	for _, id := range from {
		r.Hold(&raftpb.Message{Type: kind.Enum(), Term: new(uint64(3)), From: &id, Index: &index})
	}
}

func (r *rig) releases(want ...uint64) {
	r.t.Helper()
	var got []uint64
	for _, m := range r.Release(r.Situation) {
		got = append(got, m.GetFrom())
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("released those of %v, want %v", got, want)
	}
}

func (r *rig) next(live uint64, wantWrite bool, wantOvertaken uint64) *Stored {
	r.t.Helper()
	write, overtaken := r.Next(r.Situation, upTo(live))
	if (write != nil) != wantWrite || overtaken != wantOvertaken {
		r.t.Fatalf("got the write %+v and term %d; want a write: %v, and term %d", write, overtaken, wantWrite, wantOvertaken)
	}
	return write
}

func TestAMajorityWaitsForAStrongQuorumWithoutTheBucket(t *testing.T) {
	r := newRig(t)
	r.Lead(3, 11)
	r.hold(raftpb.MsgAppResp, 10, 5)
	r.releases(5) // An earlier term's entry commits nothing.
	r.hold(raftpb.MsgAppResp, 11, 1, 2, 2, 3)
	r.releases()
	r.next(5, false, 0)
	r.hold(raftpb.MsgAppResp, 12, 4)
	r.releases(1, 2, 3)
}

func TestTheLedgerStandsInForAStraggler(t *testing.T) {
	r := newRig(t)
	r.Lead(3, 11)
	r.hold(raftpb.MsgAppResp, 11, 1, 2, 3)
	r.releases()
	r.Now += timers.Straggler
	write := r.next(5, true, 0)
	r.next(5, false, 0) // one at a time
	r.Wrote(r.Now, Stored{}, errors.New("503"))
	if r.releases(); !r.Failing() {
		t.Fatal("it does not know that it is failing")
	}
	r.Now += timers.Retry
	r.next(5, true, 0)
	r.Wrote(r.Now, *write, nil)
	r.releases(1, 2, 3)

	r.hold(raftpb.MsgAppResp, 12, 1, 2, 3)
	r.releases()
	if write = r.next(5, true, 0); write.Saved != at(12, 3) { // The straggler is not waited for again.
		t.Fatalf("it records %v", write.Saved)
	}
	r.Wrote(r.Now, Stored{Ledger: Ledger{Term: 4, Owner: 8, Saved: at(11, 3)}}, nil)
	r.releases()
	r.next(3, false, 4)
}

func TestTheLedgerGivesATermToOneCandidateWithAFullLog(t *testing.T) {
	for name, tc := range map[string]struct {
		stands    Ledger
		elected   bool
		overtaken uint64
	}{
		"it is free":           {Ledger{Term: 2, Saved: at(10, 2)}, true, 0},
		"another has the term": {Ledger{Term: 3, Owner: 8}, false, 3},
		"the log is too short": {Ledger{Term: 2, Saved: at(11, 2)}, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hold(raftpb.MsgVoteResp, 0, 1, 2, 3)
			r.releases()
			r.next(3, true, 0)
			r.Wrote(r.Now, Stored{tc.stands, "theirs"}, nil) // It knew of no ledger, and lost.
			r.releases()
			if write := r.next(3, tc.elected, tc.overtaken); tc.elected {
				if write.ETag != "theirs" || write.Saved != tc.stands.Saved {
					t.Fatalf("it writes %+v", write)
				}
				r.Wrote(r.Now, *write, nil)
				r.releases(1, 2, 3)
			}
		})
	}
}
