package node

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// Each tick names the newest segment of the archive. So every disk knows, to within a moment of a crash, of an object that
// the bucket must have. If it does not, it has been put back to an older copy, or has lost objects in some other way.

// namedSegment returns the newest segment that a tick in a log names, or nil.
func namedSegment(log []*raftpb.Entry) *logpb.SegmentName {
	for _, e := range slices.Backward(log) {
		if e.GetType() != raftpb.EntryNormal {
			continue
		}
		if named := state.TickIn(e.GetData()).GetArchived(); named != nil {
			return named
		}
	}
	return nil
}

// compareNamed returns once the bucket has shown whether it has the segment that this writer's log named at the start.
func (w *writer) compareNamed(ctx context.Context) error {
	named := w.node.named.Load()
	for named != nil {
		lacks, err := lacksSegment(ctx, w.archiver.chain, named)
		if err == nil && lacks {
			w.cfg.Logger.Warn("the bucket lacks a segment that it once had, so it may be an older copy", "segment", w.archiver.chain.Key(named.GetNumber()))
			return w.node.noteObjectsLost()
		}
		if err == nil || w.cfg.Runtime.Sleep(ctx, timers.Witness/2) != nil {
			break
		}
	}
	return nil
}

// lacksSegment goes by the checksum too, since writers that started sooner may have written the lost end again.
func lacksSegment(ctx context.Context, chain archive.Chain, named *logpb.SegmentName) (bool, error) {
	s, err := chain.Read(ctx, named.GetNumber())
	switch {
	case err == nil:
		return s.Cursor.Sum != named.GetSum(), nil
	case errors.Is(err, archive.ErrDamaged), errors.Is(err, bucket.ErrDenied): // It proves nothing, and never will.
		return false, nil
	case !errors.Is(err, bucket.ErrNotFound):
		return false, err
	}
	numbers, err := chain.Numbers(ctx)
	trimmed := len(numbers) > 0 && numbers[len(numbers)-1] > named.GetNumber()
	return !trimmed, err
}

// noteObjectsLost has the objects of the newest files looked for, now and at each start until they are found.
func (n *Node) noteObjectsLost() error {
	n.vouched.Store(0)
	n.objectsLost.Store(true)
	n.unchecked.Store(&unchecked{lookingForObjects})
	return n.amendIdentity(func(id *identity) { id.Index, id.ObjectsLost = 0, true })
}
