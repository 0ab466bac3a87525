package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// A witness shows only that a copy is recent. It may still be from just before a crash, or lack any of the data. So
// before a writer records a move, it looks for the objects themselves.

const (
	// askWidth is the objects that are asked for at once.
	askWidth = 64
	// listFrom is the number of files from which a listing is quicker than asking for each.
	listFrom = 10_000
)

var errPartialCopy = errors.New("not a whole copy")

// checkArrived returns errPartialCopy if this place lacks the object of a live file. After any other error, try again.
func (w *writer) checkArrived(ctx context.Context) error {
	absent, err := w.node.objectSearch().someAbsent(ctx, w.cfg.Replica.View())
	if err != nil || len(absent) == 0 {
		return err
	}
	// The cluster may have deleted it rightly, during the search or while this writer was down.
	if err := w.cfg.Runtime.Sleep(ctx, timers.Witness); err != nil {
		return err
	}
	file := absent[0]
	_, live := w.cfg.Replica.View().Catalog().Lookup(file.Table, file.ID, file.Span)
	if !live || w.lacksSaved.Load() {
		return errors.New("the catalog has moved on")
	}
	return fmt.Errorf("%v is %w of %s: it lacks %q of table %q. Go back to that bucket, or copy it again with every node stopped. "+
		"If it lacks the object too, run `keelson drop-file` there first", w.cfg.Place, errPartialCopy, *w.node.home.Load(), model.ObjectKey(file.Key), file.Table)
}

// objectSearch looks for the objects of a catalog.
type objectSearch struct {
	runtime machine.Runtime
	store   bucket.Store
	// owns is the executor's Owns, or nil.
	owns func(model.File) bool

	// listed holds, in order, the hashes of the keys that a listing has shown.
	listed []uint64
}

func (n *Node) objectSearch() *objectSearch {
	return &objectSearch{runtime: n.cfg.Runtime, store: n.cfg.Bucket.As(transfer.Archive), owns: n.maintainer.owns}
}

// someAbsent returns some live files whose objects are absent, if there are any.
//
// No commit checks that another program's file has an object in this bucket. So those count only if some of them do.
func (s *objectSearch) someAbsent(ctx context.Context, view *state.View) ([]model.File, error) {
	if view.Catalog().Len() >= listFrom {
		if err := s.list(ctx); err != nil {
			return nil, err
		}
	}
	absent, _, err := s.search(ctx, view, true)
	if err != nil || len(absent) > 0 {
		return absent, err
	}
	absent, seen, err := s.search(ctx, view, false)
	if len(absent) == seen {
		return nil, err
	}
	return absent, err
}

func (s *objectSearch) list(ctx context.Context) error {
	for o, err := range bucket.Objects(ctx, s.store, "") {
		if err != nil {
			return err
		}
		if o.Size > 0 { // Otherwise it may be a seal.
			s.listed = append(s.listed, xxhash.Sum64String(o.Key))
		}
	}
	slices.Sort(s.listed)
	return nil
}

// search goes through the files that the executor owns, or through the others, until some are absent. It counts those that it has seen.
func (s *objectSearch) search(ctx context.Context, view *state.View, owned bool) (absent []model.File, seen int, err error) {
	var unlisted []model.File
	for table := range view.Tables() {
		for file := range view.Files(model.Selection{Table: table, Span: model.AllTime()}) {
			if owned != (s.owns != nil && s.owns(file)) {
				continue
			}
			seen++
			_, listed := slices.BinarySearch(s.listed, xxhash.Sum64String(model.ObjectKey(file.Key)))
			if !listed {
				unlisted = append(unlisted, file)
			}
			if len(unlisted) < askWidth {
				continue
			}
			absent, err = s.ask(ctx, unlisted)
			if err != nil || len(absent) > 0 {
				return absent, seen, err
			}
			unlisted = nil
		}
	}
	absent, err = s.ask(ctx, unlisted)
	return absent, seen, err
}

// ask returns the files whose objects the store says are absent.
func (s *objectSearch) ask(ctx context.Context, files []model.File) ([]model.File, error) {
	absent := make([][]model.File, len(files))
	err := machine.Each(s.runtime, files, func(i int, file model.File) error {
		found, err := s.has(ctx, file)
		if !found {
			absent[i] = files[i : i+1]
		}
		return err
	})
	return slices.Concat(absent...), err
}

// has looks for an adopted file by its key alone, since a copy may change its version, and then by its version, since
// the key may have been deleted. An object that is denied, as one in a cold class is, fails only its own queries.
func (s *objectSearch) has(ctx context.Context, file model.File) (bool, error) {
	for _, key := range slices.Compact([]string{model.ObjectKey(file.Key), file.Key}) {
		_, err := s.store.GetRange(ctx, key, 0, 1)
		switch {
		case errors.Is(err, bucket.ErrNotFound), errors.Is(err, bucket.ErrRange) && file.Bytes > 0:
		case err == nil, errors.Is(err, bucket.ErrRange), errors.Is(err, bucket.ErrDenied):
			return true, nil
		default:
			return false, err
		}
	}
	return false, nil
}
