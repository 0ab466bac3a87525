package influx

import (
	"net/http"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// A client must take each piece of an answer in time, since the answer holds memory until it has.
	pieceBytes   = 256 << 10
	pieceTimeout = 10 * time.Second
	// streamTimeout takes its place for a stream, whose client may well do slow work between pieces.
	streamTimeout = 2 * time.Minute
	// A stream is held back up to heldBytes. So any usual answer is made whole before it is sent: its status and its label
	// are true of all of it, and a slow client holds none of the points that were read.
	heldBytes = 16 << 20
)

var errOtherLength = model.Refuse(model.Overloaded,
	"the table came out at another length than was announced: try again, or use HTTP/1.1, as with `proxy_http_version 1.1` in nginx")

// body holds the bytes of an answer until they are sent. It keeps them in pieces, so that growing copies none.
type body struct {
	to   http.ResponseWriter
	held model.Reservation
	// copies is how often its bytes count against that.
	copies, charged int
	// reserved is the memory with which a stream began, and credit the part of that which is not yet used.
	reserved, credit int
	// pieces are full, and have so many bytes. text is the one in hand.
	pieces [][]byte
	bytes  int
	text   []byte

	// label sets the headers, or refuses the answer. begun is set once they are sent.
	label func() error
	begun bool
	sent  int
	// measuring has a stream dropped in place of being sent, so as to learn its length. announced is that length, once it is known.
	measuring bool
	announced int
	// aside, if set, runs a wait for the client, which must hold no core.
	aside func(wait func() error) error
}

func (b *body) write(text string) { b.text = append(b.text, text...) }

// writeAll is write for a stream.
func (b *body) writeAll(p []byte) error {
	for piece := range slices.Chunk(p, pieceBytes) {
		b.text = append(b.text, piece...)
		if err := b.stream(); err != nil {
			return err
		}
	}
	return nil
}

func (b *body) size() int { return b.sent + b.bytes + len(b.text) }

// truncate takes back all but so many bytes, or all that have not been sent.
func (b *body) truncate(size int) {
	size = max(size-b.sent, 0)
	for size < b.bytes {
		last := len(b.pieces) - 1
		b.text, b.pieces = b.pieces[last], b.pieces[:last]
		b.bytes -= len(b.text)
	}
	b.text = b.text[:size-b.bytes]
}

// rewind forgets an answer that has not begun, and what a measuring has dropped of it.
func (b *body) rewind() {
	b.sent = 0
	b.truncate(0)
}

// forget takes all that it holds for sent.
func (b *body) forget() {
	b.sent = b.size()
	b.pieces, b.bytes, b.text = nil, 0, b.text[:0]
}

// reachesEnd reports whether sending what it holds would complete the announced length, and so call the answer whole.
func (b *body) reachesEnd() bool { return b.announced > 0 && b.size() >= b.announced }

func (b *body) isFull() bool { return len(b.text) >= pieceBytes }

// hold charges what has been written, and makes room for a usual row.
func (b *body) hold() error {
	const rowBytes = 256
	switch {
	case b.isFull():
		b.pieces, b.bytes = append(b.pieces, b.text), b.bytes+len(b.text)
		b.text = make([]byte, 0, pieceBytes+16*rowBytes)
	case cap(b.text)-len(b.text) < rowBytes: // By itself, append would grow it by quarters, and so copy it four times over.
		b.text = slices.Grow(b.text, min(len(b.text), pieceBytes-len(b.text))+rowBytes)
	}
	need := b.copies * (b.bytes + cap(b.text))
	if need <= b.charged {
		return nil
	}
	more := need - b.charged
	b.charged = need
	return b.pay(more)
}

// pay counts memory until the request ends.
func (b *body) pay(bytes int) error {
	covered := min(bytes, b.credit)
	if b.credit -= covered; bytes > covered && !b.held.Grow(int64(bytes-covered)) {
		return errNoMemory
	}
	return nil
}

// stream is hold for an answer that may be sent before it is whole.
func (b *body) stream() error {
	switch {
	case b.announced > 0 && b.size() > b.announced:
		return errOtherLength
	case !b.isFull() || !b.begun && b.size() < heldBytes || b.reachesEnd():
		return b.hold()
	case b.measuring:
		b.forget()
		return nil
	case b.aside == nil:
		return b.send(streamTimeout)
	}
	return b.aside(func() error { return b.send(streamTimeout) })
}

// send gives the client all that it holds.
func (b *body) send(patience time.Duration) error {
	if !b.begun {
		if err := b.label(); err != nil {
			return err
		}
		b.begun = true
	}
	control := http.NewResponseController(b.to)
	for _, whole := range append(b.pieces, b.text) {
		for piece := range slices.Chunk(whole, 2*pieceBytes) {
			_ = control.SetWriteDeadline(time.Now().Add(patience)) // It fails only on a closed connection.
			if _, err := b.to.Write(piece); err != nil {
				return err
			}
		}
	}
	if b.forget(); patience == streamTimeout {
		_ = control.Flush()                       // The next write fails too.
		_ = control.SetWriteDeadline(time.Time{}) // Over HTTP/2 it would end the stream while the next part is read.
	}
	return nil
}
