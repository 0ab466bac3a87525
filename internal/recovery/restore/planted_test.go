package restore_test

import (
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
)

// plants are bugs that restores have had.
var plants = []struct{ name, file, old, replacement string }{
	{"a backup places no hold", "begin.go", "if !r.Lossless {", "if !r.Lossless && !r.ofBackup {"},
	{"a broken archive places no hold", "begin.go", "if !r.Lossless {", "if !r.Lossless && r.Archived {"},
	{"a hold goes by the clock", "begin.go", "\tr.coverHeld()\n", ""},
	{"a copy offers the index before its last merge", "objects.go", "lacking = slices.Concat(gone,", "lacking, _ = nil, slices.Concat(gone,"},
	{"a damaged last segment passes for the end", "source.go", "unread != nil && last.state", "false && last.state"},
}

func TestTheSeededRestoresFindPlantedBugs(t *testing.T) {
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			patched := patch.New(t)
			patched.Replace(p.file, p.old, p.replacement)
			need.Long(t)
			output := patched.Test("-run", "^TestSeededRestoresGiveThePointsOfTheModel$", ".")
			found := strings.Count(output, "--- FAIL: TestSeededRestoresGiveThePointsOfTheModel/seed")
			if found == 0 {
				t.Fatalf("it was not found:\n%s", output)
			}
			t.Logf("%d of %d seeds found it", found, wanderSeeds)
		})
	}
}
