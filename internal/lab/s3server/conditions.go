package s3server

import (
	"net/http"
	"strings"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
)

// sameETag accepts an ETag with or without its quotes, as S3 does.
func sameETag(a, b string) bool { return strings.Trim(a, `"`) == strings.Trim(b, `"`) }

// ifMatch is the condition that a key holds this ETag, or any for "*". With no ETag it always holds.
func ifMatch(etag *string) disk.Condition {
	return func(current *disk.Object) error {
		switch {
		case etag == nil:
			return nil
		case current == nil:
			return errNoSuchKey
		case *etag != "*" && !sameETag(*etag, current.ETag):
			return errPrecondition
		}
		return nil
	}
}

func ifAbsent(current *disk.Object) error {
	if current != nil {
		return errPrecondition
	}
	return nil
}

// ifMatchHeader treats an empty If-Match as one that matches nothing, not as no condition.
func ifMatchHeader(header http.Header) disk.Condition {
	if values := header.Values("If-Match"); len(values) > 0 {
		return ifMatch(new(strings.Join(values, ",")))
	}
	return ifMatch(nil)
}

// putCondition is the condition on a PUT or on the completion of an upload.
func putCondition(header http.Header) (disk.Condition, error) {
	switch noneMatch := header.Values("If-None-Match"); {
	case header.Get("If-Match") == "*":
		return nil, errNotImplemented.because("a write's If-Match must be an ETag")
	case noneMatch == nil:
		return ifMatchHeader(header), nil
	case noneMatch[0] != "*" || header.Values("If-Match") != nil:
		return nil, errNotImplemented.because("a write's If-None-Match must be *, and cannot be combined with If-Match")
	}
	return ifAbsent, nil
}
