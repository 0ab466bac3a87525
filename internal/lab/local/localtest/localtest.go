// Package localtest runs clusters of real processes in tests. The test binary doubles as the
// keelson program, so that nothing is built twice and -race covers the nodes.
package localtest

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cli"
	"github.com/tidewell-grid/keelson/internal/lab/local"
)

// Patience bounds every wait. It is generous, because tests share slow machines.
const Patience = 90 * time.Second

// Main is the TestMain of a package that starts clusters.
func Main(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		cli.Main()
	}
	m.Run()
}

// New lays out a cluster that ends with the test, and shows its logs if the test fails. Few tests can wait three days for
// rows to be removed, so it has no undo window unless its flags give one.
func New(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	config.NoUndoWindow = true
	return NewAsShipped(t, config)
}

// NewAsShipped is New with the program's own undo window.
func NewAsShipped(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	c, err := local.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		checkForCrashes(t, config.Dir)
		if t.Failed() {
			for _, n := range c.Nodes() {
				t.Logf("the end of %s's log:\n%s", n.Name, n.LogTail())
			}
		}
	})
	return c
}

var crashReport = regexp.MustCompile(`(?m)(^WARNING: DATA RACE|^panic: |^fatal error: ).*(\n.*){0,60}`)

// checkForCrashes fails the test on a race or a panic in a child, which a cluster may well survive.
func checkForCrashes(t testing.TB, dir string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range logs {
		log, _ := os.ReadFile(path)
		if report := crashReport.Find(log); report != nil {
			t.Errorf("%s:\n%s", filepath.Base(path), report)
		}
	}
}

// Start is New, and waits until the cluster is ready.
func Start(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	c := New(t, config)
	if err := c.Start(Context(t)); err != nil {
		t.Fatal(err)
	}
	return c
}

// Context returns a context that ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Eventually fails the test unless check returns nil within Patience.
func Eventually(t testing.TB, what string, check func(context.Context) error) {
	t.Helper()
	if err := local.Poll(Context(t), check); err != nil {
		t.Fatalf("waiting until %s: %v", what, err)
	}
}
