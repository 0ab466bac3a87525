package reading

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Hider finds the deletes and expiries that bear on a series, without trying each. It is nil if there are none.
type Hider struct {
	deletes []model.Delete
	expired []model.Span

	// everywhere holds the spans that are hidden in all series, apart and in order.
	everywhere []model.Span
	// ofAll holds the deletes among those.
	ofAll []*model.Delete
	// byTag holds each delete that names a value, and others the rest. Those of byTag from before the index from do not count.
	byTag  tagIndex
	from   uint64
	others []*model.Delete
	// digest is only set if byTag is shared.
	digest uint64
}

// tagIndex holds deletes under one of the tags and values that each names.
type tagIndex map[namedTag]map[string][]*model.Delete

// namedTag is a tag, and the key under which some deletes have the hashes of its values, if they do.
type namedTag struct{ name, key string }

// For returns the hider of a file. That is h itself if the file shares its lists, as most in a listing do.
func (h *Hider) For(file *model.File) *Hider {
	switch shared, isShared := sharedHider(file); {
	case len(file.PendingDeletes)+len(file.Expired) == 0:
		return nil
	case isShared && len(file.Expired) == 0:
		return shared
	case isShared:
		both := *cmp.Or(shared, &Hider{})
		both.everywhere = joined(slices.Concat(both.everywhere, file.Expired))
		return &both
	case h != nil && SameList(h.deletes, file.PendingDeletes) && slices.Equal(h.expired, file.Expired):
		return h
	}
	return NewHider(file.PendingDeletes, file.Expired)
}

// SameList reports whether the two are one in memory.
func SameList(a, b []model.Delete) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// NewHider keeps the lists.
func NewHider(deletes []model.Delete, expired []model.Span) *Hider {
	h := &Hider{deletes: deletes, expired: expired, byTag: tagIndex{}}
	spans := slices.Clone(expired)
	for i := range deletes {
		switch d := &deletes[i]; {
		case takesAllSeries(d):
			spans, h.ofAll = append(spans, d.Span), append(h.ofAll, d)
		case !h.byTag.add(d):
			h.others = append(h.others, d)
		}
	}
	h.everywhere = joined(spans)
	return h
}

func takesAllSeries(d *model.Delete) bool { return len(d.Tags) == 0 && d.Striping.All() }

// joined writes over some spans, and returns their union in order.
func joined(spans []model.Span) []model.Span {
	slices.SortFunc(spans, func(a, b model.Span) int { return cmp.Compare(a.Min, b.Min) })
	union := spans[:0]
	for _, span := range spans {
		if last := len(union) - 1; last >= 0 && union[last].Overlaps(span) {
			union[last].Max = max(union[last].Max, span.Max)
		} else {
			union = append(union, span)
		}
	}
	return union
}

// add files a delete under whichever of its values has the fewest so far. It reports false if that names none.
func (x tagIndex) add(d *model.Delete) (added bool) {
	var tag namedTag
	var value string
	for name, v := range d.Tags {
		if t := (namedTag{name, d.TagKey}); v != "" && (!added || len(x[t][v]) < len(x[tag][value])) {
			tag, value, added = t, v, true
		}
	}
	if added {
		if x[tag] == nil {
			x[tag] = map[string][]*model.Delete{}
		}
		x[tag][value] = append(x[tag][value], d)
	}
	return added
}

// counted returns those that count among the deletes of one value, which are in the order of the log if any does not.
func (h *Hider) counted(deletes []*model.Delete) []*model.Delete {
	return deletes[sort.Search(len(deletes), func(i int) bool { return deletes[i].Index >= h.from }):]
}

// Touches reports whether something hides a series at some time within a span.
func (h *Hider) Touches(series points.Series, within model.Span) bool {
	touches := func(d *model.Delete) bool { return applies(d, within, series.Tag) }
	for named, byValue := range h.byTag {
		if slices.ContainsFunc(h.counted(byValue[model.HashTag(named.key, series.Tag(named.name))]), touches) {
			return true
		}
	}
	return len(overlapping(h.everywhere, within)) > 0 || slices.ContainsFunc(h.others, touches)
}

// DeletesOf returns those that pick a series, in the order of the log.
func (h *Hider) DeletesOf(series points.Series) []*model.Delete {
	deletes := slices.Concat(h.ofAll, h.others)
	for named, byValue := range h.byTag {
		deletes = append(deletes, h.counted(byValue[model.HashTag(named.key, series.Tag(named.name))])...)
	}
	deletes = slices.DeleteFunc(deletes, func(d *model.Delete) bool { return !d.Hides(d.Span.Min, series.Tag) })
	slices.SortFunc(deletes, func(a, b *model.Delete) int { return cmp.Compare(a.Index, b.Index) })
	return deletes
}

func applies(d *model.Delete, within model.Span, tag func(name string) string) bool {
	return d.Span.Overlaps(within) && d.Hides(d.Span.Min, tag)
}

func overlapping(spans []model.Span, within model.Span) []model.Span {
	spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].Max >= within.Min }):]
	return spans[:sort.Search(len(spans), func(i int) bool { return spans[i].Min > within.Max })]
}

// groupHider is the part of a hider that bears on one row group.
type groupHider struct {
	vectors    *points.Vectors
	everywhere []model.Span
	others     []*model.Delete
	tags       []tagDeletes
}

// tagDeletes holds the deletes that name the entries of a tag's dictionary, and marks those entries.
type tagDeletes struct {
	of      []int32
	named   []bool
	deletes map[int32][]*model.Delete
}

// in returns nil if no part bears on some runs of the group.
func (h *Hider) in(v *points.Vectors, runs []Run, span model.Span) *groupHider {
	if h == nil {
		return nil
	}
	g := &groupHider{vectors: v, everywhere: overlapping(h.everywhere, span)}
	for _, d := range h.others {
		if d.Span.Overlaps(span) {
			g.others = append(g.others, d)
		}
	}
	for named, byValue := range h.byTag {
		if t := h.naming(v, runs, named, byValue); len(t.deletes) > 0 {
			g.tags = append(g.tags, t)
		}
	}
	if len(g.everywhere)+len(g.others)+len(g.tags) == 0 {
		return nil
	}
	return g
}

// naming looks up each value of a tag that one of some runs has.
func (h *Hider) naming(v *points.Vectors, runs []Run, named namedTag, byValue map[string][]*model.Delete) (t tagDeletes) {
	tag, _ := v.Tag(named.name)
	if len(tag.Values) == 0 {
		return t
	}
	lookUp := func(entry int32) {
		deletes := byValue[model.HashTag(named.key, tag.Values[entry])]
		if deletes = h.counted(deletes); len(deletes) == 0 {
			return
		}
		if t.deletes == nil {
			t = tagDeletes{tag.Of, make([]bool, len(tag.Values)), map[int32][]*model.Delete{}}
		}
		t.named[entry], t.deletes[entry] = true, deletes
	}
	if len(runs) < len(tag.Values) {
		for _, r := range runs {
			lookUp(tag.Of[r.From])
		}
		return t
	}
	for entry := range int32(len(tag.Values)) {
		lookUp(entry)
	}
	return t
}

// appendSpans adds those that are hidden in a row's series and overlap the given one.
func (g *groupHider) appendSpans(spans []model.Span, row uint32, within model.Span) []model.Span {
	if g == nil {
		return spans
	}
	add := func(deletes []*model.Delete) {
		for _, d := range deletes {
			if applies(d, within, func(name string) string { return g.vectors.TagOf(row, name) }) {
				spans = append(spans, d.Span)
			}
		}
	}
	add(g.others)
	for i := range g.tags {
		if tag := &g.tags[i]; tag.named[tag.of[row]] {
			add(tag.deletes[tag.of[row]])
		}
	}
	if len(g.everywhere) == 0 {
		return spans
	}
	return append(spans, overlapping(g.everywhere, within)...)
}
