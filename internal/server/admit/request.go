package admit

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxRequestBytes bounds a body, after gzip.
	MaxRequestBytes = 32 << 20

	// MaxHeldBytes bounds the memory of one request, and maxHeldReadBytes that of one which only reads.
	MaxHeldBytes     = 256 << 20
	maxHeldReadBytes = 128 << 20
	// MemoryPerBodyByte is what a body takes until it is decoded: Connect reads it into a buffer that doubles.
	MemoryPerBodyByte = 3
	gzipBytes         = 48 << 10

	// SmallRequestBytes is the most that a request may hold without a deadline for its body.
	SmallRequestBytes = 16 << 10
	largeBodyTimeout  = time.Minute
)

var errTooLarge = model.Refuse(model.Invalid, "the request is larger than %d MiB", MaxRequestBytes>>20)

// Request is what one RPC holds of a budget: first its body, and then what that has decoded to.
type Request struct {
	held budget.Reservation
	most int64
	w    http.ResponseWriter
	// read counts the body's bytes, after gzip.
	read  int
	timed bool
}

type requestKey struct{}

// RequestOf returns the request that is being served, or nil if no Gate is handling it.
func RequestOf(ctx context.Context) *Request {
	q, _ := ctx.Value(requestKey{}).(*Request)
	return q
}

// Take charges the request for memory that it is about to use.
func (q *Request) Take(bytes int64) error {
	switch {
	case q == nil:
	case q.held.Bytes()+bytes > q.most:
		return errDecodesTooLarge
	case !q.held.GrowSmall(bytes, SmallRequestBytes):
		return model.Refuse(model.Overloaded, "this node holds %d MiB of unanswered requests", q.held.Part.Held()>>20)
	}
	return nil
}

// decoded charges for a message in place of the body, which is garbage by then. A watch thus holds next to nothing.
func (q *Request) decoded(memory int64) error {
	if q == nil {
		return nil
	}
	q.held.Release()
	err := q.Take(memory)
	if q.timed && q.held.Bytes() <= SmallRequestBytes { // Over HTTP/1 a deadline that was set with the last bytes would end a watch.
		q.timed = false
		_ = http.NewResponseController(q.w).SetReadDeadline(time.Time{}) // fails only on a closed connection
	}
	return err
}

// takeForBody is Take with an error that Connect sends on as it is.
func (q *Request) takeForBody(bytes int64) error {
	if err := q.Take(bytes); err != nil {
		return api.ErrorOf(err)
	}
	if q.held.Bytes() > SmallRequestBytes && !q.timed {
		q.timed = true
		_ = http.NewResponseController(q.w).SetReadDeadline(time.Now().Add(largeBodyTimeout)) // fails only on a closed connection
	}
	return nil
}

// charge returns r with a body that counts as it arrives. It undoes gzip itself, where Connect would do
// so unseen, because what fills the memory is the body that is not compressed.
func (q *Request) charge(r *http.Request) *http.Request {
	var body io.Reader
	switch {
	case r.Header.Get("Content-Encoding") == "gzip":
		r.Header.Del("Content-Encoding")
		body = chargedBody{&unzipped{zipped: r.Body, request: q}, q}
	case r.Header.Get("Grpc-Encoding") == "gzip", r.Header.Get("Connect-Content-Encoding") == "gzip":
		body = &unzippedMessages{stream: r.Body, request: q}
	default:
		body = chargedBody{r.Body, q}
	}
	r.Body = struct {
		io.Reader
		io.Closer
	}{body, r.Body}
	return r.WithContext(context.WithValue(r.Context(), requestKey{}, q))
}

// chargedBody counts what is read.
type chargedBody struct {
	io.Reader
	request *Request
}

func (b chargedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p[:min(len(p), pieceBytes)])
	if b.request.read += n; b.request.read > MaxRequestBytes {
		return 0, api.ErrorOf(errTooLarge)
	}
	if n > 0 {
		if refusal := b.request.takeForBody(int64(n) * MemoryPerBodyByte); refusal != nil {
			return 0, refusal
		}
	}
	return n, err
}

// unzipped reads gzip.
type unzipped struct {
	zipped  io.Reader
	request *Request
	plain   *gzip.Reader
}

func (u *unzipped) Read(p []byte) (n int, err error) {
	if u.plain == nil {
		if err = u.request.takeForBody(gzipBytes); err == nil {
			u.plain, err = gzip.NewReader(u.zipped)
		}
	}
	if err == nil {
		n, err = u.plain.Read(p)
	}
	if _, coded := errors.AsType[*connect.Error](err); err != nil && !errors.Is(err, io.EOF) && !coded {
		err = api.ErrorOf(model.Refuse(model.Invalid, "the request cannot be read as gzip: %v", err))
	}
	return n, err
}

// In gRPC and in Connect's streams, each message follows a byte of flags and its length.
const (
	envelopeBytes  = 1 + 4
	compressedFlag = 1
)

// unzippedMessages is a stream of messages, with the compressed ones made plain.
type unzippedMessages struct {
	stream  io.Reader
	request *Request
	ready   bytes.Buffer
}

func (u *unzippedMessages) Read(p []byte) (int, error) {
	if u.ready.Len() == 0 {
		if err := u.next(); err != nil {
			u.ready = bytes.Buffer{}
			return 0, err
		}
	}
	n, err := u.ready.Read(p)
	if u.ready.Len() == 0 {
		u.ready = bytes.Buffer{} // or a watch would keep it
	}
	return n, err
}

func (u *unzippedMessages) next() error {
	if _, err := io.CopyN(&u.ready, u.stream, envelopeBytes); err != nil {
		return err
	}
	sent := &io.LimitedReader{R: u.stream, N: int64(binary.BigEndian.Uint32(u.ready.Bytes()[1:]))}
	var message io.Reader = sent
	if u.ready.Bytes()[0]&compressedFlag != 0 {
		message = &unzipped{zipped: sent, request: u.request}
	}
	length, err := u.ready.ReadFrom(chargedBody{message, u.request})
	if err == nil && sent.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	envelope := u.ready.Bytes()
	envelope[0] &^= compressedFlag
	binary.BigEndian.PutUint32(envelope[1:], uint32(length))
	return err
}
