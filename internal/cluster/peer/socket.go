package peer

import (
	"bufio"
	"context"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/model"
)

const (
	bufferSize = 32 << 10
	// writeTimeout is how long the other end may take over one chunk. A deadline for a whole frame
	// would cut a large one off on a narrow link, each time that it is sent.
	writeTimeout = 10 * time.Second
	chunkSize    = 64 << 10
)

// socket is a Conn of the real network.
type socket struct {
	raw           net.Conn
	reader        *bufio.Reader
	writer        *bufio.Writer
	input, output []byte
	// learners is as in readFrame.
	learners model.Memory
	// place is what the node that was dialed has named.
	place string
	// open ends when the socket is closed.
	open   context.Context
	closed context.CancelFunc

	report   func()
	reported time.Time
}

func newSocket(raw net.Conn, reader *bufio.Reader) *socket {
	c := &socket{raw: raw, reader: reader, writer: bufio.NewWriterSize(impatient{raw}, bufferSize)}
	c.open, c.closed = context.WithCancel(context.Background())
	return c
}

// impatient gives each chunk of a write its own deadline.
type impatient struct{ net.Conn }

func (c impatient) Write(p []byte) (written int, err error) {
	for chunk := range slices.Chunk(p, chunkSize) {
		if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return written, err
		}
		n, err := c.Conn.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *socket) OnProgress(report func()) { c.report = report }

func (c *socket) Place() string { return c.place }

func (c *socket) Read(p []byte) (int, error) {
	n, err := c.reader.Read(p)
	// Receive asks for exactly the rest of its frame, so a short read leaves the frame incomplete.
	if c.report != nil && 0 < n && n < len(p) && time.Since(c.reported) >= ProgressInterval {
		c.reported = time.Now()
		c.report()
	}
	return n, err
}

func (c *socket) Write(p []byte) (int, error) { return c.writer.Write(p) }

func (c *socket) Flush() error { return c.writer.Flush() }

func (c *socket) Close() {
	_ = c.raw.Close()
	c.closed()
}

func (c *socket) Send(m proto.Message) error {
	frame, err := AppendFrame(reuse(c.output), m)
	if err != nil {
		return err
	}
	c.output = frame
	_, err = c.Write(frame)
	return err
}

func (c *socket) Receive() (m proto.Message, err error) {
	m, c.input, err = readFrame(c, reuse(c.input), c.learners)
	return m, err
}

// reuse empties a buffer, and lets go of one that a rare large frame has grown.
func reuse(buffer []byte) []byte {
	if cap(buffer) > 1<<20 {
		return nil
	}
	return buffer[:0]
}
