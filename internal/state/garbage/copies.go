package garbage

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A table that was copied out of a backup is a table of its own, which no later delete from its source reaches. So the
// state remembers where each came from, and the account of such a delete names it.

// maxTableCopies bounds the tables that are remembered as copies.
const maxTableCopies = 10_000

// TableCopies returns the latest copy into each table, oldest first. The caller must not change them.
func (v *Bin) TableCopies() []*logpb.TableCopy { return v.tableCopies }

// NoteTableCopy records a copy that is about to be saved. The copy of a copy has that one's sources too.
func (s *State) NoteTableCopy(copied *logpb.TableCopy, index uint64) error {
	for _, earlier := range s.tableCopies {
		if slices.Contains(copied.Sources, earlier.Into) {
			copied.Sources = slices.Concat(copied.Sources, earlier.Sources)
		}
	}
	others := cow.Without(s.tableCopies, func(earlier *logpb.TableCopy) bool { return earlier.Into == copied.Into })
	if len(others) >= maxTableCopies {
		return model.Refuse(model.Precondition, "%d tables have been copied from backups, which is the limit: copy into a name that an earlier copy has had", maxTableCopies)
	}
	slices.Sort(copied.Sources)
	copied.Sources, copied.Index = slices.Compact(copied.Sources), index
	s.tableCopies = append(slices.Clip(others), copied)
	return nil
}
