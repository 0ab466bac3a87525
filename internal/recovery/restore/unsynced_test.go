package restore_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/model"
)

// uploadUnsynced leaves the object of a write that is not to wait for the archive.
func (r ruin) uploadUnsynced(t *testing.T, span model.Span) model.File {
	file := r.upload(t, "wind", span)
	r.lose(t, file.Key)
	file.Key = model.Unsynced{Table: file.Table, Span: span}.Mark(file.Key)
	must(r.store.Create(t.Context(), file.Key, []byte("rows")))
	return file
}

func TestALostUnsyncedWriteLeavesNoWindowWhole(t *testing.T) {
	secondHour := model.Span{Min: hour, Max: 2*hour - 1}
	for name, restore := range map[string]func(*testing.T, ruin) ruin{
		"at the end": func(t *testing.T, r ruin) ruin { return r.restore(t, toTheEnd) },
		"twice":      func(t *testing.T, r ruin) ruin { return r.restore(t, toTheEnd).restore(t, toTheEnd) },
		"going back": func(t *testing.T, r ruin) ruin {
			return r.restore(t, restore.Request{To: r.State.Position().Index - 1})
		},
		"and then back in the old epoch": func(t *testing.T, r ruin) ruin {
			end := r.State.Position().Index
			return r.restore(t, toTheEnd).restore(t, restore.Request{To: end})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			r.save(t, at(0))
			r.save(t, at(hour))
			r.rollUp(t, "hours", firstHour)
			r.land(t, "hours", secondHour)
			r.checkpoint(t)
			r.Commit([]model.File{r.uploadUnsynced(t, at(hour+1))}, nil)
			r.land(t, "hours", secondHour)
			r.upload(t, "wind", at(hour+2)) // It would have waited, and so was never confirmed.
			r.uploadUnsynced(t, at(1))
			if r = restore(t, r); r.isWhole("hours", firstHour) || !r.isWhole("hours", secondHour) {
				t.Errorf("only the second hour has all of its points, and the report is %+v", r.report)
			}
		})
	}
}
