package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// readAhead is the most segments that are fetched at once. A reader starts with one, and gets one more for each that it
// takes, since many stop at the first.
const readAhead = 64

// readAheadBytes bounds them too, if they are as large as the one that was last taken.
const readAheadBytes = 32 << 20

var (
	// ErrHole says that a segment is missing or damaged, though a later one is there. Keelson leaves no hole, but
	// a copy of a bucket may have one.
	ErrHole = errors.New("the archive has a hole")
	// ErrTrimmed says that the chain no longer reaches back so far.
	ErrTrimmed = errors.New("the archive does not reach back so far")
)

// Numbers lists the segments that are in the bucket, oldest first.
func (c Chain) Numbers(ctx context.Context) ([]uint64, error) {
	var numbers []uint64
	for o, err := range bucket.Objects(ctx, c.Store, layout.SegmentPrefix(c.Cluster, c.Epoch)) {
		if err != nil {
			return nil, err
		}
		if number, ok := layout.SegmentNumber(c.Cluster, c.Epoch, o.Key); ok {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}

// From yields, in order, the segments from the one that holds what follows an index to the one at end. The first may
// begin before that index. An error ends the sequence: it is ErrTrimmed, ErrHole or ErrFork unless the bucket failed.
func (c Chain) From(ctx context.Context, after uint64, end Cursor) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		if after >= end.Last.Index {
			return
		}
		numbers, err := c.Numbers(ctx)
		if err != nil {
			yield(nil, err)
			return
		}
		// A stopper behind a segment that was damaged begins where that one does.
		numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return number > end.Number })
		first, err := c.find(ctx, numbers, after)
		if err != nil {
			yield(nil, err)
			return
		}
		c.follow(ctx, first, end)(yield)
	}
}

// follow is From, given the first segment's number.
func (c Chain) follow(ctx context.Context, first uint64, end Cursor) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		var previous *Segment
		var hole error
		for s, err := range c.ReadEach(ctx, count(first, end.Number)) {
			switch {
			case isLost(err):
				hole = cmp.Or(hole, fmt.Errorf("%w: %w", ErrHole, err))
				continue
			case err != nil:
			case hole != nil && !s.mends(previous):
				s, err = nil, hole
			case hole == nil && previous != nil && s.After != previous.Cursor, s.Cursor.Number == end.Number && s.Cursor != end:
				s, err = nil, fmt.Errorf("%w at %s", ErrFork, c.Key(s.Cursor.Number))
			}
			previous, hole = s, nil
			if !yield(s, err) || err != nil {
				return
			}
		}
		if hole != nil {
			yield(nil, hole)
		}
	}
}

// mends reports whether a segment follows some that its writer could not read, and holds again all that came after an earlier one.
func (s *Segment) mends(earlier *Segment) bool {
	return earlier != nil && s.After.Sum == 0 && s.After.Last == earlier.Cursor.Last
}

func isLost(err error) bool { return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, ErrDamaged) }

func count(first, last uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for number := first; number <= last; number++ {
			if !yield(number) {
				return
			}
		}
	}
}

// find returns the last of the segments that begins at or before an index. It goes by where each begins, and not by
// where it ends: a segment that was created on a freed key begins where the true one did, but may end much later.
func (c Chain) find(ctx context.Context, numbers []uint64, index uint64) (found uint64, _ error) {
	for len(numbers) > 0 {
		middle := len(numbers) / 2
		switch s, err := c.Read(ctx, numbers[middle]); {
		case isLost(err):
			numbers = slices.Concat(numbers[:middle], numbers[middle+1:])
		case err != nil:
			return 0, err
		case s.After.Last.Index <= index:
			found, numbers = numbers[middle], numbers[middle+1:]
		default:
			numbers = numbers[:middle]
		}
	}
	if found == 0 {
		return 0, fmt.Errorf("%w: it lacks index %d", ErrTrimmed, index+1)
	}
	return found, nil
}

// ReadEach yields what Read returns for each number, in order, and fetches ahead. It goes on after an error, and
// does not check that the segments follow one another.
func (c Chain) ReadEach(ctx context.Context, numbers iter.Seq[uint64]) iter.Seq2[*Segment, error] {
	type fetch struct {
		machine.Group
		segment *Segment
		err     error
	}
	return func(yield func(*Segment, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var ahead []*fetch
		defer func() {
			cancel()
			for _, f := range ahead {
				f.Wait()
			}
		}()
		width := 1
		yieldOldest := func() bool {
			oldest := ahead[0]
			ahead[0], ahead = nil, ahead[1:]
			oldest.Wait()
			width = min(width+1, widthAfter(oldest.segment))
			return yield(oldest.segment, oldest.err)
		}
		for number := range numbers {
			f := &fetch{Group: c.Runtime.NewGroup()}
			f.Go(func() { f.segment, f.err = c.Read(ctx, number) })
			ahead = append(ahead, f)
			for len(ahead) >= width {
				if !yieldOldest() {
					return
				}
			}
		}
		for len(ahead) > 0 {
			if !yieldOldest() {
				return
			}
		}
	}
}

// widthAfter returns how many segments like this one may be fetched at once. It takes nil for one that was not read.
func widthAfter(s *Segment) int {
	bytes := 1
	if s != nil {
		for _, e := range s.Entries {
			bytes += len(e.Data)
		}
	}
	return min(max(readAheadBytes/bytes, 1), readAhead)
}
