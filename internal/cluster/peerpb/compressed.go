package peerpb

import (
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
)

const (
	// fragmentBytes keeps a frame within its limit, however much one entry has changed.
	fragmentBytes = 4 << 20
	// maxBatchBytes is the most that a protobuf message may take.
	maxBatchBytes = 1 << 31
	// windowBytes reaches over an ordinary batch.
	windowBytes = 128 << 10
)

// Compressor makes the fragments of batches. It is safe for concurrent use.
type Compressor struct{ encoder *zstd.Encoder }

// NewCompressor returns one that works on two batches at once, so that a long one does not hold up the rest.
func NewCompressor() Compressor {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(windowBytes), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithLowerEncoderMem(true))
	if err != nil {
		panic(err) // The options are constants.
	}
	return Compressor{encoder}
}

// Compress returns the messages that carry a batch.
func (c Compressor) Compress(batch *Batch) (fragments []proto.Message, _ error) {
	plain, err := proto.Marshal(batch)
	if err != nil {
		return nil, err
	}
	data := c.encoder.EncodeAll(plain, make([]byte, 0, len(plain)/2))
	left := len(data)
	for fragment := range slices.Chunk(data, fragmentBytes) {
		left -= len(fragment)
		fragments = append(fragments, &Compressed{Data: fragment, More: left > 0})
	}
	return fragments, nil
}

// Decompressor puts together the batches of one feed. The zero value is ready for use.
type Decompressor struct {
	// KeepChunk returns what to keep of a chunk, given the bytes that are kept for its patch so far. Nil keeps it all.
	KeepChunk func(chunk []byte, held int64) []byte

	decoder *zstd.Decoder
	pending []byte
	// chunks await their patch.
	chunks [][]byte
	held   int64
}

// Unpack turns the last fragment of a batch into its entries or effects, and an earlier one, or a chunk, into a Keepalive.
// It returns any other message as it is.
func (d *Decompressor) Unpack(m proto.Message) (_ proto.Message, err error) {
	fragment, ok := m.(*Compressed)
	if !ok {
		return m, nil
	}
	if d.pending = append(d.pending, fragment.GetData()...); uint64(len(d.pending)) > maxBatchBytes {
		return nil, errors.New("a batch of the feed is too long")
	}
	if fragment.GetMore() {
		return &Keepalive{}, nil
	}
	if d.decoder == nil {
		if d.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBatchBytes)); err != nil {
			return nil, err
		}
	}
	plain, err := d.decoder.DecodeAll(d.pending, nil)
	if d.pending = nil; err != nil {
		return nil, err
	}
	var batch Batch
	err = proto.Unmarshal(plain, &batch)
	switch {
	case err != nil:
		return nil, err
	case batch.Chunk != nil:
		d.keep(batch.Chunk)
		return &Keepalive{}, nil
	case batch.Effects != nil:
		return batch.Effects, d.putChunksBack(&batch)
	}
	return batch.Entries, nil
}

func (d *Decompressor) keep(chunk []byte) {
	if d.KeepChunk != nil {
		chunk = d.KeepChunk(chunk, d.held)
	}
	d.chunks = append(d.chunks, chunk)
	d.held += int64(len(chunk))
}

func (d *Decompressor) putChunksBack(batch *Batch) error {
	chunks, places := d.chunks, batch.chunks()
	d.chunks, d.held = nil, 0
	if len(chunks) != len(places) {
		return fmt.Errorf("a patch has %d chunks, and %d came ahead of it", len(places), len(chunks))
	}
	for i, place := range places {
		*place = chunks[i]
	}
	return nil
}

// TakeChunks takes those of the batch's patch out of it. Each must be sent ahead, in a batch of its own, so that no
// message grows with a reader's lag.
func (b *Batch) TakeChunks() (chunks [][]byte) {
	for _, place := range b.chunks() {
		chunks, *place = append(chunks, *place), nil
	}
	return chunks
}

func (b *Batch) chunks() (places []*[]byte) {
	for _, queue := range b.GetEffects().GetPatch().GetJobs().GetQueues() {
		for i := range queue.Chunks {
			places = append(places, &queue.Chunks[i])
		}
	}
	return places
}

// End returns the position of the batch's last entry.
func (b *Batch) End() *Position {
	if entries := b.GetEntries(); entries != nil {
		return &Position{Index: entries.GetFirst() + uint64(len(entries.GetData())) - 1, Term: entries.GetTerm()}
	}
	return &Position{Index: b.GetEffects().GetIndex(), Term: b.GetEffects().GetTerm()}
}
