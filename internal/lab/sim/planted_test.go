package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

var (
	everyPlant = flag.Bool("plants", false, "plant every bug, and not only the essential few")
	plantSeeds = flag.Int("plant-seeds", 5000, "how many seeds may pass before a planted bug counts as missed")
)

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
	for i, p := range slices.Concat(essentialPlants, basicPlants, releasedBugs, missingRules) {
		t.Run(p.name, func(t *testing.T) {
			overlay := p.overlay(t) // Even a plant that is skipped must still fit the code.
			need.Long(t)
			if i >= len(essentialPlants) && !*everyPlant {
				t.Skip("run with -plants")
			}
			if p.promise != "" {
				t.Run("seeds", func(t *testing.T) { p.searchSeeds(t, overlay) })
			}
			if len(p.scripts) > 0 && *everyPlant {
				t.Run("scripts", func(t *testing.T) { p.runScripts(t, overlay) })
			}
		})
	}
}

func testOver(t *testing.T, overlay string, args ...string) string {
	output, _ := exec.CommandContext(t.Context(), "go", append([]string{"test", "-overlay", overlay, "-vet=off", "-count=1"}, args...)...).CombinedOutput()
	return string(output)
}

func (p plant) searchSeeds(t *testing.T, overlay string) {
	output := testOver(t, overlay, "-timeout", "0", "-run", "^TestSeeds$", ".", "-seeds", fmt.Sprint(*plantSeeds), "-failures", "1", "-promise", p.promise)
	caught := regexp.MustCompile(`seed (\d+) breaks `+p.promise+`.*`).FindAllStringSubmatch(output, -1)
	if caught == nil {
		t.Fatalf("%s did not catch it:\n%s", p.promise, output)
	}
	t.Log(slices.MinFunc(caught, func(a, b []string) int { return must(strconv.Atoi(a[1])) - must(strconv.Atoi(b[1])) })[0])
}

func (p plant) runScripts(t *testing.T, overlay string) {
	output := testOver(t, overlay, "-run", "^Test("+strings.Join(p.scripts, "|")+")$", "../../cluster/voter")
	for _, script := range p.scripts {
		if !strings.Contains(output, "--- FAIL: Test"+script+" ") {
			t.Errorf("%s did not catch it", script)
		}
	}
	t.Log(output)
}

// overlay writes the patched files, and returns the file that tells the go command of them.
func (p plant) overlay(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for i, e := range p.edits {
		original := must(filepath.Abs(filepath.Join("..", "..", e.file)))
		source := string(must(os.ReadFile(cmp.Or(replace[original], original))))
		if n := strings.Count(source, e.old); n != 1 {
			t.Fatalf("%s has %q %d times; fit the plant to the code", e.file, e.old, n)
		}
		replace[original] = write(fmt.Sprint(i, ".go"), []byte(strings.Replace(source, e.old, e.replacement, 1)))
	}
	return write("overlay.json", must(json.Marshal(map[string]any{"Replace": replace})))
}
