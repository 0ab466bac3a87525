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
	wasLacking := m.backlog.isLacking()
	if s.isBehind && (wasLacking || m.backlog.unlisted != 0) {
		return false, nil
	}
	err := m.payDebts(ctx)
	if err == nil {
		err = m.forgiveForeign(ctx)
	}
	lacking := m.backlog.debts
	if s.isNews { // Reading on gets these forgiven. The pause after a failure would keep the mirror too late for that.
		lacking = slices.DeleteFunc(slices.Clone(lacking), func(d debt) bool { return m.isForeign(s.view, d.File) })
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
	owed := m.filesToTry(view, b.debts)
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
		b.debts, b.unlisted, m.hasListed = left.debts, left.unlisted, len(left.debts) == 0
	}
	return cmp.Or(gaveUp, failure)
}

// filesToTry leaves out the files of other programs that only wait to be forgiven. To ask for each again would make every round
// longer than the last.
func (c Config) filesToTry(view *state.View, debts []debt) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for _, d := range debts {
			waits := d.failure != nil && c.isForeign(view, d.File)
			if !waits && !yield(d.File) {
				return
			}
		}
	}
}

// forgiveForeign does without the absent objects of other programs, since no commit checks that such a file has one in this bucket.
// It does so only if the mirror is not so late that the cluster may have deleted them. Each listing of the standby tries them again.
func (m *mirror) forgiveForeign(ctx context.Context) error {
	s := m.source
	isForeign := func(d debt) bool { return m.isForeign(s.view, d.File) }
	first := slices.IndexFunc(m.backlog.debts, isForeign)
	if first < 0 {
		return nil
	}
	newest, err := m.chainIn(m.Primary, clusterOf(s.view)).Listed(ctx)
	if newest == nil {
		return err
	}
	late := newest.Cursor.Created - s.cursor.Created
	if newest.Cursor != s.cursor && s.stopper == nil && late > int64(s.view.Settings().Grace/4) {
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

func isLive(view *state.View, file model.File) bool {
	_, live := view.Catalog().Lookup(file.Table, file.ID, file.Span)
	return live
}

// isForeign reports whether a file is another program's, whose object nothing has checked.
func (c Config) isForeign(view *state.View, file model.File) bool {
	isOwn := model.IsAlias(file.Key) || c.Format != nil && c.Format.Owns(file)
	return !isOwn && !strings.HasPrefix(file.Key, garbage.Folder(view.Roster().Cluster))
}
