package voter

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// callsPerRead is thrice the calls to the bucket that a read may wait for: the look that is under way, and its own.
const callsPerRead = 6

// longestRead bounds that wait, so that the refusal which names the bucket comes before a caller's timers.LongAnswer ends.
const longestRead = timers.LongAnswer - timers.NoLeader

var errNoLook = model.Refuse(model.NoMajority, "only a bare majority of the writers is up, and the bucket, which must then confirm each read, has not answered in time")

// mayConfirmReads guards against the library's shortcut for a sole voter, which answers with the
// commit index before that is known to be current.
func (c *Core) mayConfirmReads() bool {
	return c.leading != nil && (len(c.quorums.New) > 1 || c.appliedOwnEntry())
}

func (c *Core) startRead() {
	if c.leader() == nil && !c.mayConfirmReads() {
		return
	}
	if seq := c.reads.Begin(c.awake, c.Clock.Now); seq != 0 {
		// The boot makes the context unique across restarts, so no old answer can serve a new read.
		c.raft.ReadIndex(binary.BigEndian.AppendUint64(bootBytes(c.Boot), seq))
	}
}

// expireReads allows for a read's way to the leader, that one's heartbeats, and in a bare majority the ledger.
func (c *Core) expireReads() {
	if c.reads.Len() == 0 {
		return
	}
	patience, cause := timers.NoLeader, requests.ErrNoMajority
	if (c.leading != nil || c.leader() != nil) && c.quorums.Quorum(c.live) && !c.quorums.Strong(c.live) {
		if cause = errNoLook; c.hasBucket() {
			patience = max(patience, min(callsPerRead*c.Lead.UsualCall(), longestRead))
		}
	}
	if c.refusal() == nil {
		patience += 2 * c.Lead.RoundTrip()
		cause = cmp.Or(c.epochRefusal(c.mayAnswer), cause)
	}
	c.reads.Expire(c.awake-patience, cause)
}

// answeredHeartbeat counts an answer toward the reads' evidence. The library numbers the heartbeats that confirm reads.
func (c *Core) answeredHeartbeat(m *raftpb.Message) {
	if c.leading != nil && m.GetTerm() == c.leading.term && len(m.GetContext()) == 8 {
		c.leading.reads.Answered(m.GetFrom(), binary.LittleEndian.Uint64(m.GetContext()))
	}
}

// withEvidence gives a leader's answer to a read once that has its evidence, if the term lasts so long.
func (c *Core) withEvidence(answer func()) {
	if c.leading != nil {
		c.leading.reads.Hold(c.situation(), c.Self.ID, answer)
	}
}

// LookedAtLedger answers World.LookAtLedger with the ledger's term.
func (c *Core) LookedAtLedger(asked, found uint64, err error) {
	if c.leading != nil && c.leading.term == asked {
		c.leading.reads.Looked(c.situation(), found, err)
	}
}

// finishRead takes an index that a leader has confirmed. The entry there is of that leader's term.
func (c *Core) finishRead(context []byte, at model.Position) {
	seq, ours := bytes.CutPrefix(context, bootBytes(c.Boot))
	if !ours || len(seq) != 8 {
		return
	}
	if round := binary.BigEndian.Uint64(seq); c.epochRefusal(c.mayAnswer) == nil {
		c.reads.Confirmed(round, at, c.Replica.Confirm)
	} else { // A restored cluster may have saved more.
		c.reads.Postponed(round, at, c.Replica.ConfirmLag)
	}
}

// staleness is how far this writer is behind its leader. Writers go by that among themselves, even while clients are given no bound.
func (c *Core) staleness() time.Duration { return c.Replica.Lag(c.Clock.Now) }
