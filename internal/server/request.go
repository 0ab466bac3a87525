package server

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxRequestBytes = 32 << 20
	// Large bodies share a budget, so each must arrive in time.
	smallBodyBytes   = 4 << 10
	maxHeldBytes     = 256 << 20
	largeBodyTimeout = time.Minute
)

var errTooLarge = model.Refuse(model.Invalid, "the request is larger than %d MiB", maxRequestBytes>>20)

// chargeBody makes a request's body count against a share as it arrives. It undoes gzip itself, where
// Connect would do so unseen, because what fills the memory is the body that is not compressed.
func chargeBody(w http.ResponseWriter, r *http.Request, held *share) {
	var body io.Reader = &timedBody{Reader: r.Body, w: w}
	switch {
	case r.Header.Get("Content-Encoding") == "gzip":
		r.Header.Del("Content-Encoding")
		body = &chargedBody{Reader: &unzipped{zipped: body}, held: held}
	case r.Header.Get("Grpc-Encoding") == "gzip", r.Header.Get("Connect-Content-Encoding") == "gzip":
		body = &unzippedMessages{stream: body, held: held}
	default:
		body = &chargedBody{Reader: body, held: held}
	}
	r.Body = struct {
		io.Reader
		io.Closer
	}{body, r.Body}
}

// timedBody gives a body that proves to be large a deadline.
type timedBody struct {
	io.Reader
	w    http.ResponseWriter
	read int
}

func (b *timedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if b.read += n; b.read > smallBodyBytes && b.read-n <= smallBodyBytes {
		_ = http.NewResponseController(b.w).SetReadDeadline(time.Now().Add(largeBodyTimeout)) // fails only on a closed connection
	}
	return n, err
}

// chargedBody counts what is read, until its request is answered. Its errors are ones that Connect
// sends on as they are.
type chargedBody struct {
	io.Reader
	held *share
}

func (b *chargedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	switch {
	case b.held.taken+int64(n) > maxRequestBytes:
		return 0, api.ErrorOf(errTooLarge)
	case n > 0 && !b.held.take(int64(n)):
		return 0, api.ErrorOf(model.Refuse(model.Overloaded, "this node holds %d MiB of unanswered requests", maxHeldBytes>>20))
	}
	return n, err
}

// unzipped reads gzip. It takes no memory for that until the first bytes have come.
type unzipped struct {
	zipped io.Reader
	plain  *gzip.Reader
}

func (u *unzipped) Read(p []byte) (n int, err error) {
	if u.plain == nil {
		u.plain, err = gzip.NewReader(u.zipped)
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
	stream io.Reader
	held   *share
	ready  bytes.Buffer
}

func (u *unzippedMessages) Read(p []byte) (int, error) {
	if u.ready.Len() == 0 {
		if err := u.next(); err != nil {
			u.ready = bytes.Buffer{}
			return 0, err
		}
	}
	return u.ready.Read(p)
}

func (u *unzippedMessages) next() error {
	if _, err := io.CopyN(&u.ready, u.stream, envelopeBytes); err != nil {
		return err
	}
	sent := &io.LimitedReader{R: u.stream, N: int64(binary.BigEndian.Uint32(u.ready.Bytes()[1:]))}
	var message io.Reader = sent
	if u.ready.Bytes()[0]&compressedFlag != 0 {
		message = &unzipped{zipped: sent}
	}
	length, err := u.ready.ReadFrom(&chargedBody{Reader: message, held: u.held})
	if err == nil && sent.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	envelope := u.ready.Bytes()
	envelope[0] &^= compressedFlag
	binary.BigEndian.PutUint32(envelope[1:], uint32(length))
	return err
}
