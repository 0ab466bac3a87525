package query

import (
	"context"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// CheckWindowsKnown refuses the copy of a rollup that does not say how long its windows are, and each rollup of it.
// Any range or step might cut those windows.
func (s *Snapshot) CheckWindowsKnown(ctx context.Context, table string) error {
	lineage := s.state.Lineage(table)
	for lineage.Source != "" {
		table, lineage = lineage.Source, s.state.Lineage(lineage.Source)
	}
	if !lineage.OldCopy {
		return nil
	}
	windows, err := s.state.Files(ctx, model.Selection{Table: table, Shard: new(model.RollupShard), Span: model.AllTime()})
	if err != nil {
		return err
	}
	for file := range windows {
		if !reading.AllHidden(&file) { // The mark outlasts a drop until its files have gone.
			return model.RefuseOldCopy(table)
		}
	}
	return nil
}
