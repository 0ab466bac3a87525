package localtest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
)

// Release is a commit whose stored data this build must open.
type Release struct {
	Commit string
	// Level is the newest that it supports.
	Level level.Level
}

// Releases returns them all, oldest first.
func Releases() []Release {
	return []Release{
		{"fdb667862151", level.One}, {"9824077e0a7e", level.Two}, {"e50b777a8800", level.Three},
		{"79c5c2f55a50", level.Four}, {"13e2537c5dba", level.Five}, {"b27aac5c602d", level.Six},
		{"ad291e16fbb3", level.Seven},
	}
}

// building keeps parallel tests from building one release twice.
var building sync.Mutex

// Program returns the path of the release's keelson program, which it builds from the git history
// once and keeps in the user's cache. It skips the test if that cannot be done.
func (r Release) Program(t testing.TB) string {
	t.Helper()
	return r.cached(t, "keelson-"+r.Commit, func(source string) error {
		_, err := output(source, "go", "build", "-trimpath", "-buildvcs=false", "-o", built, "./cmd/keelson")
		return err
	})
}

// Variant is one package of a release, with some changes.
type Variant struct {
	Release
	Package string
	// Files are added to the package. Edits holds, by file, pairs of a text and what takes its place.
	Files map[string]string
	Edits map[string][]string
}

// TestProgram is Program for the package's tests, with the build tag "release".
func (v Variant) TestProgram(t testing.TB) string {
	t.Helper()
	return v.cached(t, fmt.Sprintf("test-%s-%.8x", v.Commit, sha256.Sum256(fmt.Append(nil, v))), func(source string) error {
		dir, files := filepath.Join(source, v.Package), maps.Clone(v.Files)
		for name, pairs := range v.Edits {
			text, err := os.ReadFile(filepath.Join(dir, name))
			if err != nil {
				return err
			}
			files[name] = strings.NewReplacer(pairs...).Replace(string(text))
		}
		for name, text := range files {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				return err
			}
		}
		_, err := output(source, "go", "test", "-c", "-vet=off", "-tags=release", "-trimpath", "-o", built, "./"+v.Package)
		return err
	})
}

// built is what a build leaves in the release's source.
const built = "built"

func (r Release) cached(t testing.TB, name string, build func(source string) error) string {
	t.Helper()
	need.Long(t) // The first build takes a minute on two cores.
	building.Lock()
	defer building.Unlock()
	cache, err := os.UserCacheDir()
	path := filepath.Join(cache, "keelson-releases", name)
	if _, missing := os.Stat(path); err == nil && missing != nil {
		err = buildRelease(r.Commit, path, build)
	}
	if err != nil {
		need.Missing(t, fmt.Sprintf("the git history back to %s, and that commit's modules (%v)", r.Commit, err))
	}
	return path
}

// buildRelease builds beside path and renames, since several test programs may do so at once.
func buildRelease(commit, path string, build func(source string) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	source, err := os.MkdirTemp(filepath.Dir(path), "source")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	if err := extract(commit, source); err != nil {
		return err
	}
	if err := build(source); err != nil {
		return err
	}
	return os.Rename(filepath.Join(source, built), path)
}

// Source returns a directory with the release's files, for the length of the test. It skips the test if the
// git history lacks them.
func (r Release) Source(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	if err := extract(r.Commit, dir); err != nil {
		need.Missing(t, fmt.Sprintf("the git history back to %s (%v)", r.Commit, err))
	}
	return dir
}

func extract(commit, dir string) error {
	root, err := output("", "git", "rev-parse", "--show-toplevel")
	if err == nil {
		_, err = output(root, "git", "archive", "--output", filepath.Join(dir, "source.tar"), commit)
	}
	if err == nil {
		_, err = output(dir, "tar", "-xf", "source.tar")
	}
	return err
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
