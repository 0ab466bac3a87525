package e2e_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// The example is the last release's, with its own test. Only its module files are today's, as `go mod tidy` would leave them.
func TestTheLastReleasesExampleDatabaseRunsOnThisTree(t *testing.T) {
	need.Long(t)
	releases := localtest.Releases()
	example := filepath.Join(releases[len(releases)-1].Source(t), "examples", "tally")
	tree, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	for _, argv := range [][]string{
		{"cp", tree + "/examples/tally/go.mod", tree + "/examples/tally/go.sum", "."},
		{"go", "mod", "edit", "-replace", "github.com/tidewell-grid/keelson=" + tree},
		{"go", "test", "-count=1", "."},
	} {
		cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		cmd.Dir = example
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", argv, err, out)
		}
	}
}
