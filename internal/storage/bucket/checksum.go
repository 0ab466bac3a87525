package bucket

import (
	"context"
	"crypto/fips140"
	"crypto/md5"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"hash"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// NewMD5 returns a hash that works in a process which allows only the algorithms of FIPS 140. That standard does
// not cover a sum which guards against accidents alone.
func NewMD5() hash.Hash { return exempt{md5.New()} }

// NewSHA1 is as NewMD5.
func NewSHA1() hash.Hash { return exempt{sha1.New()} }

type exempt struct{ hash.Hash }

func (h exempt) Write(p []byte) (n int, err error) {
	fips140.WithoutEnforcement(func() { n, err = h.Hash.Write(p) })
	return n, err
}

func (h exempt) Sum(to []byte) []byte {
	fips140.WithoutEnforcement(func() { to = h.Hash.Sum(to) })
	return to
}

func md5Of(stream io.Reader) ([]byte, error) {
	sum := NewMD5()
	_, err := io.Copy(sum, stream)
	return sum.Sum(nil), err
}

// withContentMD5 sums a request as S3 first asked, in place of the SDK's CRC32. Many other stores take
// no batch delete without it, and some refuse a request that has both.
func withContentMD5(f flaw) func(*s3.Options) {
	return func(o *s3.Options) {
		if o.BaseEndpoint == nil && f != wrongSum {
			return
		}
		o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
			_, _ = stack.Initialize.Remove("AWSChecksum:SetupInputContext") // With it gone, the SDK adds no sum.
			return stack.Build.Add(contentMD5{f}, middleware.Before)
		})
	}
}

type contentMD5 struct{ flaw flaw }

func (contentMD5) ID() string { return "ContentMD5" }

func (c contentMD5) HandleBuild(ctx context.Context, in middleware.BuildInput, next middleware.BuildHandler) (out middleware.BuildOutput, metadata middleware.Metadata, err error) {
	request := in.Request.(*smithyhttp.Request)
	if request.GetStream() != nil { // An empty body has none.
		sum, err := md5Of(request.GetStream())
		if err == nil {
			err = request.RewindStream()
		}
		if err != nil {
			return out, metadata, fmt.Errorf("sum the body: %w", err)
		}
		if c.flaw == wrongSum {
			sum[0]++
		}
		request.Header.Set("Content-Md5", base64.StdEncoding.EncodeToString(sum))
	}
	return next.HandleBuild(ctx, in)
}
