package adoption

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// At level 5 a folder "name=NULL" always gave its tag the value NULL. From level 6 it may mean no value, so a table that has
// rows of both would have two series for one.

const nullValue = "NULL"

// matchedAtOnce is how many files are searched together for a row with that value.
const matchedAtOnce = 256

// findNullValues returns the tags of model.OriginalTask.NullIsValue. Only the table's rows can tell, since a deleted original
// leaves nothing but its key. They are read only if an earlier release may have adopted such a folder.
func (r *run) findNullValues(ctx context.Context, view *state.View, objects []*listed) (tags []string, _ error) {
	for _, tag := range r.Mapping.Tags {
		isInFolder := func(o *listed) bool { return o.outcome == adoptable && hasNullFolder(o.Key, tag) }
		if !slices.ContainsFunc(objects, isInFolder) || !r.hasAdoptedNullFolder(view, tag) {
			continue
		}
		found, err := r.hasNullValue(ctx, view, tag)
		if err != nil {
			return nil, bucketFailure(err)
		}
		if found {
			tags = append(tags, tag)
		}
	}
	return tags, nil
}

func hasNullFolder(key, tag string) bool {
	return strings.Contains("/"+key, "/"+tag+"="+nullValue+"/")
}

// hasAdoptedNullFolder passes over the files that have the run's stamp, which no earlier release gave.
func (r *run) hasAdoptedNullFolder(view *state.View, tag string) bool {
	isEarlier := func(key string) bool {
		alias, _ := model.ParseAlias(key)
		return hasNullFolder(alias.Object, tag) && r.known.mappings.stamp.on(alias.ID) != alias.ID
	}
	for file := range view.Catalog().Outside(r.ownFolder, 0) {
		if file.Table == r.Table && isEarlier(file.Key) {
			return true
		}
	}
	for t := range view.Jobs().Released() {
		if table := t.Burial.GetTable(); (table == r.Table || table == "") && isEarlier(t.Key) {
			return true
		}
	}
	return false
}

func (r *run) hasNullValue(ctx context.Context, view *state.View, tag string) (bool, error) {
	matcher, ok := guard.As[model.Matcher](r.Executor)
	if !ok {
		return false, nil
	}
	wanted := model.Delete{Span: model.AllTime(), Tags: map[string]string{tag: nullValue}}
	var some []model.File
	search := func() (bool, error) {
		match, err := matcher.Match(ctx, r.Store, some, wanted)
		some = nil
		return match.Rows > 0, err
	}
	for file := range view.Files(model.Selection{Table: r.Table, Span: model.AllTime()}) {
		some = append(some, file)
		if len(some) < matchedAtOnce {
			continue
		}
		if found, err := search(); found || err != nil {
			return found, err
		}
	}
	return search()
}
