package tables

import (
	"errors"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// level2 holds the rules for tables at levels 1 and 2, in the files named after it. They have faults,
// and must keep them: until an upgrade is finished, this build has to reach the same bytes and the
// same refusals as the releases that run beside it. Nothing reads its tables but through mirror.
type level2 struct{ *State }

const level2MaxTables = 16_384

// level2Table has at most one rollup, and what is known of that goes with its policy.
type level2Table struct {
	Name              string
	Retention, Rollup *logpb.Policy
	hiding
	// Uncounted is the number of files that were added to frozen windows.
	Uncounted uint64
	// A window that overlaps a frozen span is never rolled up.
	dirty, frozen spans.Timeline
	// source is the table that was last rolled up into this one, by windows of size grain.
	source string
	grain  int64
}

var level2Blank = &level2Table{}

func (t *level2Table) Policy(kind jobs.Kind) *logpb.Policy {
	switch kind {
	case jobs.Retention:
		return t.Retention
	case jobs.Rollup:
		return t.Rollup
	}
	return nil
}

func (s level2) Table(name string) *level2Table { return s.old.Get(name, level2Blank) }

func (s level2) edit(name string) *level2Table {
	s.unmirrored = append(s.unmirrored, name)
	return s.old.Edit(name, level2Blank, func(t *level2Table) *level2Table {
		t = new(*t)
		t.Name = name
		share(&t.dirty, &t.expired, &t.frozen)
		return t
	})
}

func (t *level2Table) proto() *logpb.TableState {
	return &logpb.TableState{
		Name: t.Name, Retention: t.Retention, Rollup: t.Rollup, Deletes: t.records(),
		Dirty: t.dirty.Proto(), Expired: t.expired.Proto(), Source: t.source, Grain: t.grain,
		Frozen: t.frozen.Proto(), Uncounted: t.Uncounted,
	}
}

func (t *level2Table) load(stored *logpb.TableState) error {
	t.Retention, t.Rollup, t.source, t.grain = stored.Retention, stored.Rollup, stored.Source, stored.Grain
	rolledUp, fed := t.Rollup != nil || len(stored.Dirty)+len(stored.Frozen) > 0, t.source != ""
	if rolledUp && t.Rollup.GetWindow() <= 0 || fed && t.grain <= 0 {
		return errors.New("a rollup has no window")
	}
	t.hiding.load(stored.Deletes, stored.Expired)
	t.dirty.Load(stored.Dirty)
	t.frozen.Load(stored.Frozen)
	t.Uncounted = stored.Uncounted
	return nil
}
