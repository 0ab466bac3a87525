package s3server

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	maxPutBytes = 5 << 30 // of one object or part, as on S3
	maxXMLBytes = 8 << 20 // fits 1,000 keys with every byte escaped
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	nvme       = crc64.MakeTable(0x9a6c9329ac4bc9b5)

	checksumAlgorithms = map[string]func() hash.Hash{
		"X-Amz-Checksum-Crc32":     func() hash.Hash { return crc32.NewIEEE() },
		"X-Amz-Checksum-Crc32c":    func() hash.Hash { return crc32.New(castagnoli) },
		"X-Amz-Checksum-Crc64nvme": func() hash.Hash { return crc64.New(nvme) },
		"X-Amz-Checksum-Sha1":      bucket.NewSHA1,
		"X-Amz-Checksum-Sha256":    sha256.New,
		"X-Amz-Checksum-Sha512":    sha512.New,
	}
)

// payload is a request's decoded body. It ends in io.EOF only if it has the length and every digest
// that the client declared, so nothing read from it may be acted on before that.
type payload struct {
	source    io.Reader
	remaining int64
	err       error
	trailers  http.Header // nil unless the body is aws-chunked

	md5       hash.Hash
	sha256    hash.Hash // nil if the body's hash is not signed
	header    http.Header
	checksums []checksum
}

// checksum is a digest that the client sends in base64, under name in a header or trailer.
type checksum struct {
	name string
	hash hash.Hash
	in   http.Header
}

func (r *request) payload(maxBytes int64) (*payload, error) {
	p := &payload{source: r.Body, remaining: r.ContentLength, md5: bucket.NewMD5(), header: r.Header}
	switch mode := r.Header.Get(payloadHashHeader); mode {
	case "UNSIGNED-PAYLOAD":
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		p.decodeChunks(nil)
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		p.decodeChunks(r.signer)
	default:
		if len(mode) != hex.EncodedLen(sha256.Size) {
			return nil, errInvalidArgument.because("%s is neither a SHA-256 digest nor a known mode", payloadHashHeader)
		}
		p.sha256 = sha256.New()
	}
	switch {
	case p.remaining < 0:
		return nil, errNoLength
	case p.remaining > maxBytes:
		return nil, errTooLarge.because("the body has %d bytes, and the limit is %d", p.remaining, maxBytes)
	}
	return p, nil
}

func (p *payload) decodeChunks(signer *signer) {
	chunks := newChunkReader(p.source, signer)
	p.source, p.trailers = chunks, chunks.trailers
	var err error
	if p.remaining, err = strconv.ParseInt(p.header.Get("X-Amz-Decoded-Content-Length"), 10, 64); err != nil {
		p.remaining = -1
	}
}

// checkedPayload is payload for the calls in which checksum headers describe the body.
func (r *request) checkedPayload(maxBytes int64) (*payload, error) {
	p, err := r.payload(maxBytes)
	if err != nil {
		return nil, err
	}
	for name := range r.Header {
		if algorithm, known := checksumAlgorithms[name]; known {
			p.checksums = append(p.checksums, checksum{name, algorithm(), r.Header})
		} else if strings.HasPrefix(name, "X-Amz-Checksum-") && name != "X-Amz-Checksum-Algorithm" && name != "X-Amz-Checksum-Type" {
			return nil, errNotImplemented.because("the checksum %s is not implemented", name)
		}
	}
	if name := http.CanonicalHeaderKey(r.Header.Get("X-Amz-Trailer")); name != "" {
		algorithm, known := checksumAlgorithms[name]
		if !known {
			return nil, errNotImplemented.because("the trailer %s is not implemented", name)
		}
		p.checksums = append(p.checksums, checksum{name, algorithm(), p.trailers})
	}
	return p, nil
}

func (p *payload) Read(buffer []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	n, err := p.source.Read(buffer)
	p.md5.Write(buffer[:n])
	if p.sha256 != nil {
		p.sha256.Write(buffer[:n])
	}
	for _, c := range p.checksums {
		c.hash.Write(buffer[:n])
	}
	p.remaining -= int64(n)
	switch _, refused := errors.AsType[*s3Error](err); {
	case refused:
		p.err = err
	case err == io.EOF && p.remaining == 0:
		p.err = p.verify()
	case err != nil || p.remaining < 0:
		p.err = errIncompleteBody
	}
	if p.err != nil && p.err != io.EOF { //nolint:errorlint // io.EOF is never wrapped
		return 0, p.err
	}
	return n, p.err
}

func (p *payload) verify() error {
	if p.sha256 != nil && !strings.EqualFold(hex.EncodeToString(p.sha256.Sum(nil)), p.header.Get(payloadHashHeader)) {
		return errBadPayloadHash
	}
	checksums := p.checksums
	if p.header.Get("Content-Md5") != "" {
		checksums = append(checksums, checksum{"Content-Md5", p.md5, p.header})
	}
	for _, c := range checksums {
		if base64.StdEncoding.EncodeToString(c.hash.Sum(nil)) != c.in.Get(c.name) {
			return errBadDigest.because("the body does not match its %s", c.name)
		}
	}
	return io.EOF
}

func (p *payload) hasChecksum() bool {
	return len(p.checksums) > 0 || p.header.Get("Content-Md5") != ""
}

func (p *payload) etag() string { return fmt.Sprintf(`"%x"`, p.md5.Sum(nil)) }

func (p *payload) decodeXML(document any) error {
	body, err := io.ReadAll(p)
	if err != nil {
		return err
	}
	if err := xml.Unmarshal(body, document); err != nil {
		return errMalformedXML.because("%v", err)
	}
	return nil
}
