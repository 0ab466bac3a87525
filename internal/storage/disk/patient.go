package disk

import (
	"errors"
	"slices"
	"syscall"
)

// Lacking reports whether an error says that space or a file descriptor is lacking, which may pass.
func Lacking(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errors.Is(err, ErrNoRoom) || slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE}, errno)
}

// Patient is an FS that leaves each call which needs space or a file descriptor to Persist, which may repeat it.
type Patient struct {
	FS
	Persist func(call func() error) error
}

// Create implements FS.
func (p Patient) Create(path string) (File, error) { return p.open(p.FS.Create, path) }

// Open implements FS.
func (p Patient) Open(path string) (File, error) { return p.open(p.FS.Open, path) }

// Rename implements FS.
func (p Patient) Rename(from, to string) error {
	return p.Persist(func() error { return p.FS.Rename(from, to) })
}

// List implements FS.
func (p Patient) List(path string) (names []string, err error) {
	err = p.Persist(func() error {
		names, err = p.FS.List(path)
		return err
	})
	return names, err
}

// SyncDir implements FS. Only a failure to open the directory may be repeated.
func (p Patient) SyncDir(path string) (err error) {
	_ = p.Persist(func() error { // err has the last outcome
		err = p.FS.SyncDir(path)
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			return err
		}
		return nil
	})
	return err
}

func (p Patient) open(open func(string) (File, error), path string) (File, error) {
	file := &patientFile{persist: p.Persist}
	err := p.Persist(func() (err error) {
		file.File, err = open(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

type patientFile struct {
	File
	persist func(call func() error) error
	// unsynced makes each change since the last sync again.
	unsynced []func() error
}

func (f *patientFile) WriteAt(data []byte, offset int64) (int, error) {
	data = slices.Clone(data)
	var written int
	err := f.change(func() (err error) {
		written, err = f.File.WriteAt(data, offset)
		return err
	})
	return written, err
}

func (f *patientFile) Truncate(size int64) error {
	return f.change(func() error { return f.File.Truncate(size) })
}

func (f *patientFile) change(call func() error) error {
	f.unsynced = append(f.unsynced, call)
	return f.persist(call)
}

// Sync is never repeated by itself. Linux forgets what a failed one did not write, so the next would succeed without it.
func (f *patientFile) Sync() error {
	var forgotten []func() error
	err := f.persist(func() error {
		for _, redo := range forgotten {
			if err := redo(); err != nil {
				return err
			}
		}
		forgotten = f.unsynced
		return f.File.Sync()
	})
	if err == nil {
		f.unsynced = nil
	}
	return err
}
