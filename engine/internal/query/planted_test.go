package query

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
)

// firstSeeds begins the search for a plant that shows in only one history of hundreds. After a change to the draws, it takes longer.
var firstSeeds = map[string]uint64{
	"a timeline without late files":      5637786562109670140,
	"a batch's later value is skipped":   8918014284133597524,
	"a last value from before the range": 5263470014081247989,
	"a guess for an old window":          2727635496199316325,
}

// fixedHash is FNV-1a of a tag, mixed so that its high half differs for short values.
const fixedHash = `func() (h uint64) {
	for _, b := range []byte(name + "=" + value) {
		h = (h ^ uint64(b)) * 1099511628211
	}
	return h * 0x9e3779b97f4a7c15
}()`

func TestTheMapOfPointsCatchesPlantedBugs(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, plant := range map[string]struct{ file, old, replacement string }{
		"a key without deletes":              {"slice.go", "chain(h.ofDeletes, file.Index)", "file.Index"},
		"a key without expiry":               {"slice.go", "range file.Expired", "range file.Expired[:0]"},
		"a key without late files":           {"slice.go", "part.Span, within)", "part.Span, within[:1])"},
		"a join of files that overlap":       {"open.go", "a[0].Overlaps(b[0].Span)", "a[0].Min < b[0].Max && b[0].Min < a[0].Max"},
		"a timeline without late files":      {"cut.go", "window, part.files)", "window, part.files[:min(1, len(part.files))])"},
		"a timeline that is cut too late":    {"cut.go", "BinarySearch(times, a.span.Min)", "BinarySearch(times, a.span.Min+1)"},
		"a batch's later value is skipped":   {"execution.go", "earliest > result.lasts.Max", "earliest >= 0"},
		"a last value from before the range": {"aggregate.go", "Last.Time < start", "Last.Time < min(start, 0)"},
		"a cut batch with no times":          {"open.go", "result.spans = uncut.spans", "result.spans = uncut.spans[:0]"},
		"a cut batch that ends too early":    {"open.go", "uncut.Span.Max = batch.files[0].Span.Max", "uncut.Span.Max -= int64(time.Second)"},
		"a sieve that lacks a value":         {"../parquetfile/sieve.go", "*word |= bits", "*word = bits"},
		"the sieve of another file":          {"../reading/sieves.go", "rackedSieve{file, len(rack.words), len(rack.words) + len(sieve)}", "rackedSieve{file, 0, len(sieve)}"},
		"a key without the condition":        {"slice.go", "e.filterKey(), ", `"", `},
		"a test before overwrites settle":    {"filtered.go", "again.Min <= again.Max", "again.Min < again.Max"},
		"the older write of a point":         {"gather.go", "versionOf(order[same]) > ", "versionOf(order[same]) < "},
		"a guess for an old window":          {"../tally/ends.go", " && at == w.first", ""},
		"the later of two equal bounds":      {"reached.go", "when[bound].Min < ", "when[bound].Min > "},
		"an end that nothing stored":         {"scan.go", "Point{Time: edge, Kind: points.Unrecorded}", "Point{}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := patch.New(t)
			p.Replace(plant.file, plant.old, plant.replacement)
			if strings.Contains(name, "sieve") { // Under some seeds of the hash, the few values of a history share no word.
				p.Replace("../parquetfile/directory.go", "maphash.Comparable(valueSeed, [2]string{name, value})", fixedHash)
			}
			seed := fmt.Sprint("-rapid.seed=", cmp.Or(firstSeeds[name], 1))
			output := p.Test(".", "-run=TestAggregatesAgreeWithAMapOfPoints", seed, "-rapid.checks=5000", "-rapid.shrinktime=0", "-rapid.nofailfile")
			if !strings.Contains(output, "the answer differs") {
				t.Errorf("the bug was not caught: %.2000s", output)
			}
		})
	}
}
