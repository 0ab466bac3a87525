package ingest

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/tidewell-grid/keelson/model"
)

// packed is a body that is held as gzip, in about an eighth of its text's bytes. No write takes its place before all of
// its body has come, since a hang-up waits behind the bytes that are unread.
type packed struct {
	held *account
	// zipped is set if its sender has compressed it.
	zipped bool
	pieces net.Buffers
	size   int64
}

// Write keeps compressed bytes. They may have half of the write's memory, which leaves the rest to its parts.
func (p *packed) Write(piece []byte) (int, error) {
	const pieceOverhead = 64
	if p.size += int64(len(piece)) + pieceOverhead; p.size > min(p.held.size/2, maxBodyBytes) {
		return 0, fmt.Errorf("the body takes over %d KiB compressed, which is all that this writer has for one: %w", (p.size-int64(len(piece)))>>10, errTooLarge)
	}
	if err := p.held.charge(int64(len(piece)) + pieceOverhead); err != nil {
		return 0, err
	}
	p.pieces = append(p.pieces, slices.Clone(piece))
	return len(piece), nil
}

// ReadFrom keeps a body that came compressed.
func (p *packed) ReadFrom(body io.Reader) (int64, error) {
	pieces := bufio.NewWriterSize(struct{ io.Writer }{p}, requestBytes/2)
	sent, err := pieces.ReadFrom(body)
	if err != nil {
		return sent, err
	}
	return sent, pieces.Flush()
}

// compress keeps a text, and returns its length.
func (p *packed) compress(text io.Reader) (int64, error) {
	pieces := bufio.NewWriterSize(struct{ io.Writer }{p}, pieceBytes)
	zipper, _ := gzip.NewWriterLevel(pieces, gzip.StatelessCompression) // The level is valid.
	blocks := bufio.NewWriterSize(zipper, pieceBytes)
	length, err := blocks.ReadFrom(io.LimitReader(text, maxBodyBytes+1))
	if err != nil {
		return length, err
	}
	if length > maxBodyBytes {
		return length, errLongBody
	}
	return length, errors.Join(blocks.Flush(), zipper.Close(), pieces.Flush())
}

// open returns the text, from its beginning.
func (p *packed) open() (io.Reader, error) {
	pieces := slices.Clone(p.pieces) // Reading uses the list up.
	plain, err := gzip.NewReader(&pieces)
	if err != nil {
		return nil, badGzip(err)
	}
	return &unpacker{plain: plain}, nil
}

func badGzip(err error) error { return model.Refuse(model.Invalid, "reading the body: %v", err) }

// unpacker blames the request for the errors of its text.
type unpacker struct {
	plain io.Reader
	read  int
}

func (u *unpacker) Read(into []byte) (int, error) {
	n, err := u.plain.Read(into)
	switch u.read += n; {
	case u.read > maxBodyBytes:
		return 0, errLongBody
	case err != nil && !errors.Is(err, io.EOF):
		return 0, badGzip(err)
	}
	return n, err
}
