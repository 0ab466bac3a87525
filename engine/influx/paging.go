package influx

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	eval "github.com/influxdata/influxdb/query"

	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// SLIMIT and SOFFSET count a table's series, whether or not they have the field or a point in the time range. So all columns
// get the same series, and pages stay put while the range moves. InfluxDB counts those of each shard by itself, and can
// therefore show a part of a series. Here the series of all the shards that it would read are counted together.

// shards are InfluxDB's by default: weeks that begin on a Monday.
var shards = query.Step{Every: week, Offset: 4 * 24 * time.Hour}

// paged narrows a read's selector to the page of its statement.
func (s *selection) paged(ctx context.Context, r *read, selector query.Selector) (query.Selector, error) {
	counted := selector
	counted.Span = model.Span{Min: shards.Of(selector.Span.Min).Min, Max: shards.Of(selector.Span.Max).Max}
	groups, err := s.groupsOf(ctx, r, counted)
	ids := map[pagingKey][]string{}
	for id, tags := range groups {
		key := pagingKeyOf(tags.Subset(r.pagedTags))
		ids[key] = append(ids[key], id)
	}
	keys := slices.SortedFunc(maps.Keys(ids), func(a, b pagingKey) int { return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.id, b.id)) })
	kept := map[string]eval.Tags{}
	for _, key := range paged(keys, r.series) {
		for _, id := range ids[key] {
			kept[id] = groups[id]
		}
	}
	return r.narrowed(selector, kept), err
}

// pagingKey orders groups as InfluxDB does, whatever the order of time: by the tags that they have, and then by their values.
type pagingKey struct{ order, id string }

func pagingKeyOf(tags eval.Tags) pagingKey {
	parts := slices.DeleteFunc(tags.Keys(), func(name string) bool { return tags.Value(name) == "" })
	for _, name := range parts {
		parts = append(parts, tags.Value(name))
	}
	return pagingKey{strings.Join(parts, "|"), tags.ID()}
}
