package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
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

var recordKey = regexp.MustCompile(`^_keelson/(cluster$|head$|ledger/|writers/|probe/)`)

func mostOf(key string) int64 {
	if recordKey.MatchString(key) {
		return maxRecordBytes
	}
	return math.MaxInt64
}

var errSilentBody = errors.New("the reply fell silent")

// download is one read, whose body may come in several replies. The SDK's retries end with the headers.
type download struct {
	client *s3.Client
	in     s3.GetObjectInput
	// offset is where in the object the body starts, and most is how much of it is wanted, whatever the store sends.
	offset, most int64
	body         bytes.Buffer
	// first is the reply that names the body's size and version.
	first *s3.GetObjectOutput
}

// run takes a body that is cut, or falls silent, up where it ended. It gives up only when that gets no further.
func (d *download) run(ctx context.Context, options ...func(*s3.Options)) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for vain := 0; ; {
		had := d.body.Len()
		cut, err := d.fetch(ctx, options)
		if !cut {
			return err
		}
		if vain++; d.body.Len() > had {
			vain = 0
		}
		size := aws.ToInt64(d.first.ContentLength)
		if vain == readAttempts || ctx.Err() != nil || d.first.ETag == nil || int64(d.body.Len()) >= size {
			return err
		}
		d.in.Range = byteRange(d.offset+int64(d.body.Len()), size-int64(d.body.Len()))
	}
}

// fetch adds one reply to the body. It takes none of another version of the object.
func (d *download) fetch(ctx context.Context, options []func(*s3.Options)) (cut bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	out, err := d.client.GetObject(ctx, &d.in, options...)
	if err = classify(err); err != nil {
		if errors.Is(err, ErrRange) && d.first != nil {
			err = errWrongRange
		}
		return false, err
	}
	defer out.Body.Close()
	if d.first == nil {
		d.first = out
		d.body.Grow(int(min(max(aws.ToInt64(out.ContentLength), 0), maxPreallocation, d.most)) + bytes.MinRead)
	} else if aws.ToString(out.ETag) != *d.first.ETag || !startsAt(out, d.offset+int64(d.body.Len())) {
		return false, errWrongRange
	}
	silence := time.AfterFunc(bodyTimeout, func() { cancel(errSilentBody) })
	defer silence.Stop()
	// One byte more lets a body that fits reach its end, where the SDK checks it.
	_, err = d.body.ReadFrom(io.LimitReader(watchedBody{out.Body, silence, Arrivals(ctx)}, min(d.most-int64(d.body.Len()), math.MaxInt64-1)+1))
	return err != nil, err
}

// watchedBody puts off a timer whenever bytes arrive.
type watchedBody struct {
	io.Reader
	silence *time.Timer
	arrived *atomic.Int64
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.silence.Reset(bodyTimeout)
	n, err := b.Reader.Read(p)
	b.arrived.Add(int64(n))
	return n, err
}

type arrivalsKey struct{}

// CountingArrivals returns a context whose reads and uploads add to a count as their bytes reach the other end.
func CountingArrivals(ctx context.Context, count *atomic.Int64) context.Context {
	return context.WithValue(ctx, arrivalsKey{}, count)
}

// Arrivals returns the count that a Store adds to.
func Arrivals(ctx context.Context) *atomic.Int64 {
	if count, ok := ctx.Value(arrivalsKey{}).(*atomic.Int64); ok {
		return count
	}
	return new(atomic.Int64)
}

func byteRange(offset, length int64) *string {
	return new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
}

func startsAt(out *s3.GetObjectOutput, offset int64) bool {
	return strings.HasPrefix(aws.ToString(out.ContentRange), fmt.Sprintf("bytes %d-", offset))
}
