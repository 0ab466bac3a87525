package bucket

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// A setting that is slightly wrong shows as a failure of the store, whose own words do not name it.

// checkEndpoint refuses an address that holds the bucket's name, as consoles show it. The name would then be sent
// twice, and taken for a part of each key. Any other path may be a gateway's.
func checkEndpoint(endpoint, bucket string) error {
	u, err := url.Parse(endpoint)
	switch {
	case endpoint == "":
		return nil
	case err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https":
		return fmt.Errorf("S3 endpoint %q must have the form http://HOST:PORT or https://HOST", endpoint)
	case path.Base(u.Path) == bucket || strings.HasPrefix(u.Path, "/"+bucket+"/"):
		return fmt.Errorf("S3 endpoint %q has the bucket's name in its path: give only the store's address, such as %s://%s", endpoint, u.Scheme, u.Host)
	case strings.HasPrefix(u.Host, bucket+".s3") && strings.HasSuffix(u.Hostname(), ".amazonaws.com"):
		return fmt.Errorf("S3 endpoint %q has the bucket's name in its host: Amazon S3 needs no endpoint, only AWS_REGION", endpoint)
	}
	return nil
}

// withoutLineEnds drops those that `echo` and Windows leave behind a key. One within a key is refused, and not quoted.
func withoutLineEnds(keys aws.Credentials) (aws.Credentials, error) {
	for _, key := range []struct {
		name string
		text *string
	}{{"AWS_ACCESS_KEY_ID", &keys.AccessKeyID}, {"AWS_SECRET_ACCESS_KEY", &keys.SecretAccessKey}, {"AWS_SESSION_TOKEN", &keys.SessionToken}} {
		*key.text = strings.Trim(*key.text, "\r\n")
		if strings.ContainsAny(*key.text, "\r\n") {
			return aws.Credentials{}, fmt.Errorf("%s has a line break within it: give it as one line", key.name)
		}
	}
	return keys, nil
}

// blameSettings puts the likely cause before a call's failure. It lies inside the count of the traffic, so the status has that too.
func blameSettings(stack *middleware.Stack) error {
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("settings",
		func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
			out, metadata, err := next.HandleInitialize(ctx, in)
			if err != nil {
				err = withCause(err, awsmiddleware.GetRegion(ctx))
			}
			return out, metadata, err
		}), middleware.After)
}

func withCause(err error, region string) error {
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
		return fmt.Errorf("the store's certificate is from an authority that this machine does not know, so set AWS_CA_BUNDLE to a PEM file of that authority: %w", err)
	}
	answer, answered := errors.AsType[*smithyhttp.ResponseError](err)
	if !answered || answer.Response == nil || answer.Response.Response == nil {
		return err
	}
	// A store that takes any region may name its own in every answer.
	misdirected := answer.HTTPStatusCode()/100 == 3 || answer.HTTPStatusCode() == 400
	if actual := answer.Response.Header.Get("X-Amz-Bucket-Region"); misdirected && actual != "" && actual != region {
		return fmt.Errorf("the bucket is in the region %.40q and not in %q, so set AWS_REGION to that, and change any S3 endpoint to match: %w", actual, region, err)
	}
	return err
}
