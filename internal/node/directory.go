package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// The layout of a data directory. directoryVersion covers the identity and the log's records.
const (
	directoryVersion = 1
	lockFile         = "lock"
	identityFile     = "identity.json"
	logDir           = "log"
	snapshotDir      = "snapshot"
	setAsideDir      = "set-aside"
)

// identity binds a directory to one name, role and cluster, and a writer's to one Raft id.
type identity struct {
	Version int        `json:"version"`
	Name    string     `json:"name"`
	Role    model.Role `json:"role"`
	ID      uint64     `json:"id,string"`
	// Cluster is zero until the bucket has said which it is.
	discovery.Cluster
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
	path string
	lock io.Closer
}

func openDirectory(path string) (directory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return directory{}, err
	}
	lock, err := disk.OS{}.Lock(filepath.Join(path, lockFile))
	if err != nil {
		return directory{}, fmt.Errorf("another process is using %s: %w", path, err)
	}
	return directory{path, lock}, nil
}

func (d directory) join(name string) string { return filepath.Join(d.path, name) }

// readIdentity returns fs.ErrNotExist if there is none, and refuses one that is another node's.
func (d directory) readIdentity(name string, role model.Role) (identity, error) {
	var id identity
	var stored sealed
	data, err := os.ReadFile(d.join(identityFile))
	switch {
	case err != nil:
	case json.Unmarshal(data, &stored) != nil || !stored.open(&id):
		err = fmt.Errorf("%w: %s is damaged", voter.ErrStartOver, identityFile)
	case id.Version != directoryVersion:
		err = fmt.Errorf("%s has format %d, and this build reads only format %d", d.path, id.Version, directoryVersion)
	case id.Role != role:
		err = fmt.Errorf("%s belongs to a %s, and a role never changes; a %s needs a directory of its own", d.path, id.Role, role)
	case id.Name != name && role == model.Writer:
		err = fmt.Errorf("%s belongs to %s, not %s", d.path, id.Name, name)
	}
	return id, err
}

func (d directory) writeIdentity(id identity) error {
	id.Version = directoryVersion
	data, err := json.Marshal(id)
	if err == nil {
		data, err = json.Marshal(sealed{data, crc32.ChecksumIEEE(data)})
	}
	if err != nil {
		return err
	}
	if err := disk.WriteFile(disk.OS{}, d.join(identityFile), bytes.NewReader(data)); err != nil {
		return err
	}
	return errors.Join(disk.OS{}.SyncDir(d.path), disk.OS{}.SyncDir(filepath.Dir(d.path)))
}

// setAside moves the node's data out of the way. The identity goes first, so that after a crash
// midway no id is left with part of its data. Nothing is ever erased.
func (d directory) setAside() error {
	aside := filepath.Join(d.path, setAsideDir, time.Now().UTC().Format("20060102T150405.000000000"))
	for _, name := range []string{identityFile, logDir, snapshotDir} {
		if _, err := os.Lstat(d.join(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		err := errors.Join(os.MkdirAll(aside, 0o700), os.Rename(d.join(name), filepath.Join(aside, name)), disk.OS{}.SyncDir(d.path))
		if err != nil {
			return fmt.Errorf("set %s aside: %w", name, err)
		}
	}
	return nil
}
