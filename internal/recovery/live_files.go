package recovery

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// stageBytes is about the size of one entry's differences. It holds 8,000 usual files, which take a few milliseconds to apply.
const (
	stageBytes   = 1 << 20
	bytesPerFile = 64
)

// comparison holds the files of a redo against those of the cluster at the same index.
type comparison struct {
	redo     *liveRedo
	old, new *state.View
	// revoked yields the tombstones that the switch makes void.
	revoked iter.Seq2[garbage.Tombstone, bool]
	// dead holds the keys of those, and whether each object is safe. account removes the keys that return.
	dead map[keyDigest]bool
}

// keyDigest stands for a key, in a fifth of the memory.
type keyDigest [16]byte

func digestOf(key string) keyDigest {
	sum := sha256.Sum256([]byte(key))
	return keyDigest(sum[:])
}

// compare is given the cluster's view, and the index after which no job of the tables has landed.
func (r *liveRedo) compare(view *state.View, frozen uint64) *comparison {
	revocation := &logpb.Revocation{Tables: r.tables, First: r.route.first, Last: frozen}
	c := &comparison{r, view, r.state.View(), view.Jobs().RevokedBy(revocation, jobs.Clock(view.Clock())), map[keyDigest]bool{}}
	for tombstone, safe := range c.revoked {
		key := digestOf(tombstone.Key)
		others, buried := c.dead[key]
		c.dead[key] = safe && (others || !buried)
	}
	return c
}

// account says what the undo changes, and refuses it if any job may delete an object that it needs.
func (c *comparison) account(ctx context.Context, u Undo) (*logpb.Undone, error) {
	var kept, unlisted []model.File
	undone := &logpb.Undone{}
	c.redo.describe(undone)
	for _, name := range c.redo.tables {
		table := &logpb.Undone_Table{Name: name, Returned: &logpb.Undone_Files{}, Withdrawn: &logpb.Undone_Files{}, Keep: c.new.Jobs().Table(name).Retention.GetKeep()}
		for d := range c.old.Catalog().DifferencesTo(c.new.Catalog(), name) {
			key := digestOf(d.Key)
			switch safe, buried := c.dead[key]; {
			case d.Arrives && !buried && c.redo.MayBeUnlisted(d.Key):
				count(table.Returned, &d.File)
				unlisted = append(unlisted, d.File)
			case d.Arrives && !safe:
				return nil, errGraceEnded(d.Key)
			case d.Arrives:
				delete(c.dead, key)
				if count(table.Returned, &d.File); model.IsKept(d.Key) {
					kept = append(kept, d.File)
				}
			case d.Leaves:
				count(table.Withdrawn, &d.File)
			}
		}
		c.countUncovered(table)
		c.countExpiring(table)
		undone.Tables = append(undone.Tables, table)
	}
	if err := cmp.Or(c.checkUnlisted(ctx, u, unlisted), u.checkKept(ctx, kept), c.checkOriginals(ctx, u)); err != nil {
		return nil, err
	}
	return undone, c.checkReplacements(ctx, u)
}

func errGraceEnded(key string) error {
	return model.Refuse(model.Precondition, "it is too late to undo that, since the delete grace of %s has ended; %s", key, useBackup)
}

// checkUnlisted is for the uploads that enter the catalog for the first time. The sweep may have taken them for orphans.
func (c *comparison) checkUnlisted(ctx context.Context, u Undo, files []model.File) error {
	if len(files) == 0 {
		return nil
	}
	for t := range c.old.Jobs().Tombstones() {
		mayBeGoing := t.Burial.GetOrphan() && c.old.Jobs().WasInCollection(t)
		if mayBeGoing && slices.ContainsFunc(files, func(f model.File) bool { return f.Key == t.Key }) {
			return errGraceEnded(t.Key)
		}
	}
	_, gone, err := askFor(ctx, u.Runtime, markOutages(u.Store), files)
	if len(gone) > 0 {
		return errGraceEnded(gone[0].Key)
	}
	return err
}

// checkKept asks the bucket for the kept originals that return, since their owner may have deleted them.
func (u Undo) checkKept(ctx context.Context, files []model.File) error {
	_, gone, err := askFor(ctx, u.Runtime, markOutages(u.Store), files)
	if len(gone) > 0 {
		return model.Refuse(model.Precondition, "the undo needs %d adopted originals that have been deleted or changed, such as %q: put them back first", len(gone), model.ObjectKey(gone[0].Key))
	}
	return err
}

// countUncovered counts the files that have stayed, and in which less will be hidden. The orders have yet to rewrite those.
func (c *comparison) countUncovered(table *logpb.Undone_Table) {
	table.Uncovered = &logpb.Undone_Files{}
	span, hides := c.old.Jobs().Table(table.Name).HiddenSpan()
	if !hides {
		return
	}
	for old := range c.old.Files(model.Selection{Table: table.Name, Span: span}) {
		if len(old.PendingDeletes)+len(old.Expired) == 0 {
			continue
		}
		file, stays := c.new.Catalog().Lookup(old.Table, old.ID, old.Span)
		if c.new.Jobs().Table(table.Name).Annotate(&file); stays && hidesMore(&old, &file) {
			count(table.Uncovered, &file)
		}
	}
}

// countExpiring warns of an undo that destroys rows, as that of a pause or of a longer retention does.
func (c *comparison) countExpiring(table *logpb.Undone_Table) {
	table.Expiring = &logpb.Undone_Files{}
	t := c.new.Jobs().Table(table.Name)
	if t.Retention == nil || t.Retention.Paused {
		return
	}
	past := c.new.Jobs().Past(t, t.Retention, c.new.Clock().Wall)
	for file := range c.new.Files(model.Selection{Table: table.Name, Span: past}) {
		if !slices.Contains(file.Expired, spans.Clip(file.Span, past)) {
			count(table.Expiring, &file)
		}
	}
}

func hidesMore(a, b *model.File) bool {
	return slices.ContainsFunc(a.PendingDeletes, func(d model.Delete) bool {
		return !slices.ContainsFunc(b.PendingDeletes, func(other model.Delete) bool { return other.ID == d.ID })
	}) || !slices.Equal(a.Expired, b.Expired)
}

func count(total *logpb.Undone_Files, file *model.File) {
	total.Files, total.Rows, total.Bytes = total.Files+1, total.Rows+file.Rows, total.Bytes+file.Bytes
}

// stages follows account. It yields the differences, and then the revoked tombstones whose files do not return.
func (c *comparison) stages() iter.Seq[*logpb.UndoStep_Stage] {
	return func(yield func(*logpb.UndoStep_Stage) bool) {
		var files []catalog.Difference
		var tombstones [][]byte
		size := 0
		flushAt := func(limit int) bool {
			if size < limit {
				return true
			}
			stage := &logpb.UndoStep_Stage{Files: catalog.EncodeDifferences(files), Tombstones: tombstones}
			files, tombstones, size = files[:0], nil, 0
			return yield(stage)
		}
		for _, name := range c.redo.tables {
			for d := range c.old.Catalog().DifferencesTo(c.new.Catalog(), name) {
				if files, size = append(files, d), size+bytesPerFile+len(name)+len(d.Key)+len(d.Shard)+len(d.Meta); !flushAt(stageBytes) {
					return
				}
			}
		}
		for t := range c.revoked {
			if _, stays := c.dead[digestOf(t.Key)]; !stays {
				continue
			}
			if tombstones, size = append(tombstones, t.Record()), size+bytesPerFile+len(t.Key); !flushAt(stageBytes) {
				return
			}
		}
		flushAt(1)
	}
}
