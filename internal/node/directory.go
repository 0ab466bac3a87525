package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// The layout of a data directory.
const (
	lockFile     = "lock"
	identityFile = "identity.json"
	logDir       = "log"
	snapshotDir  = "snapshot"
	keepFile     = "keep"
)

// identity binds a directory to one name, role and cluster, and a writer's to one Raft id.
type identity struct {
	// Version is a level that the cluster has reached. The log has its form, or is being given it.
	Version level.Level `json:"version"`
	Name    string      `json:"name"`
	Role    model.Role  `json:"role"`
	ID      uint64      `json:"id,string"`
	// Cluster is zero until the bucket has said which it is.
	discovery.Cluster
	// Bucket is the bucket.Place in which it has last seen its cluster at work, if any.
	Bucket string `json:"bucket,omitempty"`
	// Mark is one that a writer's witness has reached.
	discovery.Mark
	// ObjectsLost is set from a start that found the bucket to have lost objects until that has shown those of the newest files.
	ObjectsLost bool `json:"witnessLost,omitempty"`
	// Seed tells its restored epoch from another of the same number, on a bucket that was copied anew.
	Seed string `json:"seed,omitempty"`
	// ExpectWriters is what a writer was given when it joined a restored epoch.
	ExpectWriters int `json:"expectWriters,omitempty"`
	// Writers lets a reader or compactor that restarts find the cluster while the bucket is down.
	Writers []roster.Member `json:"writers,omitempty"`
}

// sealed is the stored form of an identity. Without its checksum, a flipped bit would look like
// another node's directory, which is refused for good where a damaged one is replaced.
type sealed struct {
	Identity json.RawMessage `json:"identity"`
	Checksum uint32          `json:"crc32"`
}

func (s sealed) open(id *identity) bool {
	return crc32.ChecksumIEEE(s.Identity) == s.Checksum && json.Unmarshal(s.Identity, id) == nil
}

// directory is a node's data directory, locked against other processes.
type directory struct {
	files disk.FS
	path  string
	lock  io.Closer
}

func openDirectory(files disk.FS, path string) (directory, error) {
	if err := disk.MakeDir(files, path); err != nil {
		return directory{}, err
	}
	lock, err := files.Lock(filepath.Join(path, lockFile))
	if err != nil {
		return directory{}, fmt.Errorf("another process is using %s: %w", path, err)
	}
	// A process may have died between the identity's rename and its sync. Were this one to vote under that
	// identity, a power cut would bring back the unbound one, and the log would be taken for a failed attempt.
	if err := files.SyncDir(path); err != nil {
		return directory{}, errors.Join(err, lock.Close())
	}
	return directory{files, path, lock}, nil
}

func (d directory) join(name string) string { return filepath.Join(d.path, name) }

func (d directory) has(name string) bool { return disk.Holds(d.files, d.join(name)) }

func (d directory) snapshots() snapshot.Dir {
	return snapshot.Dir{FS: d.files, Path: d.join(snapshotDir)}
}

// StoredID returns the Raft id of a writer's directory, or zero if it has none.
func StoredID(files disk.FS, path string) uint64 {
	id, _ := directory{files: files, path: path}.readAnyIdentity(model.Writer) // The id is zero if there is none.
	return id.ID
}

// readIdentity returns fs.ErrNotExist for an empty directory, and refuses one that is another node's.
func (d directory) readIdentity(name string, role model.Role) (identity, error) {
	id, err := d.readAnyIdentity(role)
	if err == nil && id.Name != name && role == model.Writer {
		err = fmt.Errorf("%s belongs to %s, not %s", d.path, id.Name, name)
	}
	return id, err
}

// readAnyIdentity is readIdentity for a node of any name.
func (d directory) readAnyIdentity(role model.Role) (identity, error) {
	var id identity
	var stored sealed
	data, err := disk.ReadFile(d.files, d.join(identityFile))
	switch {
	case errors.Is(err, fs.ErrNotExist) && (d.has(logDir) || d.has(snapshotDir)):
		err = damaged{fmt.Errorf("%w: %s is missing", voter.ErrStartOver, identityFile)}
	case disk.Unreadable(err):
		err = damaged{fmt.Errorf("%w: %w", voter.ErrStartOver, err)}
	case err != nil:
	case json.Unmarshal(data, &stored) != nil || !stored.open(&id):
		err = damaged{fmt.Errorf("%w: %s is damaged", voter.ErrStartOver, identityFile)}
	case id.Version.Check() != nil:
		err = fmt.Errorf("%s has format %d, and this build reads formats %d to %d", d.path, id.Version, level.Oldest, level.Newest)
	case id.Role != role:
		err = fmt.Errorf("%s belongs to a %s, and a role never changes; a %s needs a directory of its own", d.path, id.Role, role)
	}
	return id, err
}

func (d directory) writeIdentity(id identity) error {
	data, err := json.Marshal(id)
	if err == nil {
		data, err = json.Marshal(sealed{data, crc32.ChecksumIEEE(data)})
	}
	if err != nil {
		return err
	}
	return disk.WriteFile(d.files, d.join(identityFile), bytes.NewReader(data))
}

// amendIdentity changes the identity of a running node, which several of its tasks do.
func (n *Node) amendIdentity(change func(*identity)) error {
	_ = n.amending.Acquire(context.Background()) // That context never ends.
	defer n.amending.Release()
	id, err := n.dir.readIdentity(n.cfg.Name, n.cfg.Role)
	if err != nil {
		return err
	}
	change(&id)
	return n.dir.writeIdentity(id)
}

// keep records why the directory must stay as it is. What showed that may be gone at the next start.
func (d directory) keep(reason error) error {
	return disk.WriteFile(d.files, d.join(keepFile), strings.NewReader(reason.Error()+"\n"))
}

// checkKept returns an error if the directory must stay as it is.
func (d directory) checkKept() error {
	if !d.has(keepFile) {
		return nil
	}
	return fmt.Errorf("the other writers have lost changes that were saved here; %w. Restore the cluster; or, once the others "+
		"have their newer disks back, delete %s", voter.ErrOnlyCopy, d.join(keepFile))
}

// setAside moves the node's data out of the way. The identity goes first, so that after a crash
// midway no id is left with part of its data. Nothing is ever erased.
func (d directory) setAside(now time.Time) error {
	return d.moveAside(now, identityFile, logDir, snapshotDir, keepFile, UnarchivedFile)
}

// FormerIDs returns the latest ids that a writer's directory has set aside and that can still be read, newest first.
func FormerIDs(files disk.FS, path string) (ids []uint64) {
	const most = 16
	asides, _ := files.List(filepath.Join(path, disk.SetAsideDir)) // Most directories have none.
	for _, aside := range slices.Backward(slices.Sorted(slices.Values(asides))) {
		id := StoredID(files, filepath.Join(path, disk.SetAsideDir, aside))
		if id != 0 && len(ids) < most {
			ids = append(ids, id)
		}
	}
	return ids
}

func (d directory) moveAside(now time.Time, names ...string) error {
	for _, name := range names {
		if !d.has(name) {
			continue
		}
		err := d.moveInto(d.path, now, name)
		if name == logDir && disk.IsVolume(err) {
			err = d.emptyVolume(d.join(name), now)
		}
		if err != nil {
			return fmt.Errorf("set %s aside: %w", name, err)
		}
	}
	return nil
}

// moveInto moves something in a directory to that directory's own place for what is set aside.
func (d directory) moveInto(path string, now time.Time, name string) error {
	aside := filepath.Join(path, disk.SetAsideDir, now.UTC().Format("20060102T150405.000000000"))
	return errors.Join(disk.MakeDir(d.files, aside), d.files.Rename(filepath.Join(path, name), filepath.Join(aside, name)), d.files.SyncDir(path))
}

// emptyVolume sets the content of a mount point aside, since that cannot be renamed.
func (d directory) emptyVolume(path string, now time.Time) error {
	names, err := d.files.List(path)
	for _, name := range names {
		if err == nil && disk.InUse(name) {
			err = d.moveInto(path, now, name)
		}
	}
	return err
}
