package sim

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
)

var (
	everyPlant = flag.Bool("plants", false, "search seeds for every planted bug, and not only the essential few")
	plantSeeds = flag.Int("plant-seeds", 5000, "how many seeds may pass before a planted bug counts as missed")
)

// mostBuilds bounds the memory of the builds that run side by side.
var mostBuilds = max(runtime.GOMAXPROCS(0)/3, 2)

// edit replaces text, which must occur once, in a file under internal.
type edit struct{ file, old, replacement string }

// plant is a bug. Random seeds must break the promise, and the scripts, which are tests of package
// voter, must each fail. With no promise, the simulator cannot express it.
type plant struct {
	name    string
	promise string
	scripts []string
	edits   []edit
}

// TestPlantedBugsAreCaught builds the simulator over patched sources, so no product code has a hook.
func TestPlantedBugsAreCaught(t *testing.T) {
	builds := make(chan struct{}, mostBuilds)
	for i, p := range slices.Concat(essentialPlants, basicPlants, releasedBugs, missingRules, restorePlants) {
		t.Run(p.name, func(t *testing.T) {
			patched := p.patch(t) // Even a plant that is skipped must still fit the code.
			need.Long(t)
			t.Parallel()
			builds <- struct{}{}
			defer func() { <-builds }()
			patched.Compile()
			if p.promise != "" && (i < len(essentialPlants) || *everyPlant) {
				t.Run("seeds", func(t *testing.T) { p.searchSeeds(t, patched) })
			}
			if len(p.scripts) > 0 {
				t.Run("scripts", func(t *testing.T) { p.runScripts(t, patched) })
			}
		})
	}
}

func (p plant) searchSeeds(t *testing.T, patched *patch.Patch) {
	test := "^TestSeeds$"
	if p.promise == Restored {
		test = "^TestRestores$"
	}
	if p.promise == Standby {
		test = "^TestStandbys$"
	}
	output := patched.Test("-run", test, ".", "-seeds", fmt.Sprint(*plantSeeds), "-failures", "1", "-promise", p.promise)
	caught := regexp.MustCompile(`seed (\d+) breaks `+p.promise+`.*`).FindAllStringSubmatch(output, -1)
	if caught == nil {
		t.Fatalf("%s did not catch it:\n%s", p.promise, output)
	}
	t.Log(slices.MinFunc(caught, func(a, b []string) int { return must(strconv.Atoi(a[1])) - must(strconv.Atoi(b[1])) })[0])
}

// runScripts plays only the scripts' own seeds, since no other would meet the bug if it came back.
func (p plant) runScripts(t *testing.T, patched *patch.Patch) {
	output := patched.Test("-run", "^Test("+strings.Join(p.scripts, "|")+")$", "../../cluster/voter")
	for _, script := range p.scripts {
		if !strings.Contains(output, "--- FAIL: Test"+script+" ") {
			t.Errorf("%s did not catch it", script)
		}
	}
	t.Log(output)
}

func (p plant) patch(t *testing.T) *patch.Patch {
	patched := patch.New(t)
	for _, e := range p.edits {
		patched.Replace(filepath.Join("..", "..", e.file), e.old, e.replacement)
	}
	return patched
}
