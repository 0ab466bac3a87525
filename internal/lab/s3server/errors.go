package s3server

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
)

// s3Error is a refusal, with the status and code that Amazon S3 gives it.
type s3Error struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	status  int
}

func newError(status int, code, message string) *s3Error {
	return &s3Error{status: status, Code: code, Message: message}
}

func (e *s3Error) Error() string { return e.Code + ": " + e.Message }

// because returns the same refusal with a more exact message.
func (e *s3Error) because(format string, args ...any) *s3Error {
	return newError(e.status, e.Code, fmt.Sprintf(format, args...))
}

var (
	errBadAuthorization  = newError(400, "AuthorizationHeaderMalformed", "the Authorization header is not AWS Signature Version 4 for s3")
	errBadDigest         = newError(400, "BadDigest", "the body does not match its checksum")
	errBadPayloadHash    = newError(400, "XAmzContentSHA256Mismatch", "the body does not match X-Amz-Content-Sha256")
	errIncompleteBody    = newError(400, "IncompleteBody", "the body does not have its declared length")
	errInvalidArgument   = newError(400, "InvalidArgument", "an argument is invalid")
	errInvalidBucketName = newError(400, "InvalidBucketName", "the bucket name is invalid")
	errInvalidPart       = newError(400, "InvalidPart", "a part was not uploaded, or has another ETag")
	errInvalidRequest    = newError(400, "InvalidRequest", "the request is invalid")
	errKeyTooLong        = newError(400, "KeyTooLongError", "a key may have at most 1024 bytes")
	errMalformedXML      = newError(400, "MalformedXML", "the XML is malformed")
	errMetadataTooLarge  = newError(400, "MetadataTooLarge", "an object's headers are too large")
	errPartOrder         = newError(400, "InvalidPartOrder", "parts must be listed in ascending order")
	errPartTooSmall      = newError(400, "EntityTooSmall", "every part but the last must have at least 5 MiB")
	errTooLarge          = newError(400, "EntityTooLarge", "the body is too large")
	errAccessDenied      = newError(403, "AccessDenied", "the request is not signed")
	errBadSignature      = newError(403, "SignatureDoesNotMatch", "the signature does not match: check the secret key")
	errClockSkew         = newError(403, "RequestTimeTooSkewed", "the request's time is over 15 minutes from the server's")
	errUnknownAccessKey  = newError(403, "InvalidAccessKeyId", "the access key id is not this server's")
	errNoSuchBucket      = newError(404, "NoSuchBucket", "the bucket does not exist")
	errNoSuchKey         = newError(404, "NoSuchKey", "the key does not exist")
	errNoSuchUpload      = newError(404, "NoSuchUpload", "the upload has ended, or the server has restarted")
	errNoLength          = newError(411, "MissingContentLength", "the body's length must be declared")
	errPrecondition      = newError(412, "PreconditionFailed", "the condition does not hold")
	errInvalidRange      = newError(416, "InvalidRange", "the range is outside the object")
	errInternal          = newError(500, "InternalError", "the server's log has the cause")
	errNotImplemented    = newError(501, "NotImplemented", "this call is not implemented")
	errClosing           = newError(503, "ServiceUnavailable", "the server is stopping")
	errTooManyUploads    = newError(503, "SlowDown", "too many multipart uploads are unfinished")
)

// writeXML can fail only if the client has gone, and then there is nobody to tell.
func writeXML(w http.ResponseWriter, status int, document any) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	_, _ = io.WriteString(w, xml.Header)
	_ = xml.NewEncoder(w).Encode(document)
}
