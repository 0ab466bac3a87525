package foreign

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// A shuffled file that repeats rows leaves each group many rivals even after its survey. The survey then goes on to
// find the overwritten cells themselves, in one walk from the last group to the first, after which no group reads another.

// overwrites holds, for some places in Columns and each group, the stored rows whose cell a later group overwrites.
// A group that has none may have no bitmap.
type overwrites map[int][]points.Bitmap

const (
	// fieldsPerWalk is what one mask holds.
	fieldsPerWalk = 64
	// slotsPerKey is the memory of a walk's key, in the survey's slots. It may always have fewKeys.
	slotsPerKey, fewKeys = 6, 1 << 16
)

func (f *File) knownOverwrites() overwrites {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.overwrites
}

// unresolved returns those of some Columns that are fields, and whose overwrites are not known.
func (f *File) unresolved(columns []int) []int {
	known := f.knownOverwrites()
	return slices.DeleteFunc(slices.Clone(columns), func(i int) bool { return i < f.keys || known[i] != nil })
}

// resolve takes several passes if the repeated rows are too many to hold, each for a share of them.
func (s *Survey) resolve(step Step, fields []int) error {
	w := walk{Survey: s, fields: fields, found: overwrites{}, written: map[rowKey]uint64{}}
	for _, field := range fields {
		w.found[field] = make([]points.Bitmap, len(s.file.Groups))
	}
	groups := s.groupsWithRepeats()
	slices.Reverse(groups)
	passes := s.suspected/max(s.size/slotsPerKey, min(fewKeys, surveySlots)) + 1
	for pass := range passes {
		clear(w.written)
		err := s.visit(step, groups, fields, func(source Source, group int, keys []rowKey) error {
			masks, err := w.presence(source, group)
			if err == nil {
				w.take(group, keys, masks, func(key rowKey) bool { return s.hash(key)%uint64(passes) == uint64(pass) })
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	w.publish()
	return nil
}

func (s *Survey) groupsWithRepeats() (groups []int) {
	for group, rivals := range s.rivals {
		if len(rivals) > 0 || s.suspects[group] != nil {
			groups = append(groups, group)
		}
	}
	return groups
}

// walk finds the overwrites of up to fieldsPerWalk fields. A mask has a bit for each of those.
type walk struct {
	*Survey
	fields []int
	// written holds the fields for which the groups so far have a cell, at each key that an earlier group may have too.
	written map[rowKey]uint64
	found   overwrites
}

// presence returns the mask of each row's cells.
func (w *walk) presence(source Source, group int) ([]uint64, error) {
	g := &w.file.Groups[group]
	masks := make([]uint64, g.Rows)
	var cells storedCells
	for bit, field := range w.fields {
		if err := cells.read(source, g, &w.file.Columns[field], false); err != nil {
			return nil, err
		}
		for row, present := range cells.present {
			if present {
				masks[row] |= 1 << bit
			}
		}
	}
	return masks, nil
}

// take judges all of a group's rows before it notes any, since the Decoder settles the twins within a group.
func (w *walk) take(group int, keys []rowKey, masks []uint64, inPass func(rowKey) bool) {
	for row, key := range keys {
		for mask := w.written[key]; mask != 0; mask &= mask - 1 {
			mark(&w.found[w.fields[bits.TrailingZeros64(mask)]][group], row, len(keys))
		}
	}
	for row := range marked(w.suspects[group]) {
		if inPass(keys[row]) {
			w.written[keys[row]] |= masks[row]
		}
	}
}

// publish lets neighbouring fields share equal bitmaps, as all do that have no null.
func (w *walk) publish() {
	for i, field := range w.fields[1:] {
		if before := w.found[w.fields[i]]; slices.EqualFunc(before, w.found[field], slices.Equal) {
			w.found[field] = before
		}
	}
	w.file.mu.Lock()
	defer w.file.mu.Unlock()
	maps.Copy(w.found, w.file.overwrites)
	w.file.overwrites = w.found
}

// mark sets one of so many rows in a bitmap, which it makes if there is none.
func mark(bitmap *points.Bitmap, row, rows int) {
	if *bitmap == nil {
		*bitmap = bitmap.Reset(rows)
	}
	bitmap.Set(row)
}

func marked(bitmap points.Bitmap) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range bitmap {
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
