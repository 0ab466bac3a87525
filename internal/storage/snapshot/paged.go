package snapshot

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// HasIndex reports whether the other methods in this file may be called. A nil manifest has none.
func (m *Manifest) HasIndex() bool { return m != nil && m.index != nil }

// LoadPaged returns a reader's state whose catalog holds no file, and has the manifest as its base.
func (m *Manifest) LoadPaged(ctx context.Context, from Ranges) (*state.State, error) {
	files := m.index.maps[filesMap]
	return m.loadAround(ctx, from, catalog.NewPaged(m, int(files.records), files.hash))
}

// LoadWhole is Load for a reader, which does without most ids. It needs no Expand.
func (m *Manifest) LoadWhole(ctx context.Context, from Ranges, fetch Fetch) (*state.State, error) {
	section, err := m.expand(ctx, from.Runtime, from.Width, fetch, filesMap)
	if err != nil {
		return nil, err
	}
	parts, err := m.gather(ctx, from.Runtime, from.Width, fetch, [][]Location{section})
	if err != nil {
		return nil, err
	}
	files, err := m.Files(parts[0])
	if err != nil {
		return nil, err
	}
	return m.loadAround(ctx, from, catalog.New(files))
}

// smallPart is the size up to which a part of the jobs is read before it is known to be needed.
const smallPart = 128 << 10

// loadAround loads all of a reader's state but its files. If those are paged, so are the tombstones. That takes two
// round trips, since the first part of the jobs says which those are, and the index where the ids are.
func (m *Manifest) loadAround(ctx context.Context, from Ranges, files *catalog.Catalog) (*state.State, error) {
	within, stored := state.ReadersIDs(m.summary), m.sections[mapCount]
	first, second := slices.Clone(stored), make([]Location, len(stored))
	for i := 1; i < len(stored); i++ {
		if stored[i].Length > smallPart {
			first[i], second[i] = Location{}, stored[i]
		}
	}
	early, err := m.Read(ctx, from, append(first, LocationsOf(m.index.maps[idsMap].within(within))...))
	if err != nil {
		return nil, err
	}
	jobs := early[:len(stored)]
	ids, err := m.partsIn(early[len(stored):], within)
	if err != nil {
		return nil, err
	}
	for i, tombstones := range tombstoneParts(jobs) {
		if tombstones && files.Current().Paged() {
			jobs[i], second[i] = state.Stub(stored[i].Digest), Location{}
		}
	}
	late, err := m.Read(ctx, from, append(second, ids...))
	if err != nil {
		return nil, err
	}
	for i := range jobs {
		if second[i].Length > 0 {
			jobs[i] = late[i]
		}
	}
	return m.readersState(files, late[len(stored):], jobs, m.index.maps[idsMap].hash+m.index.maps[voidsMap].hash)
}

func tombstoneParts(jobs []packed.Part) []bool {
	if len(jobs) == 0 {
		return nil
	}
	return tables.TombstoneParts(jobs[0].Data, len(jobs))
}

// JobParts returns where each part of the jobs is.
func (m *Manifest) JobParts() map[packed.Digest]Location {
	locations := map[packed.Digest]Location{}
	for _, at := range m.sections[mapCount] {
		locations[at.Digest] = at
	}
	return locations
}

// ErrNewerStubs says that a state has stubs for tombstones which came after its base.
var ErrNewerStubs = errors.New("the checkpoint lacks the latest tombstones")

// LocateStubs returns, for each part of a state's jobs that is a stub, where that part is stored.
func (m *Manifest) LocateStubs(jobs []packed.Part) ([]Location, error) {
	stored, locations := m.JobParts(), make([]Location, len(jobs))
	for i, part := range jobs {
		if state.IsStub(part) {
			if locations[i] = stored[part.Digest]; locations[i].Length == 0 {
				return nil, ErrNewerStubs
			}
		}
	}
	return locations, nil
}

func (m *Manifest) readersState(files *catalog.Catalog, idParts, jobs []packed.Part, verdicts uint64) (*state.State, error) {
	ids, err := m.mapOf(idParts)
	if err != nil {
		return nil, err
	}
	s, err := state.LoadReader(m.summary, files, ids, dataOf(jobs))
	if err != nil {
		return nil, damaged("%v", err)
	}
	return m.checked(s, verdicts)
}

// Files returns the whole catalog, given the parts of all its runs in order.
func (m *Manifest) Files(parts []packed.Part) (*packed.Map, error) {
	files, err := m.mapOf(parts)
	if err == nil && files.Hash() != m.index.maps[filesMap].hash {
		return nil, damaged("the catalog fails its hash")
	}
	return files, err
}

func (m *Manifest) mapOf(parts []packed.Part) (*packed.Map, error) {
	loaded, err := loadMap(parts, m.Position().Index)
	if err != nil {
		return nil, damaged("%v", err)
	}
	return loaded, nil
}

// CatalogBytes returns those of the parts that hold the files.
func (m *Manifest) CatalogBytes() int64 { return int64(m.index.maps[filesMap].bytes) }

// JobBytes returns those of the parts that hold the jobs. If they are many, they are tombstones.
func (m *Manifest) JobBytes() int64 { return BytesOf(m.sections[mapCount]) }

// LackingBytes returns how much of the files and the jobs a load would hold beside the view that it was given.
func (m *Manifest) LackingBytes(ctx context.Context, from Ranges) (uint64, error) {
	pages, err := m.Read(ctx, from, LocationsOf(m.Pages(packed.Range{})))
	if err != nil {
		return 0, err
	}
	files, err := m.partsIn(pages, packed.Range{})
	return m.lacking(files), err
}

// BytesOf adds up the lengths of some parts.
func BytesOf(parts []Location) (total int64) {
	for _, at := range parts {
		total += int64(at.Length)
	}
	return total
}

// Pages returns those of the catalog that overlap a range. The caller must not change them.
func (m *Manifest) Pages(within packed.Range) []Page { return m.index.maps[filesMap].within(within) }

func (in *mapIndex) within(r packed.Range) []Page {
	rest := in.pages[sort.Search(len(in.pages), func(i int) bool { return bytes.Compare(in.pages[i].High, r.From) >= 0 }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return !r.Overlaps(rest[i].Low, rest[i].High) })]
}

// Tables returns the location of the part that ParseTables reads.
func (m *Manifest) Tables() Location { return m.index.tables }

// ParseTables returns, in order, the tables that have a file.
func ParseTables(part packed.Part) []string {
	names := strings.Split(string(part.Data), "\x00")
	return names[:len(names)-1]
}
