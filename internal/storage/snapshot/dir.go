package snapshot

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/durable"
)

const manifestName = "manifest"

// Dir is a directory that holds one snapshot and nothing else. It has one user at a time.
type Dir struct{ Path string }

// Save replaces the snapshot, durably. After a crash or an error, the old one or the new is whole.
func (d Dir) Save(view *state.View) error {
	if err := os.MkdirAll(d.Path, 0o700); err != nil {
		return err
	}
	if err := durable.SyncDir(filepath.Dir(d.Path)); err != nil {
		return err
	}
	manifest, packs := Plan(view, d.base())
	data, err := manifest.Encode()
	if err != nil {
		return err
	}
	// One pack at a time, each synced, so that the log's own syncs never queue behind much.
	for _, pack := range packs {
		if err := durable.WriteFile(d.file(pack.Name()), pack.buffers()); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(d.file(manifestName), bytes.NewReader(data)); err != nil {
		return err
	}
	return d.keepOnly(append(manifest.Packs(), manifestName))
}

// base returns the present manifest, or nil if a new snapshot cannot build on it.
func (d Dir) base() *Manifest {
	manifest, err := d.Manifest()
	if err != nil {
		return nil
	}
	for _, pack := range manifest.packs {
		if info, err := os.Stat(d.file(pack.Name)); err != nil || info.Size() != int64(pack.Bytes) {
			return nil
		}
	}
	return manifest
}

func (d Dir) keepOnly(names []string) error {
	entries, err := os.ReadDir(d.Path)
	for _, entry := range entries {
		if !slices.Contains(names, entry.Name()) {
			err = errors.Join(err, os.Remove(d.file(entry.Name())))
		}
	}
	return err
}

// Manifest describes the snapshot without loading it. The error is ErrNone if there is none.
func (d Dir) Manifest() (*Manifest, error) {
	data, err := os.ReadFile(d.file(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNone
	}
	if err != nil {
		return nil, err
	}
	return ParseManifest(data)
}

// Load returns the saved state. The error is ErrNone if there is none. After ErrDamaged, set the
// directory aside: a later Save would build on its packs.
func (d Dir) Load() (*state.State, error) {
	manifest, err := d.Manifest()
	if err != nil {
		return nil, err
	}
	return manifest.Load(context.Background(), machine.System(), min(runtime.GOMAXPROCS(0), 8), d.fetch)
}

func (d Dir) fetch(_ context.Context, pack *logpb.Pack, buffer []byte) ([]byte, error) {
	f, err := os.Open(d.file(pack.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged("pack %q is missing", pack.Name)
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return readPack(f, pack, buffer)
}

func (d Dir) file(name string) string { return filepath.Join(d.Path, filepath.Base(name)) }
