package parquetfile

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"hash/crc32"

	"github.com/tidewell-grid/keelson/engine/internal/foreign"
	"github.com/tidewell-grid/keelson/model"
)

// Nothing can be put into an original, so its checksum table lies apart, and covers all of its bytes. The file's meta has a label, which
// for a few blocks is their sums. For more it is the digest of the sums, and names the object that holds them.
const (
	checksumsPrefix = model.OwnPrefix + "seals/"
	blocksInLabel   = 16
	// summedBytes are fetched at a time.
	summedBytes = 4 << 20
)

func labelOf(sums []byte) string {
	if len(sums) <= blocksInLabel*crc32.Size {
		return base64.RawURLEncoding.EncodeToString(sums)
	}
	digest := sha256.Sum256(sums)
	return base64.RawURLEncoding.EncodeToString(digest[:sha256.Size/2])
}

// makeChecksums reads all of an object that has none. Whatever is read of it afterwards must agree.
func (o *object) makeChecksums(ctx context.Context) (label string, apart model.Companion, _ error) {
	var s summer
	for s.length < o.tail.end() {
		piece, err := o.get(ctx, byteRange{s.length, min(s.length+summedBytes, o.tail.end())})
		if err != nil {
			return "", apart, err
		}
		s.add(piece.data)
	}
	o.checksums, label = checksums(s), labelOf(s.sums)
	if blocksIn(s.length) > blocksInLabel {
		apart = model.Companion{Key: checksumsPrefix + label, Body: s.sums}
	}
	return label, apart, o.checksums.check(o.tail)
}

// looseChecksums returns that of an adopted file. It has none if an earlier release adopted it. A checksum table that is lost or damaged
// counts as none too, since it must not cost the rows that it guards.
func looseChecksums(ctx context.Context, objects model.Objects, file *model.File) (checksums, error) {
	label, size := foreign.ChecksumsIn(file.Meta), int64(file.Bytes)
	if label == "" {
		return checksums{}, nil
	}
	if blocksIn(size) <= blocksInLabel {
		sums, err := base64.RawURLEncoding.DecodeString(label)
		return checksums{size, sums}, err
	}
	sums, err := objects.GetRange(ctx, checksumsPrefix+label, 0, blocksIn(size)*crc32.Size)
	if errors.Is(err, model.ErrNoObject) || err == nil && labelOf(sums) != label {
		return checksums{}, nil
	}
	return checksums{size, sums}, err
}
