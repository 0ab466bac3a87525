package state

import (
	"math"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Only the archive shows a promotion's fence, so a plain commit could be confirmed behind it. A promotion therefore announces
// itself, and the leader's ticks repeat that. From the first such tick on, every commit waits for the archive.
//
// That ends only once the archive has a tick which takes the announcement back. So if the archive ends for good in a state in
// which a move is announced, no later commit is ever confirmed.

// announcement is the index that the archive must have before commits are plain again, or zero if they are.
type announcement uint64

const announced announcement = math.MaxUint64

// after returns what the tick at an index leaves.
func (a announcement) after(tick *logpb.Tick, index uint64) announcement {
	switch {
	case tick.GetMoveAnnounced():
		return announced
	case a == announced:
		return announcement(index)
	case uint64(a) <= tick.GetArchivedThrough():
		return 0
	}
	return a
}

// MoveAnnounced reports whether no later commit is confirmed unless the archive goes on beyond this state.
func (v *View) MoveAnnounced() bool { return v.move == announced }
