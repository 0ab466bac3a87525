package snapshot

import (
	"fmt"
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
	sections := sectionsOf(view)
	p := planner{
		manifest: &Manifest{summary: view.Summary(), hash: hashOf(view)},
		placed:   map[packed.Digest]location{},
	}
	if base != nil {
		p.reuse(base, sections)
	}
	for _, parts := range sections {
		locations := make([]location, len(parts))
		for i, part := range parts {
			locations[i] = p.place(part)
		}
		p.manifest.sections = append(p.manifest.sections, locations)
	}
	for _, pack := range p.fresh {
		checksum := xxhash.New()
		_, _ = pack.buffers().WriteTo(checksum) // a hash takes every write
		pack.entry.Checksum = checksum.Sum64()
		pack.entry.Name = fmt.Sprintf("%016x.pack", pack.entry.Checksum)
	}
	return p.manifest, p.fresh
}

func hashOf(view *state.View) uint64 { return view.Hash() ^ view.VerdictHash() }

func sectionsOf(view *state.View) (sections [][]packed.Part) {
	for _, m := range view.Maps() {
		var parts []packed.Part
		for run := range m.Parts() {
			parts = append(parts, run.Block, run.Edits)
		}
		sections = append(sections, parts)
	}
	return append(sections, view.JobParts())
}

type planner struct {
	manifest *Manifest
	placed   map[packed.Digest]location
	fresh    []*Pack
}

// reuse adopts the packs of base that are still worth reading: those of which two thirds are
// needed, unless they are small and many. So loading reads at most half as much again as it keeps.
func (p *planner) reuse(base *Manifest, sections [][]packed.Part) {
	all := slices.Concat(base.sections...)
	stored := make(map[packed.Digest]location, len(all))
	for _, part := range all {
		stored[part.digest] = part
	}
	needed := make([][]location, len(base.packs))
	for _, parts := range sections {
		for _, part := range parts {
			if at := stored[part.Digest]; at.length > 0 {
				needed[at.pack] = append(needed[at.pack], at)
				delete(stored, part.Digest)
			}
		}
	}
	small := 0
	for _, pack := range base.packs {
		if pack.Bytes < packBytes/8 {
			small++
		}
	}
	for i, pack := range base.packs {
		var bytes uint32
		for _, at := range needed[i] {
			bytes += at.length
		}
		if bytes <= pack.Bytes/3*2 || pack.Bytes < packBytes/8 && small > maxSmallPacks {
			continue
		}
		for _, at := range needed[i] {
			at.pack = uint32(len(p.manifest.packs))
			p.placed[at.digest] = at
		}
		p.manifest.packs = append(p.manifest.packs, pack)
	}
}

// place returns the location of a part, which it adds to a fresh pack if it has none.
func (p *planner) place(part packed.Part) location {
	if at, ok := p.placed[part.Digest]; ok || len(part.Data) == 0 {
		return at
	}
	if n := len(p.fresh); n == 0 || p.fresh[n-1].entry.Bytes >= packBytes {
		p.fresh = append(p.fresh, &Pack{entry: &logpb.Pack{}})
		p.manifest.packs = append(p.manifest.packs, p.fresh[n].entry)
	}
	pack := p.fresh[len(p.fresh)-1]
	at := location{part.Digest, uint32(len(p.manifest.packs) - 1), pack.entry.Bytes, uint32(len(part.Data))}
	pack.parts, pack.entry.Bytes = append(pack.parts, part.Data), pack.entry.Bytes+at.length
	p.placed[part.Digest] = at
	return at
}
