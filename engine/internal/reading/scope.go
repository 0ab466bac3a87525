package reading

import (
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// Confine makes every read through the access pass over the series outside a scope, and keeps its results apart from
// those of other scopes. Call it before the first read.
func (a *Access) Confine(scope model.Scope) { a.carried, a.scopeKey = scope.Tags, scope.SeriesKey() }

// narrow returns the Tags of a selection that stays within the scope, or false if no series can be in both.
func (a *Access) narrow(asked map[string][]string) (_ map[string][]string, possible bool) {
	if len(a.carried) == 0 {
		return asked, true
	}
	for name, value := range a.carried {
		if values, named := asked[name]; named && !slices.Contains(values, value) {
			return nil, false
		}
	}
	both := map[string][]string{}
	maps.Copy(both, asked)
	maps.Copy(both, Exactly(a.carried))
	return both, true
}

func (a *Access) resultKey(key string) entryKey {
	return entryKey{result: a.scopeKey + key, offset: resultOffset}
}
