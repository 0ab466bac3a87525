package archive

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// Next asks at once for so many segments behind a cursor, and returns those that follow it with no gap. The last may be a stopper.
//
// It returns none both at the chain's end and where the chain has been trimmed, damaged or written again, and cannot tell which.
func (c Chain) Next(ctx context.Context, after Cursor, most int) (following []*Segment, _ error) {
	segments, failures := make([]*Segment, most), make([]error, most)
	_ = machine.Each(c.Runtime, segments, func(i int, _ *Segment) error {
		segments[i], failures[i] = c.Read(ctx, after.Number+1+uint64(i))
		return nil
	})
	for i, s := range segments {
		switch err := failures[i]; {
		case isLost(err), err != nil && i > 0:
			return following, nil
		case err != nil:
			return nil, err
		case s.Stopper:
			return append(following, s), nil
		case s.After != after:
			return following, nil
		}
		following, after = append(following, s), s.Cursor
	}
	return following, nil
}

// FenceFrom ends a chain that may be growing, given a recent segment of it. Nothing is archived once it has returned nil.
//
// A distant process could lose the race for the next key for ever. So unless the lead is zero, it then puts a stopper so many keys
// ahead, at which the writers stop. They may stop sooner, so it still goes on until a stopper follows the last segment.
func (c Chain) FenceFrom(ctx context.Context, last Cursor, lead int, movesTo string) error {
	const leastWidth = 8
	var ahead uint64
	for {
		stands, err := c.Extend(ctx, &Segment{After: last, Stopper: true, MovesTo: movesTo})
		if err != nil {
			return err
		}
		if stands.Stopper && stands.Cursor.Number == last.Number+1 {
			return c.withdraw(ctx, ahead, stands.Cursor.Number)
		}
		if lead > 0 && ahead == 0 {
			ahead, err = c.putAhead(ctx, last.Number+uint64(lead), movesTo)
			lead *= 2
		}
		if err != nil {
			return err
		}
		following, err := c.Next(ctx, last, max(lead, leastWidth))
		if err != nil {
			return err
		}
		if len(following) == 0 {
			return errors.New("the archive goes on beyond a segment that is lost")
		}
		for _, s := range following {
			if s.Stopper {
				return c.withdraw(ctx, ahead, s.Cursor.Number)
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
	if errors.Is(err, bucket.ErrPrecondition) {
		return 0, nil
	}
	return number, err
}

// withdraw deletes a stopper that lies beyond the one that has ended the chain, so that the gap is not taken for a loss.
func (c Chain) withdraw(ctx context.Context, ahead, stopper uint64) error {
	if ahead > stopper {
		_ = c.Store.Delete(ctx, []string{c.Key(ahead)}) // The chain has ended either way.
	}
	return nil
}
