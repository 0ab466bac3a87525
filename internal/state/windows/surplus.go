package windows

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Series holds the series that carry the tags of one of some deletes. If it is empty, it holds all. It is never changed in place.
type Series []*logpb.RowDelete

// A Series that would pass maxDeletes comes to hold all series.
const maxDeletes = 32

// SeriesOf returns those that a delete picks, as far as a rollup's rows tell.
func SeriesOf(d *logpb.RowDelete) Series {
	if len(d.Tags) == 0 || d.Opaque || d.Tags[0].Key != "" {
		return nil
	}
	return Series{{Tags: d.Tags}}
}

func (s Series) union(other Series) Series {
	all := slices.Clip(s)
	for _, d := range other {
		if !slices.ContainsFunc(s, func(known *logpb.RowDelete) bool { return proto.Equal(known, d) }) {
			all = append(all, d)
		}
	}
	if len(s) == 0 || len(other) == 0 || len(all) > maxDeletes {
		return nil
	}
	return all
}

// Tags returns those of each delete.
func (s Series) Tags() (all []map[string]string) {
	for _, d := range s {
		tags := map[string]string{}
		for _, tag := range d.Tags {
			tags[tag.Name] = tag.Value
		}
		all = append(all, tags)
	}
	return all
}

// Kept takes a span whose windows may go on counting points of some series that have been deleted or overwritten.
func (r *Record) Kept(span model.Span, of Series) {
	if r.surplus.Len() > 0 {
		of = r.surplusOf.union(of)
	}
	r.surplusOf = of
	r.surplus.Add(r.align(span))
}

// Outlived takes a span whose windows count only the points of a table that has been dropped.
func (r *Record) Outlived(span model.Span) { r.dropped.Add(r.align(span)) }

// Inherit takes whole windows that have been made again, and so count what their source does. That has no record if it is raw.
func (r *Record) Inherit(span model.Span, source *Record) {
	for current := range r.dirty.Gaps(span, r.size) {
		r.surplus.Cut(current)
	}
	r.dropped.Cut(span)
	if source == nil {
		return
	}
	for surplus := range source.surplus.Spans(span) {
		r.Kept(surplus, source.surplusOf)
	}
	if source.dropped.Overlaps(span) {
		others := spans.TimelineOf(source.dropped.Gaps(span, 1))
		r.dropped.AddAll(others.Gaps(span, r.size))
	}
}
