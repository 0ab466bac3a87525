package executor

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// An output's rows are kept together by the narrowest slot that has pieceBytes or piecePoints of them, so
	// that a query or a late point reads little more than its own time. A rollup's piece also has pieceRows, since a query of one
	// series reads a part of each.
	pieceBytes  = 2 << 20
	piecePoints = 1 << 20
	pieceRows   = 1 << 15
	// A row group has up to groupRows. One of summaries has about summaryCells, since a dashboard fetches all of a group's
	// values of a field in order to show one series.
	groupRows, fewestGroupRows = 1 << 18, 1 << 13
	summaryCells               = 1 << 20
)

// parts shares a rewrite's rows out among its outputs, each of which takes a run of stripes.
type parts struct {
	// Rows are kept together by slots of a width, of which there are up to so many pieces. With no width there is one.
	width     time.Duration
	pieces    int
	groupRows uint32
	newFile   fileMaker
	turn      *cores.Turn
	sink      model.Sink
	// tag is left to the first rows if the task names none and allows several files.
	tag   string
	begun bool
	block block
	// outputs holds nil for those that have no row yet.
	outputs []*output
	// An output is finished, and another takes its place, once it has fullRows. It is so early once it has fullBytes, if more may follow.
	fullRows  uint64
	fullBytes int64
	// rowsLeft and turnsLeft count the rows and the outputs in turn that have not been finished.
	rowsLeft, turnsLeft uint64
}

// shapeOf returns how many of a task's outputs may be open at once, and how many follow each other in each place.
func shapeOf(task model.RewriteTask) (atOnce, inTurn int) {
	if task.Consecutive {
		return 1, max(task.Budget.Files, 1)
	}
	return max(task.Budget.Files, 1), 1
}

func newParts(task model.RewriteTask, inputPoints uint64, schema parquetfile.Schema, newFile fileMaker, turn *cores.Turn, sink model.Sink) *parts {
	var stripes, inputRows uint64
	for i := range task.Inputs {
		stripes |= stripesOf(&task.Inputs[i], task.StripeTag).Bits()
		inputRows += task.Inputs[i].Rows
	}
	b := blockOf(model.Stripes(stripes))
	rows := groupRows
	if schema.Summarises() {
		rows = min(max(summaryCells/len(schema), fewestGroupRows), rows)
	}
	atOnce, inTurn := shapeOf(task)
	fullRows := uint64(math.MaxUint64)
	if inTurn > 1 {
		fullRows = inputRows/uint64(inTurn) + 1
	}
	p := &parts{
		groupRows: uint32(min(uint64(rows), fullRows)), newFile: newFile, turn: turn, sink: sink, tag: task.StripeTag,
		block: b, outputs: make([]*output, min(atOnce, b.count, schema.MostAtOnce())), fullRows: fullRows,
		fullBytes: math.MaxInt64, rowsLeft: inputRows, turnsLeft: uint64(inTurn),
	}
	p.width, p.pieces = piecesFor(task.Inputs, inputPoints, len(p.outputs))
	return p
}

func (p *parts) orderOf(pile *points.Pile, within model.Span) points.Order {
	if len(pile.Times) == 0 {
		return points.Order{}
	}
	if !p.begun && p.tag == "" && len(p.outputs) > 1 {
		p.tag = pile.RichestTag(isStripeTag)
	}
	p.begun = true
	order := points.Order{Within: within, StripeTag: p.tag}
	if p.width > 0 {
		order.Cuts = points.WindowStarts(pile.Times, p.width, p.pieces)
	}
	return order
}

// piecesFor returns the width of the pieces in each of so many outputs, and how many there are at most.
func piecesFor(inputs []model.File, inputPoints uint64, outputs int) (time.Duration, int) {
	pieces, widths := max(bytesOf(inputs)/pieceBytes, inputPoints/piecePoints), host.AllSlotWidths
	if len(inputs) > 0 && inputs[0].Shard == model.RollupShard {
		var rows uint64
		for i := range inputs {
			rows += inputs[i].Rows
		}
		pieces, widths = min(pieces, rows/pieceRows), host.RollupSlotWidths
	}
	if pieces /= uint64(outputs); pieces <= 1 {
		return 0, 1
	}
	hull := hullOf(inputs)
	for _, width := range widths {
		if uint64(hull.Max-hull.Min)/uint64(width) < pieces {
			return width, int(pieces) + 1
		}
	}
	return 0, 1
}

// placeOf returns the position of the output that takes the first of some stripes.
func (p *parts) placeOf(stripes model.Stripes) int {
	return p.block.share(firstOf(stripes), len(p.outputs))
}

func (p *parts) write(ctx context.Context, sorted *points.Sorted) error {
	for part := range sorted.Stretches(p.placeOf) {
		if p.tag != "" && !p.block.holds(part.Stripes) {
			return errors.New("a file holds series outside of the stripes that it is listed with")
		}
		rows := part.To - part.From
		for step := rows/(rows/p.groupRows+1) + 1; part.From < part.To; part.From += step {
			if err := p.writeGroup(ctx, p.placeOf(part.Stripes), part.Stripes, sorted.Slice(points.Run{From: part.From, To: min(part.From+step, part.To)})); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *parts) hasOneOutput() bool { return len(p.outputs) == 1 && p.fullRows == math.MaxUint64 }

func (p *parts) outputAt(place int) (*output, error) {
	if p.outputs[place] == nil {
		file, err := p.newFile()
		if err != nil {
			return nil, err
		}
		p.outputs[place] = &output{file: file, turn: p.turn, sink: p.sink}
	}
	return p.outputs[place], nil
}

func (p *parts) writeGroup(ctx context.Context, place int, stripes model.Stripes, rows *points.Vectors) error {
	out, err := p.outputAt(place)
	if err != nil {
		return err
	}
	out.stripes, out.rows = out.stripes|stripes, out.rows+uint64(len(rows.Times))
	if err := out.write(ctx, rows); err != nil || out.rows < p.fullRows && (out.spilled < p.fullBytes || p.turnsLeft <= 1) {
		return err
	}
	p.outputs[place], p.rowsLeft, p.turnsLeft = nil, p.rowsLeft-min(p.rowsLeft, out.rows), max(p.turnsLeft-1, 1)
	if out.rows < p.fullRows { // Long texts have filled it, so the others must take more rows.
		p.fullRows = p.rowsLeft/p.turnsLeft + 1
	}
	if err := out.finish(); err != nil {
		return err
	}
	return p.turn.Begin(ctx)
}

func (p *parts) finish() error {
	for _, out := range slices.DeleteFunc(p.outputs, func(out *output) bool { return out == nil }) {
		if err := out.finish(); err != nil {
			return err
		}
	}
	return nil
}
