package archive

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// Survey finds the last place at which a chain cannot be replayed. It remembers the segments that it has found sound, and
// reads one again only if the listing shows that it has changed. So a survey that runs out of time is carried on by the next.
type Survey struct{ sound atomic.Pointer[versions] }

// versions holds a digest of what a listing says of each segment, by its number.
type versions map[uint64]uint64

// WholeAfter returns the index at which the last gap ends, or zero if there is none after the index since. A gap is a segment
// that is missing or damaged, or the entries for which a checkpoint stands in. If the chain ends with one, the index is
// above all others. Along with an error it returns the end of any gap that the listing shows.
func (s *Survey) WholeAfter(ctx context.Context, c Chain, since uint64) (uint64, error) {
	listed, err := c.versions(ctx)
	if err != nil {
		return 0, err
	}
	numbers := slices.Sorted(maps.Keys(listed))
	missing, err := c.lastMissing(ctx, numbers)
	if err != nil {
		return 0, err
	}
	sound := s.unchanged(listed)
	defer s.sound.Store(&sound)
	unread := slices.DeleteFunc(slices.Clone(numbers), func(number uint64) bool { return sound[number] != 0 })
	slices.Reverse(unread)
	for segment, err := range c.ReadEach(ctx, slices.Values(unread)) {
		number := unread[0]
		unread = unread[1:]
		switch {
		case isLost(err):
			if end, err := c.endOfGap(ctx, numbers, number); end > 0 || err != nil {
				return max(missing, end), err
			}
		case err != nil, segment.Cursor.Last.Index <= since:
			return missing, err
		case segment.Resume != nil && number > 1:
			return max(missing, segment.Start().Index), nil
		default:
			sound[number] = listed[number]
		}
	}
	return missing, nil
}

// unchanged returns the listed segments that an earlier survey has found sound.
func (s *Survey) unchanged(listed versions) versions {
	same := versions{}
	if earlier := s.sound.Load(); earlier != nil {
		for number, version := range *earlier {
			if listed[number] == version {
				same[number] = version
			}
		}
	}
	return same
}

func (c Chain) versions(ctx context.Context) (versions, error) {
	listed := versions{}
	for o, err := range bucket.Objects(ctx, c.Store, layout.SegmentPrefix(c.Cluster, c.Epoch)) {
		if err != nil {
			return nil, err
		}
		if number, ok := layout.SegmentNumber(c.Cluster, c.Epoch, o.Key); ok {
			listed[number] = xxhash.Sum64String(fmt.Sprintln(o.Key, o.Size, o.ETag))
		}
	}
	return listed, nil
}

// lastMissing returns the end of the last gap that the numbers alone show, or zero.
func (c Chain) lastMissing(ctx context.Context, numbers []uint64) (end uint64, err error) {
	for i := len(numbers) - 1; i > 0 && end == 0 && err == nil; i-- {
		if numbers[i] != numbers[i-1]+1 {
			end, err = c.endOfGap(ctx, numbers, numbers[i]-1)
		}
	}
	return end, err
}

// endOfGap returns the index from which the chain goes on behind a lost segment, or zero if it has been mended.
func (c Chain) endOfGap(ctx context.Context, numbers []uint64, lost uint64) (uint64, error) {
	at, _ := slices.BinarySearch(numbers, lost)
	after, err := c.firstSound(ctx, slices.All(numbers[at:]))
	if isLost(err) {
		return math.MaxInt64, nil
	} else if err != nil {
		return 0, err
	}
	before, err := c.firstSound(ctx, slices.Backward(numbers[:at]))
	if err != nil && !isLost(err) || after.mends(before) {
		return 0, err
	}
	return after.Start().Index, nil
}

// firstSound returns bucket.ErrNotFound if all of the segments are lost.
func (c Chain) firstSound(ctx context.Context, numbers iter.Seq2[int, uint64]) (*Segment, error) {
	for _, number := range numbers {
		if s, err := c.Read(ctx, number); !isLost(err) {
			return s, err
		}
	}
	return nil, bucket.ErrNotFound
}
