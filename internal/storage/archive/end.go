package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// End is where a chain ends.
type End struct {
	// Cursor is that of the last segment which can be read and is no empty stopper, or zero.
	Cursor
	// Unread, if set, says that a later segment was written and cannot be read. It is an ErrHole.
	Unread error
	// Next is what the next segment must follow, or what the stopper does follow. After segments that could not be read,
	// it has the number of the last of those, and no checksum.
	Next Cursor
	// Fenced is set if a restore or a promotion has ended the chain. MovesTo is that of the stopper.
	Fenced  bool
	MovesTo string
}

// End finds the end of the chain from a whole listing. Of a chain that is growing, it finds one that it had meanwhile.
func (c Chain) End(ctx context.Context) (End, error) { return c.EndBeyond(ctx, 0) }

// EndBeyond is End for a chain that is known to have had the segment with a number.
func (c Chain) EndBeyond(ctx context.Context, known uint64) (End, error) {
	numbers, _, err := c.reached(ctx)
	if err != nil {
		return End{}, err
	}
	listed := slices.Max(append(numbers, 0))
	newest, err := c.newestFrom(ctx, listed)
	if err != nil {
		return End{}, err
	}
	end := End{Next: Cursor{Number: max(newest, known)}}
	for _, number := range slices.Backward(slices.AppendSeq(numbers, count(listed+1, newest))) {
		s, err := c.Read(ctx, number)
		if isLost(err) {
			continue
		}
		if err != nil {
			return End{}, err
		}
		if !s.Stopper {
			end.Cursor = s.Cursor
			break
		}
		end.Fenced, end.MovesTo, end.Next = true, s.MovesTo, s.After
		if len(s.Entries) > 0 {
			end.Cursor = s.Cursor
			break
		}
		if s.After.Sum != 0 {
			end.Cursor = s.After
			break
		}
	}
	if end.Number < end.Next.Number {
		end.Unread = fmt.Errorf("%w: its newest segment, %s, is damaged or missing", ErrHole, c.Key(end.Next.Number))
	}
	switch {
	case end.Fenced:
	case end.Unread != nil:
		end.Next.Last = end.Last
	default:
		end.Next = end.Cursor
	}
	return end, nil
}

// HasGrown reports whether a segment has been added since an End was found.
func (c Chain) HasGrown(ctx context.Context, since End) (bool, error) {
	if since.Fenced {
		return false, nil
	}
	return c.has(ctx, since.Next.Number+1)
}

// newestFrom returns the number of the last segment, given one that a listing has shown, or zero. It asks in steps that
// double, since a chain may grow faster than it can be followed.
func (c Chain) newestFrom(ctx context.Context, present uint64) (uint64, error) {
	for step, overshot := uint64(1), false; step > 0; {
		found, err := c.has(ctx, present+step)
		if err != nil {
			return 0, err
		}
		if found {
			present += step
		}
		overshot = overshot || !found
		if overshot {
			step /= 2
		} else {
			step *= 2
		}
	}
	return present, nil
}

func (c Chain) has(ctx context.Context, number uint64) (bool, error) {
	s, err := c.Read(ctx, number)
	switch {
	case isLost(err):
		return !errors.Is(err, bucket.ErrNotFound), nil
	case err != nil:
		return false, err
	}
	ahead, err := c.liesAhead(ctx, s)
	return !ahead, err
}
