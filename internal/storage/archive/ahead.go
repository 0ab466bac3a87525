package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A distant promotion could lose the race for a busy chain's next key for ever. So it puts a stopper some keys ahead, at which the
// writers stop. That stopper ends nothing until they have reached it, and the keys before it are unused, and not lost.
//
// It is never taken back while it may be reached, since another promotion may already count on it.

// conflictPause lets an overlapping write end.
const conflictPause = 50 * time.Millisecond

// FenceFrom ends a chain that may be growing, given a recent segment of it, and returns the stopper. That may be another's.
//
// Unless the lead is zero, it answers a lost race with a stopper so many keys ahead. The writers may stop sooner, so it still
// goes on until a stopper follows the last segment. After an error they may yet run into either.
func (c Chain) FenceFrom(ctx context.Context, last Cursor, lead int, movesTo string) (*Segment, error) {
	const leastWidth = 8
	var ahead uint64
	for {
		stands, err := c.Extend(ctx, &Segment{After: last, Stopper: true, MovesTo: movesTo})
		overlaps := errors.Is(err, bucket.ErrConflict) // A writer is racing for the key.
		if err != nil && !overlaps {
			return nil, err
		}
		if !overlaps && stands.Stopper && stands.Cursor.Number == last.Number+1 {
			return c.withdraw(ctx, ahead, stands), nil
		}
		if lead > 0 && ahead == 0 {
			if ahead, err = c.putAhead(ctx, last.Number+uint64(lead), movesTo); err != nil {
				return nil, err
			}
			lead *= 2
		}
		following, err := c.Next(ctx, last, max(lead, leastWidth))
		switch {
		case err != nil || len(following) > 0:
		case overlaps:
			err = c.Runtime.Sleep(ctx, conflictPause)
		default:
			err = errors.New("the archive goes on beyond a segment that is lost")
		}
		if err != nil {
			return nil, err
		}
		for _, s := range following {
			if s.Stopper {
				return c.withdraw(ctx, ahead, s), nil
			}
			last = s.Cursor
		}
	}
}

// putAhead returns the number, or zero if the chain has reached it already.
func (c Chain) putAhead(ctx context.Context, number uint64, movesTo string) (uint64, error) {
	stopper := Segment{After: Cursor{Number: number - 1}, Stopper: true, MovesTo: movesTo}
	object, err := stopper.encode(c.Key(number), unixNano(c.Store.Time()))
	if err != nil {
		return 0, err
	}
	_, err = c.Store.Create(ctx, c.Key(number), object)
	if errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrConflict) {
		return 0, nil
	}
	return number, err
}

// withdraw deletes a stopper that lies beyond the one that has ended the chain, and returns the latter.
func (c Chain) withdraw(ctx context.Context, ahead uint64, stopper *Segment) *Segment {
	if ahead > stopper.Cursor.Number {
		_ = c.Store.Delete(ctx, []string{c.Key(ahead)}) // The chain has ended either way.
	}
	return stopper
}

// wasPutAhead reports whether a promotion has written the segment without knowing the one before it.
func (s *Segment) wasPutAhead() bool { return s.Stopper && s.MovesTo != "" && s.After.Sum == 0 }

// liesAhead reports whether a segment is a stopper that the writers have not reached.
func (c Chain) liesAhead(ctx context.Context, s *Segment) (bool, error) {
	if !s.wasPutAhead() {
		return false, nil
	}
	before, err := c.Read(ctx, s.After.Number)
	switch {
	case err == nil:
		return before.Stopper, nil
	case isLost(err):
		return errors.Is(err, bucket.ErrNotFound), nil
	}
	return false, err
}

// reached is Numbers without the stoppers that lie ahead. It also returns the last of those segments, if that can be read.
func (c Chain) reached(ctx context.Context) (numbers []uint64, last *Segment, err error) {
	if numbers, err = c.Numbers(ctx); err != nil {
		return nil, nil, err
	}
	for i, number := range slices.Backward(numbers) {
		last, err = c.Read(ctx, number)
		if isLost(err) {
			return numbers[:i+1], nil, nil
		}
		var ahead bool
		if err == nil && i > 0 { // One that stands alone is what a trim has left.
			ahead, err = c.liesAhead(ctx, last)
		}
		if !ahead {
			return numbers[:i+1], last, err
		}
	}
	return nil, nil, nil
}

// readNewest reads the segment that a listing has shown as the newest, or else the newest that does not lie ahead.
func (c Chain) readNewest(ctx context.Context, number uint64) (*Segment, error) {
	s, err := c.Read(ctx, number)
	if err != nil || !s.wasPutAhead() {
		return s, err
	}
	numbers, last, err := c.reached(ctx)
	if err != nil || last != nil {
		return last, err
	}
	return c.Read(ctx, slices.Max(append(numbers, 1))) // It says what is wrong.
}
