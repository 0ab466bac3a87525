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

// Nothing can be put into an original, so its seal lies apart, and covers all of its bytes. The file's meta has a label, which
// for a few blocks is their sums. For more it is the digest of the sums, and names the object that holds them.
const (
	sealsPrefix   = model.OwnPrefix + "seals/"
	blocksInLabel = 16
	// sealedBytes are fetched at a time.
	sealedBytes = 4 << 20
)

func labelOf(sums []byte) string {
	if len(sums) <= blocksInLabel*crc32.Size {
		return base64.RawURLEncoding.EncodeToString(sums)
	}
	digest := sha256.Sum256(sums)
	return base64.RawURLEncoding.EncodeToString(digest[:sha256.Size/2])
}

// makeSeal reads all of an object that has none. Whatever is read of it afterwards must agree.
func (o *object) makeSeal(ctx context.Context) (label string, apart model.Companion, _ error) {
	var s sealer
	for s.length < o.tail.end() {
		piece, err := o.get(ctx, byteRange{s.length, min(s.length+sealedBytes, o.tail.end())})
		if err != nil {
			return "", apart, err
		}
		s.add(piece.data)
	}
	o.seal, label = seal(s), labelOf(s.sums)
	if blocksIn(s.length) > blocksInLabel {
		apart = model.Companion{Key: sealsPrefix + label, Body: s.sums}
	}
	return label, apart, o.seal.check(o.tail)
}

// looseSeal returns that of an adopted file. It has none if an earlier release adopted it. A seal that is lost or damaged
// counts as none too, since it must not cost the rows that it guards.
func looseSeal(ctx context.Context, objects model.Objects, file *model.File) (seal, error) {
	label, size := foreign.SealIn(file.Meta), int64(file.Bytes)
	if label == "" {
		return seal{}, nil
	}
	if blocksIn(size) <= blocksInLabel {
		sums, err := base64.RawURLEncoding.DecodeString(label)
		return seal{size, sums}, err
	}
	sums, err := objects.GetRange(ctx, sealsPrefix+label, 0, blocksIn(size)*crc32.Size)
	if errors.Is(err, model.ErrNoObject) || err == nil && labelOf(sums) != label {
		return seal{}, nil
	}
	return seal{size, sums}, err
}
