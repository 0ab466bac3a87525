package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// maxGap is the most bytes between two parts that are read to spare a request. It is about four blocks.
const maxGap = 64 << 10

// Ranges reads stretches of packs, up to Width at once.
type Ranges struct {
	Runtime machine.Runtime
	Width   int
	Get     func(ctx context.Context, pack string, offset, length int64) ([]byte, error)
}

// Read returns some parts, in the same order, each checked against its digest.
func (m *Manifest) Read(ctx context.Context, from Ranges, wanted []Location) ([]packed.Part, error) {
	parts := make([]packed.Part, len(wanted))
	return parts, m.ReadEach(ctx, from, wanted, func(i int, part packed.Part) error {
		parts[i] = part
		return nil
	})
}

// ReadEach is Read for a caller that takes each part as it arrives, with its position in wanted. Those calls may be
// concurrent. Neighbours share a request, and the requests begin in the order of the first part that each is for.
func (m *Manifest) ReadEach(ctx context.Context, from Ranges, wanted []Location, take func(int, packed.Part) error) error {
	stretches := join(wanted)
	return inParallel(ctx, from.Runtime, from.Width, len(stretches), func(ctx context.Context, _, task int) error {
		s := stretches[task]
		name := m.packs[s.pack].Name
		data, err := from.Get(ctx, name, int64(s.start), int64(s.end-s.start))
		if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		if len(data) != int(s.end-s.start) {
			return damaged("pack %q is cut short", name)
		}
		for _, i := range s.parts {
			at := wanted[i]
			part := packed.Part{Digest: at.Digest, Data: bytes.Clone(data[at.offset-s.start:][:at.Length])}
			if packed.DigestOf(part.Data) != at.Digest && !m.isJobPart(at) {
				return damaged("a part of pack %q fails its digest", name)
			}
			if err := take(i, part); err != nil {
				return err
			}
		}
		return nil
	})
}

// isJobPart reports whether a part is one whose digest may not be that of its data. The state's hash covers those.
func (m *Manifest) isJobPart(at Location) bool {
	return slices.Contains(m.sections[len(m.sections)-1], at)
}

// stretch is one request.
type stretch struct {
	pack, start, end uint32
	// parts are positions among the wanted ones, and first is the least of them.
	parts []int
	first int
}

func join(wanted []Location) (stretches []stretch) {
	var sorted []int
	for i, at := range wanted {
		if at.Length > 0 {
			sorted = append(sorted, i)
		}
	}
	slices.SortFunc(sorted, func(a, b int) int {
		return cmp.Or(cmp.Compare(wanted[a].pack, wanted[b].pack), cmp.Compare(wanted[a].offset, wanted[b].offset), a-b)
	})
	for _, i := range sorted {
		at := wanted[i]
		if n := len(stretches); n == 0 || stretches[n-1].pack != at.pack || at.offset > stretches[n-1].end+maxGap {
			stretches = append(stretches, stretch{pack: at.pack, start: at.offset, first: i})
		}
		s := &stretches[len(stretches)-1]
		s.end, s.parts, s.first = max(s.end, at.offset+at.Length), append(s.parts, i), min(s.first, i)
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return a.first - b.first })
	return stretches
}
