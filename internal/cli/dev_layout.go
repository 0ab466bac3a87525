package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tidewell-grid/keelson/internal/lab/local"
)

const defaultDevPort = 7400

// devLayout is the shape of a local cluster. A field that is nil keeps the value with which the
// directory last ran, so that resuming needs no flags.
type devLayout struct {
	Writers    *int `json:"writers" placeholder:"3" help:"How many writers."`
	Readers    *int `json:"readers" placeholder:"2" help:"How many readers."`
	Compactors *int `json:"compactors" placeholder:"1" help:"How many compactors."`
	Port       *int `json:"port" placeholder:"7400" help:"The bucket's port. Each node takes the next one."`
}

func (l devLayout) or(other devLayout) devLayout {
	return devLayout{
		cmp.Or(l.Writers, other.Writers), cmp.Or(l.Readers, other.Readers),
		cmp.Or(l.Compactors, other.Compactors), cmp.Or(l.Port, other.Port),
	}
}

// resolve fills the layout in from the last one and then from the defaults.
func (l devLayout) resolve(last devLayout) (devLayout, error) {
	l = l.or(last).or(devLayout{new(3), new(2), new(1), new(defaultDevPort)})
	switch {
	case *l.Writers < 1 || *l.Readers < 0 || *l.Compactors < 0:
		return l, usageError("a cluster needs at least one writer, and no count can be negative")
	case *l.Port < 1 || *l.Port > math.MaxUint16-*l.Writers-*l.Readers-*l.Compactors:
		return l, usageError("--port %d leaves no room for the cluster among ports 1 to 65535", *l.Port)
	case last.Writers != nil && *last.Writers != *l.Writers:
		return l, fmt.Errorf("this directory holds a cluster of %d writers: leave --writers out, or choose another --dir", *last.Writers)
	}
	return l, nil
}

// claim locks dir against a second `keelson dev` and records the layout there.
func (l devLayout) claim(dir string) (config local.Config, lock io.Closer, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return config, nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, "layout.json"), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return config, nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return config, nil, errors.Join(fmt.Errorf("another `keelson dev` is running in %s", dir), file.Close())
	}
	if l, err = l.record(file); err != nil {
		return config, nil, errors.Join(err, file.Close())
	}
	return local.Config{Dir: dir, Writers: *l.Writers, Readers: *l.Readers, Compactors: *l.Compactors, Port: *l.Port}, file, nil
}

func (l devLayout) record(file *os.File) (devLayout, error) {
	var last devLayout
	// A run that failed before its bucket started has left nothing to resume.
	if _, err := os.Stat(filepath.Join(filepath.Dir(file.Name()), local.BucketName)); err == nil {
		if err := json.NewDecoder(file).Decode(&last); err != nil && !errors.Is(err, io.EOF) {
			return l, fmt.Errorf("read %s: %w", file.Name(), err)
		}
	}
	l, err := l.resolve(last)
	if err != nil {
		return l, err
	}
	text, err := json.Marshal(l)
	if err != nil {
		return l, err
	}
	if _, err := file.WriteAt(text, 0); err != nil {
		return l, err
	}
	return l, file.Truncate(int64(len(text)))
}
