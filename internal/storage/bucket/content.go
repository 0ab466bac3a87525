package bucket

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell-grid/keelson/model"
)

// pieceBytes of an object are read at a time.
const pieceBytes = 4 << 20

// usualPartMiB are the sizes in which common tools upload.
var usualPartMiB = []int64{5, 8, 10, 15, 16, 32, 50, 64, 100, 128, 256, 512}

// content is what the bytes of an object show.
type content struct {
	sha256 string
	// givesETag is set if some usual way to upload them gives a certain ETag.
	givesETag bool
}

// examine reads all of an object.
func examine(ctx context.Context, objects model.Objects, key string, size int64, etag string) (content, error) {
	digest, etags := sha256.New(), etagsLike(etag, size)
	for offset := int64(0); offset < size; offset += pieceBytes {
		length := min(pieceBytes, size-offset)
		piece, err := objects.GetRange(ctx, key, offset, length)
		if err != nil {
			return content{}, err
		}
		if int64(len(piece)) != length {
			return content{}, fmt.Errorf("get %s: %w", key, io.ErrUnexpectedEOF)
		}
		digest.Write(piece)
		for _, e := range etags {
			e.add(piece)
		}
	}
	gives := slices.ContainsFunc(etags, func(e *etagMaker) bool { return e.finish() == etag })
	return content{hex.EncodeToString(digest.Sum(nil)), gives}, nil
}

// etagMaker works out the ETag that S3 gives to an object with no key of the customer's. That is the MD5 of its bytes or, for
// an upload in parts, the MD5 of the parts' MD5s and their number.
type etagMaker struct {
	// partBytes is zero for an upload in one piece.
	partBytes, filled int64
	part              hash.Hash
	sums              []byte
}

// etagsLike returns a maker for each usual way to upload that gives an ETag of the same form.
func etagsLike(etag string, size int64) (makers []*etagMaker) {
	sizes := []int64{0}
	if _, count, inParts := strings.Cut(etag, "-"); inParts {
		sizes = []int64{size}
		for _, mib := range usualPartMiB {
			sizes = append(sizes, mib<<20)
		}
		sizes = slices.DeleteFunc(sizes, func(part int64) bool {
			return part == 0 || part > size || strconv.FormatInt((size+part-1)/part, 10) != count
		})
	}
	for _, partBytes := range sizes {
		makers = append(makers, &etagMaker{partBytes: partBytes, part: NewMD5()})
	}
	return makers
}

func (e *etagMaker) add(data []byte) {
	for e.partBytes > 0 && e.filled+int64(len(data)) > e.partBytes {
		room := e.partBytes - e.filled
		e.part.Write(data[:room])
		e.sums = e.part.Sum(e.sums)
		e.part.Reset()
		data, e.filled = data[room:], 0
	}
	e.part.Write(data)
	e.filled += int64(len(data))
}

func (e *etagMaker) finish() string {
	sums := e.part.Sum(e.sums)
	if e.partBytes == 0 {
		return hex.EncodeToString(sums)
	}
	whole := NewMD5()
	whole.Write(sums)
	return fmt.Sprintf("%x-%d", whole.Sum(nil), len(sums)/whole.Size())
}
