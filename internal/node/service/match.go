package service

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A search reads files in lots, and ends with the first lot that has a match.
	lotFiles     = 256
	lotBytes     = 64 << 20
	matchTimeout = 5 * time.Second
	// maxCountedFiles is more than can be read in that time.
	maxCountedFiles = 100_000
)

// Match is what a search for a delete's rows found.
type Match struct {
	model.Match
	// Searched counts the files that were read. Those that were not may hold more rows.
	Searched uint64
}

// Match searches files for the rows of a delete, to tell a slip from a delete that takes something. It passes over
// what it cannot read in time: a delete must be possible in a table that is too large to search, or is damaged.
func (s *Service) Match(ctx context.Context, files iter.Seq[model.File], d model.Delete) (found Match) {
	matcher, ok := guard.As[model.Matcher](s.executor)
	if !ok {
		return found
	}
	ctx, cancel := context.WithTimeout(ctx, matchTimeout)
	defer cancel()
	for lot := range lotsOf(files, s.executor.Owns) {
		if match, err := matcher.Match(ctx, s.objects, lot, d); err == nil {
			found.Rows, found.Searched = match.Rows, found.Searched+uint64(len(lot))
			found.Fields = slices.Compact(slices.Sorted(slices.Values(append(found.Fields, match.Fields...))))
		}
		if found.Rows > 0 || ctx.Err() != nil {
			break
		}
	}
	return found
}

// Count returns how many rows some files show, if it can read them in time. It takes at their word those that the
// executor cannot count.
func (s *Service) Count(ctx context.Context, files iter.Seq[model.File]) (rows uint64, ok bool) {
	counter, counts := guard.As[model.Counter](s.executor)
	var owned []model.File
	for file := range files {
		if !counts || !s.executor.Owns(file) {
			rows += file.Rows
		} else if owned = append(owned, file); len(owned) > maxCountedFiles {
			return 0, false
		}
	}
	if len(owned) == 0 {
		return rows, true
	}
	ctx, cancel := context.WithTimeout(ctx, matchTimeout)
	defer cancel()
	counted, err := counter.Count(ctx, s.objects, owned)
	return rows + counted, err == nil
}

func lotsOf(files iter.Seq[model.File], wanted func(model.File) bool) iter.Seq[[]model.File] {
	return func(yield func([]model.File) bool) {
		var lot []model.File
		var bytes uint64
		for file := range files {
			if !wanted(file) {
				continue
			}
			if lot, bytes = append(lot, file), bytes+file.Bytes; len(lot) == lotFiles || bytes >= lotBytes {
				if !yield(lot) {
					return
				}
				lot, bytes = nil, 0
			}
		}
		if len(lot) > 0 {
			yield(lot)
		}
	}
}
