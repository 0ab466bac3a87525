package s3server

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const maxTrailerLines = 8

// chunkReader decodes aws-chunked framing:
//
//	HEXSIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF   for each chunk
//	0[;chunk-signature=SIGNATURE] CRLF
//	NAME:VALUE CRLF                                      for each trailer
//	CRLF
//
// It passes data on before its signature is checked, so only io.EOF vouches for what was read.
type chunkReader struct {
	source   *bufio.Reader // its buffer bounds a line
	signer   *signer       // nil if chunks are not signed
	trailers http.Header   // complete at io.EOF

	remaining int64     // of the current chunk's data
	signature string    // of the current chunk
	digest    hash.Hash // of the current chunk, if it is signed
}

func newChunkReader(source io.Reader, signer *signer) *chunkReader {
	return &chunkReader{source: bufio.NewReader(source), signer: signer, trailers: http.Header{}, digest: sha256.New()}
}

func (c *chunkReader) Read(p []byte) (int, error) {
	if c.remaining == 0 {
		if err := c.startChunk(); err != nil {
			return 0, err
		}
	}
	n, err := c.source.Read(p[:min(int64(len(p)), c.remaining)])
	if c.signer != nil {
		c.digest.Write(p[:n])
	}
	if c.remaining -= int64(n); err != nil {
		return n, errIncompleteBody
	} else if c.remaining > 0 {
		return n, nil
	}
	if line, err := c.readLine(); err != nil || line != "" {
		return n, errIncompleteBody.because("an aws-chunked chunk does not have its declared size")
	}
	return n, c.checkSignature()
}

func (c *chunkReader) startChunk() error {
	line, err := c.readLine()
	digits, signature, _ := strings.Cut(line, ";chunk-signature=")
	size, sizeErr := strconv.ParseUint(digits, 16, 63)
	if err != nil || sizeErr != nil {
		return errIncompleteBody.because("an aws-chunked chunk does not start with its size")
	}
	c.remaining, c.signature = int64(size), signature
	c.digest.Reset()
	if size > 0 {
		return nil
	}
	if err := c.checkSignature(); err != nil {
		return err
	}
	return c.readTrailers()
}

func (c *chunkReader) checkSignature() error {
	if c.signer == nil {
		return nil
	}
	return c.signer.checkChunk(c.signature, c.digest.Sum(nil))
}

// readTrailers reads to the end of the body, because clients differ in where they put blank lines.
func (c *chunkReader) readTrailers() error {
	var signed strings.Builder
	var signature string
	for range maxTrailerLines {
		line, err := c.readLine()
		if errors.Is(err, io.EOF) && line == "" {
			if c.signer != nil && signed.Len() > 0 {
				if err := c.signer.checkTrailer(signature, signed.String()); err != nil {
					return err
				}
			}
			return io.EOF
		} else if err != nil {
			break
		}
		if name, value, _ := strings.Cut(line, ":"); name == "x-amz-trailer-signature" {
			signature = value
		} else if line != "" {
			c.trailers.Set(name, strings.TrimSpace(value))
			signed.WriteString(line + "\n")
		}
	}
	return errIncompleteBody.because("the aws-chunked trailer is malformed")
}

func (c *chunkReader) readLine() (string, error) {
	line, err := c.source.ReadSlice('\n')
	return strings.TrimRight(string(line), "\r\n"), err
}
