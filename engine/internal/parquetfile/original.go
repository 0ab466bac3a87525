package parquetfile

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/foreign"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// checkedBytes of neighbouring columns are fetched together.
	checkedBytes = 16 << 20
	// bytesPerExaminedRow covers the keys of a row, their order, one of its cells and its place.
	bytesPerExaminedRow = 64
)

// Original reads a file that is to be adopted.
type Original struct {
	// FetchFooter reads the end of the object, and FetchRows the rest.
	FetchFooter, FetchRows Fetch
	Cores                  model.Cores
	Memory                 model.Memory

	reader *Reader
	meta   []byte
}

// Open reads the footer. A span that is not known yet must be all time.
func (o *Original) Open(ctx context.Context, file *model.File) error {
	const footerFraction = 512
	stored := object{fetch: o.FetchFooter, lead: min(blockBytes+int64(file.Bytes)/footerFraction, TailBytes)}
	if err := stored.fetchForeignFooter(ctx, int64(file.Bytes)); err != nil {
		return err
	}
	reader, err := cores.Do(ctx, o.Cores, func() (*Reader, error) { return parseAdopted(stored, file) })
	if err != nil {
		return err
	}
	o.reader, o.meta = reader.Through(o.FetchRows, nil), file.Meta
	return nil
}

// Rows is what the footer states.
func (o *Original) Rows() uint64 { return o.reader.Rows() }

// CheckNullFolders returns an error unless its series are named as in the table's earlier files.
// The tags are those of model.OriginalTask.NullIsValue.
func (o *Original) CheckNullFolders(nullIsValue []string) error {
	for _, tag := range o.reader.foreign.DisputedTags {
		if slices.Contains(nullIsValue, tag) {
			return fmt.Errorf("its folder spells a null of the tag %q as NULL, which an earlier release has put into this table as a value, so one series would become two: "+
				"drop the table with --erase and adopt all of its files again, but first copy to other keys any that were handed over", tag)
		}
	}
	return nil
}

// Outline goes by the footer. If that does not bound the times, they are read.
func (o *Original) Outline(ctx context.Context) (model.Outline, error) {
	span, err := o.span(ctx)
	return model.Outline{Span: span, Rows: o.Rows(), TagValues: o.reader.foreign.FolderValues(), MaybeTags: o.maybeTags(), Unmatched: o.reader.foreign.Unmatched}, err
}

// maybeTags names the fields of text or, if there are none, those of integers.
func (o *Original) maybeTags() (names []string) {
	for _, kind := range []points.Kind{points.Text, points.Integer} {
		for _, c := range o.reader.foreign.Columns {
			if c.Kind == kind {
				names = append(names, c.Name)
			}
		}
		if len(names) > 0 {
			break
		}
	}
	return names
}

// Describe returns what the catalog must know. Retention drops a file unread by its span, and one value that cannot be
// decoded stops the rollups of its table. So it reads every value, and holds each against the bounds in the footer.
func (o *Original) Describe(ctx context.Context, nonFiniteAsNull bool) (model.Original, error) {
	label, companion, err := o.reader.object.makeChecksums(ctx)
	if err != nil {
		return model.Original{}, err
	}
	var findings foreign.Findings
	for group := range o.reader.groups {
		if err := o.check(ctx, group, &findings); err != nil {
			return model.Original{}, err
		}
	}
	if len(findings.NotFinite) > 0 && !nonFiniteAsNull {
		return model.Original{}, fmt.Errorf("its column %q holds NaN or an infinity, which no point can: add --non-finite-as-null if they stand for no value", findings.NotFinite[0])
	}
	span, err := o.span(ctx)
	found := model.Original{
		Description: model.Description{Span: span, Rows: o.Rows(), Meta: foreign.WithChecksums(findings.AddTo(o.meta), label)},
		Companion:   companion,
		TagValues:   o.reader.foreign.FolderValues(),
	}
	for _, c := range o.reader.columns[1:] {
		found.Columns = append(found.Columns, points.ColumnName(c.Name, c.kind()))
		if c.kind() != 0 {
			found.Remarks = append(found.Remarks, fmt.Sprintf("the column %q becomes a field of the type %s", c.Name, c.Role))
		}
	}
	for _, name := range findings.NotFinite {
		found.Remarks = append(found.Remarks, fmt.Sprintf("the column %q holds NaN or infinite values, which give no point", name))
	}
	for _, name := range o.reader.foreign.OtherFolders {
		found.Remarks = append(found.Remarks, fmt.Sprintf("the folder %q is no tag, so its value is not kept", name))
	}
	return found, err
}

func (o *Original) check(ctx context.Context, group int, findings *foreign.Findings) error {
	chunks := o.reader.foreign.Groups[group].Chunks
	for from, to := 0, 0; from < len(chunks); from = to {
		for bytes := int64(0); to < len(chunks) && bytes < checkedBytes; to++ {
			bytes += chunks[to].End - chunks[to].Start
		}
		err := o.decode(ctx, group, chunks[from:to], func(source foreign.Source) (err error) {
			for column := from; column < to && err == nil; column++ {
				err = o.reader.foreign.Check(source, group, column, findings)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *Original) span(ctx context.Context) (_ model.Span, err error) {
	span := model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	for number, g := range o.reader.foreign.Groups {
		times := []int64{g.Span.Min, g.Span.Max}
		if !g.Bounded {
			times, err = o.times(ctx, number)
			if err != nil {
				return span, err
			}
		}
		span = model.Span{Min: min(span.Min, slices.Min(times)), Max: max(span.Max, slices.Max(times))}
	}
	return span, nil
}

// CheckTimes returns an error unless each is within the bounds that the footer states.
func (o *Original) CheckTimes(ctx context.Context) error {
	for number := range o.reader.groups {
		if _, err := o.times(ctx, number); err != nil {
			return err
		}
	}
	return nil
}

func (o *Original) times(ctx context.Context, group int) (times []int64, err error) {
	err = o.decode(ctx, group, o.reader.foreign.Groups[group].Chunks[:1], func(source foreign.Source) (err error) {
		times, err = o.reader.foreign.Times(source, group)
		return err
	})
	return times, err
}

// Places is that of a model.Locator.
func (o *Original) Places(ctx context.Context, grain model.Grain, take func([]model.Place)) error {
	file := o.reader.foreign
	for number, g := range file.Groups {
		chunks := g.Chunks
		if grain != model.ByPoint {
			chunks = chunks[:file.Keys()]
		}
		err := o.decode(ctx, number, chunks, func(source foreign.Source) error { return file.Places(source, number, grain, take) })
		if err != nil {
			return err
		}
	}
	return nil
}

// LacksErased reports whether the tags show that none of some deletes has taken a row.
func (o *Original) LacksErased(ctx context.Context, deletes []model.Delete) (bool, error) {
	file := o.reader.foreign
	for number, g := range file.Groups {
		var mayHold bool
		err := o.decode(ctx, number, g.Chunks[:file.Keys()], func(source foreign.Source) (err error) {
			mayHold, err = file.MayHoldErased(source, number, deletes)
			return err
		})
		if err != nil || mayHold {
			return false, err
		}
	}
	return true, nil
}

// decode fetches some chunks of a group, and works on them with a core.
func (o *Original) decode(ctx context.Context, group int, chunks []foreign.Chunk, work func(foreign.Source) error) error {
	bytes := o.reader.object.missing(withRanges(nil, chunks)) + bytesPerExaminedRow*int64(o.reader.groups[group].rows)
	held, err := o.Memory.Reserve(ctx, "", bytes)
	if err != nil {
		return err
	}
	defer held.Release()
	return o.reader.step(ctx, o.Cores)(chunks, work)
}
