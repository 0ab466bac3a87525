package history

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
)

func TestHistoriesWithPatterns(t *testing.T) {
	need.Long(t)
	searchFor(t, DrawPatterns, "pattern", "restore", "disaster")
}

func TestPlantedBugsOfPatternsAreFound(t *testing.T) {
	for i, p := range []struct{ name, old, replacement string }{
		{"a table that exists gets a pattern's retention", `t.Origin == "" && t.Schema == nil &&`, `t.Origin == "" &&`},
		{"a new table gets its retention and no rollup", "range slices.Collect(s.fed(heir.pattern)) {", "range slices.Collect(s.fed(heir.pattern))[:0] {"},
		{"the shortest pattern wins", "for length := min(len(table), model.MaxTableBytes); length >= 0; length-- {", "for length := range len(table) + 1 {"},
	} {
		t.Run(p.name, func(t *testing.T) {
			patched, file := patch.New(t), filepath.Join("..", "..", "state", "tables", "patterns.go")
			if patched.Replace(file, p.old, p.replacement); i == 0 { // Two checks each prevent that.
				patched.Replace(file, "pattern != nil && !hasFiles(files, table, model.AllTime()) {", "pattern != nil {")
			}
			need.Long(t)
			if i > 0 && !*everyPlant {
				t.Skip("run with -plants")
			}
			output := patched.Test("-run", "^TestHistoriesWithPatterns$", ".", "-seeds", "2000", "-failures", "1", "-shrink=false")
			found := regexp.MustCompile(`seed \d+: .*`).FindString(output)
			if found == "" {
				t.Fatalf("it was not found:\n%s", output)
			}
			t.Log(found)
		})
	}
}
