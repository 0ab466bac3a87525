// Package disk is the local S3 server's durable storage. It knows nothing of HTTP.
//
// A directory holds:
//
//	FORMAT   the version of this layout, written once the rest exists
//	LOCK     held by the one process that uses the directory
//	index/   a Pebble database: buckets, objects by key, and small contents
//	blobs/   one immutable file for each larger content
//
// The synced index write is the only commit point. A blob is synced before the index names it and
// removed after the index has dropped it, so a crash can leave only spare blobs, which Open removes.
package disk

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const format = "keelson bucket format 1\n"

// The kinds of key in the index.
const (
	bucketKind  = "b/" // NAME: the time of its creation
	contentKind = "c/" // ID: the bytes, or nothing if they are in a blob
	objectKind  = "o/" // BUCKET/KEY: an Object, in JSON
)

// Disk is an open directory. It is safe for concurrent use, except for Close.
type Disk struct {
	fs      vfs.FS
	dir     string
	lock    io.Closer
	blobDir vfs.File
	index   *pebble.DB

	// Pebble shows a write before it is durable. A key's stripe is held from the check of its
	// condition until the sync, so nothing is decided by, or read from, a write that a crash
	// could take back.
	stripes    [1 << 16]sync.RWMutex
	stripeSeed maphash.Seed

	bucketsMu sync.RWMutex
	buckets   map[string]Bucket
}

// Open opens dir on a file system, and prepares it if it is new.
func Open(fileSystem vfs.FS, dir string) (*Disk, error) {
	d := &Disk{fs: fileSystem, dir: dir, stripeSeed: maphash.MakeSeed(), buckets: map[string]Bucket{}}
	if err := d.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("bucket directory %s: %w", dir, err), d.Close())
	}
	return d, nil
}

func (d *Disk) open() (err error) {
	if err := d.fs.MkdirAll(d.path("blobs"), 0o700); err != nil {
		return err
	}
	if d.lock, err = d.fs.Lock(d.path("LOCK")); err != nil {
		return fmt.Errorf("in use by another process: %w", err)
	}
	if d.blobDir, err = d.fs.OpenDir(d.path("blobs")); err != nil {
		return err
	}
	blobs, err := d.fs.List(d.path("blobs"))
	if err != nil {
		return err
	}
	formatted, err := d.checkFormat()
	if err != nil {
		return err
	}
	if !formatted && len(blobs) > 0 {
		return errors.New("it has files in blobs/ but no FORMAT file")
	}
	// A lost index must not pass for a new one: every blob would look spare.
	if d.index, err = pebble.Open(d.path("index"), d.indexOptions(formatted)); err != nil {
		return err
	}
	if !formatted {
		if err := d.writeFormat(); err != nil {
			return err
		}
	}
	return errors.Join(d.loadBuckets(), d.removeSpare(blobs))
}

func (d *Disk) indexOptions(mustExist bool) *pebble.Options {
	options := &pebble.Options{
		FS:                 d.fs,
		ErrorIfNotExists:   mustExist,
		FormatMajorVersion: pebble.FormatWALSyncChunks, // tells a damaged log from a torn last write
		Logger:             quietLogger{pebble.DefaultLogger},
		MemTableSize:       32 << 20,
		CacheSize:          128 << 20,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // most writes first look up an absent key
	return options
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (d *Disk) checkFormat() (formatted bool, err error) {
	file, err := d.fs.Open(d.path("FORMAT"))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 100))
	if err == nil && string(text) != format {
		err = fmt.Errorf("its format is %q, and this version reads only %q", text, format)
	}
	return true, err
}

func (d *Disk) writeFormat() error {
	file, err := d.fs.Create(d.path("FORMAT.new"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(format))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(d.path("FORMAT.new"), d.path("FORMAT")); err != nil {
		return err
	}
	return errors.Join(d.syncDir(d.dir), d.syncDir(d.path("..")))
}

func (d *Disk) syncDir(path string) error {
	dir, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d *Disk) path(elements ...string) string {
	return d.fs.PathJoin(append([]string{d.dir}, elements...)...)
}

// Close releases the directory.
func (d *Disk) Close() (err error) {
	if d.index != nil {
		err = d.index.Close()
	}
	for _, closer := range []io.Closer{d.blobDir, d.lock} {
		if closer != nil {
			err = errors.Join(err, closer.Close())
		}
	}
	return err
}

// scan returns an iterator over the index keys that have the prefix. Keys are UTF-8, which has no
// byte 0xff.
func (d *Disk) scan(prefix string) (*pebble.Iterator, error) {
	return d.index.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte(prefix + "\xff")})
}
