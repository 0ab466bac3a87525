package restore_test

import (
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	survivorID = 77
	usualPath  = "/var/lib/keelson"
	otherPath  = "/mnt/copy"
)

// survivorLogs returns a ruin whose archive lacks two files, a log that has the first of them, and one that has both.
func survivorLogs(t *testing.T) (r ruin, older, whole archive.Tail) {
	r = newRuin(t)
	r.checkpoint(t)
	var copied model.Position
	whole = r.unarchived(t, func() {
		r.save(t, at(1))
		copied = r.State.Position()
		r.save(t, at(2))
	})
	return r, archive.Tail{Start: whole.Start, Entries: whole.Entries[:copied.Index-whole.Start.Index]}, whole
}

// witnessSurvivor writes the witness of a writer whose directory is at usualPath.
func (r ruin) witnessSurvivor(t *testing.T, progress discovery.Progress) {
	cluster := discovery.Cluster{ID: "test", Epoch: r.State.View().Roster().Epoch}
	witness := discovery.Witness{Cluster: cluster, Writer: survivorID, Name: "survivor", Bucket: bucket.Place{}.String()}
	progress.Path = usualPath
	check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), progress))
}

// restoreBeside restores on a machine that has directories of that writer, with these logs by path.
func (r ruin) restoreBeside(t *testing.T, logs map[string]archive.Tail, request restore.Request) ruin {
	t.Helper()
	cfg := on(r.store)
	cfg.ReadDirectory = func(path string) (*node.Remains, io.Closer, error) {
		log, exists := logs[path]
		if !exists {
			return nil, nil, fs.ErrNotExist
		}
		return &node.Remains{ID: survivorID, Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Log: log}, io.NopCloser(nil), nil
	}
	plan, err := restore.Plan(t.Context(), cfg, request)
	check(t, err)
	return r.apply(t, plan, restore.Options{})
}

func TestARestoreTakesTheNewestLogOfAWriter(t *testing.T) {
	givesOther := restore.Request{Dirs: []string{otherPath}}
	t.Run("an older copy is given beside its directory", func(t *testing.T) {
		r, older, whole := survivorLogs(t)
		r.witnessSurvivor(t, discovery.Progress{Commit: whole.Start})
		r.restoreBeside(t, map[string]archive.Tail{usualPath: whole, otherPath: older}, givesOther).shows(t, 1, 2)
	})
	t.Run("an older copy is in the place of its directory", func(t *testing.T) {
		r, older, whole := survivorLogs(t)
		r.witnessSurvivor(t, discovery.Progress{Commit: whole.Start})
		r.restoreBeside(t, map[string]archive.Tail{usualPath: older, otherPath: whole}, givesOther).shows(t, 1, 2)
	})
	for name, request := range map[string]restore.Request{
		"it has left its log, and an older copy is given": givesOther,
		"it has left its log, and has been lost since":    {Lost: []string{"survivor"}},
	} {
		t.Run(name, func(t *testing.T) {
			r, older, whole := survivorLogs(t)
			check(t, archive.LeaveTail(t.Context(), r.store, survivorID, whole))
			r.witnessSurvivor(t, discovery.Progress{Commit: whole.Start, Left: whole.Last()})
			r.restoreBeside(t, map[string]archive.Tail{otherPath: older}, request).shows(t, 1, 2)
		})
	}
}

func TestAnOlderCopyOfADirectoryAccountsForNoWriter(t *testing.T) {
	r, older, whole := survivorLogs(t)
	r.witnessSurvivor(t, discovery.Progress{Commit: whole.Last()})
	r = r.restoreBeside(t, map[string]archive.Tail{otherPath: older}, restore.Request{Dirs: []string{otherPath}})
	r.shows(t, 1)
	if !slices.Contains(r.report.Writers, past.OldWriter{Name: "survivor", Account: past.Silent}) {
		t.Errorf("the writers are %v", r.report.Writers)
	}
	if said := strings.Join(r.report.Caveats, " "); !strings.Contains(said, otherPath+" is an older or incomplete copy") {
		t.Errorf("the caveats are %q", said)
	}
}

func TestARestoreSaysThatADirectoryComesTooLate(t *testing.T) {
	r, _, whole := survivorLogs(t)
	writer := r.State.View().Roster().Writers()[0].ID
	cfg := on(r.store)
	cfg.ReadDirectory = func(string) (*node.Remains, io.Closer, error) {
		return &node.Remains{ID: writer, Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Log: whole}, io.NopCloser(nil), nil
	}
	check(t, must(restore.Plan(t.Context(), cfg, toTheEnd)).Apply(t.Context(), restore.Options{}))
	second := must(restore.Plan(t.Context(), cfg, restore.Request{Dirs: []string{otherPath}}))
	if said := strings.Join(second.Caveats, " "); !strings.Contains(said, otherPath+" adds no commit") {
		t.Errorf("the caveats are %q", said)
	}
}
