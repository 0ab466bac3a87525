package e2e_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// The example is the last release's, with its own test. Only its module files are today's, as `go mod tidy` would leave them.
func TestTheLastReleasesExampleDatabaseRunsOnThisTree(t *testing.T) {
	t.Parallel()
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

// A replace line would have to be repeated by every database, and would rule out `go install` of a version.
func TestADatabaseThatEmbedsKeelsonNeedsNoReplaceLineAndNoneOfInfluxDBOrPebble(t *testing.T) {
	const module = "github.com/tidewell-grid/keelson"
	program := need.Program(t, "go")
	run(t, nil, program, "mod", "edit", "-json", "../go.mod").expect(t, 0, `"Replace": null`)
	linked := run(t, nil, program, "list", "-deps", module, module+"/engine", module+"/client", module+"/txn").expect(t, 0, module+"/model")
	for _, unwanted := range []string{"influxdata/influxdb/", "influxdata/influxql", "influxdata/flux", "cockroachdb/pebble"} {
		if strings.Contains(linked.out, unwanted) {
			t.Errorf("a database would link %s", unwanted)
		}
	}
}
