package s3server

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	payloadHashHeader  = "X-Amz-Content-Sha256"
)

// signer checks one request's chain of Version 4 signatures: its headers, then any signed chunks.
type signer struct {
	key         []byte
	time, scope string
	previous    string // the last signature in the chain
}

// authenticate checks the signature over a request's headers. Any region is accepted.
func authenticate(r *http.Request, query url.Values, credentials bucket.Credentials, now time.Time, life time.Duration) (*signer, error) {
	if query.Has("X-Amz-Signature") {
		return nil, errNotImplemented.because("presigned URLs are not implemented")
	}
	claim, err := parseAuthorization(r.Header.Get("Authorization"))
	if err != nil {
		return nil, err
	}
	if claim.accessKeyID != credentials.AccessKeyID {
		return nil, errUnknownAccessKey
	}
	s := &signer{key: []byte("AWS4" + credentials.SecretAccessKey), time: r.Header.Get("X-Amz-Date"), scope: strings.Join(claim.scope, "/")}
	switch signedAt, err := time.Parse("20060102T150405Z", s.time); {
	case err != nil || signedAt.Format("20060102") != claim.scope[0]:
		return nil, errAccessDenied.because("X-Amz-Date is missing, malformed or not the credential's date")
	case now.Sub(signedAt).Abs() > life:
		return nil, errClockSkew
	case r.Header.Get(payloadHashHeader) == "":
		return nil, errInvalidRequest.because("the header %s is missing", payloadHashHeader)
	}
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") && name != payloadHashHeader && !slices.Contains(claim.headers, strings.ToLower(name)) {
			return nil, errAccessDenied.because("the header %s is not signed", name)
		}
	}
	for _, part := range claim.scope {
		s.key = hmacSHA256(s.key, part)
	}
	return s, s.check(claim.signature, signatureAlgorithm, hexSHA256(canonicalRequest(r, query, claim.headers)))
}

// check verifies the next signature in the chain.
func (s *signer) check(signature, algorithm string, lines ...string) error {
	text := strings.Join(append([]string{algorithm, s.time, s.scope}, lines...), "\n")
	if !hmac.Equal([]byte(signature), hex.AppendEncode(nil, hmacSHA256(s.key, text))) {
		return errBadSignature
	}
	s.previous = signature
	return nil
}

func (s *signer) checkChunk(signature string, digest []byte) error {
	return s.check(signature, signatureAlgorithm+"-PAYLOAD", s.previous, hexSHA256(""), hex.EncodeToString(digest))
}

func (s *signer) checkTrailer(signature, trailer string) error {
	return s.check(signature, signatureAlgorithm+"-TRAILER", s.previous, hexSHA256(trailer))
}

type authorization struct {
	accessKeyID string
	scope       []string // date, region, "s3", "aws4_request"
	headers     []string
	signature   string
}

func parseAuthorization(header string) (authorization, error) {
	if header == "" {
		return authorization{}, errAccessDenied
	}
	list, isVersion4 := strings.CutPrefix(header, signatureAlgorithm+" ")
	fields := map[string]string{}
	for field := range strings.SplitSeq(list, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	credential, headers := strings.Split(fields["Credential"], "/"), strings.Split(fields["SignedHeaders"], ";")
	n := len(credential)
	if !isVersion4 || n < 5 || credential[n-2] != "s3" || credential[n-1] != "aws4_request" ||
		!slices.Contains(headers, "host") || len(slices.Compact(slices.Sorted(slices.Values(headers)))) != len(headers) {
		return authorization{}, errBadAuthorization
	}
	return authorization{strings.Join(credential[:n-4], "/"), credential[n-4:], headers, fields["Signature"]}, nil
}

func canonicalRequest(r *http.Request, query url.Values, signedHeaders []string) string {
	lines := []string{r.Method, escapePath(r.URL.Path), canonicalQuery(query)}
	for _, name := range signedHeaders {
		values := r.Header.Values(name)
		switch name { // net/http moves these two out of the header
		case "host":
			values = []string{r.Host}
		case "transfer-encoding":
			values = r.TransferEncoding
		}
		words := strings.FieldsFunc(strings.Join(values, ","), func(c rune) bool { return c == ' ' })
		lines = append(lines, name+":"+strings.Join(words, " "))
	}
	return strings.Join(append(lines, "", strings.Join(signedHeaders, ";"), r.Header.Get(payloadHashHeader)), "\n")
}

func canonicalQuery(query url.Values) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(query)) {
		for _, value := range slices.Sorted(slices.Values(query[name])) {
			pairs = append(pairs, escape(name)+"="+escape(value))
		}
	}
	return strings.Join(pairs, "&")
}

// escape percent-encodes all but RFC 3986's unreserved characters.
func escape(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }

func escapePath(path string) string { return strings.ReplaceAll(escape(path), "%2F", "/") }

func hmacSHA256(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func hexSHA256(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}
