package restore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// The order of a delete from below level 7 has no record, and a state at level 6 has no place for one. A restore then works
// out from the later orders whose rollup the delete named, and keeps its points out of that rollup alone.

// fitToLevel is for a restored state that has no place for records. It turns each delete that has one into the delete on
// the raw table which takes the same points.
func (r *Restore) fitToLevel() {
	for i := range r.Deletes {
		d := &r.Deletes[i]
		if d.Record == nil || r.Level >= level.Seven {
			continue
		}
		if points := spans.Of(d.Record); points.Min <= points.Max {
			d.Table, d.From, d.To, d.Shard = d.Record.Raw, past.Instant(points.Min), past.Instant(points.Max), d.Record.Shard
		}
		d.Record = nil
	}
}

// repeatUnrecorded is repeat for a delete that has no record. If its table may have been a cleared rollup, it is repeated
// as if that was raw, and is named.
func (s repeater) repeatUnrecorded(d *past.Delete) error {
	if d.Root() != "" {
		return s.deleteFromRollup(d)
	}
	if err := s.delete(d); err != nil || len(d.MaybeBelow) == 0 {
		return err
	}
	return fmt.Errorf("nothing shows whether %q was then a rollup of %q; if it was, repeat the delete on that table", d.Table, d.MaybeBelow[len(d.MaybeBelow)-1])
}

// recordsChain reports whether an erasure's Below can be believed, even if it is empty. It can if the erasure is that
// order's own, and the order is of level 6, which the stamp shows.
func recordsChain(erasure *logpb.Erasure, order *logpb.Order) bool {
	return order.GetStamp() != 0 && len(erasure.GetParts()) > 0 && erasure.Delete.Index == order.Index
}

// lower finds the rows from which a delete's table is made. The delete must be one that level 3 accepted: an
// older one, and a drop, did not wait for those rows to go.
func lower(c erasures.Links, d *past.Delete) {
	if d.Drop || d.Shard != nil && *d.Shard != model.RollupShard {
		return
	}
	if d.Below, d.Window = c.Below(d.Table), c[d.Table].Window; d.Below == nil {
		return
	}
	for table := range c {
		below := c.Below(table)
		if table != d.Table && slices.Contains(below, d.Root()) && !slices.Contains(below, d.Table) && !slices.Contains(d.Below, table) {
			d.Beside = append(d.Beside, table)
		}
	}
	slices.Sort(d.Beside)
}

// deletesInOrders returns, by id, the deletes among the later orders, each with the tables that were then below its own.
func (p *aftermath) deletesInOrders() map[string]past.Delete {
	// Below level 3, a delete on a rollup did not wait for the raw rows to go. Later levels record an erasure for each.
	recorded := map[string]*logpb.Erasure{}
	for erasure := range p.latest.Jobs().Erasures() {
		recorded[model.ID(erasure.Delete.Id).String()] = erasure
	}
	found, tiers, last := map[string]past.Delete{}, p.source.Jobs().Links(), p.latest.Jobs().Links()
	if p.latest.Roster().Epoch != p.source.Roster().Epoch {
		for table := range tiers { // The source may be on another branch.
			tiers.LetLapse(table)
		}
		maps.Copy(tiers, last)
	}
	for _, order := range p.orders {
		d, is := past.DeleteIn(order)
		if _, again := found[d.ID]; is && !again {
			_, stays := last[d.Table]
			erasure, link := recorded[d.ID], tiers[d.Table]
			switch {
			case d.Record != nil, erasure == nil && p.source.Level() < level.Three:
			case recordsChain(erasure, order) && len(erasure.Below) == 0:
			case recordsChain(erasure, order), !link.Lapses, stays:
				lower(tiers, &d)
			case !d.Drop:
				d.MaybeBelow = tiers.Below(d.Table)
			}
			found[d.ID] = d
		}
		if tiers.Follow(order); order.Index > p.latest.Position().Index {
			last.Follow(order)
		}
	}
	return found
}

// delete obeys a delete as it was ordered. The restored policies may refuse what the later ones allowed. The
// rows must go all the same, so it then deletes them in the way that the least can refuse.
func (s repeater) delete(d *past.Delete) error {
	refusal := s.obey(d.Order(d.Cut))
	if refusal == nil {
		return nil
	}
	if err := s.obey(d.Order(logpb.RowDelete_CUT_KEEP)); err != nil {
		return err
	}
	return fmt.Errorf("the table's rows are deleted, but a rollup may still count them: %w", refusal)
}

// deleteFromRollup leaves the raw rows. Where the restored state has yet to make the windows, or has no such rollup,
// they would bring the series back, so the delete stands. Only if it cannot does it take the series from them.
//
// It also takes them where a redo meets a restore that did, since the log goes on from that.
func (s repeater) deleteFromRollup(d *past.Delete) error {
	tookBefore := d.TookBelow
	d.TookBelow = false
	restored := s.View().Jobs()
	if restored.Table(d.Table).Grain == d.Window && restored.Root(d.Table) == d.Root() && s.obey(d.Order(d.Cut)) == nil {
		view := s.View()
		d.Redacted = view.Jobs().ShowsAny(view, d.Below, d.Windows(d.Window))
		return nil
	}
	d.Stands = !tookBefore && s.Stand(d.Order(d.Cut), d.Window, d.Below)
	if d.Stands {
		return s.checkCuts(d)
	}
	if windows := d.Windows(d.Window); windows.Min <= windows.Max {
		rows := d.Rows(windows, nil)
		rows.Cut, rows.Opaque = cmp.Or(d.Cut, logpb.RowDelete_CUT_KEEP), d.Opaque
		if err := s.DeleteBelow(past.DeleteOrder(d, d.Root(), rows), d.Table, d.Below); err != nil {
			return err
		}
		d.TookBelow = true
	}
	return s.checkCuts(d)
}

// checkCuts names the windows that a delete on a rollup could cut only because their rows had gone, if those are back.
func (s repeater) checkCuts(d *past.Delete) error {
	if d.Cut != logpb.RowDelete_CUT_UNSPECIFIED {
		return nil
	}
	for _, end := range []int64{d.Span().Min, d.Span().Max} {
		window := tables.WholeWindows(model.Span{Min: end, Max: end}, d.Window, true)
		if d.Span().Covers(window) {
			continue
		}
		for _, table := range append([]string{d.Table}, d.Below...) {
			for range s.View().Files(model.Selection{Table: table, Span: window}) {
				return fmt.Errorf("it cuts the window at %s, whose rows had gone and are back in %q", spans.FormatTime(window.Min), table)
			}
		}
	}
	return nil
}
