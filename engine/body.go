package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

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

// readBody decompresses a request into text, and charges for it as it arrives.
func readBody(r *http.Request, text *bytes.Buffer, held *charge) (err error) {
	if r.ContentLength > maxBodyBytes {
		return errTooLarge
	}
	if err := held.add(requestBytes); err != nil {
		return err
	}
	var body io.Reader = http.MaxBytesReader(nil, r.Body, maxBodyBytes)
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
	if errors.Is(err, os.ErrDeadlineExceeded) { // no fault of the lines, so the client is to send them again
		return fmt.Errorf("nothing was written: the body did not arrive within %v", bodyTimeout)
	}
	if err == nil || errors.Is(err, errTooLarge) || errors.Is(err, errBufferFull) {
		return err
	}
	return model.Refuse(model.Invalid, "reading the body: %v", err)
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
