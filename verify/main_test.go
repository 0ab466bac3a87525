package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAShortRunWithFaultsKeepsEveryPromise(t *testing.T) {
	dir := t.TempDir()
	binary := filepath.Join(dir, "keelson")
	if out, err := exec.Command("go", "build", "-C", "..", "-o", binary, "./cmd/keelson").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	args := []string{"local", "-keelson", binary, "-record", filepath.Join(dir, "record"), "-duration", "15s", "-rate", "0.3"}
	if err := run(t.Context(), args, t.Output()); err != nil {
		t.Fatal(err)
	}
}
