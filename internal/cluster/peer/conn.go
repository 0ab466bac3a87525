package peer

import (
	"bufio"
	"net"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	bufferSize = 32 << 10
	// writeTimeout is how long the other end may refuse to take bytes.
	writeTimeout = 10 * time.Second
)

// Conn is an open connection. One goroutine may read while another writes.
type Conn struct {
	// ReadTimeout is the longest silence that a read waits out; zero waits for ever.
	ReadTimeout time.Duration

	raw           net.Conn
	reader        *bufio.Reader
	writer        *bufio.Writer
	input, output []byte
}

func newConn(raw net.Conn, reader *bufio.Reader) *Conn {
	return &Conn{raw: raw, reader: reader, writer: bufio.NewWriterSize(impatient{raw}, bufferSize)}
}

// impatient gives each write its own deadline.
type impatient struct{ net.Conn }

func (c impatient) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.ReadTimeout > 0 && c.reader.Buffered() == 0 {
		if err := c.raw.SetReadDeadline(time.Now().Add(c.ReadTimeout)); err != nil {
			return 0, err
		}
	}
	return c.reader.Read(p)
}

// Write buffers p until Flush.
func (c *Conn) Write(p []byte) (int, error) { return c.writer.Write(p) }

// Flush sends what is buffered.
func (c *Conn) Flush() error { return c.writer.Flush() }

// Close ends the connection, and any call that is blocked on it.
func (c *Conn) Close() { _ = c.raw.Close() }

// Send buffers one message until Flush.
func (c *Conn) Send(m proto.Message) error {
	frame, err := AppendFrame(reuse(c.output), m)
	if err != nil {
		return err
	}
	c.output = frame
	_, err = c.Write(frame)
	return err
}

// Receive returns the next message.
func (c *Conn) Receive() (m proto.Message, err error) {
	m, c.input, err = readFrame(c, reuse(c.input))
	return m, err
}

// reuse empties a buffer, and lets go of one that a rare large frame has grown.
func reuse(buffer []byte) []byte {
	if cap(buffer) > 1<<20 {
		return nil
	}
	return buffer[:0]
}
