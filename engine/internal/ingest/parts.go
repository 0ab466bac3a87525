package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

const (
	// A request has up to maxParts, whose tables come to maxPartTables. More could hardly be saved within txn.Timeout,
	// and its sender would try for ever.
	maxParts, maxPartTables = 128, 50_000
	// partsAtOnce are on their way to the log. Together they take half of a write's memory, and each at most maxPartMemory.
	partsAtOnce   = 3
	maxPartMemory = 48 << 20
)

// saveInParts saves a body that is too large for one change. Most agents would drop it if they were told to split it.
//
// Its parts take their places together, so they keep the order of its lines and the promises of a single write. It is read
// through once before any is saved, so a request that is refused for good has saved nothing.
func (in *Service) saveInParts(client context.Context, begun *txn.Write, admitted *ticket, b *body, o options) error {
	places, err := begun.Split(maxParts)
	if err != nil {
		return err
	}
	if err := b.pack(http.NoBody); err != nil {
		return err
	}
	memory := min(b.held.size/2/partsAtOnce, maxPartMemory)
	if err := b.held.charge(partsAtOnce * memory); err != nil {
		return err
	}
	b.held.endDeposit()
	client, cancel := context.WithTimeoutCause(client, txn.Timeout, txn.ErrTooLate)
	defer cancel()
	parts := &textInParts{client: client, queue: in.queue, cores: admitted.line(), body: b, places: places, memory: memory, window: make([]byte, memory/bufferedPerByte)}
	return in.saveLines(client, parts, o)
}

// textInParts is a text that is unpacked and parsed a part at a time.
type textInParts struct {
	client context.Context
	queue  *flushQueue
	cores  model.Cores
	body   *body
	places []*txn.Write
	// memory is what each part has been charged, apart from its columns.
	memory int64
	// window holds a part and at least as much of what follows.
	window []byte
}

// part is the points of some lines, and what their columns have been charged.
type part struct {
	tables  map[string]*points.Pile
	columns *columnCharge
}

func (t *textInParts) read(parser *points.Parser) (points.Batch, error) {
	parts, tables := 0, 0
	return t.each(parser, func(p part) error {
		p.columns.reset()
		switch parts, tables = parts+1, tables+len(p.tables); {
		case parts > maxParts:
			return fmt.Errorf("the body needs over %d parts of %d KiB on this writer: %w", maxParts, t.memory>>10, errTooLarge)
		case tables > maxPartTables:
			return fmt.Errorf("the body names over %d tables, counting each once for each of its parts: %w", maxPartTables, errTooLarge)
		}
		return nil
	})
}

func (t *textInParts) save(parser *points.Parser, _ points.Batch, o options) (points.Batch, error) {
	var underWay []func() error
	awaitOldest := func() error {
		defer func() { underWay = slices.Delete(underWay, 0, 1) }()
		return underWay[0]()
	}
	total, err := t.each(parser, func(p part) error {
		if len(t.places) == 0 {
			return errors.New("a policy has changed meanwhile")
		}
		w := newWrite(t.places[0], 0)
		w.tables, w.options = p.tables, o
		t.places = t.places[1:]
		tasks.Go(func() { t.queue.flush([]write{w}) })
		underWay = append(underWay, func() error {
			defer p.columns.reset()
			return w.wait()
		})
		if len(underWay) < partsAtOnce {
			return nil
		}
		return awaitOldest()
	})
	for len(underWay) > 0 {
		err = cmp.Or(err, awaitOldest())
	}
	if err != nil { // Whatever its cause, the sender must keep the batch.
		return total, fmt.Errorf("the request is saved in parts, of which some may have been, so send it again; of one part: %s", err.Error())
	}
	return total, nil
}

// each visits the parts that have points, and returns what became of all lines.
func (t *textInParts) each(parser *points.Parser, visit func(part) error) (total points.Batch, _ error) {
	text, err := t.body.packed.open()
	if err != nil {
		return total, err
	}
	parser.Rewind()
	unread := &windowed{text: text, window: t.window[:0]}
	for !unread.isOver() && total.Unread == 0 {
		columns := &columnCharge{held: t.body.held}
		batch, err := cores.Do(t.client, t.cores, func() (points.Batch, error) { return t.next(parser, unread, columns) })
		if err == nil && len(batch.Tables) > 0 {
			err = visit(part{batch.Tables, columns})
		}
		if err != nil {
			return total, err
		}
		total.Count(batch)
	}
	return total, nil
}

// next parses one part.
func (t *textInParts) next(parser *points.Parser, unread *windowed, columns *columnCharge) (points.Batch, error) {
	if err := cmp.Or(context.Cause(t.client), unread.fill()); err != nil {
		return points.Batch{}, err
	}
	parser.Widened = func(added int) error {
		if int64(added)*columnBytes > t.body.held.size {
			return points.ErrLongEntry
		}
		return columns.widen(added)
	}
	bounds := points.Bounds{Bytes: lengthWithin(unread.window, t.memory), Columns: int(t.memory / columnBytes), Last: unread.ended}
	batch, length := parser.ParsePart(unread.window, bounds)
	unread.drop(length)
	if errors.Is(batch.Err, points.ErrLongEntry) {
		return batch, fmt.Errorf("a line has over %d KiB or too many fields for so large a body: %w", len(t.window)/2>>10, errTooLarge)
	}
	return batch, cmp.Or(batch.Err, columns.addTexts(batch.Tables))
}

// lengthWithin returns how much of a text takes about so much memory.
func lengthWithin(text []byte, memory int64) (length int) {
	const step = 1 << 10
	for piece := range slices.Chunk(text, step) {
		if memory -= memoryFor(piece); memory < 0 {
			break
		}
		length += len(piece)
	}
	return length
}

// windowed is the beginning of what is left of a text.
type windowed struct {
	text   io.Reader
	window []byte
	// ended is set once the window holds all that is left.
	ended bool
}

func (w *windowed) isOver() bool { return w.ended && len(w.window) == 0 }

func (w *windowed) fill() error {
	if w.ended {
		return nil
	}
	n, err := io.ReadFull(w.text, w.window[len(w.window):cap(w.window)])
	w.window = w.window[:len(w.window)+n]
	if w.ended = errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); w.ended {
		return nil
	}
	return err
}

func (w *windowed) drop(length int) { w.window = w.window[:copy(w.window, w.window[length:])] }
