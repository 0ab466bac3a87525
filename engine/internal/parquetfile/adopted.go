package parquetfile

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/foreign"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

// An adopted file has the same Reader as the engine's own. Package foreign stands in for its footer and its pages.

// OpenFile is Open for a file of the catalog, which may be an adopted one. The objects may hold its checksum table.
func OpenFile(ctx context.Context, objects model.Objects, fetch Fetch, file *model.File) (*Reader, error) {
	return openFile(ctx, object{fetch: fetch, lead: TailBytes}, objects, file)
}

// OpenSparingly is OpenFile for a reader that wants only a few of the columns. It first fetches so many bytes of the end.
func OpenSparingly(ctx context.Context, objects model.Objects, fetch Fetch, file *model.File, tailBytes int64) (*Reader, error) {
	return openFile(ctx, object{fetch: fetch, lead: tailBytes, gap: gapBytes}, objects, file)
}

func openFile(ctx context.Context, o object, objects model.Objects, file *model.File) (_ *Reader, err error) {
	if !foreign.IsMeta(file.Meta) {
		return open(ctx, o, int64(file.Bytes))
	}
	o.checksums, err = looseChecksums(ctx, objects, file)
	if err != nil {
		return nil, err
	}
	if err := o.fetchForeignFooter(ctx, int64(file.Bytes)); err != nil {
		return nil, err
	}
	return parseAdopted(o, file)
}

// parseAdopted is given an object whose tail holds the footer.
func parseAdopted(o object, file *model.File) (_ *Reader, err error) {
	r := &Reader{object: o}
	if r.foreign, err = foreign.Open(r.object.tail, file); err != nil {
		return nil, err
	}
	if r.foreign.HasMetadata(footerKey) {
		return nil, errors.New("it is one of Keelson's own files, whose rows mean nothing without its catalog")
	}
	r.columns = []column{{"time", timeRole}}
	for _, c := range r.foreign.Columns[1:] {
		r.columns = append(r.columns, column{c.Name, cmp.Or(fieldRoles[c.Kind].name, tagRole)})
	}
	r.listAdoptedGroups()
	return r, nil
}

// Divide has the row groups of an adopted file read in parts of up to about so many bytes. It must come before any other use.
func (r *Reader) Divide(partBytes int64) error {
	if r.foreign == nil {
		return nil
	}
	err := r.foreign.Divide(partBytes)
	r.listAdoptedGroups()
	return err
}

func (r *Reader) listAdoptedGroups() {
	r.groups = nil
	for _, g := range r.foreign.Groups {
		group := rowGroup{span: g.Span, rows: g.Rows, chunks: make([]chunk, len(g.Chunks))}
		for i, c := range g.Chunks {
			group.chunks[i] = chunk{bytes: byteRange{c.Start, c.End}, unpacked: c.Unpacked, values: c.Values, least: c.Least, most: c.Most}
		}
		r.groups = append(r.groups, group)
	}
}

func (o *object) fetchForeignFooter(ctx context.Context, size int64) error {
	o.tail = extent{offset: size}
	trailer, err := o.from(ctx, max(size-trailerBytes, 0))
	switch end := string(trailer[max(len(trailer)-len(magic), 0):]); {
	case err != nil:
		return err
	case end == "PARE":
		return errors.New("it is encrypted")
	case end != magic || size < trailerBytes:
		return errors.New("it is not Parquet, or its end is missing")
	}
	_, err = o.from(ctx, size-footerLength(trailer))
	return err
}

// Prepare is for a caller that is about to read some groups. It may read through an adopted file first, so that
// each group need not read all the others. The memory may be nil.
func (r *Reader) Prepare(ctx context.Context, groups []int, only Projection, pool model.Cores, memory model.Memory) error {
	if r.foreign == nil {
		return nil
	}
	if err := r.checkBounds(ctx, r.foreign.DoubtfulRivals(groups), pool, memory); err != nil {
		return err
	}
	survey := r.foreign.Survey(groups, r.Group(groups[0], only).wanted)
	if survey == nil {
		return nil
	}
	return holding(ctx, memory, survey.Bytes(), func() error { return survey.Run(r.step(ctx, pool)) })
}

// RuleOut removes from some groups those that the unchecked footer of an adopted file says cannot carry the tags.
// It reads their tags first, and leaves a group in if the footer is wrong. The memory may be nil.
func (r *Reader) RuleOut(ctx context.Context, groups []int, tags map[string][]string, pool model.Cores, memory model.Memory) ([]int, error) {
	if r.foreign == nil {
		return groups, nil
	}
	doubtful := slices.DeleteFunc(slices.Clone(groups), func(group int) bool {
		return !r.foreign.BoundsInDoubt(group) || r.boundsAllow(group, tags, true)
	})
	if err := r.checkBounds(ctx, doubtful, pool, memory); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(groups, func(group int) bool { return !r.MayCarry(group, tags) }), nil
}

// checkBounds holds the tags of some groups of an adopted file against its footer.
func (r *Reader) checkBounds(ctx context.Context, groups []int, pool model.Cores, memory model.Memory) error {
	if len(groups) == 0 {
		return nil
	}
	checks, ctx := tasks.WithContext(ctx)
	checks.SetLimit(parallelFetches)
	for _, group := range groups {
		chunks := r.foreign.TagChunks(group)
		check := func(source foreign.Source) error { return r.foreign.CheckBounds(source, group) }
		bytes := r.object.missing(withRanges(nil, chunks)) + bytesPerCheckedRow*int64(r.groups[group].rows)
		checks.Go(func() error {
			return holding(ctx, memory, bytes, func() error { return r.step(ctx, pool)(chunks, check) })
		})
	}
	return checks.Wait()
}

// bytesPerCheckedRow covers whether a row has a tag, and whether that is within its bounds.
const bytesPerCheckedRow = 2

// holding does some work within a reservation, unless the memory is nil.
func holding(ctx context.Context, memory model.Memory, bytes int64, work func() error) error {
	if memory != nil {
		held, err := memory.Reserve(ctx, "", bytes)
		if err != nil {
			return err
		}
		defer held.Release()
	}
	return work()
}

// step holds no core while it fetches.
func (r *Reader) step(ctx context.Context, pool model.Cores) foreign.Step {
	return func(chunks []foreign.Chunk, work func(foreign.Source) error) error {
		source, err := r.object.sourceWith(ctx, withRanges(nil, chunks))
		if err == nil {
			_, err = cores.Do(ctx, pool, func() (any, error) { return nil, work(source) })
		}
		return err
	}
}

// adoptedGroup is what a Group of an adopted file has in the place of its extents.
type adoptedGroup struct {
	*foreign.Decoder
	source foreign.Source
}

// adoptedRanges returns the bytes that a group of an adopted file needs.
func (g *Group) adoptedRanges() (ranges []byteRange) {
	for _, i := range g.wanted {
		ranges = append(ranges, g.chunks[i].bytes)
	}
	return withRanges(ranges, g.adopted.RivalChunks(g.wanted))
}

// withRanges adds those of some chunks, and leaves each range that is not empty once, in order.
func withRanges(ranges []byteRange, chunks []foreign.Chunk) []byteRange {
	for _, c := range chunks {
		ranges = append(ranges, byteRange{c.Start, c.End})
	}
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	return slices.DeleteFunc(slices.Compact(ranges), func(r byteRange) bool { return r.start == r.end })
}

// missing counts the bytes of the ranges that are not within the tail.
func (o *object) missing(ranges []byteRange) (bytes int64) {
	for _, r := range ranges {
		if r.start < o.tail.offset {
			bytes += r.end - r.start
		}
	}
	return bytes
}

// sourceWith fetches some ranges, which are in order. The source fetches any other when it is asked for.
func (o *object) sourceWith(ctx context.Context, ranges []byteRange) (foreign.Source, error) {
	extents, err := o.getAll(ctx, ranges)
	return func(c foreign.Chunk) (io.ReaderAt, error) {
		if i := slices.Index(ranges, byteRange{c.Start, c.End}); i >= 0 {
			return extents[i], nil
		}
		return o.get(ctx, o.blocksOf(byteRange{c.Start, c.End}))
	}, err
}
