package ingest

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/txn"
)

// saveWhole saves a body as one change. It returns errNeedsParts, and has then saved nothing, if that cannot be.
func (in *Service) saveWhole(client context.Context, begun *txn.Write, admitted *ticket, b *body, o options) (err error) {
	if b.packed != nil && !b.packed.zipped {
		return errNeedsParts
	}
	whole := &wholeText{client: client, queue: in.queue, body: b, turn: cores.Turn{Cores: admitted.line()}, columns: columnCharge{held: b.held}}
	defer whole.turn.End()
	if b.packed != nil { // All of it has come, so a slow client holds no core.
		if err = awaitCore(client, &whole.turn); err == nil {
			err = b.unzip()
		}
		if err != nil {
			return err
		}
	}
	whole.write = newWrite(begun, requestBytes+b.text.Len())
	whole.write.ticket = admitted
	if err = in.saveLines(client, whole, o); errors.Is(err, errNeedsParts) {
		whole.columns.reset()
	} else {
		b.recycle() // Not sooner: a flood of refused writes would fill the pool, which no budget counts.
	}
	return err
}

// wholeText is a text whose points are all held at once, and share a flush with other writes.
type wholeText struct {
	client  context.Context
	queue   *flushQueue
	body    *body
	write   write
	turn    cores.Turn
	columns columnCharge
}

// read ends the turn.
func (t *wholeText) read(parser *points.Parser) (points.Batch, error) {
	if err := awaitCore(t.client, &t.turn); err != nil {
		return points.Batch{}, err
	}
	defer t.turn.End()
	t.columns.reset()
	parser.Widened = t.columns.widen
	switch batch := parser.Parse(t.body.text.Bytes()); {
	case errors.Is(batch.Err, points.ErrTooManyTables):
		return batch, errNeedsParts
	case batch.Err != nil:
		return batch, batch.Err
	default:
		return batch, t.columns.addTexts(batch.Tables)
	}
}

func (t *wholeText) save(_ *points.Parser, batch points.Batch, o options) (points.Batch, error) {
	t.write.tables, t.write.options = batch.Tables, o
	t.write.weight = t.write.ticket.weigh()
	t.body.held.endDeposit()
	return batch, t.queue.save(t.write)
}
