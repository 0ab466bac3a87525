// Package log keeps a writer's Raft log on disk, as a sequence of atomic records. A log of level 2
// is in package segment's form, and one of level 1 in package level1's.
package log

import (
	"cmp"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/level1"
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
	FS     disk.FS
	Path   string
	Logger *slog.Logger
	// SegmentBytes is the unit in which a log of level 2 is trimmed. Zero means 16 MiB.
	SegmentBytes int
	// PageBytes is the unit to which each sync is filled up. Zero means 4 KiB. The second release has 512.
	PageBytes int
}

func (d Dir) segments() segment.Dir {
	return segment.Dir{FS: d.FS, Path: d.Path, SegmentBytes: cmp.Or(d.SegmentBytes, defaultSegmentBytes), PageBytes: cmp.Or(d.PageBytes, defaultPageBytes)}
}

func (d Dir) level1() level1.Dir { return level1.Dir{FS: d.FS, Path: d.Path, Logger: d.Logger} }

// Create makes an empty log for a cluster of the given level, durably. The directory must be empty
// or absent. The simulator can run only a log of level 2.
func (d Dir) Create(at level.Level) error {
	if err := disk.MakeDir(d.FS, d.Path); err != nil {
		return err
	}
	if disk.Holds(d.FS, d.Path) {
		return fmt.Errorf("create a log in %s: %w", d.Path, fs.ErrExist)
	}
	if at < level.Two {
		return d.level1().Create()
	}
	draft, err := d.segments().Draft()
	if err != nil {
		return err
	}
	return cmp.Or(draft.Publish(), draft.Close())
}

// Open reads back a log of either level. What it returns is durable. A missing log is ErrDamaged.
func (d Dir) Open() (*Store, Contents, error) {
	s := &Store{dir: d}
	var contents Contents
	upgraded, err := d.segments().Exists()
	switch {
	case err != nil:
	case upgraded:
		if s.segments, err = d.segments().Open(contents.Add); err == nil {
			if err = d.removeLevel1(); err != nil {
				err = cmp.Or(err, s.Close())
			}
		}
	default:
		var old *level1.Log
		old, err = d.level1().Open(contents.Add)
		s.old.Store(old)
	}
	if err != nil {
		return nil, Contents{}, err
	}
	return s, contents, nil
}

// form is a log in the form of one level.
type form interface {
	Append(records ...Record) error
	Trim(index uint64) error
	Close() error
}

// Store is an open log. One goroutine appends, and one prepares, trims and upgrades.
type Store struct {
	dir Dir
	// The log is in old until that is nil, and then in segments.
	old      atomic.Pointer[level1.Log]
	segments *segment.Log
	// switching holds appends to old back while an upgrade copies the last records.
	switching sync.Mutex
	failure   atomic.Pointer[error]
}

func (s *Store) form() form {
	if old := s.old.Load(); old != nil {
		return old
	}
	return s.segments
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
	if s.Level() == level.One {
		s.switching.Lock()
		defer s.switching.Unlock()
	}
	return s.unlessFailed(func() error { return s.form().Append(records...) })
}

// Trim drops some of the oldest records that hold no entry after index. The newest always stays,
// for its hard state.
func (s *Store) Trim(index uint64) error {
	return s.unlessFailed(func() error { return s.form().Trim(index) })
}

// Surplus returns the index to trim through for the log to keep its size, or zero. A sync takes a
// page however little it holds, so the entries that fit in memory may be too many for the disk.
func (s *Store) Surplus() uint64 {
	if s.Level() == level.One {
		return 0
	}
	return s.segments.Surplus(keptSegments)
}

// Prepare does work ahead that a later Append would wait for. It is called by the goroutine that trims.
func (s *Store) Prepare() error {
	if s.Level() == level.One {
		return nil
	}
	return s.unlessFailed(s.segments.Prepare)
}

// Level returns the level of the log's form.
func (s *Store) Level() level.Level {
	if s.old.Load() != nil {
		return level.One
	}
	return level.Two
}

// Close releases the store. No other call may be under way.
func (s *Store) Close() error { return s.form().Close() }
