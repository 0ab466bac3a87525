package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Compaction merges small files within slots of time that widen as they end. A busy table reaches
// full size in its first merge, and a quiet one in its last.
var slotWidths = []time.Duration{10 * time.Second, time.Minute, 10 * time.Minute, time.Hour}

const (
	// The most that one merge reads. A file with half of the bytes or rows is of full size.
	mergeBytes = 48 << 20
	mergeRows  = 4 << 20
	mergeFiles = 1000

	// quietPeriod without a new file suggests that a slot has all it will get.
	quietPeriod = 2 * time.Second
	// A slot that has not ended is merged when it has several files and is quiet, or is crowded.
	severalFiles = 8
	crowdedFiles = mergeFiles / 2
	// A file of up to trivialBytes is cheap to rewrite for the sake of a far smaller one.
	trivialBytes = 1 << 20
	// revisionPeriod keeps new rollups apart, since late data replaces a file more cheaply whole.
	revisionPeriod = 10 * time.Minute
)

// pickMerge chooses among files that are in order of time.
func pickMerge(now time.Time, cutoff int64, files []model.File) []model.File {
	files = slices.DeleteFunc(slices.Clone(files), func(f model.File) bool {
		return f.Bytes >= mergeBytes/2 || f.Rows >= mergeRows/2 || f.Span.Max < cutoff ||
			f.Shard == model.RollupShard && age(now, f) < revisionPeriod
	})
	for _, width := range slotWidths {
		// A file expires with its newest row, so a wide one would outlive a short retention.
		if now.Add(-2*width).UnixNano() < cutoff {
			break
		}
		for _, slot := range slots(files, width) {
			if !ripe(now, width, slot) {
				continue
			}
			if merge := worthMerging(slot); len(merge) > 1 {
				return merge
			}
		}
	}
	return nil
}

// slots groups the files that are no longer than the width by the slot in which they begin.
func slots(files []model.File, width time.Duration) (groups [][]model.File) {
	var current int64
	for _, file := range files {
		if uint64(file.Span.Max-file.Span.Min) > uint64(width) {
			continue
		}
		if start := points.WindowStart(file.Span.Min, width); len(groups) == 0 || start != current {
			groups, current = append(groups, nil), start
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], file)
	}
	return groups
}

func ripe(now time.Time, width time.Duration, slot []model.File) bool {
	quiet := !slices.ContainsFunc(slot, func(f model.File) bool { return age(now, f) < quietPeriod })
	ended := points.WindowStart(slot[0].Span.Min, width) < points.WindowStart(now.UnixNano(), width)
	return quiet && (ended || len(slot) >= severalFiles) || len(slot) >= crowdedFiles
}

// worthMerging returns the first files that fit one merge, less any that dwarf the rest. Otherwise
// a trickle of late data would rewrite a large file once for each arrival.
func worthMerging(slot []model.File) []model.File {
	var merge []model.File
	var bytes, rows uint64
	for _, file := range slot {
		if bytes+file.Bytes > mergeBytes || rows+file.Rows > mergeRows || len(merge) == mergeFiles {
			break
		}
		merge, bytes, rows = append(merge, file), bytes+file.Bytes, rows+file.Rows
	}
	slices.SortStableFunc(merge, func(a, b model.File) int { return cmp.Compare(b.Bytes, a.Bytes) })
	for len(merge) > 0 && merge[0].Bytes > max(trivialBytes, 3*(bytes-merge[0].Bytes)) {
		merge, bytes = merge[1:], bytes-merge[0].Bytes
	}
	return merge
}

func age(now time.Time, file model.File) time.Duration { return now.Sub(file.ID.Timestamp()) }
