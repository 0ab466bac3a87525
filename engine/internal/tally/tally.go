// Package tally counts each visible point of some files once, without sorting them.
//
// A slot is one series in one window. Series that report together have consecutive slots, so a row group is counted in
// blocks of them. A cell beyond the latest time of its field and slot cannot overwrite anything, and goes straight into the
// totals. So does an earlier one, unless the ledger says that another file may have its row. That is nearly every cell,
// in any order. The others are settled in two steps, each of which reads only the files that can hold the series:
//
//   - Such a cell is a doubt. If no other copy of the point was counted, it was merely late,
//     and is counted now. If all copies agree, it was a retry, and is dropped.
//   - If copies differ, the slot is spoiled, because a value cannot be taken out of a minimum. So is one
//     that a newer delete touches. Repair counts it afresh, comparing versions.
//
// A striped tally keeps all of this apart for each stripe. It still decodes each row group once.
package tally

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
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

// Config says what to count.
type Config struct {
	reading.Selection
	Share Share
	// WholeSeries has the series alone decide a slot's share. The shares of a read then divide its points whatever Window each has.
	WholeSeries bool
	// Window is zero for one slot to a series.
	Window time.Duration
	// Parts are those of a rollup's Sums.
	Parts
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
	// Provisional says that far more memory is to be had. What would need a repair of many passes then gives model.ErrTooLarge.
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
	newTotals func() Totals
	// parts holds nil for the stripes that it does not keep.
	parts []atomic.Pointer[partition]
	// The names of so many fields take nameBytes, and the doubts have so many cells.
	fieldCount, nameBytes, doubted atomic.Int64
	// overflowed counts the cells that have been left to a repair, though they were only in doubt.
	overflowed atomic.Int64

	spellings spellings

	// shedding guards droppedBytes, which is the size of a stripe when some were last dropped.
	shedding     sync.Mutex
	droppedBytes int64

	mu      sync.Mutex
	counted []*countedGroup
	// tags has the columns of all that a slot may have.
	tags   parquetfile.Schema
	fields map[string]bool

	// named is what Series last knew of the slots, and spelling what it last returned.
	named    *slotNames
	spelling []byte
}

// Source is a file, and how far it has been counted. Only one call at a time may be given it.
type Source struct {
	File model.File
	// CopyOf holds the files that were counted in its place. Only a repair looks at it.
	CopyOf []model.ID
	// next is the first row group that may not have been counted.
	next int
}

// Begun reports whether the totals may hold something of the file.
func (s *Source) Begun() bool { return s.next > 0 }

type countedGroup struct {
	source *Source
	number int
	// stripes holds those in which it is counted.
	stripes StripeSet
	span    model.Span
	// ledgerBytes is how much each ledger might keep when it was counted.
	ledgerBytes int64
}

// New returns an empty tally that is not striped. Its slots are numbered from zero.
func New(config Config, totals Totals) *Tally {
	config.Striped = false
	return newTally(config, func() Totals { return totals })
}

// NewRollup returns an empty tally whose totals are Sums.
func NewRollup(config Config) *Tally {
	config.TextsOf = config.Details.States
	return newTally(config, func() Totals { return &Sums{Parts: config.Parts} })
}

func newTally(config Config, newTotals func() Totals) *Tally {
	config.NoTexts, config.NoVersions = true, true // Any two texts have the same summary but for its states, and only a repair ranks copies.
	t := &Tally{Config: config, newTotals: newTotals, tags: parquetfile.NewSchema(), fields: map[string]bool{}}
	t.spellings.numbers = map[string]uint64{}
	if !t.Striped || t.slotWindow() > 0 || t.Share != (Share{}) {
		t.Lease = nil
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
	t.parts[0].Load().restart(totals)
	t.counted = nil
	t.overflowed.Store(0)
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
	for _, g := range t.counted {
		g.stripes &^= stripes
	}
	t.counted = slices.DeleteFunc(t.counted, func(g *countedGroup) bool { return g.stripes == 0 })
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
	// By their ends, and not their starts: one late point must not bring a file's fresh ones forward.
	sources = slices.SortedStableFunc(slices.Values(sources), func(a, b *Source) int { return cmp.Compare(a.File.Span.Max, b.File.Span.Max) })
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
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		source := sources[g.File]
		if t.crowded() {
			done = g.File
			return errCrowded
		}
		t.enter(g, source)
		if t.Striped {
			g.PassTurn()
		}
		err := tasks.Call(func() error { return t.countSections(g) })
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

// enter records a row group as counted. From here on only a failure of the whole tally can stop it.
func (t *Tally) enter(g *group, source *Source) {
	const ledgerFraction, mostLedgerBytes = 16, 256 << 20
	share := min(t.Memory/ledgerFraction, mostLedgerBytes)
	if t.Striped {
		share /= int64(max(t.Kept().Len(), 1))
	}
	g.counted = &countedGroup{source: source, number: g.Number, span: g.Span, ledgerBytes: share}
	for i := range g.sections {
		g.counted.stripes |= g.sections[i].stripes
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	source.next, t.counted = g.Number+1, append(t.counted, g.counted)
	if !t.tags.Packed() {
		t.tags.Grow(func() { t.tags.Add(&points.Vectors{Tags: g.Tags}) })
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
		for i := range g.sections {
			if err := g.lookUp.assign(&g.sections[i], t.checkSize); err != nil {
				return err
			}
		}
		return visit(g)
	})
}

func (t *Tally) size() int64 {
	bytes := t.nameBytes.Load() + t.spellings.bytes.Load()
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
	return t.size() + t.doubted.Load()*cellBytes + int64(len(t.counted))*groupBytes
}

// Series returns that of a slot of a tally from New. Only its totals may call it, and it is valid until the next call.
func (t *Tally) Series(slot uint32) points.Series {
	if t.named == nil || slot >= t.named.length {
		t.named = t.namesOf(t.parts[0].Load())
	}
	t.spelling = t.named.appendSeries(t.spelling[:0], slot)
	return points.Series(unsafe.String(unsafe.SliceData(t.spelling), len(t.spelling)))
}

func (t *Tally) namesOf(p *partition) *slotNames {
	return p.index.names(windowOf(t.Span.Min, t.Window).Min)
}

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
	if value, named := d.Tags[c.Striping.Tag]; named && d.TagKey == "" {
		stripes &= StripeSet(model.StripeOf(value))
	}
	return stripes
}

func (t *Tally) hideIn(p *partition, hider *reading.Hider) (hidden uint32) {
	names := t.namesOf(p)
	var series []byte
	for slot := range names.length {
		series = names.appendSeries(series[:0], slot)
		window := t.Span
		if t.Window > 0 {
			window = windowOf(names.start(slot), t.Window)
		}
		if p.stateOf(slot) != spoiled && hider.Touches(points.Series(series), window) {
			p.spoil(slot)
			hidden++
		}
	}
	return hidden
}

// Spoiled returns, in order, the slots whose totals are wrong.
func (t *Tally) Spoiled() (slots []uint32) {
	for p := range t.partitions() {
		for _, slot := range p.spoiled() {
			slots = append(slots, p.base()+slot)
		}
	}
	return slots
}
