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
