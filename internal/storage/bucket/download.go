package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// maxPreallocation caps the memory that a reply's Content-Length can claim before any data arrives.
const maxPreallocation = 256 << 20

// Every node reads the cluster's records, again and again, and each is far below maxRecordBytes. Of a longer object at
// such a key Get returns only the start, which is then taken for another program's, as the whole would be.
const maxRecordBytes = 1 << 20

var recordKey = regexp.MustCompile(`^_keelson/(cluster$|head$|ledger/|writers/|standbys/|probe/)`)

func mostOf(key string) int64 {
	if recordKey.MatchString(key) {
		return maxRecordBytes
	}
	return math.MaxInt64
}

var (
	errWrongRange = errors.New("the store sent another range")
	errSilentBody = errors.New("the reply fell silent")
)

// get reads an object or a range. If the body is cut or falls silent, it returns what has arrived beside the error.
//
// Callers give an object up once it has other content or is too short. A gateway's page has an ETag and a length of its
// own, and so looks like either. A listing, which no page passes for, must therefore say the same.
func (s *S3) get(ctx context.Context, r Request) (Reply, error) {
	reply, err := s.download(ctx, r)
	replaced, short := errors.Is(err, ErrReplaced), errors.Is(err, ErrRange)
	if !replaced && !short {
		return reply, err
	}
	alias := resolve(r.Key)
	listed, listErr := s.listPage(ctx, Request{Key: alias.Object})
	if listErr != nil {
		return Reply{}, listErr
	}
	agrees := func(o Object) bool {
		return o.Key == alias.Object && (replaced && o.ETag == Unquoted(reply.ETag) || short && o.Size <= r.Offset)
	}
	if !slices.ContainsFunc(listed.Page, agrees) {
		return Reply{}, fmt.Errorf("%w, or the object has just changed", errForeignReply)
	}
	return Reply{}, err
}

// download believes the reply. With ErrReplaced it returns the ETag that came instead.
func (s *S3) download(ctx context.Context, r Request) (Reply, error) {
	alias := resolve(r.Key)
	in, most := s3.GetObjectInput{Bucket: &s.location.Bucket, Key: s.absolute(alias.Object), VersionId: versionOf(alias)}, mostOf(r.Key)
	if r.Op == GetRange {
		in.Range, most = new(fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+r.Length-1)), r.Length
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	out, err := s.client.GetObject(ctx, &in)
	if err != nil {
		return Reply{}, classify(err)
	}
	defer out.Body.Close()
	if err := checkContent(alias, aws.ToString(out.ETag)); err != nil {
		return Reply{ETag: aws.ToString(out.ETag)}, err
	}
	switch part := aws.ToString(out.ContentRange); {
	case r.Op == Get:
	case out.ContentLength != nil && *out.ContentLength == 0: // Some stores ignore a range on an empty object.
		return Reply{}, ErrRange
	case !strings.HasPrefix(part, fmt.Sprintf("bytes %d-", r.Offset)):
		return Reply{}, fmt.Errorf("%w: asked for bytes from %d, and got %q", errWrongRange, r.Offset, part)
	}

	size := min(max(aws.ToInt64(out.ContentLength), 0), most)
	body := bytes.NewBuffer(make([]byte, 0, min(size, maxPreallocation)+bytes.MinRead))
	silence := time.AfterFunc(bodyTimeout, func() { cancel(errSilentBody) })
	defer silence.Stop()
	// One byte more lets a body that fits reach its end, where the SDK checks it.
	got, err := body.ReadFrom(io.LimitReader(watchedBody{out.Body, silence, r.Moved}, min(most, math.MaxInt64-1)+1))
	return Reply{
		Body: body.Bytes()[:min(got, most)], Missing: max(size-got, 0),
		ETag: aws.ToString(out.ETag), VersionID: uniqueVersion(out.VersionId), Modified: aws.ToTime(out.LastModified),
	}, err
}

// watchedBody puts off a timer whenever bytes arrive, and counts them.
type watchedBody struct {
	io.Reader
	silence *time.Timer
	moved   *atomic.Int64
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.silence.Reset(bodyTimeout)
	n, err := b.Reader.Read(p)
	b.moved.Add(int64(n))
	return n, err
}
