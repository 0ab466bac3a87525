package parquetfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/foreign"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// An adopted file has the same Reader as the engine's own. Package foreign stands in for its footer and its pages.

// OpenFile is Open for a file of the catalog, which may be an adopted one.
func OpenFile(ctx context.Context, fetch Fetch, file *model.File) (*Reader, error) {
	return openFile(ctx, object{fetch: fetch, lead: TailBytes}, file)
}

// OpenSparingly is OpenFile for a reader that wants only a few of the columns. It first fetches so many bytes of the end.
func OpenSparingly(ctx context.Context, fetch Fetch, file *model.File, tailBytes int64) (*Reader, error) {
	return openFile(ctx, object{fetch: fetch, lead: tailBytes, gap: gapBytes}, file)
}

func openFile(ctx context.Context, o object, file *model.File) (*Reader, error) {
	if !foreign.IsMeta(file.Meta) {
		return open(ctx, o, int64(file.Bytes))
	}
	if err := o.fetchUnsealedFooter(ctx, int64(file.Bytes)); err != nil {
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
	for _, g := range r.foreign.Groups {
		group := rowGroup{span: g.Span, rows: g.Rows, chunks: make([]chunk, len(g.Chunks))}
		for i, c := range g.Chunks {
			group.chunks[i] = chunk{bytes: byteRange{c.Start, c.End}, unpacked: c.Unpacked, values: c.Values, least: c.Least, most: c.Most}
		}
		r.groups = append(r.groups, group)
	}
	return r, nil
}

func (o *object) fetchUnsealedFooter(ctx context.Context, size int64) error {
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

// Describe returns what the catalog must know of a file that is to be adopted. Its span is not known yet, and must be all
// time. If the footer does not bound the times, they are read.
func Describe(ctx context.Context, fetch Fetch, pool model.Cores, file *model.File, sample bool) (model.Original, error) {
	const footerFraction = 512
	o := object{fetch: fetch, lead: min(blockBytes+int64(file.Bytes)/footerFraction, TailBytes)}
	if err := o.fetchUnsealedFooter(ctx, int64(file.Bytes)); err != nil {
		return model.Original{}, err
	}
	r, err := cores.Do(ctx, pool, func() (*Reader, error) { return parseAdopted(o, file) })
	if err != nil {
		return model.Original{}, err
	}
	found := model.Original{Description: model.Description{Span: model.Span{Min: math.MaxInt64, Max: math.MinInt64}, Rows: r.Rows(), Meta: file.Meta}}
	for number := range r.groups {
		span, err := r.exactSpan(ctx, pool, number)
		if err != nil {
			return model.Original{}, err
		}
		found.Span = model.Span{Min: min(found.Span.Min, span.Min), Max: max(found.Span.Max, span.Max)}
	}
	for _, c := range r.columns[1:] {
		found.Columns = append(found.Columns, points.ColumnName(c.Name, c.kind()))
	}
	found.TagValues = r.foreign.FolderValues()
	found.Remarks, err = r.remarks(ctx, pool, sample)
	return found, err
}

// remarks help an operator to see that a tag is missing, which would make series overwrite each other.
func (r *Reader) remarks(ctx context.Context, pool model.Cores, sample bool) (remarks []string, _ error) {
	for _, c := range r.columns {
		if c.kind() != 0 {
			remarks = append(remarks, fmt.Sprintf("the column %q becomes a field of the type %s", c.Name, c.Role))
		}
	}
	for _, name := range r.foreign.OtherFolders {
		remarks = append(remarks, fmt.Sprintf("the folder %q is no tag, so any rows that differ only in it overwrite each other", name))
	}
	if !sample || len(r.groups) == 0 {
		return remarks, nil
	}
	first := r.Group(0, Projection{NoCells: true})
	if err := first.Fetch(ctx); err != nil {
		return nil, err
	}
	_, err := cores.Do(ctx, pool, func() (any, error) { return nil, first.DecodeRows(new(points.Vectors)) })
	if 3*first.adopted.Repeated() >= first.rows {
		remarks = append(remarks, "MANY ROWS REPEAT THE TAGS AND TIME OF ANOTHER, and only the last counts: check that no --tag is missing")
	}
	return remarks, err
}

func (r *Reader) exactSpan(ctx context.Context, pool model.Cores, number int) (model.Span, error) {
	g := &r.foreign.Groups[number]
	if g.Bounded {
		return g.Span, nil
	}
	source, err := r.object.sourceWith(ctx, []byteRange{r.groups[number].chunks[0].bytes})
	if err != nil {
		return model.Span{}, err
	}
	times, err := cores.Do(ctx, pool, func() ([]int64, error) { return r.foreign.Times(source, number) })
	if err != nil {
		return model.Span{}, err
	}
	return model.Span{Min: slices.Min(times), Max: slices.Max(times)}, nil
}

// Prepare is for a caller that is about to read some groups. It may read through an adopted file first, so that
// each group need not read all the others. The memory may be nil.
func (r *Reader) Prepare(ctx context.Context, groups []int, only Projection, pool model.Cores, memory model.Memory) error {
	if r.foreign == nil {
		return nil
	}
	survey := r.foreign.Survey(groups, r.Group(groups[0], only).wanted)
	if survey == nil {
		return nil
	}
	if memory != nil {
		held, err := memory.Reserve(ctx, "", survey.Bytes())
		if err != nil {
			return err
		}
		defer held.Release()
	}
	return survey.Run(func(chunks []foreign.Chunk, work func(foreign.Source) error) error {
		source, err := r.object.sourceWith(ctx, withRanges(nil, chunks))
		if err == nil {
			_, err = cores.Do(ctx, pool, func() (any, error) { return nil, work(source) })
		}
		return err
	})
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
		return o.get(ctx, byteRange{c.Start, c.End})
	}, err
}
