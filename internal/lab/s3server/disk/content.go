package disk

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/oklog/ulid/v2"
)

// maxInline is the largest content kept in the index, where concurrent writes share one sync. A
// blob costs two more, but is written only once.
const maxInline = 256 << 10

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// Content is the bytes of an object, or of one that is not yet stored under a key.
type Content struct {
	ID   string `json:"id"`
	Size int64  `json:"size"`
	Blob bool   `json:"blob,omitempty"`

	inline []byte
}

// Receive reads a content. The caller must pass it to Put or Discard.
func (d *Disk) Receive(r io.Reader) (Content, error) {
	var head bytes.Buffer
	if _, err := head.ReadFrom(io.LimitReader(r, maxInline+1)); err != nil {
		return Content{}, err
	}
	if head.Len() > maxInline {
		return d.ReceiveBlob(io.MultiReader(&head, r))
	}
	return Content{ID: ulid.Make().String(), Size: int64(head.Len()), inline: head.Bytes()}, nil
}

// ReceiveBlob is Receive for a content that must not occupy memory, however small it is.
func (d *Disk) ReceiveBlob(r io.Reader) (Content, error) {
	content := Content{ID: ulid.Make().String(), Blob: true}
	file, err := d.fs.Create(d.path("blobs", content.ID), vfs.WriteCategoryUnspecified)
	if err != nil {
		return Content{}, err
	}
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	// The wrappers hide ReadFrom and WriteTo, which would use small buffers of their own.
	if content.Size, err = io.CopyBuffer(struct{ io.Writer }{file}, struct{ io.Reader }{r}, buffer[:]); err == nil {
		err = errors.Join(file.Sync(), d.blobDir.Sync())
	}
	if err := errors.Join(err, file.Close()); err != nil {
		d.Discard(content)
		return Content{}, err
	}
	return content, nil
}

// Discard frees a content that no key holds. Readers that have it open are not disturbed.
func (d *Disk) Discard(content Content) {
	if content.Blob {
		_ = d.fs.Remove(d.path("blobs", content.ID)) // the next Open tries again
	}
}

// Reader reads one content.
type Reader struct {
	*io.SectionReader
	io.Closer
}

// Read opens a blob, or a content that is stored under a key.
func (d *Disk) Read(content Content) (Reader, error) {
	if content.Blob {
		file, err := d.fs.Open(d.path("blobs", content.ID))
		return Reader{io.NewSectionReader(file, 0, content.Size), file}, err
	}
	value, closer, err := d.index.Get([]byte(contentKind + content.ID))
	return Reader{io.NewSectionReader(bytes.NewReader(value), 0, content.Size), closer}, err
}

// removeSpare removes those blobs that the index does not name.
func (d *Disk) removeSpare(blobs []string) error {
	for _, id := range blobs {
		switch _, closer, err := d.index.Get([]byte(contentKind + id)); {
		case errors.Is(err, pebble.ErrNotFound):
			d.Discard(Content{ID: id, Blob: true})
		case err != nil:
			return err
		default:
			closer.Close()
		}
	}
	return nil
}
