package localtest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// releaseCommit is the last release, from which a cluster must be able to roll.
const releaseCommit = "fdb667862151"

// Release returns the path of the last release's keelson program, which it builds from the git
// history once and keeps in the user's cache. It skips the test if that cannot be done.
func Release(t testing.TB) string {
	t.Helper()
	need.Long(t) // The first build takes a minute on two cores.
	path, err := release()
	if err != nil {
		need.Missing(t, fmt.Sprintf("the git history back to %s, and that commit's modules (%v)", releaseCommit, err))
	}
	return path
}

var release = sync.OnceValues(func() (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cache, "keelson-releases", "keelson-"+releaseCommit)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	return path, buildRelease(path)
})

// buildRelease builds beside path and renames, since several test programs may do so at once.
func buildRelease(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	source, err := os.MkdirTemp(filepath.Dir(path), "source")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	root, err := output("", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	for _, argv := range [][]string{
		{"git", "-C", root, "archive", "--output", filepath.Join(source, "source.tar"), releaseCommit},
		{"tar", "-xf", "source.tar"},
		{"go", "build", "-trimpath", "-buildvcs=false", "-o", "keelson", "./cmd/keelson"},
	} {
		if _, err := output(source, argv...); err != nil {
			return err
		}
	}
	return os.Rename(filepath.Join(source, "keelson"), path)
}

func output(dir string, argv ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr = dir, &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%q: %w: %s", argv, err, bytes.TrimSpace(complaint.Bytes()))
	}
	return string(bytes.TrimSpace(out)), nil
}
