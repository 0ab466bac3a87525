package history

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
)

// drawDetailed takes turns between the histories that have restores and those that have undos.
func drawDetailed(seed uint64) History {
	if h := Draw(seed); seed%4 < 2 && !h.level().NeedsConversion() {
		return WithDetails(h, seed)
	}
	return WithDetails(DrawUndone(seed), seed)
}

func TestAFewHistoriesWithDetails(t *testing.T) { search(t, drawDetailed, 1, 4) }

func TestHistoriesWithDetails(t *testing.T) {
	need.Long(t)
	searchFor(t, drawDetailed, "a rollup shows details", undoIsDone, "restore")
}

const detailCode = "engine/internal/detail/"

var detailPlants = []plant{
	{"late points are taken in the order in which they come", "shows no details", []edit{
		{detailCode + "loose.go", "	l.sort()\n", ""},
	}},
	{"the area between two windows is left out", "for the integral", []edit{
		{detailCode + "stretch.go", "	if !s.extend(kind, next.First) {", "	defer func(area float64) { s.Area = area }(s.Area + next.Area)\nif !s.extend(kind, next.First) {"},
	}},
	{"a state lasts up to its point, and not from it", "for the time in state", []edit{
		{detailCode + "stretch.go", "State{s.Last.Identity(), gap}", "State{next.Identity(), gap}"},
	}},
	{"a slot that is counted again keeps its overwritten and deleted points", "shows no details", []edit{
		{"engine/internal/tally/sums.go", "		s.forgetDetails(f, slots)\n", ""},
	}},
	{"a window that lacks a detail goes unnoticed", "for the integral|for the time in state|for the percentile", []edit{
		{detailCode + "detail.go", "	case r == nil:\n		return count == 0", "	case r == nil:\n		return kind != points.Sketch || count == 0"},
		{detailCode + "detail.go", "case r.count != count:", "case r.count != count && kind == points.Sketch:"},
		{"engine/internal/query/lacks.go", "how.Detail != 0 && !row", "how.Detail == points.Sketch && row.Detail == nil && !row"},
	}},
	{"a late point is added to a window that has details", "shows no details", []edit{
		{rules + "addition.go", "return link.Details != nil", "return false"},
	}},
	{"a sketch is too coarse", "for the percentile", []edit{
		{detailCode + "sketch.go", "accuracy = 0.0049", "accuracy = 0.049"},
	}},
}

func TestPlantedBugsOfDetailsAreFound(t *testing.T) {
	for i, p := range detailPlants {
		t.Run(p.name, func(t *testing.T) {
			patched := patch.New(t)
			for _, e := range p.edits {
				patched.Replace(filepath.Join("..", "..", "..", e.file), e.old, e.replacement)
			}
			need.Long(t)
			if i > 0 && !*everyPlant {
				t.Parallel()
				patched.Compile()
				t.Skip("run with -plants")
			}
			output := patched.Test("-run", "^TestHistoriesWithDetails$", ".", "-seeds", "2000", "-failures", "1", "-shrink=false", "-fault", p.fault)
			found := regexp.MustCompile(`seed \d+: .*`).FindString(output)
			if found == "" {
				t.Fatalf("it was not found:\n%s", output)
			}
			t.Log(found)
		})
	}
}
