package past

import (
	"io"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// staleMark follows the snapshot in the file of a stale backup. Earlier releases read nothing beyond the snapshot.
const staleMark = "keelson: stale\n"

// Backup is the content of a backup file.
type Backup struct {
	State *state.State
	// Stale is set if it is whatever one node had, which no majority has confirmed.
	Stale bool
}

// EndBackup makes a backup file of the snapshot that has just been written.
func EndBackup(w io.Writer, stale bool) (err error) {
	if stale {
		_, err = io.WriteString(w, staleMark)
	}
	return err
}

// ReadBackup reads and checks a backup file.
func ReadBackup(r io.Reader) (*Backup, error) {
	s, err := snapshot.Read(r)
	if err != nil {
		return nil, err
	}
	rest, err := io.ReadAll(io.LimitReader(r, int64(len(staleMark))))
	return &Backup{s, string(rest) == staleMark}, err
}
