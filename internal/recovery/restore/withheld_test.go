package restore_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// lastWriter is the one writer of a ruin, as a restore finds it.
type lastWriter struct {
	// directory is the error of reading it. Without one, it has the log.
	directory error
	log       archive.Tail
	elsewhere bool
	// applied is its answer, if it runs.
	applied string
}

func (r ruin) planBeside(t *testing.T, w lastWriter, request restore.Request) *restore.Restore {
	member, cluster := r.State.View().Roster().Writers()[0], discovery.Cluster{ID: "test", Epoch: 1}
	witness := discovery.Witness{Cluster: cluster, Writer: member.ID, Address: member.Address, Bucket: "s3://prod/ at http://proxy", Directory: machine.Locate(".")}
	if w.elsewhere {
		witness.Directory = "0123456789abcdef-1-2"
	}
	check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{Path: usualPath}))
	cfg := watching(r.store, restore.NewWatch(placeOf("prod")))
	cfg.Watch.Ask = func(context.Context, string) (string, error) { return w.applied, nil }
	cfg.ReadDirectory = func(string) (*node.Remains, io.Closer, error) {
		if errors.Is(w.directory, disk.ErrLocked) {
			return nil, nil, &node.UnreadError{ID: member.ID, Cause: w.directory}
		}
		return &node.Remains{ID: member.ID, Cluster: cluster, Log: w.log}, io.NopCloser(nil), w.directory
	}
	return must(restore.Plan(t.Context(), cfg, request))
}

func TestARestoreRefusesWhileAWriterMayHoldConfirmedCommits(t *testing.T) {
	for name, c := range map[string]struct {
		writer lastWriter
		lost   []string
		// traced is set if the bucket has the object of a commit that the archive lacks.
		traced, refused bool
	}{
		"it is paused":                     {writer: lastWriter{directory: disk.ErrLocked}, refused: true},
		"it is paused, and called lost":    {writer: lastWriter{directory: disk.ErrLocked}, lost: []string{"writer-1"}},
		"it runs, and has left no log":     {writer: lastWriter{directory: fs.ErrNotExist, elsewhere: true, applied: "test/7"}, refused: true},
		"it is out of reach":               {writer: lastWriter{directory: fs.ErrNotExist, elsewhere: true}, traced: true, refused: true},
		"no commit can be missing":         {writer: lastWriter{directory: fs.ErrNotExist, elsewhere: true}},
		"its directory here has been lost": {writer: lastWriter{directory: fs.ErrNotExist}, traced: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin(t)
			r.checkpoint(t)
			if c.traced {
				r.unarchived(t, func() { r.save(t, at(1)) })
			}
			err := r.planBeside(t, c.writer, restore.Request{Lost: c.lost}).CheckSurvivors()
			if withheld, refused := errors.AsType[*restore.WithheldError](err); refused != c.refused || refused && !slices.Equal(withheld.Writers, []string{"writer-1"}) {
				t.Errorf("if %s, it gives %v", name, err)
			}
		})
	}
}

func TestARestoreReadsTheDirectoryOfAWriterThatUsedAnotherEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, whole := survivorLogs(t)
		r.apply(t, r.planBeside(t, lastWriter{log: whole}, toTheEnd), restore.Options{}).shows(t, 1, 2)
	})
}
