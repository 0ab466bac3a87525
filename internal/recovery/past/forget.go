package past

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// erasedNames holds the hashes of erased tags' values, by their key.
type erasedNames map[string]map[string]bool

// keyOf returns the key under which the value of a tag is erased, or "".
func (n erasedNames) keyOf(tag *logpb.RowDelete_Tag) string {
	for key, hashes := range n {
		if tag.Key == key && hashes[tag.Value] || tag.Key == "" && hashes[model.HashTag(key, tag.Value)] {
			return key
		}
	}
	return ""
}

func (n erasedNames) inAny(tags []*logpb.RowDelete_Tag) bool {
	return slices.ContainsFunc(tags, func(tag *logpb.RowDelete_Tag) bool { return n.keyOf(tag) != "" })
}

// hash reports whether some tags showed an erased value. It then hashes them all, since a delete has one key.
func (n erasedNames) hash(tags []*logpb.RowDelete_Tag) bool {
	for _, tag := range tags {
		if key := n.keyOf(tag); key != "" && tag.Key == "" {
			erasures.HashTags(tags, key)
			return true
		}
	}
	return false
}

// ForgetNames replaces the values that some deletes have as hashes, in the receipts of those and of the undone ones, and in
// the reports of restores. A hash finds the same rows as its value, so no restore loses anything. It is safe to repeat.
func ForgetNames(ctx context.Context, on machine.Runtime, store bucket.Store, view *state.View, erased []*logpb.RowDelete) error {
	cluster, names := view.Roster().Cluster, erasedNames{}
	receipts := map[string]*logpb.Order{} // with the state's own record, where a trim may yet make the receipt
	for _, d := range erased {
		for _, tag := range d.Tags {
			if tag.Key != "" && tag.Name != model.SpecTag {
				if names[tag.Key] == nil {
					names[tag.Key] = map[string]bool{}
				}
				names[tag.Key][tag.Value], receipts[layout.OrderKey(cluster, d.Index, d.At)] = true, nil
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	for order, undoneAt := range view.Jobs().History() {
		key := receiptKey(view, order)
		if _, own := receipts[key]; own && order.Index > view.Jobs().Forked() {
			receipts[key] = order
		} else if undoneAt != 0 && names.inAny(order.GetDelete().GetTags()) {
			receipts[key] = nil
		}
	}
	var reports []*Report
	for epoch := uint64(2); epoch <= view.Roster().Epoch; epoch++ {
		report, err := readReport(ctx, store, epoch)
		if err != nil && !errors.Is(err, errReportDamaged) {
			return err
		}
		if report != nil && report.forget(names, func(d *Delete) { receipts[layout.OrderKey(cluster, d.Index, d.Time.UnixNano())] = nil }) {
			reports = append(reports, report)
		}
	}
	err := machine.EachAtMost(on, slices.Sorted(maps.Keys(receipts)), receiptsAtOnce, func(_ int, key string) error {
		err := archive.AmendOrder(ctx, store, key, func(order *logpb.Order) bool { return names.hash(order.GetDelete().GetTags()) })
		switch {
		case !errors.Is(err, bucket.ErrNotFound):
			return err
		case receipts[key] != nil:
			return archive.SaveOrders(ctx, on, store, cluster, receipts[key])
		}
		return nil
	})
	for _, report := range reports {
		if err == nil {
			err = report.Write(ctx, store)
		}
	}
	return err
}

// forget passes on each delete that names an erased value, and reports whether it has had to hash any.
func (r *Report) forget(names erasedNames, naming func(*Delete)) (changed bool) {
	for _, deletes := range [][]Delete{r.Deletes, r.Revived, r.Overruled} {
		for i := range deletes {
			d := &deletes[i]
			tags := d.tags()
			if !names.inAny(tags) {
				continue
			}
			naming(d)
			if names.hash(tags) {
				changed = true
				for _, tag := range tags {
					d.Tags[tag.Name], d.TagKey = tag.Value, tag.Key
				}
			}
		}
	}
	return changed
}
