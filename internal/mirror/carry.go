package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/inventory"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// carry copies what the standby lacks of the source's state, and reports whether it then has the object of every live file.
//
// An object may be gone because the mirror is late. The archive then has the entry that ends its file, so the mirror reads on.
// One that is gone from a live file is lost. The standby then stays where it is until an operator has dealt with that, since
// it may have the inputs of the lost file, and would sweep them.
func (m *mirror) carry(ctx context.Context) (whole bool, _ error) {
	s := m.source
	m.backlog.debts = slices.DeleteFunc(m.backlog.debts, func(d debt) bool { return d.failure != nil && !isLive(s.view, d.File) })
	wasLacking := slices.ContainsFunc(m.backlog.debts, func(d debt) bool { return d.failure != nil })
	if s.isBehind && (wasLacking || m.backlog.unlisted != 0) {
		return false, nil
	}
	err := m.payDebts(ctx)
	if err == nil {
		err = m.forgiveForeign(ctx)
	}
	lacking := m.backlog.debts
	if s.isNews { // Reading on gets these forgiven. The pause after a failure would keep the mirror too late for that.
		lacking = slices.DeleteFunc(slices.Clone(lacking), func(d debt) bool { return d.isForeignIn(s.view) })
	}
	switch {
	case err != nil:
		return false, err
	case len(lacking) > 0 && wasLacking && !s.isBehind:
		return false, m.errLost(lacking)
	}
	return len(m.backlog.debts) == 0 && m.backlog.unlisted == 0, nil
}

// payDebts leaves in the backlog only what it could not copy. Of the objects that the cluster's bucket lacks, those are the live files'.
func (m *mirror) payDebts(ctx context.Context) (failure error) {
	view, b := m.source.view, &m.backlog
	isListing := b.unlisted != 0
	owed := filesToTry(view, b.debts)
	if isListing {
		var err error
		owed, err = m.findLacking(ctx, view)
		if err != nil {
			return err
		}
		m.copier.expect(owed)
		defer m.copier.finish()
	}
	var left backlog
	tried := map[string]bool{}
	gaveUp := m.copier.copyAll(ctx, owed, func(file model.File, err error) {
		if !isListing {
			tried[file.Key] = true
		}
		switch {
		case isLack(err) && isLive(view, file):
			left.addDebt(debt{file, view.Position().Index, err})
		case err != nil && !isLack(err):
			left.addDebt(debt{File: file, since: view.Position().Index})
			failure = cmp.Or(failure, err)
		}
	})
	switch {
	case !isListing:
		b.debts = append(slices.DeleteFunc(b.debts, func(d debt) bool { return tried[d.Key] }), left.debts...)
	case gaveUp == nil:
		b.debts, b.unlisted = left.debts, left.unlisted
	}
	return cmp.Or(gaveUp, failure)
}

// filesToTry leaves out the files of other programs that only wait to be forgiven. To ask for each again would make every round
// longer than the last.
func filesToTry(view *state.View, debts []debt) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for _, d := range debts {
			waits := d.failure != nil && d.isForeignIn(view)
			if !waits && !yield(d.File) {
				return
			}
		}
	}
}

// forgiveForeign does without the absent objects of other programs, since no commit checks that such a file has one in this bucket.
// It does so only if the mirror is not so late that the cluster may have deleted them.
func (m *mirror) forgiveForeign(ctx context.Context) error {
	s := m.source
	isForeign := func(d debt) bool { return d.isForeignIn(s.view) }
	first := slices.IndexFunc(m.backlog.debts, isForeign)
	if first < 0 {
		return nil
	}
	newest, err := m.chainIn(m.Primary, clusterOf(s.view)).Listed(ctx)
	if newest == nil {
		return err
	}
	late := newest.Cursor.Created - s.cursor.Created
	if newest.Cursor != s.cursor && !s.isFenced && late > int64(s.view.Settings().Grace/4) {
		return nil
	}
	m.copier.noteForgiven(m.backlog.debts[first].failure)
	m.backlog.debts = slices.DeleteFunc(m.backlog.debts, isForeign)
	return nil
}

func (m *mirror) errLost(lacking []debt) error {
	first := slices.MinFunc(lacking, func(a, b debt) int { return cmp.Compare(a.Key, b.Key) }) // The same in each round.
	drop := []string{"drop-file", first.Table, first.Key}
	if errors.Is(first.failure, errUnsound) {
		drop = append(drop, "--damaged")
	}
	return fmt.Errorf("%v lacks the object of a live file, so the standby stays at index %d: %w. Put it back, or give it up with `%s`. `keelson audit` lists any others",
		m.Primary.Place, m.end.Last.Index, first.failure, hint.Command(drop...))
}

// findLacking lists the standby, and returns what it lacks of a state, and of the records that a restore from a backup reads.
func (m *mirror) findLacking(ctx context.Context, view *state.View) (iter.Seq[model.File], error) {
	records, err := m.listRecords(ctx, view)
	if err != nil {
		return nil, fmt.Errorf("read %v: %w", m.Primary.Place, err)
	}
	wanted := concat(m.objectsIn(view), slices.Values(records))
	listing, err := inventory.List(ctx, m.Standby, carriedKeys(wanted), view.Catalog().Len()+len(records), func(bucket.Object) error { return nil })
	if err != nil {
		return nil, fmt.Errorf("read %v: %w", m.Standby.Place, err)
	}
	return lackingIn(listing, wanted), nil
}

func (m *mirror) listRecords(ctx context.Context, view *state.View) (records []model.File, _ error) {
	for epoch := uint64(2); epoch <= view.Roster().Epoch; epoch++ {
		records = append(records, model.File{Key: layout.ReportKey(epoch)})
	}
	for o, err := range bucket.Objects(ctx, m.Primary, layout.OrderPrefix(view.Roster().Cluster)) {
		if err != nil {
			return nil, err
		}
		records = append(records, model.File{Key: o.Key, Bytes: uint64(o.Size)})
	}
	return records, nil
}

// objectsIn yields the objects that a standby must have of a state: those of the live files, and those that backups hold.
func (c Config) objectsIn(view *state.View) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range view.Catalog().AddedAfter(0) {
			for object := range c.objectsOf(file) {
				if !yield(object) {
					return
				}
			}
		}
		for held := range view.Jobs().Held(jobs.Clock(view.Clock())) {
			if !yield(model.File{Key: held.Key, Bytes: held.Burial.GetBytes()}) {
				return
			}
		}
	}
}

// objectsOf yields a file, and its companion as a file that no catalog lists.
func (c Config) objectsOf(file model.File) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		if !yield(file) || c.Format == nil || !model.IsAlias(file.Key) {
			return
		}
		if key := c.Format.Companion(file); key != "" {
			yield(model.File{Key: key})
		}
	}
}

// lackingIn yields the files of which a listing of the standby shows no object, or one that is cut short.
func lackingIn(listing *inventory.Listing, files iter.Seq[model.File]) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range files {
			if listing.Size(bucket.CarriedKey(file.Key)) < int64(file.Bytes) && !yield(file) {
				return
			}
		}
	}
}

func carriedKeys(files iter.Seq[model.File]) iter.Seq[string] {
	return func(yield func(string) bool) {
		for file := range files {
			if !yield(bucket.CarriedKey(file.Key)) {
				return
			}
		}
	}
}

func concat[T any](first, second iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		for item := range first {
			if !yield(item) {
				return
			}
		}
		second(yield)
	}
}

func isLive(view *state.View, file model.File) bool {
	_, live := view.Catalog().Lookup(file.Table, file.ID, file.Span)
	return live
}

// isForeignIn reports whether the object is outside the cluster's folder.
func (d debt) isForeignIn(view *state.View) bool {
	return !strings.HasPrefix(d.Key, garbage.Folder(view.Roster().Cluster))
}
