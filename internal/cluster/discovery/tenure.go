package discovery

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// vacancy is how long a witness must stay unchanged for its process to count as gone.
const vacancy = 5 * timers.Witness / 2

// ErrTwin is the reason to stop for one of two processes that have the id of a sole writer.
var ErrTwin = errors.New("the bucket shows another process running on a copy of this directory")

// Tenure keeps a sole writer from running twice. It has no peer to hear both processes, so its witness serves
// as a lease: a process takes part only once it has written that, and stops when another has. It is the
// ledger that keeps one which has lost the lease, and cannot know, from saving.
//
// A process that has locked the very directory of the last one knows that to be gone. With that one's address, and all
// that it witnessed, it takes the lease at once. Any other waits to see that the witness is vacant, and stops if it is not.
type Tenure struct {
	*Keeper
	// Last is the end of this process's log when it started.
	Last model.Position

	// seen is the other process's witness, which has been so since seenAt, after so many changes.
	seen    Witness
	seenAt  time.Time
	changes int
}

// Held reports whether this process has taken the lease.
func (t *Tenure) Held() bool { return t.written }

// Renew is Raise for a sole writer. While it waits for the lease it writes nothing.
func (t *Tenure) Renew(ctx context.Context, progress Progress, now time.Time) error {
	return t.raise(ctx, progress, func(other Witness) (bool, error) { return t.mayReplace(other, now) })
}

// Watch is Renew for a process that lacks saved changes. That one can never lead, so it leaves the lease to one that
// holds them, and stops once that shows itself.
func (t *Tenure) Watch(ctx context.Context, now time.Time) error {
	stored, _, err := readOwn[Witness](ctx, t.store, layout.WitnessKey(t.own.Writer))
	if err == nil && stored.Cluster == t.own.Cluster && stored.Boot != t.own.Boot {
		_, err = t.mayReplace(stored, now)
	}
	return err
}

func (t *Tenure) mayReplace(other Witness, now time.Time) (bool, error) {
	switch {
	case t.written && other.Term < t.own.Term: // A successor keeps what was witnessed, so this is an old version, put back.
		return true, nil
	case t.written:
		return false, ErrTwin
	case t.seenAt.IsZero() && other.Directory == t.own.Directory && other.Address == t.own.Address && !trust.Newer(other.Commit, t.Last):
		return true, nil
	case other == t.seen:
		return now.Sub(t.seenAt) >= vacancy, nil
	case t.changes == 2: // One was the first sight, and one may have been the last write of a process that has ended.
		return false, ErrTwin
	}
	t.seen, t.seenAt, t.changes = other, now, t.changes+1
	return false, nil
}
