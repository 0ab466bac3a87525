package history

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
)

var (
	everyPlant = flag.Bool("plants", false, "plant every bug, and not only the first few")
	plantSeeds = flag.Int("plant-seeds", 1000, "how many seeds may pass before a planted bug counts as missed")
)

const firstFewPlants = 5

// edit replaces text, which must occur once, in a file of the repository.
type edit struct{ file, old, replacement string }

// plant is a bug. Random histories must find a fault that matches the pattern, or failing that a known one must.
type plant struct {
	name, fault string
	edits       []edit
}

func TestPlantedBugsAreFound(t *testing.T) {
	for i, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			patched := patch.New(t) // Even a plant that is skipped must still fit the code.
			for _, e := range p.edits {
				patched.Replace(filepath.Join("..", "..", "..", e.file), e.old, e.replacement)
			}
			need.Long(t)
			if i >= firstFewPlants && !*everyPlant {
				t.Parallel()
				patched.Compile()
				t.Skip("run with -plants")
			}
			output := patched.Test("-run", "^TestManyHistories$", ".", "-seeds", fmt.Sprint(*plantSeeds), "-failures", "1", "-shrink=false", "-fault", p.fault)
			found := regexp.MustCompile(`seed \d+: .*`).FindString(output)
			if found == "" {
				output = patched.Test("-run", "^TestKnownHistories$", ".")
				found = regexp.MustCompile(`known_test.go:\d+: .*(` + p.fault + `).*`).FindString(output)
			}
			if found == "" {
				t.Fatalf("it was not found:\n%s", output)
			}
			t.Log(found)
		})
	}
}
