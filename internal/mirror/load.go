package mirror

import (
	"bytes"
	"io"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// mostInMemory is the size from which an object passes through a temporary file. Its pieces under way take no more.
const mostInMemory = pieceWidth * pieceBytes

// Spool is a temporary file, of which nothing is left once it is closed or the process has ended.
type Spool interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// load is an object on its way to the standby, as the content of a write.
type load struct {
	bucket.Request
	// spool is nil for one that is in memory.
	spool Spool
}

// newLoad makes room for an object. Where no temporary file can be made, memory may still do.
func (c *copier) newLoad(size int64) load {
	if size > mostInMemory && c.NewSpool != nil {
		spool, err := c.NewSpool()
		if err == nil {
			return load{bucket.Request{Spooled: io.NewSectionReader(spool, 0, size)}, spool}
		}
		c.Logger.Warn("cannot make a temporary file, so a large object is held in memory", "bytes", size, "error", err)
	}
	return load{Request: bucket.Request{Body: make([]byte, size)}}
}

func (l load) put(piece []byte, offset int64) error {
	if l.spool == nil {
		copy(l.Body[offset:], piece)
		return nil
	}
	_, err := l.spool.WriteAt(piece, offset)
	return err
}

// compare returns errUnsound if a piece is not the object's.
func (l load) compare(piece []byte, offset int64) error {
	own := make([]byte, len(piece))
	_, err := l.Content().ReadAt(own, offset)
	if err == nil && !bytes.Equal(own, piece) {
		return errUnsound
	}
	return err
}

// discard makes any request that still reads a temporary file fail.
func (l load) discard() {
	if l.spool != nil {
		_ = l.spool.Close() // Nothing is left either way.
	}
}
