package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

const (
	manifestName = "manifest"
	// logReserve is the room that a snapshot leaves for the log, which goes on meanwhile.
	logReserve = 4 << 20
)

// Dir is a directory that holds one snapshot and nothing else. It has one user at a time.
type Dir struct {
	FS   disk.FS
	Path string
	// Width is how many packs Load reads at once. Zero suits the machine. With one, every call of
	// the FS comes from the caller's goroutine.
	Width int
}

// Save replaces the snapshot, durably. After a crash or an error, the old one or the new is whole.
// After disk.ErrNoRoom nothing has been written.
func (d Dir) Save(view *state.View) error {
	if err := disk.MakeDir(d.FS, d.Path); err != nil {
		return err
	}
	manifest, packs := Plan(view, d.base())
	data, err := manifest.Encode()
	if err != nil {
		return err
	}
	needed := int64(len(data))
	for _, pack := range packs {
		needed += int64(pack.entry.Bytes)
	}
	if err := d.CheckRoom(needed); err != nil {
		return err
	}
	// One pack at a time, each synced, so that the log's own syncs never queue behind much.
	for _, pack := range packs {
		if err := disk.WriteFile(d.FS, d.file(pack.Name()), pack.buffers()); err != nil {
			return err
		}
	}
	if err := disk.WriteFile(d.FS, d.file(manifestName), bytes.NewReader(data)); err != nil {
		return err
	}
	return d.keepOnly(append(manifest.Packs(), manifestName))
}

// CheckRoom fails unless so many more bytes would leave the log its reserve. The directory need not exist yet.
func (d Dir) CheckRoom(bytes int64) error {
	path := d.Path
	_, err := d.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		path = filepath.Dir(path)
	}
	return disk.CheckRoom(d.FS, path, logReserve+bytes)
}

// base returns the present manifest, or nil if a new snapshot cannot build on it.
func (d Dir) base() *Manifest {
	manifest, err := d.Manifest()
	if err != nil {
		return nil
	}
	for _, pack := range manifest.packs {
		if info, err := d.FS.Stat(d.file(pack.Name)); err != nil || info.Size != int64(pack.Bytes) {
			return nil
		}
	}
	return manifest
}

func (d Dir) keepOnly(names []string) error {
	present, err := d.FS.List(d.Path)
	for _, name := range present {
		if !slices.Contains(names, name) {
			err = errors.Join(err, d.FS.Remove(d.file(name)))
		}
	}
	return err
}

// Manifest describes the snapshot without loading it. The error is ErrNone if there is none.
func (d Dir) Manifest() (*Manifest, error) {
	data, err := disk.ReadFile(d.FS, d.file(manifestName))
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
	// A process may have died between the manifest's rename and its sync. The caller trims its log
	// up to what it loads, so that must survive a power cut.
	if err := d.FS.SyncDir(d.Path); err != nil {
		return nil, err
	}
	return manifest.Load(context.Background(), machine.System(), cmp.Or(d.Width, min(runtime.GOMAXPROCS(0), 8)), d.fetch)
}

func (d Dir) fetch(_ context.Context, pack *logpb.Pack, buffer []byte) ([]byte, error) {
	f, err := d.FS.Open(d.file(pack.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged("pack %q is missing", pack.Name)
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return readPack(io.NewSectionReader(f, 0, math.MaxInt64), pack, buffer)
}

func (d Dir) file(name string) string { return filepath.Join(d.Path, filepath.Base(name)) }
