package server

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

func TestAStarIsAPatternOrIsRefused(t *testing.T) {
	retain := func(table string) string {
		return fmt.Sprintf(`{"id":%q,"table":%q,"keep":"60s"}`, model.NewID(), table)
	}
	old := startAt(t, level.Six)
	old.maintain("SetRetention", retain("*"), http.StatusBadRequest, "upgrade finish")
	old.add("a*", 1)
	old.maintain("SetRetention", retain("a*"), http.StatusOK)

	r := start(t)
	r.maintain("SetRetention", retain("*_raw"), http.StatusBadRequest, "at its end")
	r.maintain("SetRetention", retain("*"), http.StatusOK)
	r.maintain("ListPolicies", "{}", http.StatusOK, `"pattern"`)
}

func TestStatusNamesATableThatItsPatternCouldNotServe(t *testing.T) {
	r := start(t)
	order := func(method, table, rest string) {
		t.Helper()
		r.reading().maintain(method, fmt.Sprintf(`{"id":%q,"table":%q%s}`, model.NewID(), table, rest), http.StatusOK)
	}
	expect := func(want ...string) {
		t.Helper()
		var named []string
		for _, p := range r.getStatus().Problems {
			if p.Kind == "pattern_missed" {
				named = append(named, strings.Split(p.Message, `"`)[1])
			}
		}
		if !slices.Equal(named, want) {
			t.Errorf("status names %q, want %q", named, want)
		}
	}
	for _, table := range []string{"wind_a_1h", "wind_b_1h", "wind_old", "wind_dropped"} {
		r.add(table, 1)
	}
	order("SetRollup", "wind*", `,"into":"wind*_1h","window":"3600s"`)
	order("DropTable", "wind_dropped", "")
	expect()
	for _, table := range []string{"wind_a", "wind_b", "wind_c", "wind_old", "wind_dropped", "sun"} {
		r.add(table, 1)
	}
	expect("wind_a", "wind_b", "wind_dropped")

	order("SetRollup", "wind_a", `,"into":"hours_of_a","window":"3600s"`)
	order("ClearPolicy", "wind_b", `,"kind":"retention"`)
	order("ClearPolicy", "wind_dropped", `,"kind":"retention"`)
	r.add("wind_b", 1)
	r.add("wind_dropped", 1)
	expect()
}
