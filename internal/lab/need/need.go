// Package need decides which tests run. A plain `go test ./...` must be quick on two cores and must
// pass on a machine that has only Go, so it leaves out the long suites, and skips a test whose outside
// program is missing. .ci/run sets both variables below, and so leaves out nothing.
package need

import (
	"flag"
	"os"
	"os/exec"
	"testing"
)

const (
	// longVariable runs the long suites too.
	longVariable = "KEELSON_TEST_LONG"
	// strictVariable fails a test that lacks something, which would otherwise pass unseen.
	strictVariable = "KEELSON_TEST_STRICT"
)

// Long skips a test that takes long, unless KEELSON_TEST_LONG is set or -run has picked it.
func Long(t testing.TB) {
	t.Helper()
	if quick() {
		t.Skipf("this test is long: set %s=1, or name it with -run", longVariable)
	}
}

// Seeds returns how many of a test's seeds to play: all where Long would let a test run, and otherwise, or with -short, the first.
func Seeds(all uint64) uint64 {
	if quick() || testing.Short() {
		return 1
	}
	return all
}

func quick() bool {
	return os.Getenv(longVariable) == "" && flag.Lookup("test.run").Value.String() == ""
}

// Program returns the path of an outside program, or ends the test as Missing does.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		Missing(t, name+" on the PATH")
	}
	return path
}

// Missing skips a test for want of something that can be installed, or fails it if KEELSON_TEST_STRICT is set.
func Missing(t testing.TB, what string) {
	t.Helper()
	if os.Getenv(strictVariable) != "" {
		t.Fatalf("this test needs %s, and %s is set", what, strictVariable)
	}
	t.Skipf("this test needs %s", what)
}
