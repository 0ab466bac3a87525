package segment

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

// A segment is a run of sectors, each with a checksum of its own:
//
//	guard (1) | payload (506) | CRC-32C (4) | guard (1)
//
// The first page holds two marks. Batches follow, each starting in a fresh sector, and then zeros.
// The payloads of a batch hold its length (8), and then each record after its length (4).
//
// A power cut may spoil all of the page that a disk was writing. So empty batches fill the rest of
// each batch's last page, and no page that holds a synced batch is written again.
const (
	sectorSize  = disk.SectorSize
	payloadSize = sectorSize - 6
	guard       = 0xA5
	// headerSize keeps batches out of the page that is rewritten after every sync.
	headerSize   = 4096
	batchPrefix  = 8
	recordPrefix = 4
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

// number names a segment. They count from one.
type number uint64

// checksum covers the sector's place too, so that one that lands in the wrong place is damage.
func (n number) checksum(offset int, payload []byte) uint32 {
	return crc32.Update(uint32(n)<<20+uint32(offset/sectorSize), castagnoli, payload)
}

// appendSectors appends the sectors that hold a payload at an offset in the segment.
func (n number) appendSectors(sectors []byte, offset int, payload []byte) []byte {
	for part := range slices.Chunk(payload, payloadSize) {
		sectors = append(append(append(sectors, guard), part...), make([]byte, payloadSize-len(part))...)
		sectors = append(order.AppendUint32(sectors, n.checksum(offset, sectors[len(sectors)-payloadSize:])), guard)
		offset += sectorSize
	}
	return sectors
}

// payload returns what the sector at an offset holds, or nil unless it is there and whole.
func (n number) payload(segment []byte, offset int) []byte {
	if offset+sectorSize > len(segment) || !n.whole(segment[offset:][:sectorSize], offset) {
		return nil
	}
	return segment[offset+1:][:payloadSize]
}

func (n number) whole(sector []byte, offset int) bool {
	return sector[0] == guard && sector[sectorSize-1] == guard && order.Uint32(sector[1+payloadSize:]) == n.checksum(offset, sector[1:][:payloadSize])
}

// pad appends empty batches to the sectors for an offset, up to the end of a page.
func (n number) pad(sectors []byte, offset, page int) []byte {
	for (offset+len(sectors))%page != 0 {
		sectors = n.appendSectors(sectors, offset+len(sectors), order.AppendUint64(nil, batchPrefix))
	}
	return sectors
}

// flipped reports whether a sector is one bit from being whole.
func (n number) flipped(segment []byte, offset int) bool {
	if offset+sectorSize > len(segment) {
		return false
	}
	sector := slices.Clone(segment[offset:][:sectorSize])
	for bit := range 8 * sectorSize {
		sector[bit/8] ^= 1 << (bit % 8)
		if n.whole(sector, offset) {
			return true
		}
		sector[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// mark says how much of a segment has been synced. Without it, a lost block at the end of the log
// would look like a write that never happened.
type mark struct {
	end int
	// sealed says that the log goes on in the next segment.
	sealed bool
	// closing says that it does so after one more batch. That is true whether or not the batch has reached the disk,
	// so the two can share a sync.
	closing bool
}

// A mark's flags are stored in the low bits of its end, which is a multiple of the sector's size.
const sealedBit, closingBit = 1, 2

// rank is the stored form of a mark. A later mark never has a lower one.
func (m mark) rank() uint64 {
	switch {
	case m.sealed:
		return uint64(m.end) | sealedBit
	case m.closing:
		return uint64(m.end) | closingBit
	}
	return uint64(m.end)
}

// markSector returns the sector that holds a mark in slot 0 or 1.
func (n number) markSector(slot int, m mark) []byte {
	return n.appendSectors(nil, slot*sectorSize, order.AppendUint64(nil, m.rank()))
}

// parsed is what a segment says of itself.
type parsed struct {
	// mark is the later of the two, and slot holds it.
	mark mark
	slot int
	// unmarked is set if the page of both marks is lost. The mark is then the end.
	unmarked bool
	// synced is how far whole batches must reach.
	synced int
	// end follows the last whole batch. It may be past the mark, which trails by a sync.
	end int
}

// sealed reports whether the log goes on in the next segment.
func (p parsed) sealed() bool { return p.mark.sealed || p.mark.closing && p.end > p.mark.end }

// readMarks allows one mark to be unreadable, since they are written in place. But a mark is
// written only after a batch that the other does not cover was synced, so that batch must be there.
// For the same reason, if their whole page is lost then the first batch must be there.
func (n number) readMarks(segment []byte) (p parsed, err error) {
	var best uint64
	torn := 0
	for slot := range 2 {
		if payload := n.payload(segment, slot*sectorSize); payload == nil {
			torn++
		} else if rank := order.Uint64(payload); rank > best {
			best, p.slot = rank, slot
		}
	}
	if torn == 2 {
		return parsed{unmarked: true, synced: headerSize + sectorSize}, nil
	}
	end := best &^ (sealedBit | closingBit)
	if end < headerSize || end%sectorSize != 0 {
		return p, record.Damaged("its header is unreadable")
	}
	if end > uint64(len(segment)) {
		return p, record.Damaged("it has %d bytes, but %d were synced", len(segment), end)
	}
	p.mark = mark{end: int(end), sealed: best&sealedBit != 0, closing: best&closingBit != 0}
	p.synced = int(end) + torn*sectorSize
	return p, nil
}

// appendBatch encodes records as one batch.
func appendBatch(batch []byte, records []record.Record) (_ []byte, err error) {
	start := len(batch)
	batch = order.AppendUint64(batch, 0)
	for _, r := range records {
		at := len(batch)
		if batch, err = r.AppendTo(order.AppendUint32(batch, 0)); err != nil {
			return nil, err
		}
		order.PutUint32(batch[at:], uint32(len(batch)-at-recordPrefix))
	}
	order.PutUint64(batch[start:], uint64(len(batch)-start))
	return batch, nil
}

// batchAt gathers the batch at an offset into the buffer, and returns the offset after it. That is
// zero if a sector is not whole.
func (n number) batchAt(segment []byte, offset int, buffer []byte) (batch []byte, end int) {
	for batch = buffer[:0]; len(batch) == 0 || uint64(len(batch)) < order.Uint64(batch); offset += sectorSize {
		payload := n.payload(segment, offset)
		if payload == nil {
			return nil, 0
		}
		batch = append(batch, payload...)
	}
	return batch[:max(order.Uint64(batch), batchPrefix)], offset
}

func playBatch(batch []byte, play func(record.Record) error) error {
	for rest := batch[batchPrefix:]; len(rest) > 0; {
		if len(rest) < recordPrefix || uint64(order.Uint32(rest)) > uint64(len(rest)-recordPrefix) {
			return record.Damaged("a record overruns its batch")
		}
		value := rest[recordPrefix:][:order.Uint32(rest)]
		r, err := record.Decode(value)
		if err == nil {
			err = play(r)
		}
		if err != nil {
			return err
		}
		rest = rest[recordPrefix+len(value):]
	}
	return nil
}

// parse plays the records of a segment's whole batches. Up to the mark they must all be whole. Past
// it, anything may follow them but a flipped bit, which shows a batch that was written in full.
func (n number) parse(segment []byte, play func(record.Record) error) (p parsed, err error) {
	if p, err = n.readMarks(segment); err != nil {
		return p, err
	}
	var batch []byte
	for next := headerSize; next != 0; {
		p.end = next
		if batch, next = n.batchAt(segment, p.end, batch); next != 0 {
			if err := playBatch(batch, play); err != nil {
				return p, err
			}
		}
	}
	if p.end < p.synced {
		return p, record.Damaged("the batch at byte %d is unreadable, but was synced", p.end)
	}
	broken := p.end
	for n.payload(segment, broken) != nil {
		broken += sectorSize
	}
	// A page that is left from another segment may look so too, but then in each of its sectors.
	if n.flipped(segment, broken) && !n.flipped(segment, broken+sectorSize) {
		return p, record.Damaged("the sector at byte %d fails its checksum", broken)
	}
	if p.unmarked {
		p.mark.end = p.end
	}
	return p, nil
}
