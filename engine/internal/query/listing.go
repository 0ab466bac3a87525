package query

import (
	"context"
	"iter"
	"math"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A file takes listedFileBytes in a query, and more for what it hides. One that has no reservation yet keeps only a few.
	listedFileBytes    = 768
	pendingDeleteBytes = 128
	expiredSpanBytes   = 32
	fewFiles           = 1024
	maxListedBytes     = 640 << 20
)

// list returns the files of a table that bear on a selection. It waits for the memory of a long list, and holds that
// until release is called. The screen may be nil.
func (s *Snapshot) list(ctx context.Context, table string, selection *reading.Selection, screen model.Screen) (_ []*model.File, release func(), _ error) {
	listing, err := s.state.Files(ctx, model.Selection{Table: table, Shard: selection.Shard, Span: selection.Span, Sharing: true, Unveiled: selection.Unveiled, Screen: screen})
	if err != nil {
		return nil, nil, err
	}
	waiting, cancel := cores.Patience(ctx, queryPatience)
	defer cancel()
	collect := func(ctx context.Context, memory int64) (readable, error) {
		return cores.Do(ctx, s.seat, func() (readable, error) { return collectReadable(listing, selection, memory) })
	}
	found, err := collect(waiting, s.service.shortListBytes())
	if err != nil {
		return nil, nil, err
	} else if len(found.files) == found.count {
		return found.files, func() {}, s.Grow(found.memory)
	}
	// Very long lists take turns, or they could fill the memory that is needed to read their files.
	if err := s.takeTurn(waiting, found.memory*maxQueries, queryPatience); err != nil {
		return nil, nil, err
	}
	held, err := s.service.memory.Reserve(waiting, "", found.memory)
	if err != nil {
		return nil, nil, err
	}
	if found, err = collect(ctx, math.MaxInt64); err != nil {
		held.Release()
	}
	return found.files, held.Release, err
}

// shortListBytes is the memory of a list that need not wait. A node that has the room takes a busy table's last minutes for one.
func (s *Service) shortListBytes() int64 {
	const mostFiles = 4 * fewFiles
	return min(max(s.memory.Size()/maxQueries/2, fewFiles*listedFileBytes), mostFiles*listedFileBytes)
}

// readable is the files of a listing that bear on a selection.
type readable struct {
	// files holds the first of so many, which take so much memory.
	files  []*model.File
	count  int
	memory int64
}

func collectReadable(listing iter.Seq[model.File], selection *reading.Selection, memory int64) (readable, error) {
	var found readable
	var lists model.DeleteLists
	var copies slab[model.File]
	var file model.File // It escapes, so all share one.
	for file = range listing {
		switch bears, err := bearsOn(&file, selection, found.count); {
		case err != nil:
			return found, err
		case !bears:
		case found.memory > maxListedBytes:
			return found, model.Refuse(model.Invalid, "the query's files have too many pending deletes: narrow its time range, or ask again when they have finished")
		default:
			found.memory += listedBytes(&file, &lists)
			if found.count++; found.memory <= memory {
				found.files = append(found.files, copies.next())
				*found.files[len(found.files)-1] = file
			}
		}
	}
	return found, nil
}

// listedBytes returns the memory that a file adds to a list. It lets the file share its deletes with the earlier ones.
func listedBytes(file *model.File, lists *model.DeleteLists) int64 {
	return int64(listedFileBytes + lists.Share(file)*pendingDeleteBytes + len(file.Expired)*expiredSpanBytes)
}

var errTooManyFiles = model.Refuse(model.Invalid, "the query reads over %d files: narrow its time range or query a rollup", maxQueryFiles)

// bearsOn reports whether a query that has so many files already must read another. It refuses one that it cannot.
func bearsOn(file *model.File, selection *reading.Selection, already int) (bool, error) {
	switch {
	case reading.AllHidden(file):
		return false, nil
	case !host.Owns(*file):
		return false, model.Refuse(ForeignFile, "the query's range holds %s, which the built-in engine did not write and cannot read", file.Key)
	case !selection.MayPick(file):
		return false, nil
	case already == maxQueryFiles:
		return false, errTooManyFiles
	}
	return true, nil
}
