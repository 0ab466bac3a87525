package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"regexp"
	"strings"
	"testing"
)

// startsGoroutines matches the names of the libraries that run a function on a goroutine of their own.
var startsGoroutines = regexp.MustCompile(`^((time|context)\.AfterFunc|runtime\.(SetFinalizer|AddCleanup)|(errgroup|singleflight)\.\w+)$`)

// bareGoroutines returns the ways in which a source file starts goroutines that do not recover.
func bareGoroutines(t *testing.T, source string) (found []string) {
	t.Helper()
	file, err := parser.ParseFile(token.NewFileSet(), "", source, 0)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		switch n := node.(type) {
		case *ast.GoStmt:
			found = append(found, "go")
		case *ast.SelectorExpr:
			name := fmt.Sprint(n.X, ".", n.Sel)
			if startsGoroutines.MatchString(name) || name == "sync.WaitGroup" && strings.Contains(source, ".Go(") {
				found = append(found, name)
			}
		}
	}
	return found
}

func TestTheEngineStartsGoroutinesOnlyThroughItsTasks(t *testing.T) {
	for _, name := range files(t, "*.go") {
		forTests := strings.HasSuffix(name, "_test.go") || strings.HasSuffix(path.Dir(name), "test")
		if !strings.HasPrefix(name, "engine/") || forTests || path.Dir(name) == "engine/internal/tasks" {
			continue
		}
		for _, way := range bareGoroutines(t, read(t, name)) {
			t.Errorf("%s uses %s, where a panic would end the process: use engine/internal/tasks", name, way)
		}
	}
}

func TestEachWayToStartAGoroutineIsCaught(t *testing.T) {
	for _, plant := range []string{`go f()`, `time.AfterFunc(1, f)`, `context.AfterFunc(ctx, f)`, `var g errgroup.Group`, `var g sync.WaitGroup; g.Go(f)`} {
		if found := bareGoroutines(t, "package p\nfunc f() {"+plant+"}"); len(found) != 1 {
			t.Errorf("%s: found %q", plant, found)
		}
	}
}
