package copies

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// A backup from within an order's undo window has the rows that the order hides. An undo outlives it, as it does a restore.

// HiddenIn returns the deletes and drops that a backup could undo and that may concern a chain, newest first.
func HiddenIn(backup *state.View, chain []string) (hidden []*logpb.RowDelete) {
	for _, erasure := range backup.Deletes() {
		if tables.IsRevocable(erasure.Delete) && mayConcern(erasure, chain) {
			hidden = append(hidden, erasure.Delete)
		}
	}
	slices.SortFunc(hidden, func(a, b *logpb.RowDelete) int { return cmp.Compare(b.Index, a.Index) })
	return hidden
}

// UndoneAmong returns those among the ids of a backup's hidden deletes that a cluster has since undone. It takes the backup's index.
func UndoneAmong(ids [][]byte, index uint64, now *state.View) [][]byte {
	if len(ids) == 0 || now.MayHaveForgottenDeletes(index) {
		return nil
	}
	stands := map[string]bool{}
	for _, erasure := range now.Deletes() {
		stands[string(erasure.Delete.Id)] = true
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id []byte) bool { return stands[string(id)] })
}

// CheckUnhidden compares a backup as it is stored with what Unhide has made of it. An undo gives a rollup its rows back only by making windows
// again, which nothing does in a backup.
func CheckUnhidden(stored, backup *state.View, table string, span model.Span) error {
	if windows, found := backup.Jobs().ThinnedWindows(table, span, stored.Jobs(), stored.Position().Index); found {
		return model.Refuse(model.Precondition, "the backup's windows %s of %q were made without the rows of a delete that has been undone: "+
			"copy the raw table or another backup, or leave those windows out with --from and --to", spans.Format(windows), table)
	}
	return nil
}

// Unhide takes back, in a backup, those of HiddenIn that the cluster has undone or the caller names by index. It returns the other indexes.
func Unhide(backup *state.State, hidden []*logpb.RowDelete, undone [][]byte, named []uint64) (rest []uint64, _ error) {
	rest = slices.Clone(named)
	for _, d := range hidden {
		if !slices.Contains(named, d.Index) && !slices.ContainsFunc(undone, func(id []byte) bool { return bytes.Equal(id, d.Id) }) {
			continue
		}
		if _, err := past.Undo(backup, d.Index, past.IsPolicy); err != nil {
			return nil, fmt.Errorf("the backup hides the rows of the order at index %d, and cannot undo it, so copy from another backup: %w", d.Index, err)
		}
		rest = slices.DeleteFunc(rest, func(index uint64) bool { return index == d.Index })
	}
	return rest, nil
}
