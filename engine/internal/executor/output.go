package executor

import (
	"context"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// spillBytes of an output are handed to its sink without waiting for the rest.
const spillBytes = 4 << 20

// output is a file on its way to a sink. The sink may wait for the bucket, so it is called off the core.
type output struct {
	file    *parquetfile.Writer
	stripes model.Stripes
	rows    uint64
	spilled int64
	turn    *cores.Turn
	sink    model.Sink
	begun   model.OutputWriter
}

func (o *output) write(ctx context.Context, rows *points.Vectors) error {
	for portion := range o.file.Portions(rows) {
		if err := o.writeGroup(ctx, portion); err != nil {
			return err
		}
	}
	return nil
}

func (o *output) writeGroup(ctx context.Context, rows *points.Vectors) error {
	// Encoding takes several times the group's size, and a late collection can hold work back only between turns.
	o.turn.End()
	if err := o.turn.Begin(ctx); err != nil {
		return err
	}
	if err := o.file.Write(rows); err != nil {
		return err
	}
	if err := o.spill(); err != nil {
		return err
	}
	return o.turn.Begin(ctx)
}

// append adds row groups that are encoded already.
func (o *output) append(ctx context.Context, groups []parquetfile.Encoded) error {
	if err := o.turn.Begin(ctx); err != nil {
		return err
	}
	for _, group := range groups {
		o.file.Append(group)
	}
	return o.spill()
}

func (o *output) spill() error {
	if o.file.Held() < spillBytes {
		return nil
	}
	if err := o.leaveCore(); err != nil {
		return err
	}
	written, err := o.begun.Write(o.file.Take())
	o.spilled += int64(written)
	return err
}

func (o *output) finish() error {
	rest, err := o.file.Finish()
	if err != nil || rest.Rows == 0 {
		return err
	}
	if err := o.leaveCore(); err != nil {
		return err
	}
	rest.Stripes = o.stripes
	return o.begun.Finish(rest)
}

func (o *output) leaveCore() (err error) {
	if o.turn.End(); o.begun == nil {
		o.begun, err = o.sink.Create()
	}
	return err
}
