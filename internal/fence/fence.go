// Package fence keeps the leader of an old term from changing a bucket that knows nothing of terms.
//
// Every job of a leader takes the same four steps:
//
//  1. Intend: commit the job, with the fresh keys it will write or the dead keys it will delete.
//  2. Gate: swap the head object (see [Gate]). A higher term there ends this leader's maintenance.
//  3. Act: create the reserved keys, or delete the dead ones.
//  4. Land: commit the result. This is the only point at which a job takes effect.
//
// S3 cannot tie one key to another, so a leader may pause between gate and act and wake in a later
// term. Its successor therefore puts a [Seal] on each key that an open job reserved before it swaps
// the head, and the late write gets 412. A late delete needs no fence: its keys can never be live
// again, and none of them holds a seal.
//
// This package has what acts on the bucket: the head, the gate and the seals. Package maintenance
// takes each job through the steps.
package fence

import (
	"context"
	"log/slog"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// Term is one term of a leader that has applied an entry of it.
type Term interface {
	Term() uint64
	// Propose commits a command, and never in another term. After any error but a *model.Refusal, the outcome is unknown.
	Propose(ctx context.Context, command []byte) (model.Position, error)
	// AwaitArchived returns nil once a restore would replay the log up to a saved index.
	AwaitArchived(ctx context.Context, index uint64) error
	// ArchiveNeedsCheckpoint reports whether the archive cannot go on until a new checkpoint has landed.
	ArchiveNeedsCheckpoint() bool
	// CheckArchiveEnd returns nil if the bucket shows just now that the archive has no fence, and nothing that this log lacks.
	CheckArchiveEnd(ctx context.Context) error
}

// Step is told how a wait at the gate goes, so that a leader which cannot pass is known to be behind.
type Step interface {
	Advance()
	Fail(error)
	End()
}

// Leader is what a Gate needs of its node.
type Leader struct {
	Node    string
	Term    Term
	View    func() *state.View
	Bucket  transfer.Store
	Runtime machine.Runtime
	Logger  *slog.Logger
	// Begin is called as a wait begins, and Fenced when the head has shut the term out.
	Begin  func() Step
	Fenced func()
}
