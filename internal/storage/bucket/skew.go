package bucket

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// signatureRefusals are the statuses with which stores refuse the time of a signature.
var signatureRefusals = []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden}

// learnsSkew notes how far the store's clock is ahead of this node's, but only when a signature may have been
// refused. A time that the store accepts needs no correction, whatever Date a gateway puts on the reply.
type learnsSkew struct {
	s3.HTTPClient
	skew *atomic.Int64
}

func (c learnsSkew) Do(r *http.Request) (*http.Response, error) {
	reply, err := c.HTTPClient.Do(r)
	if err != nil || !slices.Contains(signatureRefusals, reply.StatusCode) {
		return reply, err
	}
	date, err := http.ParseTime(reply.Header.Get("Date"))
	if err == nil {
		c.skew.Store(int64(time.Until(date)))
	}
	return reply, nil
}

// skewedSigner signs for the time that learnsSkew has found.
type skewedSigner struct {
	s3.HTTPSignerV4
	skew *atomic.Int64
}

func (s skewedSigner) SignHTTP(ctx context.Context, key aws.Credentials, r *http.Request, hash, service, region string, at time.Time, options ...func(*v4.SignerOptions)) error {
	return s.HTTPSignerV4.SignHTTP(ctx, key, r, hash, service, region, at.Add(time.Duration(s.skew.Load())), options...)
}
