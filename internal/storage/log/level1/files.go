package level1

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// pebbleFS is a disk.FS in the form that Pebble takes. Every change goes through the halter.
//
// It syncs each new name at once. Pebble counts on names becoming durable in order: it creates a
// manifest, then the marker that points to it, and removes the old marker, all before one sync.
type pebbleFS struct {
	files disk.FS
	*halter
}

func (p pebbleFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	var opened vfs.File
	p.change(func() error {
		file, err := p.files.Create(name)
		if err != nil {
			return err
		}
		opened = p.adopt(name, file)
		return p.files.SyncDir(filepath.Dir(name))
	})
	return opened, nil
}

func (p pebbleFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.files.Open(name)
	if err != nil {
		return nil, err
	}
	return p.adopt(name, file), nil
}

func (p pebbleFS) adopt(name string, file disk.File) vfs.File {
	p.open.Store(file, nil)
	return &pebbleFile{File: file, fs: p, name: name}
}

func (p pebbleFS) OpenDir(name string) (vfs.File, error) {
	_, err := p.files.Stat(name)
	return &pebbleFile{File: directory{files: p.files, path: name}, fs: p, name: name}, err
}

func (p pebbleFS) ReuseForWrite(from, to string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	var opened vfs.File
	p.change(func() (err error) {
		if err = p.rename(from, to); err == nil {
			opened, err = p.Open(to)
		}
		return err
	})
	return opened, nil
}

func (p pebbleFS) Remove(name string) error {
	p.change(func() error {
		if err := p.files.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
	return nil
}

func (p pebbleFS) Rename(from, to string) error {
	p.change(func() error { return p.rename(from, to) })
	return nil
}

func (p pebbleFS) rename(from, to string) error {
	if err := p.files.Rename(from, to); err != nil {
		return err
	}
	return p.files.SyncDir(filepath.Dir(to))
}

func (p pebbleFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := p.files.Stat(name)
	return fileInfo{name, info}, err
}

func (p pebbleFS) List(dir string) ([]string, error) { return p.files.List(dir) }

// MkdirAll has nothing to do, since the directory is made before the log.
func (pebbleFS) MkdirAll(string, fs.FileMode) error { return nil }

// Lock has nothing to do, since every build locks the whole data directory first.
func (pebbleFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (pebbleFS) PathBase(path string) string    { return filepath.Base(path) }
func (pebbleFS) PathDir(path string) string     { return filepath.Dir(path) }
func (pebbleFS) PathJoin(elem ...string) string { return filepath.Join(elem...) }
func (pebbleFS) Unwrap() vfs.FS                 { return nil }

// The log uses none of the features that need these.

func (pebbleFS) Link(string, string) error { return vfs.ErrUnsupported }
func (pebbleFS) RemoveAll(string) error    { return vfs.ErrUnsupported }

func (pebbleFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

func (pebbleFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, vfs.ErrUnsupported
}

type pebbleFile struct {
	disk.File
	fs     pebbleFS
	name   string
	offset int64
}

func (f *pebbleFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	if f.offset += int64(n); n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *pebbleFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *pebbleFile) WriteAt(p []byte, offset int64) (n int, _ error) {
	f.fs.change(func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, nil
}

func (f *pebbleFile) Sync() error {
	f.fs.change(f.File.Sync)
	return nil
}

func (f *pebbleFile) Close() error {
	f.fs.change(func() error {
		f.fs.open.Delete(f.File)
		return f.File.Close()
	})
	return nil
}

func (f *pebbleFile) SyncData() error             { return f.Sync() }
func (f *pebbleFile) SyncTo(int64) (bool, error)  { return true, f.Sync() }
func (f *pebbleFile) Stat() (vfs.FileInfo, error) { return f.fs.Stat(f.name) }
func (*pebbleFile) Preallocate(_, _ int64) error  { return nil }
func (*pebbleFile) Prefetch(_, _ int64) error     { return nil }
func (*pebbleFile) Fd() uintptr                   { return vfs.InvalidFd }

// directory is a file that Pebble only syncs and closes.
type directory struct {
	disk.File
	files disk.FS
	path  string
}

func (d directory) Sync() error { return d.files.SyncDir(d.path) }
func (directory) Close() error  { return nil }

type fileInfo struct {
	name string
	info disk.Info
}

func (i fileInfo) Name() string         { return filepath.Base(i.name) }
func (i fileInfo) Size() int64          { return i.info.Size }
func (i fileInfo) IsDir() bool          { return i.info.IsDir }
func (fileInfo) Mode() fs.FileMode      { return 0 }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
