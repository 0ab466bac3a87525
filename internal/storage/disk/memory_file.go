package disk

import (
	"io"
	"io/fs"
	"slices"
)

const pageSize = 4096

// page never changes once a content holds it, so copies of a disk share their pages.
type page [pageSize]byte

// content is the bytes of a file. Those past its size are zero.
type content struct {
	pages []*page
	size  int64
}

var zeroPage page

func (c *content) clone() content { return content{slices.Clone(c.pages), c.size} }

func (c *content) page(i int) *page {
	if i < len(c.pages) {
		return c.pages[i]
	}
	return &zeroPage
}

func (c *content) read(p []byte, offset int64) (n int) {
	for n < len(p) && offset < c.size {
		rest := c.page(int(offset / pageSize))[offset%pageSize:]
		copied := copy(p[n:], rest[:min(int64(len(rest)), c.size-offset)])
		n, offset = n+copied, offset+int64(copied)
	}
	return n
}

func (c *content) write(p []byte, offset int64) {
	if len(p) > 0 {
		c.resize(max(c.size, offset+int64(len(p))))
	}
	for len(p) > 0 {
		changed := *c.pages[offset/pageSize]
		copied := copy(changed[offset%pageSize:], p)
		if c.pages[offset/pageSize] = &zeroPage; changed != zeroPage {
			c.pages[offset/pageSize] = new(changed)
		}
		p, offset = p[copied:], offset+int64(copied)
	}
}

func (c *content) resize(size int64) {
	pages := int((size + pageSize - 1) / pageSize)
	if cut := min(c.size, int64(pages)*pageSize) - size; cut > 0 {
		c.write(zeroPage[:cut], size)
	}
	for len(c.pages) < pages {
		c.pages = append(c.pages, &zeroPage)
	}
	c.pages, c.size = c.pages[:pages], size
}

type memoryFile struct {
	disk              *Memory
	path              string
	node              *inode
	holdsLock, closed bool
}

// ifOpen returns a call that fails if the file is closed by then.
func (f *memoryFile) ifOpen(call func()) func() error {
	return func() error {
		if f.closed {
			return fs.ErrClosed
		}
		call()
		return nil
	}
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.locked("read", f.path, f.ifOpen(func() { n = f.node.content.read(p, offset) }))
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *memoryFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.change(OpWrite, f.path, f.ifOpen(func() { f.node.content.write(p, offset) })); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *memoryFile) Truncate(size int64) error {
	return f.disk.change(OpTruncate, f.path, f.ifOpen(func() { f.node.content.resize(size) }))
}

// Sync fails as it does on Linux: the pages that it should have written can still be read, but no
// later sync writes them unless they are written to again.
func (f *memoryFile) Sync() error {
	n := f.node
	err := f.disk.change(OpSync, f.path, f.ifOpen(func() {
		synced := n.content.clone()
		for i, p := range synced.pages[:min(len(synced.pages), len(n.abandoned))] {
			if p == n.abandoned[i] {
				synced.pages[i] = n.syncedContent.page(i)
			}
		}
		n.syncedContent = synced
	}))
	if err != nil {
		f.disk.mu.Lock()
		defer f.disk.mu.Unlock()
		n.abandoned = slices.Clone(n.content.pages)
		for i, p := range n.abandoned {
			if p == &zeroPage {
				n.abandoned[i] = nil // Shared by all, so it cannot stand for one write.
			}
		}
	}
	return err
}

func (f *memoryFile) Close() error {
	return f.disk.locked("close", f.path, f.ifOpen(func() {
		if f.closed = true; f.holdsLock {
			f.node.locked = false
		}
	}))
}
