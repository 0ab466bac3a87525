package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// slice is a part of a leg whose result is cached by itself.
//
// Its key is a digest of all that the result depends on: the question, the files, and what is hidden in them. A late point,
// a delete, an expiry or a merge changes the key, so a cached result is never out of date and nothing has to remove it.
type slice struct {
	Leg
	files []*model.File
	// key is empty if the result cannot be cached.
	key  string
	kind sliceKind
	// window is the round span around a cutSlice.
	window model.Span
	// uncut is set for a cutSlice that is a batch, and has all of its files' points.
	uncut *slice
	// batches are those of an openSlice.
	batches []slice
}

// sliceKind says how a slice is read.
type sliceKind int

const (
	timeSlice  sliceKind = iota // from its files
	wholeSlice                  // from its files, with no key and straight into the total
	cutSlice                    // from a timeline, to which its key belongs
	openSlice                   // in batches
	batchSlice                  // from its files, with the times of each series
)

// slicesOf lists a leg, and leaves out the spans that have no file.
func (e *execution) slicesOf(ctx context.Context, leg Leg) ([]slice, error) {
	selection, whole := e.selection(leg), e.readsWhole(leg)
	screen := reading.ScreenOf(e.Tags)
	if whole { // Slices must follow from the catalog alone, or a sum would round otherwise on a warm reader.
		screen = e.cache.Screen(e.Tags)
	}
	files, release, err := e.list(ctx, leg.Table, &selection, screen)
	if err != nil {
		return nil, err
	}
	e.releases = append(e.releases, release)
	if err := e.CheckWindowsKnown(ctx, leg.Table); err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, nil
	}
	return cores.Do(ctx, e.seat, func() ([]slice, error) {
		slices.SortStableFunc(files, func(a, b *model.File) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
		if whole {
			return []slice{{Leg: leg, files: files, kind: wholeSlice}}, nil
		}
		// A query of a few series reads little of each file, and has few viewers to share that with.
		if leg.Grain > 1 || hasWindows(files) || len(e.Tags) > 0 || e.Filter != nil || e.Detail != 0 || !e.cacheable() {
			return e.divide(leg, files), nil
		}
		return e.divideRaw(leg, files), nil
	})
}

// A query that names up to fewValues of the tag by which its table is striped reads few series. It reads them again more quickly
// than it could find and add the results of slices, unless it needs over shortLeg of their raw points.
const fewValues, shortLeg = 16, 15 * time.Minute

// readsWhole reports whether a leg is to be one slice, whose result is not kept.
func (e *execution) readsWhole(leg Leg) bool {
	if e.onlyLast() || leg.Grain == 1 && uint64(leg.Span.Max-leg.Span.Min) > uint64(shortLeg) {
		return false
	}
	values, named := e.Tags[e.state.Lineage(leg.Table).StripeTag]
	return named && len(values) <= fewValues
}

func (s *Selector) cacheable() bool { return !s.rehearses && (s.Match == nil || s.MatchKey != "") }

// divideRaw sets apart the ends of a leg, which differ at each refresh.
func (e *execution) divideRaw(leg Leg, files []*model.File) []slice {
	var head, tail []slice
	last, found := openEnd(leg, files)
	if found {
		last.batches = e.batchesOf(last)
	} else {
		last, found = e.cutAt(leg.Span.Max, leg, files)
	}
	if found {
		if tail = []slice{last}; last.Span == leg.Span {
			return tail
		}
		leg.Span.Max = last.Span.Min - 1
	}
	if first, found := e.cutAt(leg.Span.Min, leg, files); found {
		if head = []slice{first}; first.Span == leg.Span {
			return append(head, tail...)
		}
		leg.Span.Min = first.Span.Max + 1
	}
	return slices.Concat(head, e.divide(leg, overlapping(files, leg.Span)), tail)
}

func overlapping(files []*model.File, span model.Span) []*model.File {
	return slices.DeleteFunc(slices.Clone(files), func(f *model.File) bool { return !f.Span.Overlaps(span) })
}

// divide returns slices of time, given files in order of their start.
func (e *execution) divide(leg Leg, files []*model.File) (parts []slice) {
	extents := make([]planner.Extent, len(files))
	for i, file := range files {
		extents[i] = planner.Extent{Span: file.Span, Bytes: file.Bytes}
	}
	question := e.question(leg, timeSlice)
	var within []*model.File
	var hasher hiddenHasher
	for _, span := range planner.Slices(leg, extents) {
		within = slices.DeleteFunc(slices.Clone(within), func(f *model.File) bool { return f.Span.Max < span.Min })
		for ; len(files) > 0 && files[0].Span.Min <= span.Max; files = files[1:] {
			within = append(within, files[0])
		}
		if len(within) == 0 {
			continue
		}
		part := slice{Leg: Leg{Table: leg.Table, Grain: leg.Grain, Span: filledPart(span, leg, within)}, files: within}
		if e.cacheable() {
			part.key = hasher.keyOf(question, part.Span, within)
		}
		parts = append(parts, part)
	}
	return parts
}

// question spells all that a result depends on, but for its span and its files.
func (e *execution) question(leg Leg, kind sliceKind) []byte {
	return fmt.Appendf(nil, "%d %q %q %q %q %q %d %d %q %d %d %t %d %d;", kind, e.Fields, e.Tags, e.MatchKey, e.filterKey(), e.GroupBy,
		e.Step.Every, e.Step.Offset, e.Step.Location, e.Needs, e.Detail, e.SkipsTexts, leg.Grain, e.state.Lineage(leg.Table).RoundedUntil)
}

// filledPart trims a span to its files, which are in order, so that an end of the range beyond them does not change a key.
func filledPart(span model.Span, leg Leg, files []*model.File) model.Span {
	last := slices.MaxFunc(files, func(a, b *model.File) int { return cmp.Compare(a.Span.Max, b.Span.Max) })
	return model.Span{
		Min: max(span.Min, points.WindowStart(files[0].Span.Min, leg.Grain)),
		Max: min(span.Max, points.WindowEnd(last.Span.Max, leg.Grain)),
	}
}

func (h *hiddenHasher) keyOf(question []byte, span model.Span, files []*model.File) string {
	text := binary.AppendVarint(binary.AppendVarint(slices.Clip(question), span.Min), span.Max)
	for _, file := range files {
		text = binary.LittleEndian.AppendUint64(append(text, file.ID[:]...), h.hash(file))
	}
	digest := sha256.Sum256(text)
	return string(digest[:])
}

var hiddenSeed = maphash.MakeSeed()

// hiddenHasher remembers the last list of deletes, which most files of a listing share.
type hiddenHasher struct {
	deletes   []model.Delete
	ofDeletes uint64
}

// hash covers a file's index, its pending deletes and its expired spans.
func (h *hiddenHasher) hash(file *model.File) uint64 {
	if !reading.SameList(h.deletes, file.PendingDeletes) || file.Shared != nil { // A shared list's digest goes by the file's span.
		h.deletes, h.ofDeletes = file.PendingDeletes, reading.DeletesDigest(file)
	}
	sum := chain(h.ofDeletes, file.Index)
	for _, span := range file.Expired {
		sum = chain(sum, span)
	}
	return sum
}

// chain extends a hash by a value.
func chain[T comparable](sum uint64, value T) uint64 {
	return maphash.Comparable(hiddenSeed, [2]uint64{sum, maphash.Comparable(hiddenSeed, value)})
}
