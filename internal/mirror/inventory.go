package mirror

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/inventory"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// A segment vouches that its objects were stored. Only a listing shows that they still are.

// Absent counts the objects that neither bucket has, of other programs' files and of backups.
type Absent struct {
	Count int
	// First is the least of their keys.
	First string
}

func (a *Absent) add(key string) {
	a.Count++
	a.First = min(cmp.Or(a.First, key), key)
}

func (a Absent) String() string {
	return fmt.Sprintf("neither bucket has %d of the objects that backups or other programs' files name, such as %s", a.Count, model.ObjectKey(a.First))
}

// gaps is what a standby lacks of a state, and the cluster's bucket cannot give.
type gaps struct {
	Absent
	// lost are the live files that are no other program's.
	lost []debt
}

// refill copies what a listing has shown the standby to lack of a state.
func (m *mirror) refill(ctx context.Context, view *state.View, lacking iter.Seq[model.File]) (left gaps, failure error) {
	gaveUp := m.copier.copyAll(ctx, lacking, func(file model.File, err error) {
		switch {
		case !isLack(err):
			failure = cmp.Or(failure, err)
		case isLive(view, file) && !m.isForeign(view, file):
			left.lost = append(left.lost, debt{File: file, failure: err})
		case model.IsAlias(file.Key) || !strings.HasPrefix(file.Key, model.OwnPrefix): // Not every epoch has a report.
			left.add(file.Key)
		}
	})
	return left, cmp.Or(gaveUp, failure)
}

// proveObjects fails unless the standby has the object of every live file that is no other program's. It copies whatever it can.
// The loop goes on meanwhile, since the archive could be trimmed before a long listing has ended.
func (m *mirror) proveObjects(ctx context.Context, patience time.Duration) (Absent, error) {
	if m.hasListed {
		return Absent{}, nil
	}
	var left gaps
	var failure error
	var hasEnded atomic.Bool
	view, listing := m.source.view, m.Runtime.NewGroup()
	listingCtx, cancel := context.WithCancel(ctx)
	listing.Go(func() {
		defer hasEnded.Store(true)
		var lacking iter.Seq[model.File]
		if lacking, failure = m.findLacking(listingCtx, view); failure == nil {
			left, failure = m.refill(listingCtx, view, lacking)
		}
	})
	m.isWaiting = true
	err := m.until(ctx, patience, hasEnded.Load)
	m.isWaiting = false
	cancel()
	listing.Wait()
	if err = cmp.Or(err, failure); err != nil || len(left.lost) == 0 {
		return left.Absent, err
	}
	return left.Absent, m.checkEnded(ctx, patience, left.lost)
}

// checkEnded fails unless some files have left the catalog. The archive has that entry before the cluster deletes an object.
func (m *mirror) checkEnded(ctx context.Context, patience time.Duration, files []debt) error {
	extent, err := past.FindExtent(ctx, m.ofPrimary())
	if err != nil {
		return fmt.Errorf("read %v: %w", m.Primary.Place, err)
	}
	if err := m.until(ctx, patience, func() bool { return m.covers(extent) }); err != nil {
		return err
	}
	if files = slices.DeleteFunc(files, func(d debt) bool { return !isLive(m.source.view, d.File) }); len(files) > 0 {
		return m.errLost(files)
	}
	return nil
}

// listHeldByAge returns the objects in the cluster's bucket that a backup of an ended history may need, and the state does not list.
func (m *mirror) listHeldByAge(ctx context.Context, view *state.View) (held []model.File, _ error) {
	clock := jobs.Clock(view.Clock())
	if !view.Jobs().HoldsByAge(clock) {
		return nil, nil
	}
	for epoch := uint64(2); epoch <= view.Roster().Epoch; epoch++ {
		originals, err := m.ofPrimary().ReadHeldOriginals(ctx, epoch)
		if err != nil {
			return nil, err
		}
		held = append(held, model.File{Key: layout.HeldOriginalsKey(epoch)})
		for _, file := range originals {
			if view.Jobs().HeldByAge(file.Key, clock) {
				held = slices.AppendSeq(held, m.objectsOf(file))
			}
		}
	}
	claims := maintenance.NewClaims(view, m.Primary)
	_, err := inventory.List(ctx, m.Primary, carriedKeys(m.objectsIn(view)), view.Catalog().Len(), func(o bucket.Object) (err error) {
		key, isOwn := strings.CutPrefix(o.Key, bucket.CarriedPrefix)
		if _, noID := model.KeyID(key); noID != nil || o.Size == 0 || strings.HasPrefix(key, model.OwnPrefix) || !view.Jobs().HeldByAge(key, clock) {
			return nil
		}
		if !isOwn {
			isOwn, err = claims.Owns(ctx, key)
		}
		if isOwn {
			held = append(held, model.File{Key: o.Key, Bytes: uint64(o.Size)})
		}
		return err
	})
	return held, err
}

// findLacking lists the standby, and returns what it lacks of a state, and of the records that a restore from a backup reads.
func (m *mirror) findLacking(ctx context.Context, view *state.View) (iter.Seq[model.File], error) {
	records, err := m.listRecords(ctx, view, nil)
	var held []model.File
	if err == nil {
		held, err = m.listHeldByAge(ctx, view)
	}
	if err != nil {
		return nil, fmt.Errorf("read %v: %w", m.Primary.Place, err)
	}
	wanted := concat(m.objectsIn(view), slices.Values(append(records, held...)))
	listing, err := inventory.List(ctx, m.Standby, carriedKeys(wanted), view.Catalog().Len()+len(records)+len(held), func(bucket.Object) error { return nil })
	if err != nil {
		return nil, fmt.Errorf("read %v: %w", m.Standby.Place, err)
	}
	return lackingIn(listing, wanted), nil
}

// listRecords leaves out the receipts whose ETags are known, and those from beyond the state.
func (m *mirror) listRecords(ctx context.Context, view *state.View, known map[string]string) (records []model.File, _ error) {
	for epoch := uint64(2); epoch <= view.Roster().Epoch; epoch++ {
		records = append(records, model.File{Key: layout.ReportKey(epoch)})
	}
	beyond := layout.OrderKey(view.Roster().Cluster, view.Position().Index+1, 0)
	for o, err := range bucket.Objects(ctx, m.Primary, layout.OrderPrefix(view.Roster().Cluster)) {
		if err != nil {
			return nil, err
		}
		if etag, found := known[o.Key]; o.Key < beyond && (!found || etag != o.ETag) {
			records = append(records, model.File{Key: o.Key, Bytes: uint64(o.Size)})
		}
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
