package relay

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
)

// A hang-up reaches the writer late, or not at all if the link stalls. So only a request's first node knows whether
// its client is still there, and the writer asks it, by the status 102. Each answer is one more byte of the request,
// which needs no new stream from a writer that is stopping.
//
// Such a request has framedHeader, with its ContentLength. Its body comes in frames, each a length and so many bytes. An empty frame
// ends it, the next holds the value of arrivedTrailer, and then come the answers.
const (
	framedHeader = "Keelson-Framed"
	lengthBytes  = 4
	// maxQuestions is more than a handler asks. One beyond it gets no answer.
	maxQuestions = 1 << 16
)

// questionsTo returns the writer's questions about a request that an httputil.ReverseProxy passes on. They are kept
// from its client.
func questionsTo(r *http.Request) <-chan struct{} {
	questions, trace := make(chan struct{}, maxQuestions), httptrace.ContextClientTrace(r.Context())
	toClient := trace.Got1xxResponse
	trace.Got1xxResponse = func(code int, header textproto.MIMEHeader) error {
		switch code {
		case http.StatusContinue: // A client that waits for one gets it as its body is read.
		case http.StatusProcessing:
			select {
			case questions <- struct{}{}:
			default:
			}
		default:
			return toClient(code, header)
		}
		return nil
	}
	return questions
}

// answeringBody frames a body, and then answers questions for as long as its client is there.
type answeringBody struct {
	body      vouchedBody
	questions <-chan struct{}
	// over ends with the exchange.
	over context.Context
	end  func()
	// rest has been made, and not yet read.
	rest []byte
}

func (b *answeringBody) Read(p []byte) (int, error) {
	for len(b.rest) == 0 {
		if err := b.fill(p); err != nil {
			return 0, err
		}
	}
	n := copy(p, b.rest)
	b.rest = b.rest[n:]
	return n, nil
}

// fill makes the next bytes to send. It may write to scratch.
func (b *answeringBody) fill(scratch []byte) error {
	if b.body.trailer.Get(arrivedTrailer) != "" {
		select {
		case <-b.questions:
			b.body.arrivals.earliest(b.body.request) // A hang-up may have waited beside the question.
			b.rest = []byte{1}
			return b.body.unwanted()
		case <-b.over.Done():
			return cmp.Or(b.body.request.Context().Err(), io.EOF)
		}
	}
	n, err := b.body.Read(scratch[:max(1, len(scratch)-lengthBytes)])
	if b.rest = nil; n > 0 {
		b.rest = appendFrame(nil, scratch[:n])
	}
	if errors.Is(err, io.EOF) && b.body.trailer.Get(arrivedTrailer) != "" {
		b.rest = appendFrame(appendFrame(b.rest, nil), []byte(b.body.trailer.Get(arrivedTrailer)))
		return nil
	}
	return err
}

func appendFrame(to, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(to, uint32(len(data))), data...)
}

// Close leaves a body that nobody has read as it is, since net/http may send that on another connection.
func (b *answeringBody) Close() error {
	if b.body.begun.Load() {
		b.end()
	}
	return nil
}

// Receive makes a framed request look like any other, and lets Recheck ask about it.
func Receive(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = withSight(r)
		length, err := strconv.ParseInt(r.Header.Get(framedHeader), 10, 64)
		if err != nil || r.ProtoMajor != 2 {
			next.ServeHTTP(w, r)
			return
		}
		body := &askingBody{ReadCloser: r.Body, reply: w, trailer: http.Header{}, over: r.Context()}
		r = r.WithContext(context.WithValue(r.Context(), askingKey{}, body))
		r.Body, r.Trailer, r.ContentLength = body, body.trailer, max(length, -1)
		if length == 0 { // No handler need read an empty body, and the request's age comes at its end.
			if _, err := body.Read(nil); !errors.Is(err, io.EOF) {
				http.Error(w, "the node that passed the request on has given it up", http.StatusServiceUnavailable)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

type askingKey struct{}

// Recheck returns nil unless another node has passed the request on. Its result returns nil once that node has seen
// the client after the call began. Call that from the handler, after reading the body and before answering.
func Recheck(r *http.Request) func(context.Context) error {
	if body, ok := r.Context().Value(askingKey{}).(*askingBody); ok {
		return body.ask
	}
	return nil
}

// askingBody is the writer's end of an answeringBody.
type askingBody struct {
	io.ReadCloser
	reply   http.ResponseWriter
	trailer http.Header
	over    context.Context
	// left is what remains of the present frame. failure is io.EOF after the last.
	left    uint32
	failure error
	// unanswered counts questions, since the answer to one that was given up says nothing of the next.
	unanswered int
	answers    chan struct{}
}

func (b *askingBody) Read(p []byte) (n int, err error) {
	if b.left == 0 && b.failure == nil {
		b.failure = b.nextFrame()
	}
	if b.failure != nil {
		return 0, b.failure
	}
	n, err = b.ReadCloser.Read(p[:min(int64(len(p)), int64(b.left))])
	b.left -= uint32(n)
	return n, unexpected(err)
}

func (b *askingBody) nextFrame() error {
	if err := binary.Read(b.ReadCloser, binary.BigEndian, &b.left); err != nil || b.left > 0 {
		return unexpected(err)
	}
	const longestTime = 20
	var length uint32
	if err := binary.Read(b.ReadCloser, binary.BigEndian, &length); err != nil {
		return unexpected(err)
	}
	arrived := make([]byte, min(length, longestTime))
	if _, err := io.ReadFull(b.ReadCloser, arrived); err != nil {
		return unexpected(err)
	}
	b.trailer.Set(arrivedTrailer, string(arrived))
	return io.EOF
}

// unexpected keeps a body that was cut from passing for a whole one.
func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Close leaves the stream open for the answers.
func (*askingBody) Close() error { return nil }

func (b *askingBody) ask(ctx context.Context) error {
	if !errors.Is(b.failure, io.EOF) {
		return errors.New("the request has not been read to its end")
	}
	if b.answers == nil {
		b.answers = make(chan struct{})
		go b.listen()
	}
	b.reply.WriteHeader(http.StatusProcessing)
	for b.unanswered++; b.unanswered > 0; b.unanswered-- {
		select {
		case _, open := <-b.answers:
			if !open {
				return errors.New("the node that passed the request on has given it up")
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (b *askingBody) listen() {
	defer close(b.answers)
	for answer := make([]byte, 1); ; {
		if _, err := io.ReadFull(b.ReadCloser, answer); err != nil {
			return
		}
		select {
		case b.answers <- struct{}{}:
		case <-b.over.Done():
			return
		}
	}
}
