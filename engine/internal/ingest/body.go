package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxBodyBytes bounds one request, both before and after it is decompressed.
	maxBodyBytes = 32 << 20
	// requestBytes is what a request is charged beyond its body, which bounds their number too.
	requestBytes = 8 << 10
)

var (
	errTooLarge   = fmt.Errorf("the body is over %d MiB: split it into several requests", maxBodyBytes>>20)
	errBufferFull = model.Refuse(model.Overloaded, "this writer's buffer of unsaved points is full")
)

// charge is what one request holds of a writer's buffer.
type charge struct {
	budget *semaphore.Weighted
	bytes  int64
}

func (c *charge) add(bytes int64) error {
	if !c.budget.TryAcquire(bytes) {
		return errBufferFull
	}
	c.bytes += bytes
	return nil
}

func (c *charge) release() { c.budget.Release(c.bytes) }

var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// recycle keeps only a buffer of modest size that was well used. A request is charged for its text, so
// small ones must not come to hold the buffers of large ones.
func recycle(text *bytes.Buffer) {
	const maxKept = 4 << 20
	if text.Cap() <= min(4*text.Len()+requestBytes, maxKept) {
		text.Reset()
		bodyBuffers.Put(text)
	}
}

// readBody decompresses a request into text, and charges for it as it arrives.
func readBody(r *http.Request, text *bytes.Buffer, held *charge) (err error) {
	if r.ContentLength > maxBodyBytes {
		return errTooLarge
	}
	if err := held.add(requestBytes); err != nil {
		return err
	}
	sent := &sentBody{Reader: http.MaxBytesReader(nil, r.Body, maxBodyBytes)}
	var body io.Reader = sent
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
	case "gzip":
		body, err = gzip.NewReader(body)
	default:
		return model.Refuse(model.Invalid, "Content-Encoding %.20q is neither gzip nor identity", encoding)
	}
	if err == nil {
		_, err = io.Copy(chargedWriter{text, held}, body)
	}
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return errTooLarge
	}
	if sent.broken != nil { // no fault of the lines, so the client is to send them again
		return fmt.Errorf("nothing was written: the body did not arrive whole within %v: %w", bodyTimeout, sent.broken)
	}
	if err == nil || errors.Is(err, errTooLarge) || errors.Is(err, errBufferFull) {
		return err
	}
	return model.Refuse(model.Invalid, "reading the body: %v", err)
}

// sentBody tells a failure of the connection from one of the gzip that it carries.
type sentBody struct {
	io.Reader
	broken error
}

func (b *sentBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		b.broken = err
	}
	return n, err
}

type chargedWriter struct {
	text *bytes.Buffer
	held *charge
}

func (w chargedWriter) Write(p []byte) (int, error) {
	if w.text.Len()+len(p) > maxBodyBytes {
		return 0, errTooLarge
	}
	if err := w.held.add(int64(len(p))); err != nil {
		return 0, err
	}
	return w.text.Write(p)
}
