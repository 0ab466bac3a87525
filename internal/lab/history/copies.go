package history

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/recovery/copies"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// A copy from a backup must show what its table does once the cluster has gone back to that backup. Both repeat the same
// deletes, and the model judges the restored table, so this holds the copy to the model too.

// copyAndRestore copies each table out of the last backup, goes back to that, and compares.
func (p *player) copyAndRestore(words) error {
	from := p.backup
	if from == nil {
		return refusal("there is no backup")
	}
	_ = p.heal(nil)
	view := must(past.ReadBackup(bytes.NewReader(from.stored.Bytes()))).State.View()
	copied := map[string][]meaning.Point{}
	for _, table := range from.model.Tables() {
		chain := copies.ChainOf(view, table)
		if slices.ContainsFunc(from.later, func(e erasure) bool { return e.drops && slices.Contains(chain, e.table) }) {
			continue // A restore repeats a drop, and a copy does not.
		}
		if _, unremade := copies.CheckRemade(view, table, model.AllTime(), nil); unremade != nil {
			continue
		}
		points, err := p.copy(view, chain)
		if err != nil {
			return fmt.Errorf("the copy of %s %w", table, err)
		}
		copied[table] = points
	}
	return p.restoreAnd(words{"old"}, func() error {
		for _, table := range from.model.Tables() {
			if points, copied := copied[table]; copied {
				if err := p.compare(table, points, from.later); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// copy returns the points that the copy of a chain's first table shows.
func (p *player) copy(backup *state.View, chain []string) ([]meaning.Point, error) {
	into, window := "copy_of_"+chain[0], backup.Lineage(chain[0]).Grain
	source := &api.CopySource{Index: backup.Position().Index, Tables: chain, EarlierDeletes: copies.DeletesFrom(backup, chain)}
	for file := range backup.Files(model.Selection{Table: chain[0], Span: model.AllTime()}) {
		request := &api.CopyFilesRequest{Id: model.NewID().String(), Into: into, Files: api.FilesOf([]model.File{file}), Source: source, Window: durationpb.New(window)}
		if _, err := api.NewRecoveryServiceClient(p.node.client, baseURL).CopyFiles(p.node.ctx, connect.NewRequest(request)); err != nil {
			return nil, fmt.Errorf("fails: %w", err)
		}
	}
	sight, err := p.lookBy(into, max(1, window))
	return sight.Points, err
}

// compare comes before any maintenance. A copy lacks a deleted series in all of a window that the delete cuts, so the two
// may differ in such a window if the restored rollup can make it again.
func (p *player) compare(table string, copied []meaning.Point, later []erasure) error {
	sight, err := p.look(table)
	if err != nil {
		return err
	}
	rollup, width := p.cluster.replica.View().Jobs().Table(table).Rollup, max(time.Duration(1), p.model.Window(table))
	for _, point := range slices.Concat(sight.Points, copied) {
		inCopy, restored := slices.Contains(copied, point), slices.Contains(sight.Points, point)
		row, at := meaning.WindowOf(point.Time, width), p.instant(point.Time).UnixNano()
		isCut := slices.ContainsFunc(later, func(e erasure) bool { return e.picks(point.Series) && e.mayCut(row) })
		switch {
		case inCopy && !restored:
			return fmt.Errorf("the copy of %s shows %v, which the restored table does not", table, point)
		case !inCopy && (!isCut || !rollup.CanRemake(model.Span{Min: at, Max: at})):
			return fmt.Errorf("the copy of %s lacks %v, which the restored table shows", table, point)
		case inCopy && isCut:
			p.Reached["a copy keeps a window that a delete has cut"] = true
		}
	}
	if len(copied) > 0 && len(later) > 0 {
		p.Reached["a copy equals its restored table"] = true
	}
	return nil
}

// mayCut reports whether a window may hold an end of the points that the delete takes.
func (e erasure) mayCut(row meaning.Span) bool {
	return slices.ContainsFunc(e.spans(), func(s meaning.Span) bool {
		return row.From < s.From && s.From < row.To || row.From < s.To && s.To < row.To
	})
}
