package service

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// The ingest right may begin a table with files that the database cannot read. Rows that the database took beside
// those could be neither queried nor rolled up. So a table belongs to whichever of the two comes first, as it does
// to its first origin. An administrator, who can take a file back, may still mix them.

// beginTables announces and proposes a change, in its turn. If that is refused first, or another change has begun the
// tables meanwhile, it proposes nothing.
func (s *Service) beginTables(ctx context.Context, change model.Change, encoded requests.Change, begun []string) (_ requests.Change, proposed bool) {
	release, err := s.announcing.take(ctx, begun)
	if err != nil {
		encoded.Err = model.Refuse(model.Overloaded, "too many changes are beginning table %q at once: %v", begun[0], err)
		return encoded, false
	}
	defer release()
	_, begun, encoded.Err = s.screenNow(ctx, change)
	if encoded.Err != nil || len(begun) == 0 {
		return encoded, false
	}
	encoded.Err = s.noteForeign(ctx, change.ID, begun)
	if encoded.Err != nil {
		return encoded, false
	}
	return s.proposeChanges(ctx, []requests.Change{encoded})[0], true
}

// noteForeign records that the ingest right is about to begin some tables. The change has not been proposed yet,
// so every error is a refusal.
func (s *Service) noteForeign(ctx context.Context, change model.ID, begun []string) error {
	note := &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: &logpb.JobsCommand_Note{Foreign: begun, Change: change[:]}}}
	command, err := state.EncodeJobs(model.NewIDAt(s.Now()), note)
	if err == nil {
		_, err = s.consensus.Propose(ctx, command)
	}
	if err != nil && model.ReasonOf(err) == "" {
		return model.Refuse(model.NoMajority, "the change's new tables could not be recorded: %v", err)
	}
	return err
}

// holdsForeign reports whether a table that the ingest right began still has such files.
func (s *Service) holdsForeign(view *state.View, table string) bool {
	if s.executor == nil || view.Jobs().Table(table).ForeignSince == 0 {
		return false
	}
	first, found := firstFile(view, table)
	return found && !s.executor.Owns(first)
}

func firstFile(view *state.View, table string) (_ model.File, found bool) {
	for file := range view.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		return file, true
	}
	return model.File{}, false
}

// foreignDoor is closed at all times, for the table that it names.
type foreignDoor string

func (table foreignDoor) Closed(span model.Span) (model.Span, error) {
	return span, tables.ErrForeign(string(table))
}
