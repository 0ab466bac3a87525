package cli

import (
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
)

// A cluster that dies under load nearly always leaves an object that no commit names.
func TestARestoreSaysWhetherItHasEveryCommitBesideAStrayObject(t *testing.T) {
	for everyCommit, want := range map[bool]string{true: "it has every commit", false: "may be lost"} {
		var out strings.Builder
		printPlan(&out, past.Report{Archived: true, Lossless: true, EveryCommit: everyCommit, Unaccounted: []past.Object{{Key: "stray"}}}, false)
		if !strings.Contains(out.String(), want) {
			t.Errorf("it does not say %q:\n%s", want, &out)
		}
	}
}
