package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tidewell-grid/keelson"

// The words in the table's last column, by how much they allow.
const (
	noIO = iota
	throughSeams
	anyIO
)

var ioWords = []string{noIO: "no", throughSeams: "through seams", anyIO: "yes"}

// The ways in which code could reach the machine, and so escape the simulator.
var (
	worldlyImport = regexp.MustCompile(`^(os|net|syscall|crypto/rand|math/rand|golang.org/x/(sync|sys|time))(/[a-z/]+)?$`)
	worldlyName   = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|` +
		`context\.(WithTimeout|WithDeadline|AfterFunc)\w*|sync\.(WaitGroup|Cond)|ulid\.(Now|Make)|model\.NewID|` +
		`machine\.(System|Sleep)|disk\.OS|peer\.TCP|` +
		`rand\.N|rand\.(Int|Uint|Float|Perm|Shuffle|Norm|Exp)\w*)$`)
)

// seams are the files in which a package that is otherwise bound meets the real machine.
var seams = []string{"model/id.go"}

// independent matches the checkers. With code of the product's, they could share its bugs.
var independent = regexp.MustCompile(`^internal/lab/(promise|history/meaning)/`)

// layer is a row of the table, counted from the top.
type layer struct{ row, io int }

// layers holds the table by directory.
type layers map[string]layer

func readLayers(t *testing.T) layers {
	t.Helper()
	section := read(t, "docs/internals/packages.md")
	table := layers{}
	for row, cells := range regexp.MustCompile("(?m)^\\| `(.+?)` \\|.+\\| (.+) \\|$").FindAllStringSubmatch(section, -1) {
		for name := range strings.SplitSeq(cells[1], "`, `") {
			if name == "keelson" {
				name = "."
			}
			io := slices.Index(ioWords, cells[2])
			if _, err := fs.Stat(repository, name); err != nil || io < 0 {
				t.Fatalf("the row of %s names no directory, or does not end in one of %q", name, ioWords)
			}
			table[name] = layer{row, io}
		}
	}
	return table
}

// of returns the row that names a directory, or else one above it.
func (table layers) of(dir string) (layer, bool) {
	for {
		l, found := table[dir]
		if dir = path.Dir(dir); found || dir == "." {
			return l, found
		}
	}
}

// check returns the rules that a source file breaks.
func (table layers) check(name, source string) (broken []string) {
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ParseComments)
	own, listed := table.of(path.Dir(name))
	if err != nil || !listed {
		return []string{fmt.Sprintf("is malformed or in no row of the table (%v)", err)}
	}
	if slices.Contains(seams, name) || ast.IsGenerated(file) {
		own.io = anyIO
	}
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		if why := table.checkImport(name, own, imported); why != "" {
			broken = append(broken, fmt.Sprintf("imports %s, %s", imported, why))
		}
	}
	if own.io != anyIO {
		broken = append(broken, worldlyUses(file, own.io)...)
	}
	return broken
}

func (table layers) checkImport(name string, own layer, imported string) (why string) {
	rest, ours := strings.CutPrefix(imported, module)
	dir := path.Clean("./" + rest)
	theirs, _ := table.of(dir)
	switch {
	case !ours && own.io != anyIO && worldlyImport.MatchString(imported):
		return "which reaches the machine"
	case !ours:
	case theirs.row < own.row:
		return "which is above it"
	case own.io == noIO && theirs.io != noIO:
		return "which does I/O"
	case strings.HasPrefix(name, "engine/") && strings.HasPrefix(dir, "internal/"):
		return "which is not public"
	case strings.HasPrefix(name, "internal/storage/") && strings.HasPrefix(dir, "internal/cluster/"):
		return "which storage must not know of"
	case independent.MatchString(name) && !independent.MatchString(dir):
		return "which the checker must not share with the product"
	}
	return ""
}

func worldlyUses(file *ast.File, io int) (uses []string) {
	for node := range ast.Preorder(file) {
		if io == throughSeams && usesChannel(node) {
			uses = append(uses, "uses a channel, on which the simulator cannot see it wait")
		}
		switch n := node.(type) {
		case *ast.GoStmt:
			uses = append(uses, "starts a goroutine")
		case *ast.SelectorExpr:
			if name := fmt.Sprint(n.X, ".", n.Sel); worldlyName.MatchString(name) {
				uses = append(uses, "uses "+name)
			}
		}
	}
	return uses
}

func usesChannel(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.ChanType, *ast.SelectStmt, *ast.SendStmt:
		return true
	case *ast.UnaryExpr:
		return n.Op == token.ARROW
	}
	return false
}

func TestPackagesKeepToTheTable(t *testing.T) {
	table := readLayers(t)
	for _, name := range files(t, "*.go") {
		// Tests, and the packages that serve only them, may use anything.
		if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(path.Dir(name), "test") {
			continue
		}
		for _, broken := range table.check(name, read(t, name)) {
			t.Errorf("%s %s", name, broken)
		}
	}
}

func TestEachRuleCatchesABreach(t *testing.T) {
	table := readLayers(t)
	for _, plant := range []struct{ dir, source, want string }{
		{"internal/unlisted", ``, "in no row"},
		{"internal/state/roster", `import "` + module + `/internal/cluster/voter"`, "above it"},
		{"internal/server", `import "` + module + `"`, "above it"},
		{"internal/node", `import "` + module + `/internal/lab/fault"`, "above it"},
		{"internal/cluster/voter", `import "` + module + `/internal/storage/bucket"`, "does I/O"},
		{"internal/storage/archive", `import "` + module + `/internal/cluster/epoch"`, "storage must not know"},
		{"engine/internal/points", `import "` + module + `/internal/machine"`, "not public"},
		{"internal/lab/promise/load", `import "` + module + `/api"`, "must not share"},
		{"internal/lab/promise/check", `import "` + module + `/model"`, "must not share"},
		{"internal/lab/history/meaning", `import "` + module + `/model"`, "must not share"},
		{"internal/state", `import "os"`, "reaches the machine"},
		{"internal/cluster/learner", `import "net/http"`, "reaches the machine"},
		{"internal/state/jobs", `var now = time.Now`, "uses time.Now"},
		{"internal/cluster/voter", `var n = rand.IntN(5)`, "uses rand.IntN"},
		{"internal/maintenance", `func f() { go f() }`, "starts a goroutine"},
		{"internal/node", `func f() { <-ctx.Done() }`, "uses a channel"},
		{"internal/node", `var files = disk.OS{}`, "uses disk.OS"},
		{"internal/node", `var ok = machine.Sleep(ctx, 1)`, "uses machine.Sleep"},
	} {
		broken := table.check(plant.dir+"/planted.go", "package p\n"+plant.source)
		if len(broken) != 1 || !strings.Contains(broken[0], plant.want) {
			t.Errorf("%s in %s: got %q, want %q", plant.source, plant.dir, broken, plant.want)
		}
	}
}
