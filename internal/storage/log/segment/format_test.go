package segment

import (
	"errors"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

// FuzzParse builds a segment with good checksums around any marks and batches, and then overwrites
// a part of it, so that it reaches both the checksums and what lies behind them.
func FuzzParse(f *testing.F) {
	entries := []*raftpb.Entry{{Index: new(uint64(2))}, {Index: new(uint64(3)), Data: make([]byte, 600)}}
	batch, err := appendBatch(nil, []record.Record{{Entries: entries}, {Restored: true, Entries: entries[:1]}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(uint64(headerSize), uint64(headerSize+2*sectorSize), batch, batch, uint16(0), []byte{})
	f.Add(uint64(headerSize+1), uint64(0), batch, batch[:20], uint16(headerSize), []byte{0})
	f.Fuzz(func(t *testing.T, rank0, rank1 uint64, first, second []byte, at uint16, harm []byte) {
		const n = number(7)
		var segment []byte
		for _, payload := range [][]byte{order.AppendUint64(nil, rank0), order.AppendUint64(nil, rank1)} {
			segment = n.appendSectors(segment, len(segment), payload)
		}
		segment = append(segment, make([]byte, headerSize-len(segment))...)
		for _, payload := range [][]byte{first, second} {
			segment = n.appendSectors(segment, len(segment), payload)
		}
		copy(segment[int(at)%len(segment):], harm)

		var contents record.Contents
		p, err := n.parse(slices.Clip(segment), contents.Add)
		if err != nil {
			if !errors.Is(err, record.ErrDamaged) {
				t.Fatalf("got %v, want ErrDamaged", err)
			}
			return
		}
		if p.mark.end < headerSize || p.end < p.mark.end || p.end > len(segment) {
			t.Fatalf("%+v in a segment of %d bytes", p, len(segment))
		}
		for i, e := range contents.Entries {
			if want := contents.Entries[0].GetIndex() + uint64(i); e.GetIndex() != want {
				t.Fatalf("entry %d stands where %d should", e.GetIndex(), want)
			}
		}
	})
}
