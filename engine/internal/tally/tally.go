// Package tally counts each visible point of some files once, without sorting them.
//
// A slot is one series in one window. For each field of a slot, the tally keeps a front: the latest
// time that it has seen. A cell beyond the front cannot overwrite anything, so it goes straight into
// the totals. With files in about their order of time, that is nearly every cell. The others are
// settled in two steps, each of which reads only the files that can hold the series:
//
//   - A cell behind the front is a doubt. If no other copy of the point was counted, it was merely late,
//     and is counted now. If all copies agree, it was a retry, and is dropped.
//   - If copies differ, the slot is spoiled, because a value cannot be taken out of a minimum. So is one
//     that a newer delete touches. Repair counts it afresh, comparing versions.
package tally

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// filesPerRound are read before their doubts are settled, so that those of a long backlog stay few.
const filesPerRound = 8192

// Totals takes each point once. Its methods are called one at a time.
type Totals interface {
	// Add must not keep the cells.
	Add(*Cells) error
	// Size estimates its memory in bytes.
	Size() int64
}

// Cells holds some of one kind of a field. Only those within the pieces are meant.
type Cells struct {
	Field  string
	Kind   points.Kind
	Times  []int64
	Bits   []uint64
	Pieces []Piece
}

// Piece is cells of one slot, in order of time. It excludes To.
type Piece struct{ Slot, From, To uint32 }

// Config says what to count.
type Config struct {
	reading.Selection
	Share Share
	// Window is zero for one slot to a series.
	Window time.Duration
	// Memory bounds the slots and the totals: past it, the answer is a *TooLarge. Doubts and
	// repairs may take a quarter as much again.
	Memory int64
	// Provisional says that far more memory is to be had. A repair that needs many passes then gives model.ErrTooLarge.
	Provisional bool
	// Opened is as in a reading.Request.
	Opened func(*parquetfile.Reader)
}

// Tally is safe for concurrent calls of Add and Size. Any other method must run alone.
type Tally struct {
	Config
	secret secret
	index  index

	mu     sync.Mutex
	totals Totals
	fronts byField[frontPage]
	// states is by slot, and may be shorter than their number.
	states  []state
	stamps  uint32
	counted []countedGroup
	doubts  doubts
	// tags has the columns of all that a slot may have.
	tags parquetfile.Schema
	// fields holds those that have been counted, whose names take nameBytes.
	fields    map[string]bool
	nameBytes int64
}

type state uint8

const (
	sound state = iota
	spoiled
	// A repaired slot's totals no longer follow from the counted groups, so these cannot settle a doubt.
	repaired
)

// Source is a file, and how far it has been counted. Only one call at a time may be given it.
type Source struct {
	File    model.File
	Cohorts Cohorts
	stamp   uint32
	// next is the first row group that may not have been counted.
	next int
}

// Begun reports whether the totals may hold something of the file.
func (s *Source) Begun() bool { return s.next > 0 }

type countedGroup struct {
	source *Source
	number int
	place
}

// place bounds where some cells are.
type place struct {
	cohorts Cohorts
	span    model.Span
}

func (p *place) overlaps(o *place) bool {
	return p.span.Overlaps(o.span) && p.cohorts.overlap(&o.cohorts)
}

// New returns an empty tally.
func New(config Config, totals Totals) *Tally {
	config.NoTexts, config.NoVersions = true, true // Any two texts have the same summary, and only a repair ranks copies.
	t := &Tally{Config: config, secret: config.Share.secret, totals: totals, tags: parquetfile.NewSchema(), fields: map[string]bool{}}
	if config.Share == (Share{}) {
		t.secret = newSecret()
	}
	return t
}

// Restart forgets all that was counted, but not which slots are spoiled. It is for totals that cannot
// forget a slot. The files must be added again, as new sources.
func (t *Tally) Restart(totals Totals) {
	t.totals, t.fronts, t.counted, t.doubts = totals, byField[frontPage]{}, nil, doubts{}
}

// Add counts the files, and settles all doubts. After an error other than model.ErrTooLarge, or one of
// the totals, it may be given the same sources again.
func (t *Tally) Add(ctx context.Context, reader reading.Reader, sources []*Source) error {
	sources = inOrder(sources)
	for {
		round := sources[:min(len(sources), filesPerRound)]
		if err := t.count(ctx, reader, round); err != nil {
			return err
		}
		if err := t.settle(ctx, reader); err != nil {
			return err
		}
		if sources = sources[len(round):]; len(sources) == 0 {
			return nil
		}
	}
}

func (t *Tally) count(ctx context.Context, reader reading.Reader, sources []*Source) error {
	next := make([]int, len(sources))
	for i, source := range sources {
		next[i] = source.next
	}
	request := reading.Request{Selection: t.Selection, Opened: t.Opened, Wants: func(file, group int) bool { return group >= next[file] }}
	return t.read(ctx, reader, request, sources, func(g *group) error {
		source := sources[g.File]
		if source.stamp == 0 && !g.Only {
			t.stamps++
			source.stamp = t.stamps
		}
		source.next = g.Number + 1
		source.Cohorts.Include(&g.cohorts)
		t.counted = append(t.counted, countedGroup{source, g.Number, place{g.cohorts, g.Span}})
		if !t.tags.Packed() {
			t.tags.Grow(func() { t.tags.Add(&points.Vectors{Tags: g.Tags}) })
		}
		for i := range g.Columns {
			if err := t.countCells(g, g.cells(i), source.stamp); err != nil {
				return err
			}
		}
		t.doubts.endGroup()
		return t.checkSize()
	})
}

// countCells keeps nothing for a field that has no cell in the share. One row group may have more fields than fit.
func (t *Tally) countCells(g *group, c *Cells, stamp uint32) error {
	if len(c.Pieces) == 0 {
		return nil
	}
	if !t.fields[c.Field] {
		t.fields[c.Field], t.nameBytes = true, t.nameBytes+int64(len(c.Field))
	}
	if err := t.totals.Add(t.prove(g, c, stamp)); err != nil {
		return err
	}
	return t.checkSize()
}

// read visits row groups in order, with the lock held.
func (t *Tally) read(ctx context.Context, reader reading.Reader, request reading.Request, sources []*Source, visit func(*group) error) error {
	if len(sources) == 0 {
		return nil
	}
	for _, source := range sources {
		request.Files = append(request.Files, &source.File)
	}
	return reader.Each(ctx, request, func(decoded *reading.Group) error {
		g := t.newGroup(decoded)
		defer g.release()
		fits := t.index.lookUp(g, t.indexLimit())
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if !fits {
			return t.halve()
		}
		return visit(g)
	})
}

func (t *Tally) size() int64 { return t.index.size() + t.nameBytes + t.fronts.bytes + t.totals.Size() }

// Size estimates the memory of the tally and its totals, in bytes.
func (t *Tally) Size() int64 {
	const groupBytes = 400 // with its file
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.size() + t.doubts.size() + int64(len(t.counted))*groupBytes
}

// Slots returns their number.
func (t *Tally) Slots() uint32 { return t.index.len() }

// Series returns a slot's. The totals may call it.
func (t *Tally) Series(slot uint32) points.Series { return t.index.seriesOf(slot) }

func (t *Tally) stateOf(slot uint32) state {
	if int(slot) >= len(t.states) {
		return sound
	}
	return t.states[slot]
}

func (t *Tally) spoil(slot uint32) {
	t.states = points.Resize(t.states, max(len(t.states), int(slot)+1))
	t.states[slot] = spoiled
}

// Hide spoils the slots that the deletes may touch.
func (t *Tally) Hide(deletes []model.Delete) {
	if len(deletes) == 0 {
		return
	}
	hider := reading.NewHider(deletes, nil)
	for slot := range t.Slots() {
		series, start := t.index.at(slot)
		window := t.Span
		if t.Window > 0 {
			window = model.Span{Min: start, Max: points.WindowEnd(start, t.Window)}
		}
		if hider.Touches(series, window) {
			t.spoil(slot)
		}
	}
}

// Spoiled returns, in order, the slots whose totals are wrong.
func (t *Tally) Spoiled() (slots []uint32) {
	for slot, s := range t.states {
		if s == spoiled {
			slots = append(slots, uint32(slot))
		}
	}
	return slots
}
