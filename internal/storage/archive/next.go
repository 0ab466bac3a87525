package archive

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/machine"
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
