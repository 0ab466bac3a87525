// Package patch builds tests over patched sources, so that a checker can be shown to catch a bug with
// no hook in the product.
package patch

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Patch is a set of changed files.
type Patch struct {
	t testing.TB
	// replace is the go command's overlay: the changed copy of each file.
	replace map[string]string
}

// New returns a patch that changes nothing, and lasts as long as the test.
func New(t testing.TB) *Patch { return &Patch{t, map[string]string{}} }

// Replace changes text, which must occur once in the file.
func (p *Patch) Replace(file, old, replacement string) {
	p.t.Helper()
	original, err := filepath.Abs(file)
	p.check(err)
	source, err := os.ReadFile(cmp.Or(p.replace[original], original))
	p.check(err)
	if n := strings.Count(string(source), old); n != 1 {
		p.t.Fatalf("%s has %q %d times; fit the plant to the code", file, old, n)
	}
	p.replace[original] = p.write("patched.go", []byte(strings.Replace(string(source), old, replacement, 1)))
}

// Test runs `go test` over the patch, and returns what it printed.
func (p *Patch) Test(args ...string) string {
	argv := append([]string{"test", p.overlay(), "-vet=off", "-count=1", "-timeout=0"}, args...)
	output, _ := exec.CommandContext(p.t.Context(), "go", argv...).CombinedOutput() // It is meant to fail.
	return string(output)
}

// Compile fails the test unless the patched packages build. That is far cheaper than a run.
func (p *Patch) Compile() {
	p.t.Helper()
	argv := []string{"build", p.overlay(), "-o", os.DevNull}
	for file := range p.replace {
		argv = append(argv, filepath.Dir(file))
	}
	output, err := exec.CommandContext(p.t.Context(), "go", argv...).CombinedOutput()
	if err != nil {
		p.t.Fatalf("the plant does not compile; fit it to the code: %v\n%s", err, output)
	}
}

// overlay returns the flag that makes the go command see the patch.
func (p *Patch) overlay() string {
	overlay, err := json.Marshal(map[string]any{"Replace": p.replace})
	p.check(err)
	return "-overlay=" + p.write("overlay.json", overlay)
}

func (p *Patch) write(name string, data []byte) string {
	path := filepath.Join(p.t.TempDir(), name)
	p.check(os.WriteFile(path, data, 0o600))
	return path
}

func (p *Patch) check(err error) {
	if err != nil {
		p.t.Fatal(err)
	}
}
