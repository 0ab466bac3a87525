package lint

import (
	"regexp"
	"strings"
	"testing"
)

// A node's executor is wrapped, so a type assertion would miss what the database's own can do, and say nothing.
func TestAnExecutorIsAskedForItsInterfacesThroughTheGuard(t *testing.T) {
	assertion := regexp.MustCompile(`\.\(model\.\w+er\)`)
	for _, name := range files(t, "*.go") {
		exempt := strings.HasSuffix(name, "_test.go") || strings.HasPrefix(name, "internal/guard/") || strings.HasPrefix(name, "internal/lab/")
		if found := assertion.FindString(read(t, name)); found != "" && !exempt {
			t.Errorf("%s has %s: use guard.As", name, found)
		}
	}
}
