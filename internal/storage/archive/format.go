package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive/archivepb"
	"github.com/tidewell-grid/keelson/model"
)

// An object holds the format as one byte, an archivepb.Segment in one zstd frame, and 8 bytes of checksum.
const (
	format   = 1
	sumBytes = 8
	// maxDecoded leaves room for the largest entry, for the orders and for the framing of many small entries.
	maxDecoded = 256 << 20
)

// ErrDamaged says that an object is not the segment that its key names.
var ErrDamaged = errors.New("the segment is damaged")

// The options are constant and valid, so neither constructor fails.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecoded))
		return decoder
	})
)

// checksum covers the key too, so that no segment passes for another, or for one of another epoch.
func checksum(key string, content []byte) uint64 {
	digest := xxhash.New()
	_, _ = digest.WriteString(key) // A digest never fails.
	_, _ = digest.Write(content)
	return digest.Sum64()
}

// encode returns the object for a key, and sets the segment's cursor.
func (s *Segment) encode(key string, created int64) ([]byte, error) {
	stored := &archivepb.Segment{
		After: storedCursor(s.After), Created: created, Stopper: s.Stopper, MovesTo: s.MovesTo, Orders: s.Orders, Hash: s.Hash,
		Entries: make([]*archivepb.Entry, len(s.Entries)),
	}
	if s.Resume != nil {
		stored.Resume = s.Resume.stored()
	}
	if s.Mirrored != (Mirrored{}) {
		stored.Mirrored = &archivepb.Mirrored{Source: storedCursor(s.Mirrored.Source), Checkpoint: s.Mirrored.Checkpoint}
	}
	entries := make([]archivepb.Entry, len(s.Entries))
	for i, e := range s.Entries {
		if want := s.Start().Index + 1 + uint64(i); e.Index != want {
			return nil, fmt.Errorf("%s would have entry %d in place of %d", key, e.Index, want)
		}
		entries[i] = archivepb.Entry{Term: e.Term, Data: e.Data, Reconfigures: e.Reconfigures, Verdict: string(e.Verdict), Saved: e.Saved}
		stored.Entries[i] = &entries[i]
	}
	plain, err := proto.Marshal(stored)
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", key, err)
	}
	content := compressor().EncodeAll(plain, []byte{format})
	s.setCursor(checksum(key, content), created)
	return binary.BigEndian.AppendUint64(content, s.Cursor.Sum), nil
}

func decode(key string, object []byte) (*Segment, error) {
	end := len(object) - sumBytes
	if end < 1 || binary.BigEndian.Uint64(object[end:]) != checksum(key, object[:end]) {
		return nil, fmt.Errorf("%s: %w", key, ErrDamaged)
	}
	if object[0] != format {
		return nil, fmt.Errorf("%s has format %d, and this build reads only format %d", key, object[0], format)
	}
	var stored archivepb.Segment
	plain, err := decompressor().DecodeAll(object[1:end], nil)
	if err == nil {
		err = proto.Unmarshal(plain, &stored)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", key, ErrDamaged, err)
	}
	s := &Segment{
		After: cursorOf(stored.GetAfter()), Mirrored: Mirrored{cursorOf(stored.GetMirrored().GetSource()), stored.GetMirrored().GetCheckpoint()},
		Stopper: stored.GetStopper(), MovesTo: stored.GetMovesTo(), Orders: stored.GetOrders(), Hash: stored.GetHash(),
		Entries: make([]Entry, len(stored.GetEntries())),
	}
	if stored.GetResume() != nil {
		s.Resume, err = checkpointOf(stored.GetResume())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
	}
	for i, e := range stored.GetEntries() {
		s.Entries[i].Entry = state.Entry{Index: s.Start().Index + 1 + uint64(i), Term: e.GetTerm(), Data: e.GetData(), Reconfigures: e.GetReconfigures()}
		s.Entries[i].Verdict, s.Entries[i].Saved = state.Verdict(e.GetVerdict()), e.GetSaved()
	}
	s.setCursor(binary.BigEndian.Uint64(object[end:]), stored.GetCreated())
	return s, nil
}

func storedCursor(c Cursor) *archivepb.Cursor {
	return &archivepb.Cursor{Number: c.Number, Index: c.Last.Index, Term: c.Last.Term, Sum: c.Sum, Created: c.Created}
}

func cursorOf(stored *archivepb.Cursor) Cursor {
	last := model.Position{Index: stored.GetIndex(), Term: stored.GetTerm()}
	return Cursor{Number: stored.GetNumber(), Last: last, Sum: stored.GetSum(), Created: stored.GetCreated()}
}

func (c *Checkpoint) stored() *archivepb.Checkpoint {
	stored := &archivepb.Checkpoint{Key: c.Key, Index: c.Position.Index, Term: c.Position.Term, Unformed: c.Unformed}
	if c.Founded != nil {
		stored.Founded = c.Founded.Proto()
	}
	return stored
}

func checkpointOf(stored *archivepb.Checkpoint) (*Checkpoint, error) {
	c := &Checkpoint{Key: stored.GetKey(), Position: model.Position{Index: stored.GetIndex(), Term: stored.GetTerm()}, Unformed: stored.GetUnformed()}
	if stored.GetFounded() == nil {
		return c, nil
	}
	members, err := roster.FromProto(stored.GetFounded())
	c.Founded = &members
	return c, err
}
