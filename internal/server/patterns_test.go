package server

import (
	"fmt"
	"net/http"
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
