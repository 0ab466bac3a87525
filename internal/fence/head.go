package fence

import (
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// ShutsOut reports whether a job of an earlier term can write nothing once the head is replaced, since it has not passed
// the gate. The zero Head stands for none.
func ShutsOut(h layout.Head, job *logpb.Job, epoch uint64) bool {
	return h == layout.Head{} || h.Epoch == epoch && (h.Term < job.Term || h.Term == job.Term && h.Index < job.Index)
}

// WentPast reports whether a later leader has entered the head while a job was open. That leader may not have sealed it.
func WentPast(h layout.Head, job *logpb.Job, epoch uint64) bool {
	return h.Epoch == epoch && h.Term > job.Term
}

// ErrOvertaken says that the head comes from a future which this leader does not know. Either a
// later leader wrote it, or this cluster's log has been rolled back.
var ErrOvertaken = errors.New("the bucket is ahead of this log")

// CheckHead returns ErrOvertaken unless a leader of the given term and state may swap the head.
func CheckHead(h layout.Head, term uint64, view *state.View) error {
	switch roster := view.Roster(); {
	case h.Epoch < roster.Epoch:
		return nil
	case h.Cluster != roster.Cluster:
		return fmt.Errorf("%w: %s belongs to cluster %s", ErrOvertaken, layout.HeadKey, h.Cluster)
	case h.Epoch > roster.Epoch:
		return fmt.Errorf("%w: %s is in epoch %d, and the log in epoch %d", ErrOvertaken, layout.HeadKey, h.Epoch, roster.Epoch)
	case h.Term > term:
		return fmt.Errorf("%w: %s is in term %d, and the log in term %d", ErrOvertaken, layout.HeadKey, h.Term, term)
	case !view.Jobs().HasIntent(h.Term, h.Nonce, h.Index):
		return fmt.Errorf("%w: the log lacks the intent at index %d of term %d, which %s names", ErrOvertaken, h.Index, h.Term, layout.HeadKey)
	}
	return nil
}
