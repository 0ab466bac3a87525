// Package segment keeps a log in numbered files of batches, with one sync for each batch. It tells
// a torn last write, which it drops, from damage to what was synced, which is [record.ErrDamaged].
// What may be either is dropped too, and reported by [Log.Spoiled].
//
// It starts no goroutine, reads no clock and holds no lock across a call of the file system, so the
// simulator runs it.
package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

const (
	// firstFile holds the number of the oldest segment, which tells a trimmed one from a lost one.
	// A directory holds a log from the moment that this file appears.
	firstFile = "first"
	suffix    = ".segment"
)

// Dir is a directory of segments. Other files in it are left alone.
type Dir struct {
	FS   disk.FS
	Path string
	// SegmentBytes is the size at which a segment is full.
	SegmentBytes int
	// PageBytes is what the disk writes as a whole, in a multiple of sectors.
	PageBytes int
}

// Exists says whether a log was published here.
func (d Dir) Exists() (bool, error) { return d.has(d.firstPath()) }

func (d Dir) has(path string) (bool, error) {
	_, err := d.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Draft starts an empty log, which Open does not find until [Log.Publish]. It removes an earlier draft.
func (d Dir) Draft() (*Log, error) {
	if err := d.removeSegments(func(string) bool { return true }); err != nil {
		return nil, err
	}
	t, err := d.createTail(1)
	if err != nil {
		return nil, err
	}
	return &Log{dir: d, tail: t, first: 1}, nil
}

// Open plays every record, oldest first. When it returns, all that it played is durable.
func (d Dir) Open(play func(record.Record) error) (*Log, error) {
	// A process may have died between a change of names and its sync.
	if err := d.FS.SyncDir(d.Path); err != nil {
		return nil, missingIsDamage(err)
	}
	first, err := d.readFirst()
	if err != nil {
		return nil, err
	}
	l := &Log{dir: d, first: first}
	if l.spoiled, err = d.has(d.spoiledPath()); err != nil {
		return nil, err
	}
	for n := first; l.tail == nil; n++ {
		if err := l.replay(n, play); err != nil {
			return nil, fmt.Errorf("%s: %w", d.segmentPath(n), missingIsDamage(err))
		}
	}
	if err := d.removeBefore(first); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// replay plays one segment, which becomes the tail unless it is sealed.
func (l *Log) replay(n number, play func(record.Record) error) error {
	segment, err := disk.ReadFile(l.dir.FS, l.dir.segmentPath(n))
	if err != nil {
		return err
	}
	p, err := n.parse(segment, func(r record.Record) error {
		l.note(r)
		return play(r)
	})
	if err != nil {
		return err
	}
	next, err := l.dir.FS.Stat(l.dir.segmentPath(n + 1))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if p.end > headerSize {
		l.newest = n
	}
	if p.sealed() {
		l.sealed = append(l.sealed, l.highest)
	}
	// A segment takes no batch until the one before it is durably sealed. So if the next has grown,
	// this one must be sealed; and if it has not, this one's seal may not be durable yet.
	if next.Size > headerSize {
		if !p.sealed() {
			return record.Damaged("it has lost its seal")
		}
		return nil
	}
	if !p.sealed() && n.spoiledFrom(segment, p.end) {
		l.spoiled = true
		if err := l.dir.noteSpoiled(); err != nil {
			return err
		}
	}
	t, err := l.dir.reopenTail(n, segment, p)
	if err == nil && p.sealed() {
		return t.file.Close()
	}
	l.tail = t
	return err
}

func missingIsDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return record.Damaged("%v", err)
	}
	return err
}

func (d Dir) readFirst() (number, error) {
	data, err := disk.ReadFile(d.FS, d.firstPath())
	if err != nil {
		return 0, missingIsDamage(err)
	}
	payload := number(0).payload(data, 0)
	if payload == nil {
		return 0, record.Damaged("%s fails its checksum", d.firstPath())
	}
	return number(order.Uint64(payload)), nil
}

func (d Dir) writeFirst(n number) error {
	sector := number(0).appendSectors(nil, 0, order.AppendUint64(nil, uint64(n)))
	return disk.WriteFile(d.FS, d.firstPath(), bytes.NewReader(sector))
}

// removeBefore needs no sync: a segment that comes back is removed again.
func (d Dir) removeBefore(first number) error {
	return d.removeSegments(func(path string) bool { return path < d.segmentPath(first) })
}

func (d Dir) removeSegments(chosen func(path string) bool) error {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if path := filepath.Join(d.Path, name); err == nil && strings.HasSuffix(name, suffix) && chosen(path) {
			err = d.FS.Remove(path)
		}
	}
	return err
}

func (d Dir) firstPath() string { return filepath.Join(d.Path, firstFile) }

// segmentPath sorts as the numbers do.
func (d Dir) segmentPath(n number) string {
	return filepath.Join(d.Path, fmt.Sprintf("%016x%s", uint64(n), suffix))
}
