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
	// byTag holds each delete that names a value under one such tag and value, and others the rest.
	byTag  map[namedTag]map[string][]*model.Delete
	others []*model.Delete
}

// namedTag is a tag, and the key under which some deletes have the hashes of its values, if they do.
type namedTag struct{ name, key string }

// For returns the hider of a file. That is h itself if the file shares its lists, as most in a listing do.
func (h *Hider) For(file *model.File) *Hider {
	switch {
	case len(file.PendingDeletes)+len(file.Expired) == 0:
		return nil
	case h != nil && SameList(h.deletes, file.PendingDeletes) && slices.Equal(h.expired, file.Expired):
		return h
	}
	return NewHider(file.PendingDeletes, file.Expired)
}

// SameList reports whether the two are one in memory.
func SameList(a, b []model.Delete) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// NewHider keeps the lists.
func NewHider(deletes []model.Delete, expired []model.Span) *Hider {
	h := &Hider{deletes: deletes, expired: expired, byTag: map[namedTag]map[string][]*model.Delete{}}
	spans := slices.Clone(expired)
	for i := range deletes {
		switch d := &deletes[i]; {
		case len(d.Tags) == 0 && d.Striping.All():
			spans = append(spans, d.Span)
		case !h.index(d):
			h.others = append(h.others, d)
		}
	}
	slices.SortFunc(spans, func(a, b model.Span) int { return cmp.Compare(a.Min, b.Min) })
	for _, span := range spans {
		if last := len(h.everywhere) - 1; last >= 0 && h.everywhere[last].Overlaps(span) {
			h.everywhere[last].Max = max(h.everywhere[last].Max, span.Max)
		} else {
			h.everywhere = append(h.everywhere, span)
		}
	}
	return h
}

// index files a delete under whichever of its values has the fewest so far.
func (h *Hider) index(d *model.Delete) (indexed bool) {
	var tag namedTag
	var value string
	for name, v := range d.Tags {
		if t := (namedTag{name, d.TagKey}); v != "" && (!indexed || len(h.byTag[t][v]) < len(h.byTag[tag][value])) {
			tag, value, indexed = t, v, true
		}
	}
	if indexed {
		if h.byTag[tag] == nil {
			h.byTag[tag] = map[string][]*model.Delete{}
		}
		h.byTag[tag][value] = append(h.byTag[tag][value], d)
	}
	return indexed
}

// Touches reports whether something hides a series at some time within a span.
func (h *Hider) Touches(series points.Series, within model.Span) bool {
	touches := func(d *model.Delete) bool { return applies(d, within, series.Tag) }
	for named, byValue := range h.byTag {
		if slices.ContainsFunc(byValue[model.HashTag(named.key, series.Tag(named.name))], touches) {
			return true
		}
	}
	return len(overlapping(h.everywhere, within)) > 0 || slices.ContainsFunc(h.others, touches)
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

// in returns nil if no part does.
func (h *Hider) in(v *points.Vectors, span model.Span) *groupHider {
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
		tag, _ := v.Tag(named.name)
		t := tagDeletes{tag.Of, make([]bool, len(tag.Values)), map[int32][]*model.Delete{}}
		for i, value := range tag.Values {
			if deletes := byValue[model.HashTag(named.key, value)]; deletes != nil {
				t.named[i], t.deletes[int32(i)] = true, deletes
			}
		}
		if len(t.deletes) > 0 {
			g.tags = append(g.tags, t)
		}
	}
	if len(g.everywhere)+len(g.others)+len(g.tags) == 0 {
		return nil
	}
	return g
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
