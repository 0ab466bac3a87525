package snapshot

import (
	"fmt"
	"math"
	"math/bits"
	"net"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
)

const (
	// packBytes is the size at which a pack is closed: few requests, and still many at once.
	packBytes    = 8 << 20
	maxPackBytes = 256 << 20
	// maxSmallPacks is how many packs under an eighth of that size may gather before they are merged.
	maxSmallPacks = 16
)

// Pack is a pack that is yet to be written.
type Pack struct {
	entry *logpb.Pack
	parts [][]byte
}

// Name returns the pack's name in the manifest. It starts as one derived from the content.
func (p *Pack) Name() string { return p.entry.Name }

// Rename changes the pack's name in the manifest.
func (p *Pack) Rename(name string) { p.entry.Name = name }

// Bytes returns a copy of the pack's content.
func (p *Pack) Bytes() []byte { return slices.Concat(p.parts...) }

func (p *Pack) buffers() *net.Buffers {
	buffers := net.Buffers(slices.Clone(p.parts))
	return &buffers
}

// Plan lays out a snapshot of view, and returns the packs that must be written for it. It takes
// what it can from the packs of base, which may be nil.
func Plan(view *state.View, base *Manifest) (*Manifest, []*Pack) {
	m := &Manifest{summary: view.Summary(), hash: hashOf(view)}
	var sections []section
	for _, records := range view.Maps() {
		sections = append(sections, sectionOfRuns(slices.Collect(records.Outlines())))
	}
	p := newPlanner(m, base, base.stateParts())
	m.sections = p.place(append(sections, sectionOfParts(view.JobParts())))
	return m, p.fresh
}

func (m *Manifest) stateParts() []Location {
	if m == nil {
		return nil
	}
	return slices.Concat(m.sections...)
}

func hashOf(view *state.View) uint64 { return view.Hash() ^ view.VerdictHash() }

// section lists parts that are yet to be placed. Only those that must be written are asked for their data.
type section struct {
	parts []Location
	data  func(i int) []byte
}

func sectionOfRuns(runs []*packed.Outline) section {
	parts := make([]Location, 2*len(runs))
	for i, run := range runs {
		parts[2*i].Name, parts[2*i+1].Name = run.Block, run.Edits
	}
	return section{parts, func(i int) []byte {
		if i%2 == 0 {
			return runs[i/2].BlockData()
		}
		return runs[i/2].Stored().Edits.Data
	}}
}

func sectionOfParts(whole []packed.Part) section {
	parts := make([]Location, len(whole))
	for i, part := range whole {
		parts[i].Name = part.Name()
	}
	return section{parts, func(i int) []byte { return whole[i].Data }}
}

// planner adds packs to a manifest: those of a base that are worth keeping, and fresh ones for the rest.
type planner struct {
	manifest  *Manifest
	basePacks []*logpb.Pack
	baseParts partTable
	fresh     []*Pack
	written   map[packed.Digest]Location
}

func newPlanner(m, base *Manifest, reusable []Location) *planner {
	p := &planner{manifest: m, baseParts: newPartTable(reusable), written: map[packed.Digest]Location{}}
	if base != nil {
		p.basePacks = base.packs
	}
	return p
}

// noPack is the pack of a part that has yet to be given one.
const noPack = math.MaxUint32

// place returns the location of every part.
func (p *planner) place(sections []section) (placed [][]Location) {
	numbers := p.keepPacks(p.findInBase(sections))
	for _, s := range sections {
		for i := range s.parts {
			switch at := &s.parts[i]; {
			case at.Length == 0:
			case at.pack != noPack && numbers[at.pack] != noPack:
				at.pack = numbers[at.pack]
			default:
				*at = p.write(at.Name, s.data(i))
			}
		}
		placed = append(placed, s.parts)
	}
	for _, pack := range p.fresh {
		checksum := xxhash.New()
		_, _ = pack.buffers().WriteTo(checksum) // a hash takes every write
		pack.entry.Checksum = checksum.Sum64()
		pack.entry.Name = fmt.Sprintf("%016x.pack", pack.entry.Checksum)
	}
	return placed
}

// findInBase gives each part its location in the base, or noPack. It returns the bytes that are needed of each pack there.
func (p *planner) findInBase(sections []section) (needed []uint32) {
	needed, counted := make([]uint32, len(p.basePacks)), make([]bool, len(p.baseParts.parts))
	for _, s := range sections {
		for i := range s.parts {
			at := &s.parts[i]
			if at.Length == 0 {
				continue
			}
			j, found := p.baseParts.find(at.Digest)
			if !found {
				at.pack = noPack
			} else if *at = p.baseParts.parts[j]; !counted[j] {
				counted[j], needed[at.pack] = true, needed[at.pack]+at.Length
			}
		}
	}
	return needed
}

// keepPacks adopts the packs of the base that are still worth reading: those of which two thirds are needed, unless
// they are small and many. So loading reads at most half as much again as it keeps. It returns their new numbers.
func (p *planner) keepPacks(needed []uint32) (numbers []uint32) {
	small := 0
	for i, pack := range p.basePacks {
		if needed[i] > 0 && pack.Bytes < packBytes/8 {
			small++
		}
	}
	for i, pack := range p.basePacks {
		if needed[i] <= pack.Bytes/3*2 || pack.Bytes < packBytes/8 && small > maxSmallPacks {
			numbers = append(numbers, noPack)
			continue
		}
		numbers, p.manifest.packs = append(numbers, uint32(len(p.manifest.packs))), append(p.manifest.packs, pack)
	}
	return numbers
}

// write adds a part to a fresh pack, unless one has it.
func (p *planner) write(name packed.Name, data []byte) Location {
	if at, ok := p.written[name.Digest]; ok {
		return at
	}
	if n := len(p.fresh); n == 0 || p.fresh[n-1].entry.Bytes >= packBytes {
		p.fresh = append(p.fresh, &Pack{entry: &logpb.Pack{}})
		p.manifest.packs = append(p.manifest.packs, p.fresh[n].entry)
	}
	pack := p.fresh[len(p.fresh)-1]
	at := Location{name, uint32(len(p.manifest.packs) - 1), pack.entry.Bytes}
	pack.parts, pack.entry.Bytes = append(pack.parts, data), pack.entry.Bytes+at.Length
	p.written[name.Digest] = at
	return at
}

// partTable finds parts by their digests. Every snapshot looks up all parts of the last, and a Go map of that many
// would be most of its cost.
type partTable struct {
	parts []Location
	// slots is a hash table with linear probing. Each holds zero, or one more than a position in parts.
	slots []uint32
}

func newPartTable(parts []Location) partTable {
	t := partTable{parts: slices.DeleteFunc(parts, func(at Location) bool { return at.Length == 0 })}
	t.slots = make([]uint32, 2<<bits.Len(uint(len(t.parts))))
	for i, at := range t.parts {
		*t.slot(at.Digest) = uint32(i + 1)
	}
	return t
}

func (t *partTable) slot(digest packed.Digest) *uint32 {
	for i := order.Uint64(digest[:]); ; i++ {
		if slot := &t.slots[i&uint64(len(t.slots)-1)]; *slot == 0 || t.parts[*slot-1].Digest == digest {
			return slot
		}
	}
}

func (t *partTable) find(digest packed.Digest) (position int, found bool) {
	position = int(*t.slot(digest)) - 1
	return position, position >= 0
}
