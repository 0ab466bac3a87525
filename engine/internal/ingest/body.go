package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// A text of up to wholeBytes is saved as one change. maxBodyBytes bounds any, both before and after it is decompressed.
	wholeBytes, maxBodyBytes = 32 << 20, 256 << 20
	// requestBytes is what a request is charged beyond its body, which bounds their number too.
	requestBytes = 8 << 10
	// A byte of text takes bufferedPerByte in a buffer that doubles, and about parsedPerByte more as points and their
	// sorted copy. A short line takes up to lineBytes, since it may begin a series.
	bufferedPerByte, parsedPerByte = 2, 2
	lineBytes                      = 200
	// pieceBytes of a text are charged at a time.
	pieceBytes = 32 << 10
)

var (
	errTooLarge = errors.New("split it into several requests")
	errLongBody = fmt.Errorf("the body is over %d MiB: %w", maxBodyBytes>>20, errTooLarge)
	// errNeedsParts says that a request cannot be saved as one change. It reaches a client only if the parts lack room too.
	errNeedsParts = model.Refuse(model.Overloaded, "this writer has no room for so large a write now")
)

// memoryFor returns what a piece of text takes until its write is answered.
func memoryFor(text []byte) int64 {
	lines := min(bytes.Count(text, []byte("\n")), bytes.Count(text, []byte("="))) // A blank one takes nothing.
	return int64(len(text)*bufferedPerByte + max(len(text)*parsedPerByte, lines*lineBytes))
}

var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// body is what a request has sent. It has a text, or is packed, or both.
type body struct {
	held *account
	sent int64
	// text is charged all that it takes until it is answered.
	text    *bytes.Buffer
	charged int64
	packed  *packed
}

// readBody charges for a body as it arrives. One that turns out to need parts is packed from then on.
func readBody(r *http.Request, held *account) (*body, error) {
	if r.ContentLength > maxBodyBytes {
		return nil, errLongBody
	}
	if err := held.charge(requestBytes); err != nil {
		return nil, err
	}
	b := &body{held: held, text: bodyBuffers.Get().(*bytes.Buffer)}
	var err error
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		err = b.readText(r.Body, int(r.ContentLength))
		if b.sent = int64(b.text.Len()); errors.Is(err, errNeedsParts) {
			err = b.pack(r.Body)
		}
	case "gzip":
		b.packed = &packed{held: held, zipped: true}
		b.sent, err = b.packed.ReadFrom(r.Body)
	default:
		return nil, model.Refuse(model.Invalid, "Content-Encoding %.20q is neither gzip nor identity", encoding)
	}
	if err == nil || overLimit(err) {
		return b, err
	}
	// A broken connection is no fault of the lines, so the client must send them again.
	return nil, fmt.Errorf("nothing was written: the body did not arrive whole within %v: %w", bodyTimeout, err)
}

func overLimit(err error) bool {
	return errors.Is(err, errTooLarge) || model.ReasonOf(err) == model.Overloaded
}

// readText reads straight into the buffer, and loses no byte when it fails. The length is negative if it is not known.
func (b *body) readText(from io.Reader, length int) error {
	if length > wholeBytes {
		return errNeedsParts
	}
	for {
		if b.text.Available() == 0 {
			*b.text = *bytes.NewBuffer(append(make([]byte, 0, nextCapacity(b.text.Len(), length)), b.text.Bytes()...))
		}
		free := b.text.AvailableBuffer()
		n, err := from.Read(free[:cap(free)])
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		b.text.Write(free[:n]) // The bytes are in place, so this copies nothing.
		if failure := b.chargeFor(free[:n]); failure != nil || err != nil {
			return failure
		}
	}
}

func (b *body) chargeFor(added []byte) error {
	if b.text.Len() > wholeBytes {
		return errNeedsParts
	}
	for piece := range slices.Chunk(added, pieceBytes) {
		bytes := memoryFor(piece)
		if err := b.held.charge(bytes); err != nil {
			return err
		}
		b.charged += bytes
	}
	return nil
}

// unzip makes the text of a body that came compressed.
func (b *body) unzip() error {
	plain, err := b.packed.open()
	if err == nil {
		err = b.readText(plain, -1)
	}
	return err
}

// pack gives up the text. Unless the body came compressed, it compresses the text and the rest that has yet to arrive.
func (b *body) pack(rest io.Reader) (err error) {
	// Its points will never be made, so it is compressed into their room. Only a charge that grows can fail.
	text, buffered := b.text, min(b.charged, int64(b.text.Cap()))
	_ = b.held.charge(buffered - b.charged)
	b.text, b.charged = new(bytes.Buffer), 0
	if b.packed == nil {
		b.packed = &packed{held: b.held}
		b.sent, err = b.packed.compress(io.MultiReader(text, rest))
	}
	_ = b.held.charge(-buffered)
	return err
}

// recycle keeps only a buffer of modest size that was well used. A request is charged for its text, so
// small ones must not come to hold the buffers of large ones.
func (b *body) recycle() {
	const maxKept = 4 << 20
	if b.text.Len() > 0 && b.text.Cap() <= min(4*b.text.Len()+requestBytes, maxKept) {
		b.text.Reset()
		bodyBuffers.Put(b.text)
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
