package tally

import (
	"iter"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// StripeSet has a bit for each stripe. Unlike a model.Stripes it can be empty.
type StripeSet uint64

// AllStripes is the full set.
const AllStripes StripeSet = math.MaxUint64

// StripesOf returns the stripes of a tag in which a striping may have series.
func StripesOf(s model.Striping, tag string) StripeSet {
	if s.All() || s.Tag != tag {
		return AllStripes
	}
	return StripeSet(s.Stripes)
}

// Len returns the number of stripes.
func (s StripeSet) Len() int { return bits.OnesCount64(uint64(s)) }

// First returns up to so many of the lowest stripes.
func (s StripeSet) First(count int) StripeSet {
	rest := s
	for range min(count, s.Len()) {
		rest &= rest - 1
	}
	return s &^ rest
}

// stripeShift is where a slot has the number of its partition, when it stands among those of others.
const stripeShift = 26

// partition is all that a tally knows of the series of one stripe, or of every series if it is not striped.
// Those of one tally share nothing, so they are summed side by side, and one can be dropped by itself.
type partition struct {
	number  uint32
	stripes StripeSet
	*claim
	// summedBytes is the size of the totals and the latest times.
	summedBytes, ledgerBytes atomic.Int64

	// mu guards the rest while row groups are counted.
	mu          sync.Mutex
	totals      Totals
	latest      map[string]*pages[latestPage]
	latestBytes int64
	ledger      ledger
	doubts      *doubts
	// seen has the slots that the claim counts as used.
	seen []slotSet
	// states is by slot, and may be shorter than their number.
	states []state
	// result is nil once the totals have changed.
	result *Result
}

type state uint8

const (
	sound state = iota
	spoiled
	// A repaired slot's totals no longer follow from the counted groups, so these cannot settle a doubt.
	repaired
)

func (p *partition) base() uint32 { return p.number << stripeShift }

func (p *partition) size() int64 {
	return p.index.bytes.Load() - p.prepaid.Load() + p.summedBytes.Load() + p.ledgerBytes.Load()
}

// restart forgets all but the slots and their states.
func (p *partition) restart(totals Totals) {
	p.totals, p.doubts, p.ledger = totals, nil, ledger{forgotten: noSpan}
	p.latest, p.latestBytes = map[string]*pages[latestPage]{}, 0
	p.summedBytes.Store(0)
	p.ledgerBytes.Store(0)
}

func (p *partition) awaitUnlocked() {
	p.mu.Lock()
	defer p.mu.Unlock()
}

// add reports whether the partition has grown.
func (p *partition) add(c *Cells) (grew bool, err error) {
	err, p.result = p.totals.Add(c), nil
	size := p.latestBytes + p.totals.Size()
	return p.summedBytes.Swap(size) != size, err
}

func (p *partition) see(blocks []block) {
	used, slots := p.used.Load(), p.index.len()
	if used == int64(slots) {
		return
	}
	p.seen = points.Resize(p.seen, int(1+slots/pageSlots))
	for b := range byPage(blocks) {
		page := &p.seen[b.slot/pageSlots]
		used += int64((b.slotsInPage() &^ *page).len())
		*page |= b.slotsInPage()
	}
	p.used.Store(used)
}

func (p *partition) stateOf(slot uint32) state {
	if int(slot) < len(p.states) {
		return p.states[slot]
	}
	return sound
}

func (p *partition) spoil(slot uint32) {
	p.states = points.Resize(p.states, max(len(p.states), int(slot)+1))
	p.states[slot] = spoiled
}

// spoiled returns such slots, in order.
func (p *partition) spoiled() (slots []uint32) {
	for slot, s := range p.states {
		if s == spoiled {
			slots = append(slots, uint32(slot))
		}
	}
	return slots
}

// partitions yields those that are kept, in order.
func (t *Tally) partitions() iter.Seq[*partition] {
	return func(yield func(*partition) bool) {
		for i := range t.parts {
			if p := t.parts[i].Load(); p != nil && !yield(p) {
				return
			}
		}
	}
}

func (t *Tally) numberOf(slot uint32) uint32 {
	if !t.Striped {
		return 0
	}
	return slot >> stripeShift
}

// partitionOf returns nil if the slot's stripe has been dropped.
func (t *Tally) partitionOf(slot uint32) *partition { return t.parts[t.numberOf(slot)].Load() }

func (t *Tally) stripesAt(number uint32) StripeSet {
	if !t.Striped {
		return AllStripes
	}
	return 1 << number
}

// open gives the stripes empty partitions.
func (t *Tally) open(stripes StripeSet) {
	for i := range uint32(len(t.parts)) {
		if own := t.stripesAt(i); own&stripes != 0 {
			p := &partition{number: i, stripes: own, claim: t.Lease.take(i)}
			p.restart(t.newTotals())
			t.parts[i].Store(p)
		}
	}
}

// Kept returns the stripes whose totals it has.
func (t *Tally) Kept() (stripes StripeSet) {
	for p := range t.partitions() {
		stripes |= p.stripes
	}
	return stripes
}

// Drop forgets the stripes, and counts no more of them. A tally that is not striped drops all or nothing.
func (t *Tally) Drop(stripes StripeSet) {
	var bytes, count int64
	for p := range t.partitions() {
		if p.stripes&stripes != 0 {
			t.parts[p.number].Store(nil)
			if bytes, count = bytes+p.size(), count+int64(p.stripes.Len()); t.Lease != nil {
				t.Lease.release(p.number)
			}
		}
	}
	if count > 0 {
		t.droppedBytes = bytes / count
	}
}

// Limit changes the memory, and drops the stripes that no longer fit.
func (t *Tally) Limit(memory int64) {
	t.Memory = memory
	t.shed(0)
}

// shed drops the last stripes until the rest fit, or only so many are left.
func (t *Tally) shed(least int) {
	for kept := t.Kept(); kept.Len() > least && !t.fits(); kept = t.Kept() {
		t.Drop(kept &^ kept.First(kept.Len()-1))
	}
}

// Room estimates how many more stripes would fit. It leaves a margin, so that none is counted only to be dropped.
func (t *Tally) Room() int {
	each := max(t.droppedBytes, t.size()/int64(max(t.Kept().Len(), 1)), 1)
	room := int(min(max(t.Memory-t.size(), 0)/(each+each/8), model.StripeCount))
	if !t.Striped && room < model.StripeCount {
		return 0
	}
	return room
}
