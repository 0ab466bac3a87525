package executor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Compare passes outputs that hold just the cells that a merge of the inputs would. So one that kept an overwritten
// point is refused too: a read takes a file to hold each point once.
//
// Row groups that were copied are compared as bytes. Of the rest, mostly nothing was overwritten, which shows as both sides stream
// by: the outputs hold no point twice, and have every cell of the inputs. Only the times at which that is in doubt are merged
// again, as far as a digest. That is always by sorting, so it shares no mistake with a transposition.
func (e *Executor) Compare(ctx context.Context, objects model.Objects, inputs, outputs []model.File) error {
	r := e.newRewrite(objects, inputs, model.Budget{})
	held, outlines, err := e.reserveComparison(ctx, r, slices.Concat(inputs, outputs))
	if err != nil {
		return err
	}
	defer held.Release()
	ofInputs, ofOutputs := outlines[:len(inputs)], outlines[len(inputs):]
	copied, copies, err := copiedSlabs(ctx, r.reader.Objects, ofInputs, ofOutputs)
	if err != nil {
		return err
	}
	key, bands := newDigestKey(), bandsOver(inputs)
	stored, given, merged := key.newDigest(bands), key.newDigest(bands), key.newDigest(bands)
	distinct, err := e.digestOutputs(ctx, r, outputs, outside(ofOutputs, copies), stored)
	if err != nil {
		return err
	}
	doubted := []bandRange{everyBand}
	if distinct {
		if err := digestInputs(ctx, r.reader, inputs, outside(ofInputs, copied), given); err != nil {
			return err
		}
		doubted = bands.ranges(stored.differences(given), widestOf(inputs))
	}
	for _, some := range doubted {
		for _, span := range gapsBetween(bands.span(some), copied) {
			if err := r.copyWithin(ctx, span, &digestDestination{merged}); err != nil {
				return err
			}
		}
		if slices.ContainsFunc(stored.differences(merged), some.holds) {
			return fmt.Errorf("its %d points differ from those of its inputs", stored.cells)
		}
	}
	return nil
}

// reserveComparison reads the footers of both sides, and keeps their tails.
func (e *Executor) reserveComparison(ctx context.Context, r *rewrite, files []model.File) (model.Reservation, []outline, error) {
	var x extent
	var outlines []outline
	request := everyRowOf(files)
	request.Wants = func(int, int) bool { return false }
	request.Opened = func(footer *parquetfile.Reader) {
		x.include(footer)
		outlines = append(outlines, outlineOf(&files[len(outlines)], footer))
	}
	memory := e.resources.Memory(model.CheckMemory)
	kept := newTails(r.reader.Objects, files, memory.Size()/8)
	r.reader.Objects = kept
	if err := r.reader.Each(ctx, request, nil); err != nil {
		return nil, nil, err
	}
	held, err := r.reserve(ctx, memory, x, max(kept.bytes, min(bytesOf(files)/2, uint64(memory.Size()/4))))
	return held, outlines, err
}

func everyRowOf(files []model.File) reading.Request {
	request := reading.Request{Selection: reading.Selection{Span: model.AllTime()}}
	for i := range files {
		request.Files = append(request.Files, &files[i])
	}
	return request
}

// digestDestination takes the rows of a merge that is made again.
type digestDestination struct{ *digest }

func (*digestDestination) orderOf(_ *points.Pile, within model.Span) points.Order {
	return points.Order{Within: within}
}

func (d *digestDestination) write(_ context.Context, sorted *points.Sorted) error {
	runs := make([]reading.Run, len(sorted.Times))
	for row := range runs {
		runs[row] = reading.Run{From: uint32(row), To: uint32(row + 1)}
	}
	d.add(&sorted.Vectors, runs)
	return nil
}

// digestInputs adds every visible cell, whether or not another overwrites it.
func digestInputs(ctx context.Context, reader reading.Reader, files []model.File, wants func(file, group int) bool, d *digest) error {
	request := everyRowOf(files)
	request.Wants = wants
	return reader.Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		if len(g.Versions) == 0 {
			g.Versions = slices.Repeat([]uint64{files[g.File].Index}, len(g.Times))
		}
		d.add(&g.Vectors, g.Runs)
		return nil
	})
}

// digestOutputs checks the files' bounds too, and reports whether they are proved to hold no point twice. The proof
// has the memory of the rewrite's piles, which are not in use yet.
func (e *Executor) digestOutputs(ctx context.Context, r *rewrite, files []model.File, wants func(file, group int) bool, d *digest) (distinct bool, _ error) {
	request, proof := everyRowOf(files), newDistinctProof(files, rowCopies*r.memory)
	footers, opened := make([]*parquetfile.Reader, len(files)), 0
	request.Wants = wants
	request.Opened = func(footer *parquetfile.Reader) { footers[opened], opened = footer, opened+1 }
	err := r.reader.Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		if err := checkBounds(g, &files[g.File], footers[g.File]); err != nil {
			return reading.Blame(&files[g.File], err)
		}
		d.add(&g.Vectors, g.Runs)
		proof.add(g, d.series)
		if g.File > 0 {
			footers[g.File-1] = nil // It holds the end of its file.
		}
		return nil
	})
	return !proof.failed, err
}

// checkBounds returns an error if a read that goes by the catalog or the footer would pass over a row of a group.
func checkBounds(g *reading.Group, file *model.File, footer *parquetfile.Reader) error {
	if !g.Span.Covers(model.Span{Min: slices.Min(g.Times), Max: slices.Max(g.Times)}) {
		return errors.New("it holds times outside of the bounds that it states")
	}
	if table := footer.Table(); table != "" && table != file.Table {
		return fmt.Errorf("it names the table %q", table)
	}
	for i := 1; i < len(g.Tags); i++ {
		if g.Tags[i-1].Name >= g.Tags[i].Name {
			return errors.New("its tags are not in order of name")
		}
	}
	for name, values := range tagValues(&g.Vectors) {
		if !footer.MayCarry(g.Number, map[string][]string{name: {slices.Min(values)}}) || !footer.MayCarry(g.Number, map[string][]string{name: {slices.Max(values)}}) {
			return fmt.Errorf("it holds values of the tag %q outside of the bounds that it states", name)
		}
	}
	if file.Striping.All() {
		return nil
	}
	values := []string{""}
	if tag, present := g.Tag(file.Striping.Tag); present {
		values = usedValues(&tag)
	}
	if slices.ContainsFunc(values, func(value string) bool { return !file.Striping.Stripes.Covers(model.StripeOf(value)) }) {
		return errors.New("it holds series outside of the stripes that it states")
	}
	return nil
}

// tagValues returns, by name, the values that rows have. No bound rules out the empty one.
func tagValues(v *points.Vectors) map[string][]string {
	values := map[string][]string{}
	for i := range v.Tags {
		for _, value := range usedValues(&v.Tags[i]) {
			if v.Whole() {
				for name, value := range points.Series(value).Tags() {
					values[name] = append(values[name], value)
				}
			} else if value != "" {
				values[v.Tags[i].Name] = append(values[v.Tags[i].Name], value)
			}
		}
	}
	return values
}

func usedValues(tag *points.Tag) (values []string) {
	used := make([]bool, len(tag.Values))
	for _, i := range tag.Of {
		used[i] = true
	}
	for i, value := range tag.Values {
		if used[i] {
			values = append(values, value)
		}
	}
	return values
}
