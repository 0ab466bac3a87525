// Package tally counts each visible point of some files once, without sorting them.
//
// A slot is one series in one window. For each field of a slot, the tally keeps a front: the latest
// time that it has seen, and the gaps behind that. A cell beyond the front or in a gap cannot overwrite
// anything, so it goes straight into the totals. That is nearly every cell, in any order. The others are
// settled in two steps, each of which reads only the files that can hold the series:
//
//   - Such a cell is a doubt. If no other copy of the point was counted, it was merely late,
//     and is counted now. If all copies agree, it was a retry, and is dropped.
//   - If copies differ, the slot is spoiled, because a value cannot be taken out of a minimum. So is one
//     that a newer delete touches. Repair counts it afresh, comparing versions.
//
// A striped tally keeps all of this apart for each stripe. It still decodes each row group once.
package tally

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// errCrowded stops the counting while there is still room for doubts, so that they can be settled.
var errCrowded = errors.New("too many doubts")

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
	// EndsOf is that of a rollup's Sums.
	EndsOf time.Duration
	// Memory bounds the slots and the totals: past it, the answer is a *TooLarge. Doubts and
	// repairs may take a quarter as much again.
	Memory int64
	// Affords, if set, is asked as the tally grows whether it may take so many bytes in all. A refusal counts as the end
	// of its Memory. It must not wait, and is called concurrently.
	Affords func(bytes int64) bool
	// Striped keeps the stripes of the selection's tag apart. With Sheds too, a tally that outgrows its memory drops
	// stripes and goes on with the rest, for as long as it has several.
	Striped, Sheds bool
	// Lease, if set, supplies the indexes of a striped tally of one window, unless it has a Share.
	Lease *Lease
	// Provisional says that far more memory is to be had. A repair that needs many passes then gives model.ErrTooLarge.
	Provisional bool
	// Opened is as in a reading.Request.
	Opened func(*parquetfile.Reader)
}

// slotWindow returns the Window, or zero if the span lies within one, so that a series alone names its slot.
func (c *Config) slotWindow() time.Duration {
	if windowOf(c.Span.Min, c.Window).Covers(c.Span) {
		return 0
	}
	return c.Window
}

// Tally is for one caller at a time. Only Size and Kept may be called beside another method.
type Tally struct {
	Config
	secret    secret
	newTotals func() Totals
	// parts holds nil for the stripes that it does not keep.
	parts []atomic.Pointer[partition]
	// cohorts counts the row groups that have had a new slot.
	cohorts atomic.Uint32
	// The names of so many fields take nameBytes, and the doubts have so many cells.
	fieldCount, nameBytes, doubted atomic.Int64

	// shedding guards droppedBytes, which is the size of a stripe when some were last dropped.
	shedding     sync.Mutex
	droppedBytes int64

	mu      sync.Mutex
	stamps  uint32
	counted []countedGroup
	recent  recentSightings
	// doubtful has a place for each row group whose doubts are unsettled.
	doubtful []place
	// tags has the columns of all that a slot may have.
	tags   parquetfile.Schema
	fields map[string]bool
}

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
	sightings *sightings
}

// place bounds where some cells are.
type place struct {
	stripes StripeSet
	cohorts Cohorts
	span    model.Span
}

func (p *place) overlaps(o *place) bool {
	return p.stripes&o.stripes != 0 && p.span.Overlaps(o.span) && p.cohorts.overlap(&o.cohorts)
}

// New returns an empty tally that is not striped. Its slots are numbered from zero.
func New(config Config, totals Totals) *Tally {
	config.Striped = false
	return newTally(config, func() Totals { return totals })
}

// NewRollup returns an empty tally whose totals are Sums.
func NewRollup(config Config) *Tally {
	return newTally(config, func() Totals { return &Sums{EndsOf: config.EndsOf} })
}

func newTally(config Config, newTotals func() Totals) *Tally {
	config.NoTexts, config.NoVersions = true, true // Any two texts have the same summary, and only a repair ranks copies.
	t := &Tally{Config: config, secret: config.Share.secret, newTotals: newTotals, tags: parquetfile.NewSchema(), fields: map[string]bool{}}
	if !t.Striped || t.slotWindow() > 0 || t.Share != (Share{}) {
		t.Lease = nil
	}
	if t.Lease != nil {
		t.secret = t.Lease.of.secret
	} else if t.Share == (Share{}) {
		t.secret = newSecret()
	}
	if t.parts = make([]atomic.Pointer[partition], 1); t.Striped {
		t.parts = make([]atomic.Pointer[partition], model.StripeCount)
	}
	t.open(StripesOf(t.Striping, t.Striping.Tag))
	return t
}

// Restart forgets all that was counted, but not which slots are spoiled. It is for a tally from New whose totals cannot
// forget a slot. The files must be added again, as new sources.
func (t *Tally) Restart(totals Totals) {
	p := t.parts[0].Load()
	p.totals, p.fronts, p.doubts, t.counted, t.doubtful = totals, byField[frontPage]{}, nil, nil, nil
	p.summedBytes.Store(0)
	t.doubted.Store(0)
}

// Add counts the files, and settles all doubts. After an error other than model.ErrTooLarge, or one of
// the totals, it may be given the same sources again.
func (t *Tally) Add(ctx context.Context, reader reading.Reader, sources []*Source) error {
	return t.add(ctx, reader, sources, t.Kept())
}

// Recount counts stripes that were dropped. The last Add must have succeeded. The sources must be new,
// and show the rows of all that were added.
func (t *Tally) Recount(ctx context.Context, reader reading.Reader, sources []*Source, stripes StripeSet) error {
	if !t.Striped { // It has dropped them all. An old group that stayed would make a deleted point pass for a counted copy.
		stripes = AllStripes
	}
	t.mu.Lock()
	for i := range t.counted {
		t.counted[i].stripes &^= stripes
	}
	t.counted = slices.DeleteFunc(t.counted, func(g countedGroup) bool { return g.stripes == 0 })
	t.mu.Unlock()
	t.open(stripes)
	err := t.add(ctx, reader, sources, stripes)
	if err != nil {
		t.Drop(stripes)
	}
	return err
}

// add settles doubts whenever they crowd. That wastes what was read ahead, so it then goes on in rounds of about as many files.
func (t *Tally) add(ctx context.Context, reader reading.Reader, sources []*Source, stripes StripeSet) error {
	sources = inOrder(sources)
	for round := sources; ; {
		done, err := t.count(ctx, reader, round, stripes)
		if err != nil {
			return err
		}
		if err := t.settle(ctx, reader); err != nil || done == len(sources) {
			return err
		}
		sources = sources[done:]
		round = sources[:min(len(sources), done+done/4+1)]
	}
}

// count returns how many of the sources it has finished.
func (t *Tally) count(ctx context.Context, reader reading.Reader, sources []*Source, stripes StripeSet) (done int, err error) {
	next := make([]int, len(sources))
	for i, source := range sources {
		next[i] = source.next
	}
	// A row group that fails halfway leaves the totals wrong, so no earlier error may hide that.
	var fatal atomic.Pointer[error]
	done = len(sources)
	request := reading.Request{Selection: t.Selection, Opened: t.Opened, Wants: func(file, group int) bool { return group >= next[file] }}
	err = t.read(ctx, reader, request, sources, stripes, func(g *group) error {
		seen := sightingsOf(g, t.Striping.Tag)
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		source := sources[g.File]
		if t.crowded() && source.next <= g.Number { // A group that comes in pieces cannot be taken up in the middle.
			done = g.File
			return errCrowded
		}
		err := t.countGroup(g, source, seen)
		if err != nil {
			fatal.CompareAndSwap(nil, &err)
		}
		return err
	})
	switch {
	case fatal.Load() != nil:
		return 0, *fatal.Load()
	case errors.Is(err, errCrowded):
		return done, nil
	}
	return done, err
}

func (t *Tally) countGroup(g *group, source *Source, seen sightings) error {
	t.enqueue(g, source, seen)
	if t.Striped {
		g.PassTurn()
	}
	t.countQueued(g)
	g.LeaveCore()
	return g.awaitSections()
}

// enqueue records a row group as counted, and puts it in line at each of its partitions. So each partition sees
// the row groups in order, though several are counted at once. From here on only a failure of the whole tally can stop it.
func (t *Tally) enqueue(g *group, source *Source, seen sightings) {
	const mostSightingBytes = 64 << 20 // That is a minute of 50,000 values that report each second.
	t.mu.Lock()
	defer t.mu.Unlock()
	if source.stamp == 0 && !g.Only {
		t.stamps++
		source.stamp = t.stamps
	}
	g.stamp, source.next = source.stamp, g.Number+1
	g.uncounted.Add(len(g.sections))
	var stripes StripeSet
	for i := range g.sections {
		s := &g.sections[i]
		s.group, stripes = g, stripes|s.stripes
		s.queue.push(s)
	}
	source.Cohorts.Include(&g.cohorts)
	t.counted = append(t.counted, countedGroup{source, g.Number, place{stripes, g.cohorts, g.Span}, t.recent.keep(seen, min(t.Memory/16, mostSightingBytes))})
	if !t.tags.Packed() {
		t.tags.Grow(func() { t.tags.Add(&points.Vectors{Tags: g.Tags}) })
	}
}

// countSection keeps nothing for a field that has no cell in the share. One row group may have more fields than fit.
func (t *Tally) countSection(g *group, s *section) error {
	if t.Lease != nil {
		s.see(s.pieces)
	}
	for i := range g.Columns {
		c := g.cells(s, i)
		if len(c.Pieces) == 0 || t.partitionOf(s.index.base) == nil {
			continue
		}
		grew, err := s.add(t.prove(g, s.partition, c))
		if grew && err == nil {
			t.noteField(c.Field)
			err = t.checkSize()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Tally) noteField(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.fields[name] {
		t.fields[name] = true
		t.fieldCount.Add(1)
		t.nameBytes.Add(int64(len(name)))
	}
}

// read visits row groups with their sections in some stripes. A visit that needs them in order must await its turn.
func (t *Tally) read(ctx context.Context, reader reading.Reader, request reading.Request, sources []*Source, stripes StripeSet, visit func(*group) error) error {
	if len(sources) == 0 || stripes == 0 {
		return nil
	}
	if t.Striped {
		request.Striping.Stripes = model.Stripes(stripes)
	}
	for _, source := range sources {
		request.Files = append(request.Files, &source.File)
	}
	return reader.Each(ctx, request, func(decoded *reading.Group) error {
		g := t.newGroup(decoded)
		defer g.release()
		if err := t.lookUp(g); err != nil {
			return err
		}
		return visit(g)
	})
}

// lookUp gives each of a group's pieces its slot. It checks the size as it goes: a row group's series, spelled
// out, can be thousands of times its size.
func (t *Tally) lookUp(g *group) error {
	cohort := sync.OnceValue(func() uint8 { return uint8(t.cohorts.Add(1)) })
	for i := range g.sections {
		if err := g.sections[i].index.lookUp(g, &g.sections[i], cohort, t.checkSize); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tally) size() int64 {
	bytes := t.nameBytes.Load()
	for p := range t.partitions() {
		bytes += p.size()
	}
	return bytes
}

// Size estimates the memory of the tally and its totals, in bytes.
func (t *Tally) Size() int64 {
	const groupBytes = 400 // with its file
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.size() + t.doubted.Load()*cellBytes + int64(len(t.counted))*groupBytes + t.recent.bytes
}

// Series returns a slot's. The totals may call it.
func (t *Tally) Series(slot uint32) points.Series { return t.partitionOf(slot).index.seriesOf(slot) }

// Hide spoils the slots that the deletes may touch. It returns the stripes in which those are so many that it
// is quicker to count them afresh.
func (t *Tally) Hide(deletes []model.Delete) (crowded StripeSet) {
	// A repair costs several times as much for each point as counting it did.
	const mostRepaired = 8
	var reached StripeSet
	for _, d := range deletes {
		reached |= t.StripesHiddenBy(d)
	}
	hider := reading.NewHider(deletes, nil)
	for p := range t.partitions() {
		if p.stripes&reached != 0 && t.hideIn(p, hider) > 1+p.index.len()/mostRepaired {
			crowded |= p.stripes
		}
	}
	return crowded
}

// StripesHiddenBy returns those in which a delete may hide a selected row.
func (c *Config) StripesHiddenBy(d model.Delete) StripeSet {
	if !d.Span.Overlaps(c.Span) {
		return 0
	}
	stripes := StripesOf(d.Striping, c.Striping.Tag)
	if value, named := d.Tags[c.Striping.Tag]; named {
		stripes &= StripeSet(model.StripeOf(value))
	}
	return stripes
}

func (t *Tally) hideIn(p *partition, hider *reading.Hider) (hidden uint32) {
	names := t.namesOf(p)
	for slot := names.base; slot < names.base+uint32(len(names.extents)); slot++ {
		series, start := names.at(slot)
		window := t.Span
		if t.Window > 0 {
			window = model.Span{Min: start, Max: points.WindowEnd(start, t.Window)}
		}
		if p.stateOf(slot) != spoiled && hider.Touches(series, window) {
			p.spoil(slot)
			hidden++
		}
	}
	return hidden
}

// Spoiled returns, in order, the slots whose totals are wrong.
func (t *Tally) Spoiled() (slots []uint32) {
	for p := range t.partitions() {
		for i, s := range p.states {
			if s == spoiled {
				slots = append(slots, p.index.base+uint32(i))
			}
		}
	}
	return slots
}
