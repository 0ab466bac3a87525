package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
)

// errForeignReply leaves the outcome unknown. A gateway that answers in the store's place may well say 200,
// and the SDK reads any page, or none, as a result with nothing in it.
var errForeignReply = errors.New("the reply is not the store's")

// ErrEncoded is also what a read gives of an object that another program has stored with a Content-Encoding.
var ErrEncoded = fmt.Errorf("%w: a front end has compressed it", errForeignReply)

// refuseForeignReplies fails a call whose result lacks what the store always sends. It lies inside the count
// of the traffic, so that a gateway does not pass for a store that works.
func refuseForeignReplies(stack *middleware.Stack) error {
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("foreign",
		func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
			out, metadata, err := next.HandleInitialize(ctx, in)
			if err == nil {
				err = checkResult(out.Result)
			}
			return out, metadata, err
		}), middleware.After)
}

func checkResult(result any) error {
	switch r := result.(type) {
	case *s3.GetObjectOutput:
		if aws.ToString(r.ETag) == "" && r.ContentRange == nil {
			_ = r.Body.Close()
			return fmt.Errorf("%w: it has no ETag", errForeignReply)
		}
		if encoding := aws.ToString(r.ContentEncoding); slices.Contains([]string{"gzip", "br", "deflate", "zstd"}, encoding) {
			_ = r.Body.Close()
			return fmt.Errorf("%w with %s", ErrEncoded, encoding)
		}
	case *s3.PutObjectOutput:
		if aws.ToString(r.ETag) == "" {
			return fmt.Errorf("%w: it has no ETag", errForeignReply)
		}
	case *s3.ListObjectsV2Output:
		if r.IsTruncated == nil && len(r.Contents) == 0 {
			return fmt.Errorf("%w: it is no listing", errForeignReply)
		}
	}
	return nil
}

// Confirm returns an error unless a body is what the store holds: a second read gives the same, and a listing has
// its size. Ask before a body is taken for damaged, or for another program's. It may have been damaged on
// the way, or be a gateway's page with an ETag.
func Confirm(ctx context.Context, store Store, key string, body []byte) error {
	doubt := fmt.Errorf("get %s: %w, or the object has just changed", key, errForeignReply)
	if again, _, err := store.Get(ctx, key); err != nil || !bytes.Equal(again, body) {
		return cmp.Or(err, doubt)
	}
	for o, err := range Objects(ctx, store, key) {
		if err != nil || o.Key == key && slices.Contains([]int64{o.Size, min(o.Size, mostOf(key))}, int64(len(body))) { // Get cuts a huge one.
			return err
		}
	}
	return doubt
}
