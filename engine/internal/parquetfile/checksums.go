package parquetfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// Parquet has checksums only for the insides of pages. A flipped bit in a page's header or in the
// footer would give a wrong answer and no error. So a checksum table goes into the gap before the footer, which
// other readers never look at:
//
//	data | a CRC of each block of data | a CRC of all else from the data's end on | the data's length | checksumsMagic | footer
const (
	blockBytes     = 16 << 10
	checksumsMagic = "KPQSEAL1"
	// checksumsEndBytes is the length of a checksum table after the blocks' CRCs.
	checksumsEndBytes = crc32.Size + 8 + 8
	// trailerBytes end a Parquet file: the length of the footer before them, and "PAR1".
	trailerBytes = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// summer sums a file's data as it is written.
type summer struct {
	length int64
	sums   []byte
}

func (s *summer) add(data []byte) {
	for len(data) > 0 {
		filled := int(s.length % blockBytes)
		if filled == 0 {
			s.sums = binary.LittleEndian.AppendUint32(s.sums, 0)
		}
		n, sum := min(len(data), blockBytes-filled), s.sums[len(s.sums)-crc32.Size:]
		binary.LittleEndian.PutUint32(sum, crc32.Update(binary.LittleEndian.Uint32(sum), castagnoli, data[:n]))
		s.length, data = s.length+int64(n), data[n:]
	}
}

// finish returns the end of a file, which holds all of its footer, with the checksum table put in.
func (s *summer) finish(end []byte) []byte {
	footer := len(end) - int(footerLength(end))
	s.add(end[:footer])
	label := append(binary.LittleEndian.AppendUint64(nil, uint64(s.length)), checksumsMagic...)
	sum := binary.LittleEndian.AppendUint32(nil, checksum(s.sums, label, end[footer:]))
	return slices.Insert(end, footer, slices.Concat(s.sums, sum, label)...)
}

// footerLength includes the trailer.
func footerLength(end []byte) int64 {
	return int64(binary.LittleEndian.Uint32(end[len(end)-trailerBytes:])) + trailerBytes
}

func checksum(parts ...[]byte) (sum uint32) {
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// checksums is the table that vouches for a file's data. The zero value is that of a file which has none.
type checksums struct {
	length int64
	sums   []byte
}

// readChecksums checks the footer. It is given a function that returns the file from an offset to its end.
func readChecksums(size int64, from func(offset int64) ([]byte, error)) (checksums, error) {
	trailer, err := from(size - trailerBytes)
	if err != nil {
		return checksums{}, err
	}
	sumsEnd := size - footerLength(trailer) - checksumsEndBytes
	end, err := from(sumsEnd)
	if err != nil || string(end[checksumsEndBytes-len(checksumsMagic):checksumsEndBytes]) != checksumsMagic {
		return checksums{}, err
	}
	s := checksums{length: int64(binary.LittleEndian.Uint64(end[crc32.Size:]))}
	if s.length <= 0 || s.length+blocksIn(s.length)*crc32.Size != sumsEnd {
		return checksums{}, errors.New("the file is damaged: its checksum table has the wrong length")
	}
	if s.sums, err = from(s.length); err != nil {
		return checksums{}, err
	}
	s.sums = s.sums[:sumsEnd-s.length]
	if checksum(s.sums, end[crc32.Size:]) != binary.LittleEndian.Uint32(end) {
		return checksums{}, errors.New("the file is damaged: its footer fails the checksum")
	}
	return s, nil
}

// check verifies an extent, which starts on a block and ends on one or beyond the data.
func (s checksums) check(e extent) error {
	for at := e.offset; at < min(e.end(), s.length); at += blockBytes {
		block := e.data[at-e.offset : min(at+blockBytes, s.length)-e.offset]
		if checksum(block) != binary.LittleEndian.Uint32(s.sums[at/blockBytes*crc32.Size:]) {
			return fmt.Errorf("the file is damaged: the block at byte %d fails its checksum", at)
		}
	}
	return nil
}

func blocksIn(length int64) int64 { return (length + blockBytes - 1) / blockBytes }
