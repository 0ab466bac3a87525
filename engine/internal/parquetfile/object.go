package parquetfile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/tasks"
)

const (
	// TailBytes are fetched on opening. They hold the footer, and the whole of a busy writer's flush.
	TailBytes = 1 << 20
	// Neighbouring ranges share a request of up to joinedBytes.
	joinedBytes     = 8 << 20
	parallelFetches = 8
	// A sparing reader still takes up to gapBytes that it has no use for, if that saves a request.
	gapBytes = 64 << 10
)

// SparingTailBytes returns how much of an object OpenSparingly fetches: all of a small one, and of any other about its footer
// and what a rollup stores before that.
func SparingTailBytes(size int64) int64 {
	const footerFraction, keysFraction = 512, 24
	if size <= 4*gapBytes {
		return size
	}
	return min(3*blockBytes/2+size/footerFraction+min(size/keysFraction, gapBytes), TailBytes)
}

// FooterTailBytes is SparingTailBytes for about the footer alone. A fetch is widened to whole blocks of the checksum table.
func FooterTailBytes(size int64) int64 {
	const leastFooterBytes, footerFraction = 4 << 10, 512
	return min(leastFooterBytes+size/footerFraction, TailBytes)
}

// Fetch reads a range of an object.
type Fetch func(ctx context.Context, offset, length int64) ([]byte, error)

// object gives out only bytes that the file's checksum table, if it has one, vouches for.
type object struct {
	fetch     Fetch
	tail      extent
	checksums checksums
	// It fetches lead bytes before those of the footer that it needs, and joins ranges that are up to gap apart.
	lead, gap int64
}

// byteRange excludes its end.
type byteRange struct{ start, end int64 }

// extent is a fetched range of the object, addressed by the object's own offsets.
type extent struct {
	offset int64
	data   []byte
}

func (e extent) end() int64 { return e.offset + int64(len(e.data)) }

func (e extent) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(e.data).ReadAt(p, offset-e.offset)
}

// openObject fetches a tail that holds the footer.
func openObject(ctx context.Context, o object, size int64) (_ object, err error) {
	o.tail = extent{offset: size}
	if o.checksums, err = readChecksums(size, func(offset int64) ([]byte, error) { return o.from(ctx, offset) }); err != nil {
		return o, err
	}
	return o, o.checksums.check(o.tail)
}

// from returns the object from an offset to its end, and keeps that as its tail.
func (o *object) from(ctx context.Context, offset int64) ([]byte, error) {
	if offset < 0 || offset > o.tail.end() {
		return nil, errors.New("the file is damaged: its footer points outside it")
	}
	if offset < o.tail.offset {
		more, err := o.get(ctx, byteRange{max(0, offset-o.lead) / blockBytes * blockBytes, o.tail.offset})
		if err != nil {
			return nil, err
		}
		o.tail = extent{more.offset, append(slices.Clip(more.data), o.tail.data...)}
	}
	return o.tail.data[offset-o.tail.offset:], nil
}

func (o *object) get(ctx context.Context, r byteRange) (extent, error) {
	data, err := o.fetch(ctx, r.start, r.end-r.start)
	if err != nil {
		return extent{}, err
	}
	if int64(len(data)) != r.end-r.start {
		return extent{}, io.ErrUnexpectedEOF
	}
	e := extent{r.start, data}
	return e, o.checksums.check(e)
}

// getAll returns an extent for each of the ranges. It joins those that follow each other.
func (o *object) getAll(ctx context.Context, ranges []byteRange) ([]extent, error) {
	if len(ranges) == 0 {
		return nil, nil
	}
	extents := make([]extent, len(ranges))
	fetches, ctx := tasks.WithContext(ctx)
	fetches.SetLimit(parallelFetches)
	for i := 0; i < len(ranges); {
		if ranges[i].start >= o.tail.offset {
			extents[i] = o.tail
			i++
			continue
		}
		first, joined := i, o.blocksOf(ranges[i])
		for i++; i < len(ranges) && ranges[i].start >= ranges[i-1].start && ranges[i].start <= min(joined.end+o.gap, o.tail.offset-1) && joined.end-joined.start < joinedBytes; i++ {
			joined.end = o.blocksOf(ranges[i]).end
		}
		served := extents[first:i]
		fetches.Go(func() error {
			e, err := o.get(ctx, joined)
			for i := range served {
				served[i] = e
			}
			return err
		})
	}
	return extents, fetches.Wait()
}

func (o *object) blocksOf(r byteRange) byteRange {
	return byteRange{r.start / blockBytes * blockBytes, min(blocksIn(r.end)*blockBytes, o.tail.end())}
}
