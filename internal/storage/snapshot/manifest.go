// Package snapshot stores the replicated state: in a directory, as a stream, or in the bucket.
//
// A snapshot is a manifest and immutable packs. A pack holds parts, which are mostly the very
// blocks that the state keeps in memory, so saving encodes almost nothing and loading is a
// parallel copy. A snapshot that follows another writes only the parts that are new.
package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

// level1Format is the format of the first release's manifests, and of all that they name.
const level1Format = 4

// formatOf returns the format of the snapshots of a state. Each level has its own, so a build that
// does not support the level refuses the snapshot by its header.
func formatOf(l level.Level) uint32 { return level1Format + uint32(l-level.One) }

var (
	// ErrNone says that there is no snapshot.
	ErrNone = errors.New("no snapshot")
	// ErrDamaged says that a snapshot is incomplete, or is not what was written.
	ErrDamaged = errors.New("damaged snapshot")
	// ErrVersion says that a snapshot has a format that this build cannot read.
	ErrVersion = errors.New("unknown snapshot format")
)

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// A stored manifest is the magic, the format, the length and checksum of the body, and the body. That holds in every
// format, so that damage can be told from a newer one.
const (
	magic       = "KEELSNAP"
	headerBytes = len(magic) + 4 + 4 + 8
)

var order = binary.LittleEndian

// Manifest describes one snapshot.
type Manifest struct {
	summary *logpb.Summary
	hash    uint64
	packs   []*logpb.Pack
	// sections hold the parts in the order that state.Load needs.
	// Those of the maps are empty in a manifest that has an index, until Expand.
	sections [][]Location
	index    *index
	// omitted describes the files, if the snapshot leaves them out.
	omitted *logpb.MapIndex
	// layers counts the sections that edit the files.
	layers uint32
	// held is set by Beside.
	held *state.View
}

// Location says where a part is among the packs of one manifest. An empty part has the zero location.
type Location struct {
	packed.Name
	pack, offset uint32
}

// Position returns the place of the last entry that the snapshot holds.
func (m *Manifest) Position() model.Position {
	return model.Position{Index: m.summary.GetIndex(), Term: m.summary.GetTerm()}
}

// Level returns the cluster's level at that entry.
func (m *Manifest) Level() level.Level { return level.FromStored(m.summary.GetRoster().GetLevel()) }

// Summary returns the small part of the state. The caller must not change it.
func (m *Manifest) Summary() *logpb.Summary { return m.summary }

// Bytes returns the size of all its packs.
func (m *Manifest) Bytes() (total int64) {
	for _, pack := range m.packs {
		total += int64(pack.Bytes)
	}
	return total
}

// Packs returns the names of the packs that the snapshot needs.
func (m *Manifest) Packs() []string {
	names := make([]string, len(m.packs))
	for i, pack := range m.packs {
		names[i] = pack.Name
	}
	return names
}

// PackEntries returns the name, size and checksum of each pack. The caller must not change them.
func (m *Manifest) PackEntries() []*logpb.Pack { return m.packs }

// Encode returns the stored form of the manifest.
func (m *Manifest) Encode() ([]byte, error) {
	p := &logpb.Manifest{Summary: m.summary, Hash: m.hash, Packs: m.packs, Index: m.index.encode(), OmittedFiles: m.omitted, Layers: m.layers}
	for i, parts := range m.sections {
		if m.index != nil && i < len(m.index.maps) {
			parts = nil
		}
		p.Sections = append(p.Sections, encodeSection(parts))
	}
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(p)
	if err != nil {
		return nil, fmt.Errorf("encode manifest: %w", err)
	}
	return frame(formatOf(m.Level()), body), nil
}

func encodeSection(parts []Location) *logpb.Section {
	section := &logpb.Section{
		Digests: make([]byte, 0, len(parts)*len(packed.Digest{})),
		Lengths: make([]uint32, 0, len(parts)), Packs: make([]uint32, 0, len(parts)), Offsets: make([]uint32, 0, len(parts)),
	}
	for _, part := range parts {
		if section.Lengths = append(section.Lengths, part.Length); part.Length > 0 {
			section.Digests = append(section.Digests, part.Digest[:]...)
			section.Packs, section.Offsets = append(section.Packs, part.pack), append(section.Offsets, part.offset)
		}
	}
	return section
}

func frame(format uint32, body []byte) []byte {
	start := order.AppendUint32(order.AppendUint32([]byte(magic), format), uint32(len(body)))
	return append(order.AppendUint64(start, xxhash.Sum64(body)), body...)
}

// header is the start of a stored manifest. The length and the checksum are the body's.
type header struct {
	format, length uint32
	checksum       uint64
}

// parseHeader returns the header with ErrVersion too.
func parseHeader(data []byte) (header, error) {
	fields, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok || len(data) < headerBytes {
		return header{}, damaged("it does not start as a Keelson snapshot does")
	}
	h := header{order.Uint32(fields), order.Uint32(fields[4:]), order.Uint64(fields[8:])}
	if oldest, newest := formatOf(level.Oldest), formatOf(level.Newest); h.format < oldest || h.format > newest {
		return h, fmt.Errorf("%w %d: this build reads formats %d to %d", ErrVersion, h.format, oldest, newest)
	}
	return h, nil
}

// ParseManifest undoes Encode.
func ParseManifest(data []byte) (*Manifest, error) {
	h, err := parseHeader(data)
	if err != nil && !errors.Is(err, ErrVersion) {
		return nil, err
	}
	var p logpb.Manifest
	if body := data[headerBytes:]; len(body) != int(h.length) || xxhash.Sum64(body) != h.checksum || proto.Unmarshal(body, &p) != nil {
		return nil, damaged("the manifest fails its checksum")
	}
	// A newer build writes a newer format only for a newer level. With a level that is known, the header is damaged.
	if members := p.GetSummary().GetRoster(); err != nil && (members.GetCluster() == "" || level.FromStored(members.GetLevel()).Check() != nil) {
		return nil, err
	}
	if len(p.Sections) == 0 {
		return nil, damaged("the manifest has no sections")
	}
	for _, pack := range p.Packs {
		if pack.Bytes > maxPackBytes {
			return nil, damaged("pack %q claims %d bytes", pack.Name, pack.Bytes)
		}
	}
	m := &Manifest{summary: p.Summary, hash: p.Hash, packs: p.Packs, omitted: p.OmittedFiles, layers: p.Layers}
	if h.format != formatOf(m.Level()) { // the checksum leaves the header out
		return nil, damaged("the manifest has format %d, and holds a state of level %d", h.format, m.Level())
	}
	for i, section := range p.Sections {
		parts, ok := m.parseSection(section)
		if !ok {
			return nil, damaged("section %d of the manifest is malformed", i)
		}
		m.sections = append(m.sections, parts)
	}
	if p.Index != nil && !m.parseIndex(p.Index) {
		return nil, damaged("the index of the manifest is malformed")
	}
	return m, nil
}

// holds reports whether a location lies within the packs.
func (m *Manifest) holds(at Location) bool {
	return int(at.pack) < len(m.packs) && uint64(at.offset)+uint64(at.Length) <= uint64(m.packs[at.pack].Bytes)
}

func (m *Manifest) parseSection(s *logpb.Section) (parts []Location, ok bool) {
	const digestBytes = len(packed.Digest{})
	if s == nil || len(s.Offsets) != len(s.Packs) || len(s.Digests) != digestBytes*len(s.Packs) {
		return nil, false
	}
	parts = make([]Location, len(s.Lengths))
	next := 0
	for i, length := range s.Lengths {
		if length == 0 {
			continue
		}
		if next == len(s.Packs) {
			return nil, false
		}
		part := Location{packed.Name{Digest: packed.Digest(s.Digests[next*digestBytes:]), Length: length}, s.Packs[next], s.Offsets[next]}
		if !m.holds(part) {
			return nil, false
		}
		parts[i] = part
		next++
	}
	return parts, next == len(s.Packs)
}
