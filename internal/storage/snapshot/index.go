package snapshot

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// The positions of the maps in state.View.Maps.
const (
	filesMap = iota
	idsMap
	voidsMap
	mapCount
)

// index stands in a checkpoint for the sections of its maps. Their runs are listed in pages, which are parts too. So
// the manifest is small, a page that has not changed is not written again, and a reader fetches only the pages that it needs.
type index struct {
	maps [mapCount]mapIndex
	// tables is the part that names the tables.
	tables Location
	// packNumbers gives the position of each pack in the manifest, by its checksum.
	packNumbers map[uint64]uint32
}

type mapIndex struct {
	pages                []Page
	records, hash, bytes uint64
}

// Page is a page of the index. It lists runs whose keys lie from Low to High.
type Page struct {
	Location
	Low, High []byte
}

// AddIndex gives an index to what Plan returned for the same arguments. It returns the further packs that must be written.
func (m *Manifest) AddIndex(view *state.View, base *Manifest) []*Pack {
	m.index = &index{}
	var sections []section
	for i, records := range view.Maps() {
		in := &m.index.maps[i]
		in.records, in.hash = uint64(records.Len()), records.Hash()
		for _, at := range m.sections[i] {
			in.bytes += uint64(at.Length)
		}
		var parts []packed.Part
		for runs := range pagesOf(records, m.sections[i]) {
			parts, in.pages = append(parts, m.encodePage(runs)), append(in.pages, Page{Low: runs[0].Low, High: runs[len(runs)-1].High})
		}
		sections = append(sections, sectionOfParts(parts))
	}
	var names []byte
	for table := range view.Catalog().RecordedTables() { // An undo may show hidden files with no edit.
		names = append(append(names, table...), 0)
	}
	p := newPlanner(m, base, base.indexParts())
	placed := p.place(append(sections, sectionOfParts([]packed.Part{packed.PartOf(names)})))
	for i, in := range m.index.maps {
		for j := range in.pages {
			in.pages[j].Location = placed[i][j]
		}
	}
	m.index.tables = placed[mapCount][0]
	m.numberPacks()
	return p.fresh
}

func (m *Manifest) indexParts() []Location {
	if m == nil || m.index == nil {
		return nil
	}
	return append(slices.Concat(m.index.pageSections()...), m.index.tables)
}

func (x *index) pageSections() (sections [][]Location) {
	for _, in := range x.maps {
		sections = append(sections, LocationsOf(in.pages))
	}
	return sections
}

// LocationsOf returns those of some pages.
func LocationsOf(pages []Page) []Location {
	locations := make([]Location, len(pages))
	for i, page := range pages {
		locations[i] = page.Location
	}
	return locations
}

func (x *index) encode() *logpb.Index {
	if x == nil {
		return nil
	}
	p := &logpb.Index{Tables: encodeSection([]Location{x.tables})}
	for _, in := range x.maps {
		stored := &logpb.MapIndex{Pages: encodeSection(LocationsOf(in.pages)), Records: in.records, Hash: in.hash, Bytes: in.bytes}
		for _, page := range in.pages {
			stored.Lows, stored.Highs = append(stored.Lows, page.Low), append(stored.Highs, page.High)
		}
		p.Maps = append(p.Maps, stored)
	}
	return p
}

func (m *Manifest) parseIndex(p *logpb.Index) bool {
	tables, ok := m.parseSection(p.Tables)
	if !ok || len(tables) != 1 || len(p.Maps) != mapCount || len(m.sections) != mapCount+1 {
		return false
	}
	m.index = &index{tables: tables[0]}
	for i, stored := range p.Maps {
		locations, ok := m.parseSection(stored.Pages)
		if !ok || len(stored.Lows) != len(locations) || len(stored.Highs) != len(locations) {
			return false
		}
		in := mapIndex{make([]Page, len(locations)), stored.Records, stored.Hash, stored.Bytes}
		for j, at := range locations {
			in.pages[j] = Page{at, stored.Lows[j], stored.Highs[j]}
		}
		m.index.maps[i] = in
	}
	m.numberPacks()
	return true
}

// Expand reads all pages of the index, if there is one. Load needs that, and so does Plan of its base.
func (m *Manifest) Expand(ctx context.Context, on machine.Runtime, width int, fetch Fetch) (err error) {
	if m.index == nil {
		return nil
	}
	for i := range m.index.maps {
		if m.sections[i], err = m.expand(ctx, on, width, fetch, i); err != nil {
			return err
		}
	}
	return nil
}

// expand returns the section of one map.
func (m *Manifest) expand(ctx context.Context, on machine.Runtime, width int, fetch Fetch, which int) ([]Location, error) {
	pages, err := m.Beside(nil).gather(ctx, on, width, fetch, [][]Location{LocationsOf(m.index.maps[which].pages)})
	if err != nil {
		return nil, err
	}
	return m.partsIn(pages[0], packed.Range{})
}

// partsIn returns those of the runs in some pages that overlap a range.
func (m *Manifest) partsIn(pages []packed.Part, within packed.Range) (parts []Location, _ error) {
	for _, page := range pages {
		runs, err := m.DecodePage(page, within)
		if err != nil {
			return nil, err
		}
		parts = append(parts, PartsOf(runs)...)
	}
	return parts, nil
}
