package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func verify(t *testing.T, args ...string) {
	t.Helper()
	if err := run(t.Context(), args, t.Output()); err != nil {
		t.Fatal(err)
	}
}

func TestAShortRunWithFaultsKeepsEveryPromise(t *testing.T) {
	need.Long(t)
	t.Parallel()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	record := filepath.Join(t.TempDir(), "record")
	verify(t, "local", "-keelson", self, "-record", record, "-duration", "15s", "-rate", "0.3")
	verify(t, "check", "-record", record)
}

func TestARunningClusterIsCheckedOverTLS(t *testing.T) {
	need.Long(t)
	c := localtest.Start(t, local.Config{Writers: 3, Readers: 1, TLS: true, Flags: []string{"--delete-grace", "3s"}})
	for name, value := range c.Store.Env() {
		t.Setenv(name, value)
	}
	verify(t, "remote", "-urls", strings.Join(local.URLs(c.Nodes()), ","), "-credentials", c.Credentials("admin"),
		"-bucket", c.Store.URL+"/"+c.Store.Name, "-grace", "3s",
		"-record", filepath.Join(t.TempDir(), "record"), "-duration", "3s", "-rate", "0.3")
}
