package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxBodyBytes bounds one request, both before and after it is decompressed.
	maxBodyBytes = 32 << 20
	// requestBytes is what a request is charged beyond its body, which bounds their number too.
	requestBytes = 8 << 10
	// A byte of text takes bufferedPerByte in a buffer that doubles, and about parsedPerByte more as points and their
	// sorted copy. A short line takes up to lineBytes, since it may begin a series.
	bufferedPerByte, parsedPerByte = 2, 2
	lineBytes                      = 200
)

var (
	errTooLarge   = fmt.Errorf("the body is over %d MiB: split it into several requests", maxBodyBytes>>20)
	errOverMemory = errors.New("the request is too large for this writer's memory: split it into several requests")
)

// memoryFor returns what a piece of text takes until its write is answered.
func memoryFor(text []byte) int64 {
	lines := min(bytes.Count(text, []byte("\n")), bytes.Count(text, []byte("="))) // A blank one takes nothing.
	return int64(len(text)*bufferedPerByte + max(len(text)*parsedPerByte, lines*lineBytes))
}

var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// unlessHopeless turns a want of memory into a request to split, if the write had come to hold more than one should
// plan for. Its client would otherwise send it again for ever. A client that would drop it instead is told so
// only if no other write took the memory.
func (in *Service) unlessHopeless(err error, held int64, o options) error {
	if errors.Is(err, errBufferFull) && held > in.memory.Size() && (o.halves || in.accounts.Load() == 1) {
		return fmt.Errorf("%w (it needs over %d MiB)", errOverMemory, held>>20)
	}
	return err
}

// recycle keeps only a buffer of modest size that was well used. A request is charged for its text, so
// small ones must not come to hold the buffers of large ones.
func recycle(text *bytes.Buffer) {
	const maxKept = 4 << 20
	if text.Cap() <= min(4*text.Len()+requestBytes, maxKept) {
		text.Reset()
		bodyBuffers.Put(text)
	}
}

// readBody reads a request's body, and charges for it as it arrives. It returns one that is compressed, and puts any
// other into the text.
func readBody(r *http.Request, text *bytes.Buffer, held *account) (zipped *bytes.Buffer, err error) {
	if r.ContentLength > maxBodyBytes {
		return nil, errTooLarge
	}
	if err := held.charge(requestBytes); err != nil {
		return nil, err
	}
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return nil, receive(r, chargedWriter{text, held})
	case "gzip":
		zipped = new(bytes.Buffer)
		return zipped, receive(r, chargedWriter{zipped, held})
	default:
		return nil, model.Refuse(model.Invalid, "Content-Encoding %.20q is neither gzip nor identity", encoding)
	}
}

// unzip begins the turn. It takes a whole body, so a slow client holds no core, and a write that is refused for want of one has cost little.
func unzip(client context.Context, zipped, text *bytes.Buffer, held *account, turn *cores.Turn) error {
	if err := awaitCore(client, turn); err != nil {
		return err
	}
	plain, err := gzip.NewReader(zipped)
	if err == nil {
		_, err = io.Copy(chargedWriter{text, held}, plain)
	}
	if err == nil || overLimit(err) {
		return err
	}
	return model.Refuse(model.Invalid, "reading the body: %v", err)
}

// receive takes a broken connection for no fault of the lines, so that the client sends them again.
func receive(r *http.Request, to chargedWriter) error {
	err := to.readFrom(r.Body, int(r.ContentLength))
	if err == nil || overLimit(err) {
		return err
	}
	return fmt.Errorf("nothing was written: the body did not arrive whole within %v: %w", bodyTimeout, err)
}

func overLimit(err error) bool { return errors.Is(err, errTooLarge) || errors.Is(err, errBufferFull) }

type chargedWriter struct {
	text *bytes.Buffer
	held *account
}

func (w chargedWriter) Write(p []byte) (int, error) {
	if w.text.Len()+len(p) > maxBodyBytes {
		return 0, errTooLarge
	}
	for piece := range slices.Chunk(p, 32<<10) {
		if err := w.held.charge(memoryFor(piece)); err != nil {
			return 0, err
		}
	}
	return w.text.Write(p)
}

// readFrom reads straight into the buffer. The length is negative if the client has not told it.
func (w chargedWriter) readFrom(body io.Reader, length int) error {
	for {
		if w.text.Available() == 0 {
			*w.text = *bytes.NewBuffer(append(make([]byte, 0, nextCapacity(w.text.Len(), length)), w.text.Bytes()...))
		}
		free := w.text.AvailableBuffer()
		n, err := body.Read(free[:cap(free)])
		if _, err := w.Write(free[:n]); err != nil { // The bytes are in place, so this copies nothing.
			return err
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// nextCapacity never passes what the received text has been charged, so a client cannot hold memory by a length that
// it only announces. Its steps end just past that length, where the read that finds the end still has room.
func nextCapacity(received, length int) int {
	if length < received {
		return requestBytes + received*bufferedPerByte
	}
	const step = bufferedPerByte + parsedPerByte
	capacity := length + 1
	for capacity > requestBytes+received*step {
		capacity /= step
	}
	return capacity
}
