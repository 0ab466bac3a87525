package restore

import (
	"context"
	"math"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Two states show where rows have gone in between, but not whether any were written there first. The archive does, if it
// has every entry from the one to the other: each point enters by a change of files, which names its table and its times.

// addReloadable adds where a raw table had lost rows already, and could take points all the same. If those have expired in
// turn, from its rollups too, the two states are alike there.
func (p *aftermath) addReloadable(to hulls) {
	for t := range p.source.Jobs().Tables() {
		lost := t.LostRows()
		if len(lost) == 0 || len(t.Targets) == 0 {
			continue
		}
		open, expires := p.openTimes(t)
		for _, span := range lost {
			if expires && span.Overlaps(open) {
				to.add(t.Name, spans.Clip(span, open))
			}
		}
	}
}

// openTimes returns those for which a table's retention may have let a point in since the source, and whether it has had any.
func (p *aftermath) openTimes(t *tables.Table) (open model.Span, expires bool) {
	retentions := []*logpb.Policy{t.Retention}
	for _, order := range p.orders {
		if order.Table == t.Name && (order.GetSet().GetKind() == jobs.Retention || order.GetClear() == jobs.Retention) {
			retentions = append(retentions, order.GetSet())
		}
	}
	open = model.Span{Min: math.MaxInt64, Max: math.MaxInt64}
	for _, retention := range retentions {
		if retention == nil {
			open.Min = math.MinInt64
			continue
		}
		open.Min, expires = min(open.Min, tables.Cutoff(retention, p.source.Clock().Now)), true
	}
	return open, expires
}

// narrowToWritten keeps, of each of some hulls, the part in which a file was committed after the source.
// It changes none unless it has read every commit, so any failure only leaves more in doubt.
func (r *Restore) narrowToWritten(ctx context.Context, lost ...*hulls) {
	narrowed, tables := make([]hulls, len(lost)), 0
	for i, wide := range lost {
		narrowed[i] = hulls{}
		tables += len(*wide)
	}
	if tables == 0 {
		return
	}
	source, latest := r.past.source.Jobs(), r.past.latest.Jobs()
	err := r.readWritten(ctx, func(file model.File) {
		for _, table := range []string{file.Table, source.Root(file.Table), latest.Root(file.Table)} {
			for i, wide := range lost {
				if span, found := (*wide)[table]; found && span.Overlaps(file.Span) {
					narrowed[i].add(table, spans.Clip(file.Span, span))
				}
			}
		}
	})
	if err != nil {
		return
	}
	for i := range lost {
		*lost[i] = narrowed[i]
	}
}

// readWritten passes on each file that a change has tried to add after the source. It fails unless that is all of them.
func (r *Restore) readWritten(ctx context.Context, note func(model.File)) error {
	source := r.past.stored
	if !r.Archived || source.Level() < level.Five {
		return past.ErrWritesUnknown
	}
	ends, err := r.endsSinceSource()
	if err != nil {
		return err
	}
	archived, err := r.history.End(ctx, r.Source.Epoch)
	if err != nil {
		return err
	}
	last := len(ends) - 1
	if r.Source.Index > ends[last].Index || past.IsFork(source.Position(), source.Roster(), archived) {
		return past.ErrWritesUnknown
	}
	r.cfg.say("Reading what was written after index %d.", r.Source.Index)
	if err := r.history.ReadAdded(ctx, r.Source.Index, ends[last], note); err != nil {
		return err
	}
	for i, report := range r.past.reports {
		founded, err := r.history.FoundingEnd(ctx, report.Start.Epoch)
		if err != nil {
			return err
		}
		if err := r.history.ReadAdded(ctx, max(report.SeedIndex, founded.Index), ends[i], note); err != nil {
			return err
		}
	}
	return nil
}

// endsSinceSource returns the end of each epoch back to the source's, newest first. It fails if a restore between them
// lacked a part of the archive, or may have brought rows back from another epoch or from before an order.
func (r *Restore) endsSinceSource() ([]past.Point, error) {
	ends := []past.Point{r.Ended}
	for _, report := range r.past.reports {
		follows := report.Start.Epoch == ends[len(ends)-1].Epoch
		staysInEpoch := report.Source.Epoch == report.Ended.Epoch && report.Source.Index <= report.Ended.Index
		if !follows || !staysInEpoch || !report.Archived || report.RedoneFrom != 0 || report.Level < level.Five {
			return nil, past.ErrWritesUnknown
		}
		ends = append(ends, report.Ended)
	}
	if ends[len(ends)-1].Epoch != r.Source.Epoch {
		return nil, past.ErrWritesUnknown
	}
	return ends, nil
}
