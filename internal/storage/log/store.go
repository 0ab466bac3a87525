// Package log keeps a writer's Raft log on disk, as a sequence of atomic records in package segment's form.
package log

import (
	"cmp"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
	"github.com/tidewell-grid/keelson/internal/storage/log/segment"
)

// ErrDamaged says that the store has lost something that it had made durable.
var ErrDamaged = record.ErrDamaged

type (
	// Record is one atomic write.
	Record = record.Record
	// Contents is what a run of records adds up to.
	Contents = record.Contents
)

const (
	defaultSegmentBytes = 16 << 20
	defaultPageBytes    = 4096
	// keptSegments hold two minutes of a log that is synced 300 times a second.
	keptSegments = 10
)

// Dir is a directory that holds one log and nothing else. The caller keeps other processes out.
type Dir struct {
	FS   disk.FS
	Path string
	// SegmentBytes is the unit in which a log is trimmed. Zero means 16 MiB.
	SegmentBytes int
	// PageBytes is the unit to which each sync is filled up. Zero means 4 KiB.
	PageBytes int
}

func (d Dir) segments() segment.Dir {
	return segment.Dir{FS: d.FS, Path: d.Path, SegmentBytes: cmp.Or(d.SegmentBytes, defaultSegmentBytes), PageBytes: cmp.Or(d.PageBytes, defaultPageBytes)}
}

// Create makes an empty log, durably. The directory must be empty or absent.
func (d Dir) Create() error {
	if err := disk.MakeDir(d.FS, d.Path); err != nil {
		return err
	}
	if disk.Holds(d.FS, d.Path) {
		return fmt.Errorf("create a log in %s: %w", d.Path, fs.ErrExist)
	}
	draft, err := d.segments().Draft()
	if err != nil {
		return err
	}
	return cmp.Or(draft.Publish(), draft.Close())
}

// Open reads the log back. What it returns is durable. A missing log is ErrDamaged.
//
// It converts a log of level 1. The caller must first have made the first release refuse the directory, since that
// would take the new form for damage and set it aside.
func (d Dir) Open() (*Store, Contents, error) {
	exists, err := d.segments().Exists()
	if err == nil && !exists {
		err = d.convert()
	}
	if err != nil {
		return nil, Contents{}, err
	}
	var contents Contents
	segments, err := d.segments().Open(contents.Add)
	if err != nil {
		return nil, Contents{}, err
	}
	if err := d.removeLevel1(); err != nil {
		return nil, Contents{}, cmp.Or(err, segments.Close())
	}
	return &Store{segments: segments}, contents, nil
}

// Store is an open log. One goroutine appends, and one prepares and trims.
type Store struct {
	segments *segment.Log
	failure  atomic.Pointer[error]
}

// unlessFailed makes a call, unless an earlier one has failed. What the disk holds is unknown after
// a failure, and a later sync that succeeds would not cover the write that was lost.
func (s *Store) unlessFailed(call func() error) error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	err := call()
	if err != nil {
		s.failure.CompareAndSwap(nil, new(err))
	}
	return err
}

// Append makes the records durable, all or none, with one sync.
func (s *Store) Append(records ...Record) error {
	return s.unlessFailed(func() error { return s.segments.Append(records...) })
}

// Spoiled reports whether the log has dropped an unreadable last batch that may have been synced. That outlasts restarts, until Settle.
func (s *Store) Spoiled() bool { return s.segments.Spoiled() }

// Settle says that the log again holds whatever was saved of such a batch. It is called by the goroutine that appends.
func (s *Store) Settle() error { return s.unlessFailed(s.segments.Settle) }

// Trim drops some of the oldest records that hold no entry after index. The newest always stays,
// for its hard state.
func (s *Store) Trim(index uint64) error {
	return s.unlessFailed(func() error { return s.segments.Trim(index) })
}

// Surplus returns the index to trim through for the log to keep its size, or zero. A sync takes a
// page however little it holds, so the entries that fit in memory may be too many for the disk.
func (s *Store) Surplus() uint64 {
	return s.segments.Surplus(keptSegments)
}

// ShareSeals spares the sync that ends each segment. No build below level 6 may open the log afterward.
func (s *Store) ShareSeals() { s.segments.ShareSeals() }

// Prepare does work ahead that a later Append would wait for. It is called by the goroutine that trims.
func (s *Store) Prepare() error {
	return s.unlessFailed(s.segments.Prepare)
}

// Close releases the store. No other call may be under way.
func (s *Store) Close() error { return s.segments.Close() }
