package snapshot

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// A page of the index is a packed block, with one record for each run:
//
//	key    the run's greatest key
//	label  the checksums of the packs that hold its block and its edits
//	value  the digest, offset and length of each; uint16 bytes that its least key shares with the greatest; the rest of that key
//
// A pack is named by its checksum, and not by its position, so a page stays valid from one manifest to the next.
const (
	checksumBytes = 8
	locationBytes = len(packed.Digest{}) + 4 + 4
	// A page ends before one run in pageOdds. The run's key decides, so a change moves no other page's bounds.
	pageOdds = 256
)

// Run says where a run of a map is stored. Its keys lie from Low to High.
type Run struct {
	Low, High    []byte
	Block, Edits Location
}

// PartsOf returns the block and then the edits of each run.
func PartsOf(runs []Run) []Location {
	parts := make([]Location, 0, 2*len(runs))
	for _, run := range runs {
		parts = append(parts, run.Block, run.Edits)
	}
	return parts
}

// pagesOf yields the runs of each page of a map, given its section. Each slice is valid until the next.
func pagesOf(records packed.View, parts []Location) iter.Seq[[]Run] {
	return func(yield func([]Run) bool) {
		var runs []Run
		for run := range records.Outlines() {
			if len(runs) == packed.MaxRecords || len(runs) > 0 && xxhash.Sum64(run.Low)%pageOdds == 0 {
				if !yield(runs) {
					return
				}
				runs = runs[:0]
			}
			runs, parts = append(runs, Run{run.Low, run.High, parts[0], parts[1]}), parts[2:]
		}
		if len(runs) > 0 {
			yield(runs)
		}
	}
}

func (m *Manifest) encodePage(runs []Run) packed.Part {
	records, buffer := make([]packed.Record, len(runs)), make([]byte, 0, 96*len(runs))
	for i, run := range runs {
		start := len(buffer)
		for _, at := range [...]Location{run.Block, run.Edits} {
			var checksum uint64
			if at.Length > 0 {
				checksum = m.packs[at.pack].Checksum
			}
			buffer = order.AppendUint64(buffer, checksum)
		}
		for _, at := range [...]Location{run.Block, run.Edits} {
			buffer = order.AppendUint32(order.AppendUint32(append(buffer, at.Digest[:]...), at.offset), at.Length)
		}
		shared := len(packed.CommonPrefix(run.Low, run.High))
		buffer = append(order.AppendUint16(buffer, uint16(shared)), run.Low[shared:]...)
		records[i] = packed.Record{Key: run.High, Label: buffer[start:][:2*checksumBytes], Value: buffer[start+2*checksumBytes:]}
	}
	return packed.Pack(records)
}

func (m *Manifest) numberPacks() {
	m.index.packNumbers = make(map[uint64]uint32, len(m.packs))
	for i, pack := range m.packs {
		m.index.packNumbers[pack.Checksum] = uint32(i)
	}
}

// DecodePage returns the runs in a stored page that overlap a range.
func (m *Manifest) DecodePage(page packed.Part, within packed.Range) ([]Run, error) {
	opened, err := packed.Load(packed.Stored{Block: page})
	if err != nil {
		return nil, damaged("a page of the index: %v", err)
	}
	return m.Runs(opened, within, math.MaxInt)
}

// Runs returns the first runs in a page that overlap a range, up to a limit.
func (m *Manifest) Runs(page packed.Run, within packed.Range, limit int) (runs []Run, _ error) {
	for record := range packed.ViewOf(page).Records(packed.Range{From: within.From}) {
		run, ok := m.decodeRun(record)
		if !ok {
			return nil, damaged("a page of the index is malformed")
		}
		if len(runs) == limit || !within.Overlaps(run.Low, run.High) {
			break
		}
		runs = append(runs, run)
	}
	return runs, nil
}

func (m *Manifest) decodeRun(record packed.Record) (run Run, ok bool) {
	value := record.Value
	if len(record.Label) != 2*checksumBytes || len(value) < 2*locationBytes+2 {
		return run, false
	}
	for i, at := range [...]*Location{&run.Block, &run.Edits} {
		place := value[copy(at.Digest[:], value):]
		at.offset, at.Length, value = order.Uint32(place), order.Uint32(place[4:]), value[locationBytes:]
		if at.Length == 0 {
			continue
		}
		if at.pack, ok = m.index.packNumbers[order.Uint64(record.Label[i*checksumBytes:])]; !ok || !m.holds(*at) {
			return run, false
		}
	}
	shared := int(order.Uint16(value))
	if shared > len(record.Key) {
		return run, false
	}
	run.Low, run.High = slices.Concat(record.Key[:shared], value[2:]), bytes.Clone(record.Key)
	return run, true
}
