package executor

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Compare merges the inputs again, but only as far as a digest, and takes the outputs' as they are stored. So
// an output that kept an overwritten point differs too: a read takes a file to hold each point once.
func (e *Executor) Compare(ctx context.Context, objects model.Objects, inputs, outputs []model.File) error {
	seed := maphash.MakeSeed()
	merged, stored := &digest{seed: seed}, &digest{seed: seed}
	r := e.newRewrite(objects, inputs, model.Budget{})
	held, err := e.reserveComparison(ctx, r, slices.Concat(inputs, outputs))
	if err != nil {
		return err
	}
	defer held.Release()
	if err := r.copyTo(ctx, merged); err != nil {
		return err
	}
	if err := stored.addFiles(ctx, r.reader, outputs); err != nil {
		return err
	}
	if stored.sum != merged.sum {
		return fmt.Errorf("its %d points differ from the %d of its inputs", stored.cells, merged.cells)
	}
	return nil
}

// reserveComparison reads the footers of both sides, and keeps their tails.
func (e *Executor) reserveComparison(ctx context.Context, r *rewrite, files []model.File) (model.Reservation, error) {
	var x extent
	request := everyRowOf(files)
	request.Wants, request.Opened = func(int, int) bool { return false }, x.include
	r.reader.Objects = newTails(r.reader.Objects, files)
	if err := r.reader.Each(ctx, request, nil); err != nil {
		return nil, err
	}
	return r.reserve(ctx, e.resources.Memory(model.CheckMemory), x, bytesOf(files)/2)
}

func everyRowOf(files []model.File) reading.Request {
	request := reading.Request{Selection: reading.Selection{Span: model.AllTime()}}
	for i := range files {
		request.Files = append(request.Files, &files[i])
	}
	return request
}

// digest sums a hash of each cell with its series, time and version, so it depends on no order and no layout.
// Its seed is drawn once the outputs are stored, so they cannot have been made to fit.
type digest struct {
	seed       maphash.Seed
	sum, cells uint64
	// rows holds the hash of each row that is being added, or zero for one that is left out.
	rows     []uint64
	spelling []byte
}

func (*digest) orderOf(_ *points.Pile, within model.Span) points.Order {
	return points.Order{Within: within}
}

func (d *digest) write(_ context.Context, sorted *points.Sorted) error {
	d.begin(&sorted.Vectors)
	d.addRows(&sorted.Vectors, 0, uint32(len(sorted.Times)))
	d.addCells(&sorted.Vectors)
	return nil
}

func (d *digest) addFiles(ctx context.Context, reader reading.Reader, files []model.File) error {
	request := everyRowOf(files)
	footers, opened := make([]*parquetfile.Reader, len(files)), 0
	request.Opened = func(footer *parquetfile.Reader) { footers[opened], opened = footer, opened+1 }
	return reader.Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		if err := checkBounds(g, &files[g.File], footers[g.File]); err != nil {
			return reading.Blame(&files[g.File], err)
		}
		d.begin(&g.Vectors)
		for _, run := range g.Runs {
			d.addRows(&g.Vectors, run.From, run.To)
		}
		d.addCells(&g.Vectors)
		if g.File > 0 {
			footers[g.File-1] = nil // It holds the end of its file.
		}
		return nil
	})
}

// checkBounds returns an error if a read that goes by the catalog or the footer would pass over a row of a group.
func checkBounds(g *reading.Group, file *model.File, footer *parquetfile.Reader) error {
	if !g.Span.Covers(model.Span{Min: slices.Min(g.Times), Max: slices.Max(g.Times)}) {
		return errors.New("it holds times outside of the bounds that it states")
	}
	if table := footer.Table(); table != "" && table != file.Table {
		return fmt.Errorf("it names the table %q", table)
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
		if !used[i] {
			used[i], values = true, append(values, tag.Values[i])
		}
	}
	return values
}

func (d *digest) begin(v *points.Vectors) {
	d.rows = points.Resize(d.rows, len(v.Times))
	clear(d.rows)
}

func (d *digest) addRows(v *points.Vectors, from, to uint32) {
	var series uint64
	for row := from; row < to; row++ {
		if row == from || !sameSeries(v, row-1, row) {
			d.spelling = v.AppendSeries(d.spelling[:0], row)
			series = maphash.Bytes(d.seed, d.spelling)
		}
		version := uint64(math.MaxUint64) // A row with none would outrank all that are there when its file lands.
		if len(v.Versions) > 0 {
			version = v.Versions[row]
		}
		d.rows[row] = maphash.Comparable(d.seed, [3]uint64{series, uint64(v.Times[row]), version}) | 1
	}
}

func sameSeries(v *points.Vectors, a, b uint32) bool {
	for i := range v.Tags {
		if of := v.Tags[i].Of; of[a] != of[b] {
			return false
		}
	}
	return true
}

func (d *digest) addCells(v *points.Vectors) {
	for i := range v.Columns {
		c := &v.Columns[i]
		field := maphash.String(d.seed, c.Field) + uint64(c.Kind)
		for cell, bits := range c.Bits {
			if c.Kind == points.Text {
				bits = maphash.String(d.seed, c.Texts[cell])
			}
			if row := d.rows[c.Row(cell)]; row != 0 {
				d.sum, d.cells = d.sum+maphash.Comparable(d.seed, [3]uint64{row, field, bits}), d.cells+1
			}
		}
	}
}
