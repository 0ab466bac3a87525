package executor

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// writeAll copies the slabs that are pieces already, and has the rows between them transposed or sorted.
func (t *transposition) writeAll(ctx context.Context, inputs []outline) error {
	rest := model.AllTime()
	for _, s := range loneSlabs(inputs) {
		if !t.to.takesWhole(&s) {
			continue
		}
		if s.span.Min > rest.Min {
			if err := t.writeWithin(ctx, model.Span{Min: rest.Min, Max: s.span.Min - 1}); err != nil {
				return err
			}
			rest.Min = s.span.Min
		}
		switch err := t.copySlab(ctx, &s); {
		case errors.Is(err, parquetfile.ErrNoCopy):
		case err != nil || s.span.Max == rest.Max:
			return err
		default:
			rest.Min = s.span.Max + 1
		}
	}
	return t.writeWithin(ctx, rest)
}

// takesWhole reports whether a slab is about as wide as a piece, and belongs in one output. A narrower one has so few rows of each
// series that they take half as many bytes again.
func (p *parts) takesWhole(s *slab) bool {
	width := widthOf(s.span)
	isPiece := p.width > 0 && width >= int64(p.width)/3 && width <= 2*int64(p.width)
	return isPiece && p.hasOneOutput()
}

// copySlab has written nothing if it returns ErrNoCopy.
func (t *transposition) copySlab(ctx context.Context, s *slab) error {
	defer t.turn.End()
	reader, err := reading.Open(ctx, t.reader.Objects, s.file)
	if err != nil {
		return err
	}
	out, err := t.to.outputAt(0)
	if err != nil {
		return err
	}
	source, err := reader.SourceFor(out.file, s.numbers)
	if err != nil {
		return err
	}
	if t.to.tag != "" {
		out.stripes |= model.Stripes(stripesOf(s.file, t.to.tag).Bits())
	}
	for first, count := 0, 0; first < len(s.numbers); first += count {
		t.turn.End()
		count = s.fetchedAtOnce(first)
		groups, err := source.Read(ctx, s.numbers[first:first+count])
		if err != nil {
			return reading.Blame(s.file, err)
		}
		if err := out.append(ctx, groups); err != nil {
			return err
		}
	}
	return nil
}

// copiedSlabs returns the inputs' lone slabs of which the outputs have an exact copy, and no other row at those times,
// and those copies.
func copiedSlabs(ctx context.Context, objects model.Objects, inputs, outputs []outline) (copied, copies []slab, _ error) {
	given := map[model.Span]slab{}
	for _, s := range loneSlabs(inputs) {
		given[s.span] = s
	}
	for _, s := range loneSlabs(outputs) {
		original, found := given[s.span]
		if !found || !s.looksLike(&original) {
			continue
		}
		same, err := s.equals(ctx, objects, &original)
		if err != nil {
			return nil, nil, err
		}
		if same {
			copied, copies = append(copied, original), append(copies, s)
		}
	}
	return copied, copies, nil
}

// looksLike goes by the outlines. A copy's rows are not read, so its file must state stripes that hold those of the original's.
func (s *slab) looksLike(original *slab) bool {
	own, given := s.file.Striping, original.file.Striping
	isAlike := func(a, b int) bool { return s.groups[a] == original.groups[b] }
	return (own.All() || own.Tag == given.Tag && own.Stripes.Covers(given.Stripes)) && slices.EqualFunc(s.numbers, original.numbers, isAlike)
}

func (s *slab) equals(ctx context.Context, objects model.Objects, original *slab) (bool, error) {
	own, err := reading.Open(ctx, objects, s.file)
	if err != nil || own.Table() != s.file.Table {
		return false, err
	}
	given, err := reading.Open(ctx, objects, original.file)
	if err != nil {
		return false, err
	}
	for first, count := 0, 0; first < len(s.numbers); first += count {
		count = original.fetchedAtOnce(first)
		if same, err := own.HasCopies(ctx, s.numbers[first:first+count], given, original.numbers[first:first+count]); !same {
			return false, err
		}
	}
	return true, nil
}

// outside returns a Request's Wants for the row groups of some files that are in none of some slabs.
func outside(files []outline, slabs []slab) func(file, group int) bool {
	return func(file, group int) bool {
		return !slices.ContainsFunc(slabs, func(s slab) bool { return s.outline == &files[file] && slices.Contains(s.numbers, group) })
	}
}
