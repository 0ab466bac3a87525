package tables

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// To look at each of fewDeletes is as quick as to use an index.
	fewDeletes = 32
	// mostShared bounds the shared lists of one table, each of which is about as long as its deletes.
	mostShared = 8
)

// deleteIndex spares a table with days of hidden deletes a look at each for every file. It belongs to one list of pending
// deletes, is made when it is first needed, and is never stored. Views share it, so it is safe for concurrent use.
type deleteIndex struct {
	once sync.Once
	// spans has that of each delete, and unusual the places of those that are not plain.
	spans   []model.Span
	unusual []int

	mu sync.Mutex
	// shared has its lists by the places of the deletes that each leaves out.
	shared map[string]*model.SharedDeletes
}

// isPlain reports whether a delete is hidden, and takes every row that it matches from the files before it.
func (d *PendingDelete) isPlain() bool {
	return d.Revocable && d.Shard == nil && d.Record.After == 0 && len(d.Record.Spared) == 0
}

// setDeletes takes a list that nobody changes afterwards, other than by appending.
func (h *hiding) setDeletes(deletes []PendingDelete) {
	if h.Deletes, h.index = deletes, nil; len(deletes) > 0 {
		h.index = &deleteIndex{}
	}
}

func (h *hiding) indexed() *deleteIndex {
	x := h.index
	x.once.Do(func() {
		x.spans = make([]model.Span, len(h.Deletes))
		for i := range h.Deletes {
			if x.spans[i] = h.Deletes[i].Span; !h.Deletes[i].isPlain() {
				x.unusual = append(x.unusual, i)
			}
		}
	})
	return x
}

// placeAfter returns that of the first delete after an index.
func (h *hiding) placeAfter(index uint64) int { return len(h.Deletes) - len(h.deletesAfter(index)) }

// laterWithin yields the deletes after an index that overlap a span, oldest first.
func (h *hiding) laterWithin(index uint64, span model.Span) iter.Seq[*PendingDelete] {
	return func(yield func(*PendingDelete) bool) {
		first := h.placeAfter(index)
		if len(h.Deletes)-first <= fewDeletes {
			for i := first; i < len(h.Deletes); i++ {
				if h.Deletes[i].Span.Overlaps(span) && !yield(&h.Deletes[i]) {
					return
				}
			}
			return
		}
		for i, theirs := range h.indexed().spans[first:] {
			if theirs.Overlaps(span) && !yield(&h.Deletes[first+i]) {
				return
			}
		}
	}
}

// earlierWithin yields the deletes up to an index that overlap a span, newest first.
func (h *hiding) earlierWithin(index uint64, span model.Span) iter.Seq[*PendingDelete] {
	return func(yield func(*PendingDelete) bool) {
		end := h.placeAfter(index)
		if end == 0 {
			return
		}
		for i, theirs := range slices.Backward(h.indexed().spans[:end]) {
			if theirs.Overlaps(span) && !yield(&h.Deletes[i]) {
				return
			}
		}
	}
}

// unusualAfter yields the deletes after an index that are not plain, with their places.
func (h *hiding) unusualAfter(index uint64) iter.Seq2[int, *PendingDelete] {
	return func(yield func(int, *PendingDelete) bool) {
		first := h.placeAfter(index)
		if first == len(h.Deletes) {
			return
		}
		places := h.indexed().unusual
		from, _ := slices.BinarySearch(places, first)
		for _, i := range places[from:] {
			if !yield(i, &h.Deletes[i]) {
				return
			}
		}
	}
}

// FinalDeletes yields, in order, the pending deletes that are work for a job, with their places in Deletes.
func (h *hiding) FinalDeletes() iter.Seq2[int, *PendingDelete] {
	return func(yield func(int, *PendingDelete) bool) {
		for i, d := range h.unusualAfter(0) {
			if !d.Revocable && !yield(i, d) {
				return
			}
		}
	}
}

// AnnotateShared is Annotate as Selection.Sharing allows it, in a time that does not grow with the hidden deletes. It
// reports false, and does nothing, if the file is better off with a list of its own.
func (h *hiding) AnnotateShared(f *model.File) bool {
	later := h.deletesAfter(f.Seen())
	if len(later) <= fewDeletes {
		return false
	}
	var leftOut []int
	for i, d := range h.unusualAfter(f.Seen()) {
		if d.Span.Overlaps(f.Span) && d.exempts(f) {
			leftOut = append(leftOut, i)
		}
	}
	shared := h.sharedWithout(leftOut)
	if shared == nil {
		return false
	}
	f.Shared, f.PendingDeletes, f.Expired = shared, shared.List[len(h.Deletes)-len(later):], h.expiredOf(f)
	return true
}

// sharedWithout returns the list of all deletes but those at some places, or nil if the table has too many lists.
func (h *hiding) sharedWithout(places []int) *model.SharedDeletes {
	var key []byte
	for _, place := range places {
		key = binary.AppendUvarint(key, uint64(place))
	}
	x := h.index
	x.mu.Lock()
	defer x.mu.Unlock()
	if shared := x.shared[string(key)]; shared != nil || len(x.shared) == mostShared {
		return shared
	}
	shared := &model.SharedDeletes{List: make([]model.Delete, 0, len(h.Deletes)-len(places))}
	for i := range h.Deletes {
		if _, isLeftOut := slices.BinarySearch(places, i); !isLeftOut {
			shared.List = append(shared.List, h.Deletes[i].Delete)
		}
	}
	if x.shared == nil {
		x.shared = map[string]*model.SharedDeletes{}
	}
	x.shared[string(key)] = shared
	return shared
}
