// Package rights decides what a reader or compactor may cause through its feed.
//
// A learner's word is never enough. Many pods hold one role's credential, and whoever has it can run
// a node that says anything. So a feed carries only the work of the role itself, and a client's
// change must reach a writer together with the client's own proof.
package rights

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// maxClaimBytes fits the longest key, table, shard, stripe tag and name. Open and failed
// claims stay in every node's memory, so they must be small.
const maxClaimBytes = 2 << 10

// keyBytes is what each further key may add.
const keyBytes = model.MaxKeyBytes + 3

// Learner is the far end of a feed.
type Learner struct {
	roster.Member
	// Boot is a random number that the process tells only to writers.
	Boot uint64
	// Certified is set if a certificate proved the role. Otherwise the cluster is on loopback, where
	// every program has every right.
	Certified bool
	// Source is that of its peer.Identity.
	Source string
}

// LearnerID returns the member id of the process that drew boot. Every learner can read the ids in
// the roster. If one could connect under another's id, it could say that it is leaving, and so evict it.
func LearnerID(boot uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, boot))
	return 1 + binary.BigEndian.Uint64(sum[:])>>1
}

// OwnsID reports whether the learner may speak for the member that it says it is.
func (l Learner) OwnsID() bool { return !l.Certified || l.ID == LearnerID(l.Boot) }

// Check refuses a request that is not the work of the learner's role. A reader may confirm reads. A
// compactor may also claim a compaction, and add to, renew or end a claim that is in its own name.
func (l Learner) Check(view *state.View, op *peerpb.Op) error {
	if !l.Certified {
		return nil
	}
	switch work := l.jobIn(op).(type) {
	case *logpb.JobsCommand_Claim:
		return l.checkClaim(work.Claim)
	case *logpb.JobsCommand_Copy_:
		return l.checkEnd(view, view.Jobs().Job(work.Copy.GetJob()))
	case *logpb.JobsCommand_Renew:
		return l.checkEnd(view, view.Jobs().Job(work.Renew))
	case *logpb.JobsCommand_End:
		return l.checkEnd(view, view.Jobs().Job(work.End.GetId()))
	}
	return l.CheckKind(op)
}

// CheckKind is the part of Check that holds in every state, and so at every writer. A learner applies it before it
// sends a request: once that is sent, a feed that closes would leave its outcome in doubt.
func (l Learner) CheckKind(op *peerpb.Op) error {
	reads := op.GetRead() && len(op.GetCommand()) == 0 && !orders(op)
	if !l.Certified || reads || l.jobIn(op) != nil {
		return nil
	}
	// The caller may well have the right. This reason makes every client try its next node.
	return model.Refuse(model.Unreachable,
		"%s is a %s, which cannot vouch for a caller's certificate: send changes to a writer, or send them with a token", l.Name, l.Role)
}

func orders(op *peerpb.Op) bool { return op.GetTransfer() != nil || op.GetRemove() != 0 }

// jobIn returns a compactor's change to a claim, or nil if the request is anything else.
func (l Learner) jobIn(op *peerpb.Op) any {
	var cmd logpb.Command
	if l.Role != model.Compactor || orders(op) || proto.Unmarshal(op.GetCommand(), &cmd) != nil {
		return nil
	}
	switch work := cmd.GetJobs().GetChange().(type) {
	case *logpb.JobsCommand_Claim, *logpb.JobsCommand_Copy_, *logpb.JobsCommand_Renew, *logpb.JobsCommand_End:
		return work
	}
	return nil
}

func (l Learner) checkClaim(claim *logpb.Job) error {
	const most = model.StripeCount
	switch keys := len(claim.GetOutputs()); {
	case claim.GetNode() != l.Name, claim.GetMember() != 0 && claim.GetMember() != l.ID:
		return model.Refuse(model.Denied, "%s may claim only in its own name", l.Name)
	case keys == 0 || keys > most || proto.Size(claim) > maxClaimBytes+(keys-1)*keyBytes:
		return model.Refuse(model.Invalid, "a claim reserves 1 to %d keys, and takes at most %d bytes with one", most, maxClaimBytes)
	}
	return nil
}

// MayEnd reports whether a claim is a compactor's to end: it has made it, or it has the name of a maker that is no member
// any more, as after a restart.
func MayEnd(view *state.View, compactor roster.Member, claim *logpb.Job) bool {
	_, present := view.Roster().Member(claim.GetMember())
	return claim.GetNode() == compactor.Name && (claim.GetMember() == compactor.ID || !present)
}

// checkEnd passes the end of a job that is not open, so that a resent landing gets its first answer.
// The state machine refuses any other, and any request to end a job of the leader.
func (l Learner) checkEnd(view *state.View, job *logpb.Job) error {
	if job != nil && !MayEnd(view, l.Member, job) {
		return model.Refuse(model.Denied, "the job is that of another process, named %s, and %s may end only its own", job.GetNode(), l.Name)
	}
	return nil
}
