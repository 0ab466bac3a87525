package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

var errUnheard = errors.New("the operator cannot reach this writer")

// unheard is the recovery.Ask of an operator who reaches no writer, which is the hardest case.
func unheard(context.Context, string) (string, error) { return "", errUnheard }

// Restoration is a restore that an operator has begun.
type Restoration struct {
	// Machine is the operator's.
	Machine *Node

	Done bool
	Err  error
	// Index is where the restored state ends.
	Index  uint64
	Report *past.Report
}

// Restore begins the real restore, on a machine of its own that reaches only the bucket. It watches for the given time.
// From its stopper on, only the promises about restores are checked.
func (c *Cluster) Restore(patience time.Duration) *Restoration {
	return c.beginRestore(patience, restore.Request{}, nil)
}

func (c *Cluster) beginRestore(patience time.Duration, request restore.Request, read restore.ReadDirectory) *Restoration {
	c.note("operator", "a restore begins")
	operator := &Node{Name: "operator", c: c, BucketLatency: 10 * time.Millisecond, operates: true}
	operator.logger = slog.New(recorder{operator})
	p, result := &process{c: c, node: operator}, &Restoration{Machine: operator}
	operator.process, c.processes = p, append(c.processes, p)
	cfg := restore.Config{
		Runtime: p, Store: transfer.New(p, p.bucket(), bucketConnections).As(transfer.Archive), ReadDirectory: read,
		Watch: restore.Watch{Quiet: min(patience, 3*time.Second), Patience: patience, Ask: unheard, Place: c.Place},
	}
	c.history.patience, c.history.closedAt = patience, 0
	began, before := c.now, c.survival()
	p.after(0, func() {
		p.spawn(func() {
			report, err := planAndApply(cfg, request, func(planned *past.Report) { c.noteWatch(planned, c.now-began) })
			if result.Done, result.Err = true, err; err != nil {
				c.tracef(operator.Name, "the restore fails: %v", err)
				return
			}
			c.note(operator.Name, "a restore ends the epoch")
			result.Index, result.Report = report.Source.Index, report
			c.checkSurvivors(report, before)
			c.checkRestored(report, c.store, c.history.waited)
		})
	})
	return result
}

func planAndApply(cfg restore.Config, request restore.Request, planned func(*past.Report)) (*past.Report, error) {
	r, err := restore.Plan(context.Background(), cfg, request)
	if err != nil {
		return nil, err
	}
	planned(&r.Report)
	return &r.Report, r.Apply(context.Background(), restore.Options{})
}

// noteOperatorsPut sees each write of a restore that the bucket takes.
func (c *Cluster) noteOperatorsPut(key string) {
	h := &c.history
	if !strings.HasPrefix(key, layout.LogPrefix) {
		return
	}
	if !h.fenced && c.now-h.archivedAt < h.patience {
		c.violate(Restored, "a restore that watched for %v fenced an archive that had grown %v before", h.patience, c.now-h.archivedAt)
	}
	if !h.fenced {
		h.savedAtFence = h.last()
	}
	h.fenced, c.unchecked = true, true
	c.note("operator", "the archive is fenced")
}

// Rehearse restores a copy of the bucket as it is at this instant, and checks the result. It takes no simulated time.
func (c *Cluster) Rehearse() {
	h := &c.history
	if h.archived.Number == 0 || c.unchecked || h.forked() {
		return
	}
	store := c.store.Clone()
	report, err := restoreAtOnce(store)
	if err != nil {
		c.violate(Restored, "a restore fails: %v", err)
		return
	}
	c.Reached["a restore is rehearsed"]++
	if !report.Lossless || report.Source.Index < h.archived.Last.Index {
		c.violate(Restored, "a restore reaches %d, lossless: %v, and the archive ends at %d", report.Source.Index, report.Lossless, h.archived.Last.Index)
	}
	c.checkRestored(report, store, h.waited)
}

// rehearseWithHole takes a segment out of the copy, as a replicated bucket may. A restore must then refuse, unless it
// has no need of that segment.
func (c *Cluster) rehearseWithHole() {
	h := &c.history
	if h.archived.Number < 3 || c.unchecked || h.forked() {
		return
	}
	store, lost := c.store.Clone(), h.archived.Number-1-c.dice.Uint64N(min(h.archived.Number-2, 4))
	must(0, store.Delete(context.Background(), []string{c.Chain().Key(lost)}))
	report, err := restoreAtOnce(store)
	if _, broken := errors.AsType[*past.BrokenError](err); broken {
		c.Reached["a restore refuses a hole"]++
	} else if err != nil {
		c.violate(Restored, "a restore without segment %d fails, and does not say how far it can go: %v", lost, err)
	} else {
		c.checkRestored(report, store, h.waited)
	}
}

func restoreAtOnce(store bucket.Store) (*past.Report, error) {
	return planAndApply(restore.Config{Runtime: machine.System(), Store: store, Watch: restore.Watch{Ask: unheard}}, restore.Request{}, func(*past.Report) {})
}

// checkRestored demands that a restored state is one of the history or of a survivor's log, that it has every answer which
// waited for the archive, and that each of its files can be read.
func (c *Cluster) checkRestored(report *past.Report, store *bucket.Memory, waited uint64) {
	h, source := &c.history, model.Position{Index: report.Source.Index, Term: report.Source.Term}
	if !h.has(source) && !h.ends[source] && len(h.holders[source]) == 0 {
		c.violate(Restored, "a restore ends at %v, which was never saved, and is in no survivor's log", source)
		return
	}
	if source.Index < waited {
		c.violate(Restored, "a restore ends at %d, and entry %d was confirmed as archived", source.Index, waited)
	}
	restored := seedOf(report, store)
	for _, table := range allTables {
		got, err := readRows(context.Background(), store, filesOf(restored, table))
		if err != nil {
			c.violate(Restored, "after a restore to %d, a file of %s cannot be read: %v", source.Index, table, err)
		}
		if !h.has(source) {
			c.Reached["a restore ends at an entry that was not saved"]++
			continue
		}
		truth := h.entries[source.Index-1].view
		want, _ := readRows(context.Background(), store, filesOf(truth, table)) // If that fails, the keys differ.
		if !slices.Equal(keysOf(restored, table), keysOf(truth, table)) || !slices.Equal(got, want) {
			c.violate(Restored, "after a restore to %d, %s has %d rows in %v, and had %d in %v",
				source.Index, table, len(got), keysOf(restored, table), len(want), keysOf(truth, table))
		}
	}
}

// has reports whether an entry has been saved.
func (h *history) has(at model.Position) bool {
	return at.Index <= h.last() && h.entries[at.Index-1].view.Position() == at
}

func seedOf(report *past.Report, store *bucket.Memory) *state.View {
	return must(checkpoint.LoadKey(context.Background(), machine.System(), store, report.Seed)).View()
}

func keysOf(view *state.View, table string) (keys []string) {
	for _, file := range filesOf(view, table) {
		keys = append(keys, file.Key)
	}
	return keys
}

// Unarchived returns what the directories that a node has set aside name as lost to a restore.
func (n *Node) Unarchived() (lost []node.Unarchived) {
	for _, name := range filesUnder(n.disk.files, path.Join(dataDir, disk.SetAsideDir)) {
		if path.Base(name) != node.UnarchivedFile {
			continue
		}
		for line := range bytes.Lines(must(disk.ReadFile(n.disk.files, name))) {
			lost = append(lost, node.Unarchived{})
			must(0, json.Unmarshal(line, &lost[len(lost)-1]))
		}
	}
	return lost
}

// checkNamed demands that a writer which held the end of the old log has named each file that the restore lacks.
func (c *Cluster) checkNamed(restored *state.View, holders map[uint64]*Node) {
	h, end := &c.history, c.View()
	var named []string
	for id, n := range holders {
		if slices.Contains(h.holders[end.Position()], id) {
			named = append(named, "") // It has one, though it may have lost nothing.
			for _, line := range n.Unarchived() {
				named = append(named, line.Change+" "+line.Key)
			}
		}
	}
	demand := func(change string, keys, others []string) {
		for _, key := range keys {
			if len(named) > 0 && !slices.Contains(others, key) {
				if c.Reached["a lost commit is named"]++; !slices.Contains(named, change+" "+key) {
					c.violate(Restored, "a commit that the restore lacks has %s %s, and no writer names it", change, key)
				}
			}
		}
	}
	// The restored state may end with entries that were never saved. What only those did is no lost commit.
	before, after := keysOf(restored, looseTable), keysOf(end, looseTable)
	demand("added", slices.DeleteFunc(slices.Clone(after), func(key string) bool { return isDead(restored, key) }), before)
	demand("removed", slices.DeleteFunc(slices.Clone(before), func(key string) bool { return c.data.buriedAt[key] == 0 }), after)
}

func isDead(view *state.View, key string) bool {
	keys, _ := view.Jobs().DeadKeys()
	return slices.Contains(slices.Collect(keys), key)
}
