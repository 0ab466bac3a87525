package timers

import (
	"testing"
	"time"
)

const promised = 10 * time.Second

func TestTheWorstChainsStayInsideThePromise(t *testing.T) {
	const (
		// The last of seven candidates stands, after a vote that split. Each waits half a ballot longer.
		election = 6*Turn + MinBallot + 6*MinBallot/2
		// A leader fails, tries a handover, and steps down.
		stuck = ConfirmLinks + Handover + Pulse
		// A hung disk must be four times worse than successors whose peak is at its cap of four.
		hung = 4*4*SlowDisk + Confirm + Handover
	)
	for name, chain := range map[string]time.Duration{
		"three of seven lead in turn, and none gets an entry through":                 MaxSilence + 3*(stuck+election) + election,
		"a leader's disk hangs among disks that were sick just now":                   MaxSilence + election + hung + election,
		"the writer that stepped down is the only one that can win":                   stuck + Rest + MaxBallot + election,
		"a stuck leader is followed by one whose disk hangs":                          stuck + election + hung + election,
		"all restart, the bucket is silent, and the longest log cannot win":           Presence + SilentBucket + Caution + MaxBallot + election,
		"a leader is cut off, and the vote splits until the ballot is at its longest": MaxSilence + QuorumCheck + 3*MaxBallot + election,
		"a cut heals, with every connection dead and a handshake under way":           DeadRoute + Handshake + Redial + MaxSilence + MaxBallot + election,
		"all writers move, and the first search of the bucket hangs":                  SilentBucket + MaxHedge + MaxSearch + Redial + MaxBallot + election,
		"the majority needs a snapshot, whose first source falls silent":              MaxSilence + election + SilentSnapshot + Retry,
		"a leader crashes on the longest links, and five round trips follow":          MaxSilence + election + 5*MaxRoundTrip,
		"a leader's words come late, and then it counts as silent":                    LateLeader + MaxSilence + MaxBallot + election,
		"a leader loses the bucket, and the only other writer has just had trouble":   Witness/2 + 2*SlowBucket + 3*ConfirmBucket + Handover + election,
		"a reader's feed falls silent with the leader, and so does its next":          MaxSilence + election + 2*(MaxFeedSilence+SecondDial),
	} {
		if chain > promised {
			t.Errorf("%s: %v", name, chain)
		}
	}
}

func TestEachWaitOutlastsWhatItWaitsFor(t *testing.T) {
	for name, holds := range map[string]bool{
		"a follower waits out a lost heartbeat":                      MinSilence > 2*Heartbeat+Tick,
		"a follower waits out a pause of a quarter of a second":      Silence >= 250*ms+2*Heartbeat+2*Tick,
		"a shared fault shows in a pulse before it is judged":        Confirm > Pulse+Tick,
		"a peer stays present over several lost pulses":              Presence > 4*Pulse,
		"a stuck leader has tried to save something":                 ConfirmLinks > 2*Clock,
		"three stuck leaders in a row are all still resting":         Forgiven > 3*(ConfirmLinks+Handover),
		"a request waits out the election after the longest silence": Answer > MaxSilence+NoLeader,
		"the chains allow for any wait that an operator sets":        MaxSilence >= RaisedSilence,
		"a change waits out the failover after such a wait":          NoLeader > RaisedSilence+6*Turn+2*MinBallot,
		"a change without a majority is refused within 2 s":          NoLeader+Presence <= 2*time.Second,
		"a change behind a full backlog is answered":                 Answer > Backlog+NoLeader,
		"a store that takes one write a second is not failing":       BusyLedger > time.Second+2*LedgerGap,
		"an idle connection is not taken for dead":                   DeadRoute > 4*Keepalive,
	} {
		if !holds {
			t.Error(name)
		}
	}
}
