package executor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/transpose"
	"github.com/tidewell-grid/keelson/model"
)

// transposition writes the spans of a rewrite with no sort, for as long as the rows suit that.
type transposition struct {
	*rewrite
	to   *parts
	tags []string
	// groups are those of all inputs.
	groups []parquetfile.GroupSize
	// Its rows may take room, which held lets grow to mostRoom.
	held           model.Reservation
	room, mostRoom int
	// unsuited is set once the rest is left to the sort.
	unsuited bool
}

var (
	errUnsuited = errors.New("the rows are better sorted")
	errNoRoom   = errors.New("the rows do not fit")
)

// batchShare is the part of a pile that the rows take which are being arranged.
const batchShare = 2

func (r *rewrite) newTransposition(task model.RewriteTask, found survey, schema parquetfile.Schema, to *parts, held model.Reservation, memory int64) *transposition {
	t := &transposition{rewrite: r, to: to, tags: schema.Tags(), held: held}
	for _, input := range found.outlines {
		t.groups = append(t.groups, input.groups...)
	}
	t.room = rowCopies*r.memory - r.memory/batchShare
	if t.mostRoom = t.room; task.Budget.Memory == 0 {
		t.mostRoom = max(t.room, int(memory/2))
	}
	adopted := slices.ContainsFunc(task.Inputs, func(f model.File) bool { return isOriginal(&f) })
	t.unsuited = adopted || task.StripeTag == "" || !schema.OnlyNumbers() || len(t.tags) > transpose.MaxTags
	return t
}

// writeWithin writes all rows of a span.
func (t *transposition) writeWithin(ctx context.Context, span model.Span) error {
	pieces := t.piecesOf(span, t.to.width)
	if len(pieces) > 0 && (t.unsuited || !t.divides(pieces)) {
		return t.copyWithin(ctx, span, t.to)
	}
	for _, piece := range pieces {
		if err := t.writePiece(ctx, piece); err != nil {
			return err
		}
	}
	return nil
}

// piecesOf returns the parts of a span that lie in one window each, and that a row group reaches. With no width there is one.
func (t *transposition) piecesOf(span model.Span, width time.Duration) (pieces []model.Span) {
	for rest := span; ; {
		reached, found := t.reached(rest)
		if !found {
			return pieces
		}
		piece := reached
		if width > 0 {
			piece.Max = min(points.WindowEnd(piece.Min, width), piece.Max)
		}
		if pieces = append(pieces, piece); piece.Max == reached.Max {
			return pieces
		}
		rest.Min = piece.Max + 1
	}
}

// reached returns the hull of the row groups within a span.
func (t *transposition) reached(span model.Span) (hull model.Span, found bool) {
	hull = model.Span{Min: span.Max, Max: span.Min}
	for _, g := range t.groups {
		if g.Span.Overlaps(span) {
			hull, found = model.Span{Min: min(hull.Min, g.Span.Min), Max: max(hull.Max, g.Span.Max)}, true
		}
	}
	return model.Span{Min: max(hull.Min, span.Min), Max: min(hull.Max, span.Max)}, found
}

// pointsIn counts those of the row groups that reach a span. All of them are decoded and held for it.
func (t *transposition) pointsIn(span model.Span) (count int) {
	for _, g := range t.groups {
		if g.Span.Overlaps(span) {
			count += max(g.Points, g.Rows)
		}
	}
	return count
}

// divides reports whether some spans, which are in order, can be read one by one with few row groups being decoded twice.
func (t *transposition) divides(spans []model.Span) bool {
	decoded := 0
	for _, span := range spans {
		decoded += t.pointsIn(span)
	}
	return 2*decoded <= 3*t.pointsIn(model.Span{Min: spans[0].Min, Max: spans[len(spans)-1].Max})
}

// writePiece halves a piece that does not fit.
func (t *transposition) writePiece(ctx context.Context, piece model.Span) error {
	rows, err := t.hold(ctx, piece)
	if err == nil {
		err = t.arrange(ctx, rows)
	}
	middle := piece.Min + int64(uint64(piece.Max-piece.Min)/2)
	halves := []model.Span{{Min: piece.Min, Max: middle}, {Min: middle + 1, Max: piece.Max}}
	switch {
	case errors.Is(err, errNoRoom) && piece.Min < piece.Max && t.divides(halves):
		if err := t.writePiece(ctx, halves[0]); err != nil {
			return err
		}
		return t.writePiece(ctx, halves[1])
	case errors.Is(err, errNoRoom), errors.Is(err, errUnsuited):
		t.unsuited = true
		t.giveBack()
		return t.copyWithin(ctx, piece, t.to)
	}
	return err
}

func (t *transposition) hold(ctx context.Context, span model.Span) (*transpose.Rows, error) {
	if t.unsuited {
		return nil, errUnsuited
	}
	if !t.makeRoom(transpose.LeastPointBytes * t.pointsIn(span)) {
		return nil, errNoRoom
	}
	rows := transpose.New(t.tags, t.to.tag)
	request := t.requestFor(span)
	return rows, t.reader.Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		if !rows.Add(g.Decoded, request.Files[g.File].Index) {
			return errUnsuited
		}
		if !t.makeRoom(rows.Size()) {
			return errNoRoom
		}
		return nil
	})
}

// makeRoom takes more memory only if that is free, and so never waits for another rewrite.
func (t *transposition) makeRoom(bytes int) bool {
	if bytes <= t.room {
		return true
	}
	wanted := min(bytes+bytes/16, t.mostRoom)
	if bytes > wanted || !t.held.Grow(int64(wanted-t.room)) {
		return false
	}
	t.room = wanted
	return true
}

// giveBack leaves the rewrite what its piles take.
func (t *transposition) giveBack() {
	own := rowCopies*t.memory - t.memory/batchShare
	t.held.Shrink(int64(t.room - own))
	t.room = own
}

// arrange writes the rows in batches that each make a row group. It writes nothing if one device's rows do not fit a batch.
func (t *transposition) arrange(ctx context.Context, rows *transpose.Rows) error {
	defer t.turn.End()
	if err := t.turn.Begin(ctx); err != nil {
		return err
	}
	devices, fit := rows.Devices(), t.memory/batchShare/rows.RowBytes()
	if slices.ContainsFunc(devices, func(d transpose.Device) bool { return d.Rows > fit }) {
		return errUnsuited
	}
	batch, most := rows.NewBatch(), min(fit, int(t.to.groupRows), parquetfile.MostRows(len(t.tags), rows.CellsPerRow()))
	for len(devices) > 0 {
		count := t.nextBatch(devices, most)
		sorted := batch.Arrange(devices[:count])
		t.merged += uint64(sorted.Merged)
		if err := t.to.write(ctx, sorted); err != nil {
			return err
		}
		devices = devices[count:]
	}
	return nil
}

// nextBatch returns how many of the first devices to take, so that those of one output make even batches of up to so many rows.
func (t *transposition) nextBatch(devices []transpose.Device, most int) (count int) {
	place, left := t.to.placeOf(devices[0].Stripe), 0
	for i, d := range devices {
		if t.to.placeOf(d.Stripe) != place {
			devices = devices[:i]
			break
		}
		left += d.Rows
	}
	most = max(most, 1)
	even := left / ((left + most - 1) / most)
	for rows := 0; count < len(devices) && rows < even && (count == 0 || rows+devices[count].Rows <= most); count++ {
		rows += devices[count].Rows
	}
	return count
}
